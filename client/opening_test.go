package client_test

// The opening of a version's commitment tells one write from another with the same bytes.

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// delay has an update of alice end with its outcome unknown, and returns a function that delivers its request.
func (p *phone) delay(value string) (arrive func()) {
	p.t.Helper()
	held := make(chan func() (*api.Reply, error), 1)
	p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
		select {
		case held <- deliver:
		default:
		}
		return nil, errLost
	})
	_ = p.try(value)
	p.network = nil
	return func() { check(p.t, second((<-held)())) }
}

var waysToGo = map[string]func(*directory){"retired": func(d *directory) { d.migrate(); d.retire(0) }, "recovered": (*directory).recover}

func TestAnotherDevicesEqualBytesInTheSlotAreReported(t *testing.T) {
	for _, days := range []int{1, 30} { // after a month, monitoring first has the version only as a claim
		t.Run(fmt.Sprint(days, " days later"), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				p.lose("same", false)
				d.set("alice", "same")
				d.sleep(days)
				p.restart()
				p.monitor("same")
			})
		})
	}
}

func TestARaceThatIsLostToEqualBytesIsAConflict(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
			d.set("alice", "same")
			return deliver()
		})
		err := p.try("same")
		if expectConflict(t, err, "same"); maybeSaved(err) {
			t.Error("the conflict says that the value may have been saved")
		}
		p.network = nil
		p.monitor("same")
	})
}

func TestARequestThatArrivesAfterItsRepeatWasSentIsStillTheDevicesOwn(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		arrive := p.delay("mine")
		p.restart()
		p.lose("mine", false)
		arrive()
		p.monitor()
		p.update("alice", "mine")
		d.expectWritten("alice", "first", "mine")
	})
}

func TestUpdateConflictsWithTheSameValueInALogThatIsGone(t *testing.T) {
	for name, gone := range waysToGo {
		for _, again := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", written again: ", again), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					if p.update("alice", "keys"); again {
						d.set("alice", "keys")
					}
					gone(d)
					if p.restart(); again || name == "recovered" { // a recovery may have lost later versions
						expectConflict(t, p.try("edited"), "keys")
					}
					p.update("alice", "edited")
				})
			})
		}
	}
}

func TestACopyOfTheBaseShowsThatARetiredLogSavedNothing(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.lose("mine", false)
		d.migrate()
		d.retire(0)
		p.update("alice", "mine")
		d.expectWritten("alice", "first", "mine")
	})
}

func TestAnEarlierValueThatArrivesLateInARetiredLogStopsNoRepeat(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		arrive := p.delay("earlier")
		p.lose("later", false)
		arrive()
		d.migrate()
		d.retire(0)
		p.own("alice")
		p.update("alice", "later")
		d.expectWritten("alice", "first", "earlier", "later")
	})
}

// Servers of 0.5.0 call a nonce malformed.
func TestALogThatKnowsNoNonceIsSentNoValueWithoutOne(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if update, _ := kt.ParseUpdateRequest(request.Body); request.Op == api.OpUpdate && update.Nonce != (kt.Hash{}) {
				return nil, api.Errorf(api.Invalid, "malformed update request")
			}
			return deliver()
		}
		if err := p.try("second"); !api.Is(err, api.Invalid) {
			t.Errorf("got %v", err)
		}
		d.expectWritten("alice", "first")
		p.network = nil
		p.restart()
		p.update("alice", "second")
		d.expectWritten("alice", "first", "second")
		p.monitor()
	})
}

// Such a copy looks just like another device's write of the same bytes, unless the old log can still be read.
func TestACopyWithANewOpeningCostsAtMostOneConflict(t *testing.T) {
	for _, retired := range []bool{false, true} {
		t.Run(fmt.Sprint("retired: ", retired), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				d.logs[0].redraws = true
				p.update("alice", "first")
				p.update("alice", "keys")
				if d.migrate(); retired {
					d.retire(0)
					expectConflict(t, p.try("edited"), "keys")
				}
				p.update("alice", "edited")
				p.monitor()
			})
		})
	}
}

// Anything on the way can refuse a nonce. The device never sends its value without one, so even the same bytes are another's.
func TestAForgedRefusalOfTheNonceHidesNoOtherValueOrVersion(t *testing.T) {
	for name, written := range map[string][]string{
		"other bytes in the slot": {"forged", "mine"},
		"the same bytes after it": {"mine", "mine"},
		"a forgery between them":  {"mine", "forged", "mine"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					switch update, _ := kt.ParseUpdateRequest(request.Body); {
					case request.Op != api.OpUpdate || len(update.Values) == 0:
						return deliver()
					case update.Nonce != kt.Hash{}:
						return nil, api.Errorf(api.Invalid, "malformed update request")
					}
					return nil, errLost
				}
				_ = p.try("mine")
				for _, value := range written {
					d.set("alice", value)
				}
				p.network = nil
				d.migrate()
				p.restart()
				expectConflict(t, p.try("mine"), "mine")
				p.monitor(written...)
			})
		})
	}
}
