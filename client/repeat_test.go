package client_test

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// A reply is lost, an intruder writes, and the user puts the first value back. However much the
// device has learned in between, the call must not report success while the intruder's value stands.
func TestSameValueAfterAnotherDevicesWriteIsANewUpdate(t *testing.T) {
	alice, mine := []byte("alice"), []byte("mine")
	calls := map[string]func(p *phone, before client.Answer) error{
		"Update":                      func(p *phone, _ client.Answer) error { return second(p.Update(ctx, alice, mine)) },
		"Replace of the first answer": func(p *phone, before client.Answer) error { return second(p.Replace(ctx, before, mine)) },
		"Replace of a lookup": func(p *phone, _ client.Answer) error {
			latest, err := p.Lookup(ctx, alice)
			check(p.t, err)
			return second(p.Replace(ctx, latest, mine))
		},
	}
	stories := map[string]func(p *phone, intrude func()){
		"knowing nothing":   func(_ *phone, intrude func()) { intrude() },
		"knowing its own":   func(p *phone, intrude func()) { p.own("alice"); intrude() },
		"knowing both":      func(p *phone, intrude func()) { intrude(); p.monitor("intruder") },
		"after a long time": func(p *phone, intrude func()) { p.own("alice"); p.d.sleep(30); intrude(); p.restart() },
		"across a move":     func(p *phone, intrude func()) { p.own("alice"); p.d.migrate(); intrude(); p.monitor("intruder") },
	}
	for how, call := range calls {
		for when, story := range stories {
			t.Run(how+" "+when, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone()
					before := p.update("alice", "first")
					p.loseReplies(-1, true)
					if _, err := p.Update(ctx, alice, mine); !errors.Is(err, client.ErrOutcomeUnknown) {
						t.Fatal(err)
					}
					p.network = nil
					story(p, func() { d.set("alice", "intruder") })
					if err := call(p, before); err != nil {
						expectConflict(t, err, "intruder")
						p.update("alice", "mine")
					}
					d.expectWritten("alice", "first", "mine", "intruder", "mine")
				})
			})
		}
	}
}

func TestRepeatedReplaceIsSavedOnce(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		before := p.own("alice")
		p.loseReplies(-1, true)
		p.Replace(ctx, before, []byte("mine"))
		p.network = nil
		check(t, second(p.Replace(ctx, before, []byte("mine"))))
		d.expectWritten("alice", "mine")
	})
}

// A reply is lost, another device writes, and the label moves to a log that is down. The call learns
// of both versions on its way there. Had it failed, a repeat would undo the other device's write.
func TestAnUpdateThatHasSeenItsValueSaysSo(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.declare()
		lost := false
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op != api.OpUpdate || lost {
				return deliver()
			}
			deliver()
			d.set("alice", "theirs")
			d.move("alice")
			lost, d.logs[1].down = true, true
			return nil, api.Errorf(api.Moved, "that label lives in the next log")
		}
		saved, err := p.Update(ctx, []byte("alice"), []byte("mine"))
		if err != nil || saved.Version != 1 || saved.Log.Index != 0 {
			t.Errorf("it got version %d of log %d, and %v", saved.Version, saved.Log.Index, err)
		}
	})
}

func TestARepeatDoesNotWriteOverAVersionThatOnlyAFailedCallMet(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		repeat := func() error { return second(p.Update(ctx, []byte("alice"), []byte("mine"))) }
		p.loseReplies(-1, true)
		if err := repeat(); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		p.network = nil
		d.set("alice", "theirs")
		d.declare()
		d.move("alice")
		d.logs[1].down = true
		d.pass(2*time.Minute, 1)
		if repeat() == nil || second(p.Update(ctx, []byte("alice"), []byte("other"))) == nil {
			t.Fatal("it succeeded while the label's log was down")
		}
		d.logs[1].down = false
		expectConflict(t, repeat(), "theirs")
		check(t, repeat())
	})
}
