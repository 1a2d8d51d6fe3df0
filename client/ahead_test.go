package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func guessing(moved bool) func(*client.Options) {
	return func(o *client.Options) { o.Moved = func(client.Log, []byte) bool { return moved } }
}

// introduced returns a phone that knows of the next log, and has met no tombstone.
func introduced(t *testing.T, d *directory, options ...func(*client.Options)) *phone {
	p := d.phone(options...)
	check(t, second(p.Refresh(ctx, 1)))
	return p
}

func (r *requests) toLog(log string) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, url := range r.urls {
		if strings.HasPrefix(url, log+"/") {
			n++
		}
	}
	return n
}

func TestAGuessChangesTheWaitAndNeverTheAnswer(t *testing.T) {
	const trip = 4 * time.Millisecond
	for _, guess := range []bool{false, true} {
		t.Run(fmt.Sprint(guess), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("gone", "moved")
				d.set("here", "stayed")
				d.declare()
				d.move("gone")
				d.logs[1].put("here", user("a copy that no tombstone points to"))
				p := introduced(t, d, guessing(guess))
				p.network = new(requests).over(trip, healthy)
				want := map[bool]time.Duration{false: 2 * trip, true: trip}[guess]
				if took := timed(func() { p.expect("gone", "moved", 1) }); took != want {
					t.Errorf("with the guess %v, a moved label took %v", guess, took)
				}
				if took := timed(func() { p.expect("here", "stayed", 0) }); took != trip {
					t.Errorf("with the guess %v, a label that has not moved took %v", guess, took)
				}
				time.Sleep(time.Second)
			})
		})
	}
}

func TestAnAnswerFromBeforeTheCopyIsAskedForAgain(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.declare()
		p, asked := introduced(t, d, guessing(true)), make(chan struct{}, 9)
		p.network = func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if strings.HasPrefix(url, "1/") {
				defer func() { asked <- struct{}{} }()
			} else {
				<-asked
				d.move("alice")
			}
			return deliver()
		}
		p.expect("alice", "a", 1)
	})
}

func TestASearchAheadThatFailsIsRetried(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.declare()
		d.move("alice")
		p := introduced(t, d, guessing(true), inOrder)
		p.network = new(requests).over(time.Millisecond, func(url string) error {
			if url == "1/a" {
				return api.Errorf(api.Unavailable, "down")
			}
			return nil
		})
		p.expect("alice", "a", 1)
	})
}

func TestAPhoneWastesFewSearchesEarlyInAMove(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const labels = 20
		for i := range labels {
			d.set(fmt.Sprint("user", i), "v")
		}
		d.set("first", "v")
		d.declare()
		p, sent := introduced(t, d), new(requests)
		p.network = sent.over(time.Millisecond, healthy)
		lookUpAll := func() {
			for i := range labels {
				p.expect(fmt.Sprint("user", i), "v", 0)
			}
		}
		if lookUpAll(); sent.toLog("1") > 0 {
			t.Errorf("before any tombstone, the new log was asked %d times", sent.toLog("1"))
		}
		d.move("first")
		p.expect("first", "v", 1)
		if lookUpAll(); sent.toLog("1") != 3 {
			t.Errorf("after one tombstone, the new log was asked %d times", sent.toLog("1"))
		}
	})
}
