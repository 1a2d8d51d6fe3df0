package client_test

import (
	"errors"
	"fmt"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// otherCalls are what another part of an app may do between a call's return and the app's own record of its outcome.
var otherCalls = map[string]func(p *phone){
	"Monitor, with its report acknowledged": func(p *phone) {
		report, err := p.Monitor(ctx)
		check(p.t, errors.Join(err, p.Acknowledge(ctx, report)))
	},
	"a lookup":                             func(p *phone) { p.d.sleep(1); p.expect("bob", "", 0) },
	"another label's update, acknowledged": func(p *phone) { check(p.t, p.Acknowledge(ctx, p.update("bob", "key"))) },
}

func TestNoOtherCallEndsARepeat(t *testing.T) {
	for name, other := range otherCalls {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				before := p.update("alice", "first")
				check(t, second(p.Replace(ctx, before, []byte("mine"))))
				other(p)
				check(t, p.Acknowledge(ctx, p.own("alice"))) // the same version, but not the update's outcome
				d.set("alice", "revoked")

				p.restart()
				if saved, err := p.Replace(ctx, before, []byte("mine")); err != nil || saved.Version != 1 {
					t.Errorf("Replace got version %d, and %v", saved.Version, err)
				}
				other(p)
				p.restart()
				p.own("alice")
				if err := p.try("mine"); !maybeSaved(err) {
					t.Errorf("a repeat with a later base got %v", err)
				}
				d.expectWritten("alice", "first", "mine", "revoked")
			})
		})
	}
}

func TestNoOtherCallStoresThatTheAppHadAConflict(t *testing.T) {
	for name, other := range otherCalls {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				p.lose("mine", true)
				d.set("alice", "theirs")
				p.own("alice")
				expectConflict(t, p.try("mine"), "theirs")
				other(p)
				p.restart()
				expectConflict(t, p.try("mine"), "theirs")
			})
		})
	}
}

func TestAnAcknowledgedValueIsANewUpdateAfterARestart(t *testing.T) {
	for _, restartsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("acknowledged by a later process: ", restartsFirst), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				saved := p.update("alice", "mine")
				if restartsFirst {
					p.restart()
				}
				check(t, p.Acknowledge(ctx, saved))
				p.restart()
				p.update("alice", "another")
				p.update("alice", "mine")
				d.expectWritten("alice", "mine", "another", "mine")
			})
		})
	}
}

func TestALateAcknowledgementEndsNoLaterCallWithThatValue(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		first := p.update("alice", "mine")
		p.update("alice", "another")
		p.lose("mine", true)
		d.set("alice", "revoked")
		p.own("alice")
		check(t, p.Acknowledge(ctx, first))
		expectConflict(t, p.try("mine"), "revoked")
	})
}

func TestARepeatInAnotherProcessKeepsItsBase(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.set("alice", "theirs")
		p.own("alice")
		p.lose("mine", false)
		p.restart()
		p.update("alice", "mine")
	})
}

func TestUnacknowledgedOutcomesDoNotCrowdOutAnUnknownOne(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.lose("mine", true)
		p.own("alice")
		for i := range 40 {
			if p.update("alice", fmt.Sprint("key ", i)); i == 20 {
				p.restart()
			}
		}
		expectConflict(t, p.try("mine"), "key 39")
	})
}

// The call would otherwise report success while the thief's key is current.
func TestAReplaceOfAnotherAnswerThanTheFirstCallsConflicts(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		older := p.update("alice", "phone, tablet")
		d.set("alice", "phone, tablet, laptop")
		p.own("alice")
		p.lose("phone", true)
		d.set("alice", "phone, thief")
		err := second(p.Replace(ctx, older, []byte("phone")))
		if expectConflict(t, err, "phone, thief"); !maybeSaved(err) {
			t.Error("the conflict does not say that the first call saved the value")
		}
	})
}

// An app may pass a report through JSON on the way to its user interface. That must not make it the zero Report.
func TestARebuiltReportEndsNoRepeat(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "a stolen key")
		d.set("alice", "revoked")
		p.own("alice")
		report, err := p.Monitor(ctx)
		check(t, err)
		for _, rebuilt := range []client.Report{{}, {Logs: report.Logs}, {Owned: report.Owned}, {Changes: report.Changes}} {
			if err := p.Acknowledge(ctx, rebuilt); !api.Is(err, api.Invalid) {
				t.Errorf("acknowledging %+v returned %v", rebuilt, err)
			}
		}
		p.restart()
		expectConflict(t, p.try("a stolen key"), "revoked")
	})
}

// A Monitor in the background found nothing, and the app acknowledges a copy of that beside an update.
func TestAReportThatIsRebuiltFromNoChangesEndsNoRepeat(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		report, err := p.Monitor(ctx)
		check(t, err)
		check(t, p.try("a stolen key"))
		for _, rebuilt := range []client.Report{{}, {Logs: report.Logs}, {Owned: report.Owned}, {Changes: report.Changes}} {
			if err := p.Acknowledge(ctx, rebuilt); !api.Is(err, api.Invalid) {
				t.Errorf("acknowledging %+v returned %v", rebuilt, err)
			}
		}
		d.set("alice", "revoked")
		p.restart()
		p.own("alice")
		expectConflict(t, p.try("a stolen key"), "revoked")
	})
}
