package client_test

// Duties that a device could drop in silence, and versions that it could take for another's.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestANewDeviceDoesNotTakeAMissingCopyForNoAccount(t *testing.T) {
	calls := map[string]func(*phone) error{
		"Own":    func(p *phone) error { return second(p.Own(ctx, []byte("alice"))) },
		"Update": func(p *phone) error { return p.try("mine") },
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, _ *phone) {
				d.declare()
				d.logs[0].put("alice", tombstone(d.logs[1], 1))
				p := d.phone()
				expectLie(t, call(p), client.LieCopy)
				check(t, p.Acknowledge(ctx, p.alarmed(client.LieCopy)))
				p.own("alice")
				p.update("alice", "mine")
				p.monitor()
			})
		})
	}
}

func TestOneLabelsTroubleStopsNoOther(t *testing.T) {
	tokens := func(token string, err error) func(*phone) {
		return func(p *phone) {
			p.tune = append(p.tune, func(o *client.Options) {
				usual := o.Tokens
				o.Tokens = func(ctx context.Context, label []byte) (string, error) {
					if string(label) == "alice" {
						return token, err
					}
					return usual(ctx, label)
				}
			})
			p.restart()
		}
	}
	troubles := map[string]func(*phone){
		"no token":      tokens("", errors.New("signed out")),
		"a wrong token": tokens("owner of mallory", nil),
		"a token's rate": func(p *phone) {
			p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
				if request.Token == "owner of alice" {
					return nil, api.Errorf(api.RateLimited, "too many")
				}
				return deliver()
			}
		},
		"a lie": func(p *phone) { p.d.logs[0].retract("alice") },
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "a")
				p.update("zoe", "z")
				p.monitor()
				trouble(p)
				d.set("zoe", "forged")
				report, err := p.Monitor(ctx)
				if !slices.Contains(valuesOf(report), "forged") {
					t.Errorf("the changes are %q", valuesOf(report))
				}
				named, _ := errors.AsType[*client.LabelError](err)
				lie, _ := errors.AsType[*client.MisbehaviorError](err)
				if (named == nil || string(named.Label) != "alice") && (lie == nil || string(lie.Label) != "alice") {
					t.Errorf("the error does not name the label: %v", err)
				}
			})
		})
	}
}

func TestAnAppThatShipsTheNextLogSaysWhatItLeftUncompared(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.declare()
		d.sleep(20)
		p := d.phone()
		p.network = byAnonymity(d.serves, func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
			return nil, errors.New("connection refused")
		})
		if p.monitor().Logs[0].Uncompared == nil {
			t.Fatal("no comparison is owed")
		}
		d.finish()
		p.network = nil
		p.shipLog(1)
		p.warned(client.CaveatSkipped)
	})
}

func TestVersionsThatAnUpdateSkippedAreReportedOnceTheirLogIsGone(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.monitor()
		d.set("alice", "forged")
		d.set("alice", "mine")
		p.overwrite("alice", "second")
		d.migrate()
		d.retire(0)
		report, err := p.Monitor(ctx)
		check(t, err)
		if c := report.Changes; len(c) != 1 || c[0].Caveat != client.CaveatUnread || string(c[0].Label) != "alice" || c[0].Version != 1 {
			t.Errorf("the changes are %+v", c)
		}
	})
}

func TestALateCopyIsAnAlarmOnceARetiredLogIsBack(t *testing.T) {
	// promise tombstones the label with a copy that comes later than it says, though before the record of the final head.
	promise := func(d *directory) {
		d.declare()
		old, next := d.moving()
		old.put("alice", tombstone(next, next.Size()+1))
		next.Advance(3, time.Second)
		next.put("alice", user("true"))
		d.finish()
	}
	stories := map[string]func(d *directory) (retired int){
		"with the tombstone": func(d *directory) int { promise(d); return 0 },
		"with the copy": func(d *directory) int {
			promise(d)
			d.migrate()
			d.retire(0)
			d.logs[0].down = false
			return 1
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				owner := d.phone()
				owner.update("alice", "true")
				owner.monitor()
				retired := story(d)
				d.retire(retired)
				owner.monitor()
				owner.restart()
				d.logs[retired].down = false
				owner.alarmed(client.LieCopy)
			})
		})
	}
}

