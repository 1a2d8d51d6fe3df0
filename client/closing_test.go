package client_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

// busySleeper returns a phone that has missed many versions in one window and then a move, and their values.
func busySleeper(d *directory, missed int) (sleeper *phone, values []string) {
	sleeper = d.phone()
	sleeper.update("alice", "mine")
	sleeper.monitor()
	d.pass(3*window, 4096-int(d.logs[0].Size()))
	for i := range missed {
		values = append(values, fmt.Sprint(i))
		d.set("alice", values[i])
		d.pass(time.Second, 6)
	}
	d.migrate()
	return sleeper, values
}

func TestALongSleepIsClosedWithNoRequestForEachVersion(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sleeper, values := busySleeper(d, 400)
		trips, _ := d.cost(func() { expectClosed(t, d, sleeper.monitor(values...)) })
		if trips > 8 || d.questions > 30 {
			t.Errorf("it took %d round trips and %d questions", trips, d.questions)
		}
	})
}

// A page may end at an entry that is not distinguished, from which only closing can go on.
func TestAnyCallFinishesAClosingThatStoppedWithinAWindow(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sleeper, values := busySleeper(d, 400)
		allowed := 2 // the seal, and one page
		sleeper.network = func(_ string, request *api.Request, send func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Anonymous {
				return send()
			}
			if allowed--; allowed < 0 {
				return nil, api.Errorf(api.Forbidden, "cut off")
			}
			return send()
		}
		report, err := sleeper.Monitor(ctx)
		if err == nil || len(report.Changes) == 0 || len(report.Changes) >= len(values) {
			t.Fatalf("it learned of %d versions, and got %v", len(report.Changes), err)
		}
		sleeper.network = nil
		sleeper.restart()
		expectAnswer(t, sleeper.own("alice"), values[len(values)-1], 1)
		expectClosed(t, d, sleeper.monitor(values...))
	})
}

func TestCallsAtTheSealOutwaitItsRecord(t *testing.T) {
	for name, call := range map[string]func(*phone) error{
		"a lookup of an absent label": func(p *phone) error { return second(p.Lookup(ctx, []byte("newcomer"))) },
		"a sign-up":                   func(p *phone) error { return second(p.Update(ctx, []byte("newcomer"), []byte("n"))) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.declare()
				d.announce()
				d.seal()
				time.AfterFunc(3*time.Second, func() {
					d.mu.Lock()
					defer d.mu.Unlock()
					d.recordFinal()
				})
				if err := call(d.phone()); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestMonitorWaitsForTheRecordOfARecentSealOnly(t *testing.T) {
	sealed := func(d *directory) *phone {
		p := d.phone()
		p.update("alice", "mine")
		d.declare()
		d.move("alice")
		d.announce()
		d.seal()
		return p
	}
	t.Run("recent", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			p := sealed(d)
			time.AfterFunc(10*time.Second, func() {
				d.mu.Lock()
				defer d.mu.Unlock()
				d.recordFinal()
			})
			expectClosed(t, d, p.monitor())
		})
	})
	t.Run("overdue", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			p := sealed(d)
			d.pass(time.Minute, 1)
			var err error
			if took := timed(func() { _, err = p.Monitor(ctx) }); took > 0 || !api.Is(err, api.Unfinished) {
				t.Errorf("after %v it got %v", took, err)
			}
		})
	})
}
