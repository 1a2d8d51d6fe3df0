package client_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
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

// leaveOut has a few entries lack a label's last version, and calls meanwhile at the last of them.
func (l *testLog) leaveOut(label string, saved client.Answer, entries int, meanwhile func()) {
	l.retract(label)
	l.Advance(entries-1, time.Hour)
	meanwhile()
	l.Put([]byte(label), user(string(saved.Value)))
	l.Restore([]byte(label), saved.Version, saved.Size)
	l.Commit(time.Second)
}

func TestClosingFindsASavedUpdateThatWasLeftOutForAWhile(t *testing.T) {
	refusing := func(code api.Code) func(*phone) {
		return func(owner *phone) {
			owner.network = refusingOp(api.OpContactMonitor, code)
			if report, _ := owner.Monitor(ctx); report.Closed(0) {
				owner.t.Error("it closed the log without climbing its map")
			}
			owner.network = nil
			owner.restart()
		}
	}
	for name, first := range map[string]func(owner *phone){
		"at once":                   func(*phone) {},
		"after the climb is denied": refusing(api.NotFound),
		"after the climb is shed":   refusing(api.Overloaded),
	} {
		for _, before := range []string{"", "revoked"} {
			t.Run(name+", over "+strconv.Quote(before), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					owner := d.phone()
					if owner.own("alice"); before != "" {
						owner.update("alice", before)
					}
					d.logs[0].padTo(36)
					owner.monitor()
					d.logs[0].leaveOut("alice", owner.update("alice", "current"), 8, func() { d.phone().expect("alice", before, 0) })
					d.sleep(20)
					d.set("alice", "later")
					d.migrate()
					first(owner)
					if owner.alarmed(caught...).Closed(0) {
						t.Error("it closed the log")
					}
				})
			})
		}
	}
}

// refusingOp is a network that refuses every question of one kind inside a batch.
func refusingOp(op api.Op, code api.Code) network {
	return func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		reply, err := deliver()
		if err != nil || request.Op != api.OpBatch {
			return reply, err
		}
		questions, _ := api.ParseBatch(request.Body)
		results, _ := api.ParseBatchResults(reply.Body)
		reply.Body = nil
		for i, result := range results {
			if questions[i].Op == op {
				result = api.BatchResult{Err: api.Errorf(code, "not today")}
			}
			reply.Body = api.AppendBatchResult(reply.Body, result)
		}
		return reply, nil
	}
}
