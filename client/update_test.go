package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func expectConflict(t testing.TB, err error, winner string) {
	t.Helper()
	conflict, ok := errors.AsType[*client.ConflictError](err)
	if !ok || string(conflict.Winner.Value) != winner || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("got %v, want a conflict with %q", err, winner)
	}
}

func (d *directory) expectVersions(log int, label string, want int) {
	d.t.Helper()
	if got := d.logs[log].Count([]byte(label)); got != want {
		d.t.Fatalf("log %d has %d versions, want %d", log, got, want)
	}
}

// Sizes 1 to 40 put the update in entries of every kind: distinguished ones need a further proof.
func TestUpdateReturnsAHeadThatIncludesIt(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		for version := range 40 {
			answer := p.update("alice", "same value")
			if expectAnswer(t, answer, "same value", 0); int(answer.Version) != version || answer.Root != d.logs[0].Head().Root {
				t.Fatalf("update %d: %+v", version, answer)
			}
		}
		p.monitor()
	})
}

func TestUnprovenUpdateIsNotReportedSaved(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.own("alice")
		d.pass(0, 2) // the next entry, 7, is distinguished, so the update's own proof shows nothing
		d.draftOnly = true
		p.fromTheWriteOn(func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op != api.OpUpdate {
				return nil, errors.New("connection refused")
			}
			return deliver()
		})
		if _, err := p.Update(ctx, []byte("alice"), []byte("a")); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("got %v", err)
		}
		p.network = nil
		p.update("alice", "a")
		d.expectVersions(0, "alice", 1)
	})
}

func TestLoserOfARaceIsTold(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		first, second := d.phone(), d.phone()
		first.own("alice")
		second.own("alice")
		first.update("alice", "one")
		first.update("alice", "two")
		_, err := second.Update(ctx, []byte("alice"), []byte("other"))
		expectConflict(t, err, "two")
		d.expectVersions(0, "alice", 2)
		second.update("alice", "merged")
		second.monitor("one", "two")
		first.monitor("merged")
	})
}

func TestReplaceConflictsWithWhatMonitoringLearned(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		read := p.update("alice", "mine")
		d.set("alice", "theirs")
		p.monitor("theirs")
		expectConflict(t, second(p.Replace(ctx, read, []byte("edited"))), "theirs")

		read = p.own("alice")
		d.migrate() // a copy is no conflict
		saved, err := p.Replace(ctx, read, []byte("edited"))
		check(t, err)
		expectAnswer(t, saved, "edited", 1)
	})
}

// loseReplies delivers the first updates, or not, and loses their replies.
func (p *phone) loseReplies(count int, delivered bool) {
	p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if request.Op != api.OpUpdate || count == 0 {
			return deliver()
		}
		if count--; delivered {
			deliver()
		}
		return nil, errors.New("connection reset")
	}
}

func TestRetriedUpdateIsAppliedOnce(t *testing.T) {
	meanwhile := map[string]func(*phone){
		"nothing": func(*phone) {},
		"restart": (*phone).restart,
		"monitor": func(p *phone) { p.monitor(); p.restart() },
		"move":    func(p *phone) { p.d.migrate() },
	}
	for name, between := range meanwhile {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				for _, delivered := range []bool{true, false} {
					d := d.fork()
					p := d.phone()
					p.update("alice", "before")
					p.loseReplies(-1, delivered)
					if _, err := p.Update(ctx, []byte("alice"), []byte("after")); !errors.Is(err, client.ErrOutcomeUnknown) {
						t.Fatalf("got %v", err)
					}
					p.network = nil
					between(p)
					p.update("alice", "after")
					d.expectWritten("alice", "before", "after")
					p.monitor()
				}
			})
		})
	}
}

// expectWritten compares all the values that users have written to a label, without the copies.
func (d *directory) expectWritten(label string, want ...string) {
	d.t.Helper()
	if got := d.written(label); !slices.Equal(got, want) {
		d.t.Fatalf("the logs hold %q, want %q", got, want)
	}
}

func (d *directory) written(label string) (values []string) {
	copied := false
	for _, l := range d.logs {
		for v := range l.Count([]byte(label)) {
			value, _ := chain.ParseValue(l.Value([]byte(label), kt.Version(v)))
			if value.Kind == chain.KindUser && !copied {
				values = append(values, string(value.Bytes))
			}
			copied = value.Tombstone.CopiedBy > 0
		}
	}
	return values
}

func TestLostReplyIsRecoveredWithinTheCall(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.loseReplies(4, true)
		p.update("alice", "a")
		d.expectWritten("alice", "a")
		p.monitor()
	})
}

func TestOwnLateUpdateIsNoConflict(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.loseReplies(-1, true)
		p.Update(ctx, []byte("alice"), []byte("one"))
		p.network = nil
		p.update("alice", "two")
		expectConflict(t, p.try("one"), "two") // it may be a late repeat, which must not undo that
		p.update("alice", "one")
		d.expectWritten("alice", "one", "two", "one")
		p.monitor()
	})
}