// Until the copy came, contacts were told that the label is absent. The logs before never come back.
func TestACopyAfterTheFinalRecordIsAnAlarmOnceThoughItsLogIsGone(t *testing.T) {
	for _, moves := range []int{1, 2} {
		for _, monitored := range []bool{false, true} {
			t.Run(fmt.Sprint(moves, " moves, monitored: ", monitored), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					owner := d.phone()
					if owner.update("alice", "true"); monitored {
						owner.monitor()
					}
					if moves == 2 {
						d.migrate()
						d.retire(0)
					}
					d.sealWithoutMoving()
					d.set("alice", "true")
					d.retire(moves - 1)
					check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy)))
					owner.restart()
					owner.monitor()
				})
			})
		}
	}
}

func TestALogThatEndsWithoutTheRecordOfTheOneBeforeIsAnAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.expect("alice", "", 0)
		d.declare()
		d.announce()
		d.seal()
		d.migrate()
		p.alarmed(client.LieFinalHead)
	})
}

func TestADeviceKnowsItsOwnVersionsInALogThatComesBack(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		for _, lost := range []bool{false, true} {
			d := d.fork()
			p := d.phone()
			p.update("alice", "first")
			p.monitor()
			if d.migrate(); lost {
				p.lose("unanswered", true)
			}
			d.migrate()
			d.retire(0)
			d.retire(1)
			p.monitor()
			p.own("alice")
			p.update("alice", "second")
			p.monitor()
			p.restart()
			d.logs[1].down = false
			p.monitor()
		}
	})
}

// Closing keeps no commitment that the ownership has no further use for.
func TestADeviceKnowsItsOwnErasedVersionWhenItClosesALog(t *testing.T) {
	for earlier := range 6 {
		t.Run(fmt.Sprint("as version ", earlier), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				for range earlier {
					d.set("alice", "earlier")
				}
				p := d.phone()
				p.update("alice", "mine")
				d.erase("alice")
				d.migrate()
				report, err := p.Monitor(ctx)
				check(t, err)
				if slices.ContainsFunc(report.Changes, func(c client.Change) bool { return c.Log.Index == 0 && c.Version == kt.Version(earlier) }) {
					t.Errorf("the changes are %+v", report.Changes)
				}
			})
		})
	}
}

// Phones that were there have gone to the successor. This one would be left alone in the old log.
func TestARecordThatWasTakenBackAlarmsAPhoneThatComesLater(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.declare()
		d.announce()
		d.logs[0].dropRecord(chain.TopicSuccessor, d)
		d.sleep(40)
		d.phone().alarmed(client.LieProof, client.LieHiddenVersion, client.LieRewritten)
	})
}

func TestALogWithHundredsOfVersionsOfOneLabelIsClosed(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		missed := flood(d, 700)
		d.migrate()
		expectClosed(t, d, p.monitor(missed...))
	})
}

func TestALabelsErrorHidesNoWiderOne(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		p.update("zoe", "z")
		d.declare()
		p.monitor()
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if strings.HasPrefix(request.Token, "owner") {
				return nil, api.Errorf(api.Forbidden, "suspended")
			}
			return deliver()
		}
		if _, err := p.Monitor(ctx); err == nil || !strings.Contains(err.Error(), "alice") || !strings.Contains(err.Error(), "zoe") {
			t.Errorf("two labels failed, and it returned %v", err)
		}
		if _, err := p.MonitorWithin(ctx, client.Budget{Bytes: 1}); !errors.Is(err, client.ErrPaused) {
			t.Errorf("contacts are left, and it returned %v", err)
		}
		d.announce()
		d.logs[1].down = true
		_, err := p.Monitor(ctx)
		if expectRefusal(t, err); errors.As(err, new(*client.LabelError)) {
			t.Errorf("a log is down, and it returned %v", err)
		}
	})
}
