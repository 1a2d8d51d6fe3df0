package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// flood has another device write many versions, and returns their values.
func flood(d *directory, n int) (values []string) {
	for i := range n {
		values = append(values, fmt.Sprint("thief ", i))
		d.set("alice", values[i])
	}
	return values
}

// behind returns a phone whose label another device has flooded, and that has been told of the conflict.
func behind(t *testing.T, d *directory) (p *phone, missed []string) {
	p = d.phone()
	p.update("alice", "mine")
	missed = flood(d, 100)
	conflict, ok := errors.AsType[*client.ConflictError](second(p.Update(ctx, []byte("alice"), []byte("revoked"))))
	if !ok || string(conflict.Winner.Value) != missed[99] {
		t.Fatalf("got %v, and not a conflict with the latest version", conflict)
	}
	return p, missed
}

func TestARevocationDoesNotWaitForMissedVersions(t *testing.T) {
	for _, moved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved ", moved), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p, log := d.phone(), 0
				p.update("alice", "mine")
				missed := flood(d, 400)
				if moved {
					d.declare()
					d.move("alice")
					log = 1
				}
				latest := p.expect("alice", missed[399], log)
				trips, bytes := d.cost(func() {
					saved, err := p.Replace(ctx, latest, []byte("revoked"))
					check(t, err)
					expectAnswer(t, saved, "revoked", log)
				})
				p.restart()
				p.update("alice", "again")
				d.set("alice", "tablet")
				_, all := d.cost(func() { p.monitor(append(missed, "tablet")...) })
				if t.Logf("saving took %d trips and %d bytes, and catching up %d bytes", trips, bytes, all); trips > 6 || bytes > all/10 {
					t.Error("that is too much")
				}
				p.overwrite("alice", "caught up")
				p.monitor()
			})
		})
	}
}

func TestANewDeviceSkipsThePastAndReportsOnlyWhatFollows(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		flood(d, 300)
		p := d.phone()
		if trips, _ := d.cost(func() { p.update("alice", "mine") }); trips > 5 {
			t.Errorf("it took %d round trips", trips)
		}
		d.set("alice", "forged")
		p.restart()
		p.monitor("forged")
	})
}

func TestARevocationWithALostReplyIsSavedOnce(t *testing.T) {
	for _, delivered := range []bool{false, true} {
		for _, monitored := range []bool{false, true} {
			t.Run(fmt.Sprint(delivered, monitored), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p, missed := behind(t, d)
					p.loseReplies(1000, delivered)
					if err := second(p.Update(ctx, []byte("alice"), []byte("revoked"))); !errors.Is(err, client.ErrOutcomeUnknown) {
						t.Fatalf("got %v", err)
					}
					p.network = nil
					p.restart()
					if monitored {
						p.monitor(missed...)
						missed = nil
					}
					if saved := p.update("alice", "revoked"); saved.Version != 101 || d.logs[0].Count([]byte("alice")) != 102 {
						t.Errorf("it is version %d of %d", saved.Version, d.logs[0].Count([]byte("alice")))
					}
					p.monitor(missed...)
				})
			})
		}
	}
}

func TestARevocationThatLosesARaceIsAConflict(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, missed := behind(t, d)
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op == api.OpUpdate {
				d.set("alice", "quicker")
			}
			return deliver()
		}
		err := second(p.Update(ctx, []byte("alice"), []byte("revoked")))
		if !errors.As(err, new(*client.ConflictError)) || errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("got %v", err)
		}
		p.network = nil
		p.monitor(append(missed, "quicker")...)
	})
}

func TestARevocationIsNotSavedOnTheLogsWord(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, _ := behind(t, d)
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op == api.OpUpdate {
				return &api.Reply{Body: []byte("saved")}, nil
			}
			return deliver()
		}
		if err := second(p.Update(ctx, []byte("alice"), []byte("revoked"))); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnEarlierVersionWithARevocationsValueIsStillNews(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, missed := behind(t, d)
		p.update("alice", missed[50])
		p.monitor(slices.Clone(missed)...)
	})
}

// The ownership is still before the revocation when the log goes, so it is the revocation's value that the copy must have.
func TestARevocationIsRememberedPastARetirement(t *testing.T) {
	for _, honest := range []bool{true, false} {
		t.Run(fmt.Sprint("honest ", honest), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p, _ := behind(t, d)
				p.update("alice", "revoked")
				copied, news := "revoked", []string{""} // the caveat about the versions that it went past
				if !honest {
					copied, news = "mine", append(news, "mine") // where the ownership stopped
				}
				d.declare()
				d.moveAs("alice", user(copied))
				d.finish()
				d.retire(0)
				p.restart()
				p.monitor(news...)
			})
		})
	}
}

func TestAnIntentLeftOpenInARetiredLogStopsNoUpdate(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, _ := behind(t, d)
		p.loseReplies(1000, false)
		if err := second(p.Update(ctx, []byte("alice"), []byte("revoked"))); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("got %v", err)
		}
		p.network = nil
		d.migrate()
		d.retire(0)
		flood(d, 100)
		latest := p.expect("alice", "thief 99", 1)
		err := second(p.Replace(ctx, latest, []byte("revoked"))) // which repeats the first call, and ends it
		if expectConflict(t, err, "thief 99"); maybeSaved(err) {
			t.Error("the copy shows that the first call saved nothing, but the conflict does not")
		}
		saved, err := p.Replace(ctx, latest, []byte("revoked"))
		check(t, err)
		expectAnswer(t, saved, "revoked", 1)
	})
}

func TestARevocationThatIsTakenBackIsAnAlarm(t *testing.T) {
	lies := map[string]func(*directory){
		"dropped":            func(d *directory) { d.logs[0].retract("alice") },
		"replaced":           func(d *directory) { d.logs[0].retract("alice"); d.set("alice", "forged") },
		"left out of a move": func(d *directory) { d.logs[0].retract("alice"); d.migrate() },
		"added again later": func(d *directory) {
			d.logs[0].retract("alice")
			d.sleep(20)
			d.set("alice", "revoked")
		},
	}
	for name, takeBack := range lies {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p, _ := behind(t, d)
				d.logs[0].padTo(130) // so that the revocation's entry is not distinguished
				p.update("alice", "revoked")
				takeBack(d)
				d.sleep(20)
				p.restart()
				p.alarmed(caught...)
			})
		})
	}
}