// A key is removed and added again, by a device that has heard of neither.
func TestAnotherDevicesEqualValueIsNotTakenForOurs(t *testing.T) {
	before := map[string]func(*phone){
		"a moment later":          func(*phone) {},
		"with a reply lost later": func(p *phone) { p.d.sleep(1); p.loseReplies(1, true) },
	}
	for name, prepare := range before {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "start")
				p.network = new(requests).over(0, func(string) error { return api.Errorf(api.Forbidden, "no") })
				p.Update(ctx, []byte("alice"), []byte("with the key"))
				p.network = nil
				p.restart()
				d.set("alice", "with the key")
				d.set("alice", "without it")
				prepare(p)
				expectConflict(t, second(p.Update(ctx, []byte("alice"), []byte("with the key"))), "without it")
				p.monitor("with the key", "without it")
			})
		})
	}
}

// A browser or a balancer sends the request twice, and passes on only the refusal of the second copy.
func TestARefusalOfACopyIsAnUnknownOutcome(t *testing.T) {
	for _, code := range []api.Code{api.Unauthenticated, api.Overloaded, api.RateLimited, api.Behind, api.Invalid} {
		t.Run(string(code), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
					deliver()
					return nil, api.Errorf(code, "no")
				})
				if err := p.try("mine"); !errors.Is(err, client.ErrOutcomeUnknown) || !api.Is(err, code) {
					t.Fatalf("the value is saved, and the call returned %v", err)
				}
				p.network = nil
				p.monitor()
				p.update("alice", "mine")
				d.expectWritten("alice", "first", "mine")
			})
		})
	}
}

func TestARefusalThatEveryCopyWouldGetIsNoUnknownOutcome(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.own("alice")
		for _, refusal := range []*api.Error{api.Errorf(api.Forbidden, "no"), api.Errorf(api.TooLarge, "the log is full")} {
			p.onWrite(func(func() (*api.Reply, error)) (*api.Reply, error) { return nil, refusal })
			if err := p.try("a"); !api.Is(err, refusal.Code) || errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("%s: got %v", refusal.Code, err)
			}
		}
	})
}

func TestTombstoneInTheReplyMeansNothingWasSaved(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "old")
		d.declare()
		d.logs[0].fenced, d.logs[1].down = true, true
		_, err := p.Update(ctx, []byte("alice"), []byte("new"))
		if expectRefusal(t, err); errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

func TestWrongTokenLeavesNoOwnership(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(func(o *client.Options) {
			o.Tokens = func(context.Context, []byte) (string, error) { return "owner of mallory", nil }
		})
		if _, err := p.Update(ctx, []byte("alice"), []byte("a")); !api.Is(err, api.Forbidden) {
			t.Fatalf("got %v", err)
		}
		if report := p.monitor(); len(report.Owned) > 0 {
			t.Errorf("it owns %+v", report.Owned)
		}
	})
}

func TestUpdateGoesOnInTheNewLog(t *testing.T) {
	stages := map[string]func(*directory){
		"fenced":         func(d *directory) { d.declare(); d.logs[0].fenced = true },
		"moved":          func(d *directory) { d.declare(); d.move("alice"); d.move("newcomer") },
		"sealed":         func(d *directory) { d.declare(); d.move("alice"); d.seal() },
		"long after":     func(d *directory) { d.migrate(); d.sleep(40) },
		"after retiring": func(d *directory) { d.migrate(); d.retire(0) },
	}
	for name, stage := range stages {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				alice, newcomer := d.phone(), d.phone()
				alice.update("alice", "old")
				newcomer.own("newcomer")
				stage(d)
				expectAnswer(t, alice.update("alice", "new"), "new", 1)
				if name == "sealed" { // a label with no tombstone waits for the successor to confirm the seal
					expectRefusal(t, second(newcomer.Update(ctx, []byte("newcomer"), []byte("first"))))
					d.recordFinal()
				}
				if name == "after retiring" { // an unread log may have held a version, so an absence from it is no base
					newcomer.own("newcomer")
				}
				expectAnswer(t, newcomer.update("newcomer", "first"), "first", 1)
				expectAnswer(t, d.phone().update("alice", "from a fresh device"), "from a fresh device", 1)
				d.expectWritten("alice", "old", "new", "from a fresh device")
				alice.monitor("from a fresh device")
				newcomer.monitor()
			})
		})
	}
}

func TestRoundTripsOfAnUpdate(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.pass(0, 11)
		p := d.phone()
		d.set("alice", "tablet")
		base := d.phone().expect("alice", "tablet", 0)
		first, _ := d.cost(func() { check(t, second(p.Replace(ctx, base, []byte("one")))) })
		later, _ := d.cost(func() { p.update("alice", "two") })
		d.draftOnly = true
		plain, _ := d.cost(func() { p.update("alice", "three") })
		if first != 2 || later != 2 || plain != 3 {
			t.Errorf("a device's first update took %d round trips, its second %d, and one with the draft's answer %d", first, later, plain)
		}
	})
}

// Two tasks of one app each add a key to the list that they have read.
func TestReplaceConflictsWithTheDevicesOwnLaterVersion(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		read := p.update("alice", "phone")
		check(t, second(p.Replace(ctx, read, []byte("phone, tablet"))))
		expectConflict(t, second(p.Replace(ctx, read, []byte("phone, laptop"))), "phone, tablet")
		d.migrate()
		expectConflict(t, second(p.Replace(ctx, read, []byte("phone, watch"))), "phone, tablet")
	})
}
