package client_test

// Each version that another device writes is owed to the app, until a change or a caveat names it.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// Every short order of these events is played, and then the phone monitors. So does a copy of it that dies at every save.
func TestEveryForeignVersionThatAnUpdatePassesIsNamed(t *testing.T) {
	events := []string{"theft", "merge", "lost merge", "move", "retirement", "recovery"}
	for _, first := range []string{"theft", "move"} {
		for _, next := range events {
			t.Run(first+", "+next, func(t *testing.T) {
				run(t, func(_ *testing.T, start *directory) {
					for i := range len(events) * len(events) * 2 {
						n := len(events)
						playOwed(start.fork(), func(*phone) func() { return func() {} }, first, next, events[i%n], events[i/n%n], events[n-1-i/n/n])
					}
				})
			})
		}
	}
}

// Monitor starts at each save of the updates in turn, and is cut short after each of its first round trips.
func TestNoForeignVersionGoesUnnamedWhenMonitorRunsBesideTheUpdates(t *testing.T) {
	ends := []string{"retirement", "recovery"}
	for _, first := range []string{"theft", "move", "retirement"} {
		for _, merge := range []string{"merge", "lost merge"} {
			t.Run(first+", "+merge, func(t *testing.T) {
				run(t, func(_ *testing.T, start *directory) {
					for i := range 2 * 6 * 3 {
						end, save, trips := ends[i%2], 1+i/2%6, i/12
						beside := func(p *phone) func() {
							return p.monitorAtSave(save, func(now client.Progress) bool { return now.RoundTrips > trips })
						}
						playOwed(start.fork(), beside, "theft", first, merge, end, end)
					}
				})
			})
		}
	}
}

// monitorAtSave restarts the phone, and starts Monitor in the middle of one of its next saves, counted from one.
func (p *phone) monitorAtSave(save int, cutShort func(client.Progress) bool) (wait func()) {
	var (
		monitor    *client.Client
		monitoring sync.WaitGroup
	)
	paused := &pausingDisk{disk: p.disk, at: p.disk.saves + save, meanwhile: func() {
		monitoring.Go(func() {
			limited, stop := context.WithCancel(ctx)
			defer stop()
			_, _ = monitor.MonitorWithin(limited, client.Budget{Progress: func(now client.Progress) {
				if cutShort(now) {
					stop()
				}
			}})
		})
		synctest.Wait()
	}}
	usual := p.tune
	p.tune = append(slices.Clip(usual), func(o *client.Options) { o.Storage = paused })
	p.restart()
	monitor, p.tune = p.Client, usual
	return func() {
		monitoring.Wait()
		synctest.Wait() // for the requests that it has abandoned
	}
}

// playOwed calls beforeMerge ahead of each merge, and waits afterwards for any call that this has started.
func playOwed(d *directory, beforeMerge func(*phone) (wait func()), story ...string) {
	theft := slices.Index(story, "theft")
	if theft < 0 || !slices.Contains(story[theft:], "merge") && !slices.Contains(story[theft:], "lost merge") {
		return
	}
	p, moving := d.phone(withRecoveryKey), false
	p.update("alice", "mine")
	p.monitor()
	var ledger []client.Answer
	for i, event := range story {
		if !moving && (event == "move" || event == "retirement") {
			d.declare()
			d.move("alice")
			moving = true
		}
		switch value := fmt.Sprint(event, i); event {
		case "theft":
			d.set("alice", value)
		case "retirement":
			d.finish()
			d.retire(len(d.logs) - 2)
			moving = false
		case "recovery":
			d.recover()
			moving = false
		case "merge", "lost merge":
			wait := beforeMerge(p)
			if event == "lost merge" {
				p.loseReplies(-1, true)
			}
			if conflict, ok := errors.AsType[*client.ConflictError](p.try(value)); ok {
				if bytes.HasPrefix(conflict.Winner.Value, []byte("theft")) {
					ledger = append(ledger, conflict.Winner)
				}
				_, _ = p.Replace(ctx, conflict.Winner, []byte(value))
			}
			wait()
			p.network = nil
			p.restart()
		}
	}
	dying := d.phone(withRecoveryKey)
	dying.disk.records = maps.Clone(p.disk.records)
	for range 12 { // each call dies after one save
		dying.restart()
		dying.disk.failAt = dying.disk.saves + 2
		if _, err := dying.Monitor(ctx); !errors.Is(err, client.ErrNotSaved) {
			break
		}
	}
	dying.disk.failAt = 0
	dying.restart()
	p.expectNamed(ledger, story)
	dying.expectNamed(ledger, story)
}

func (p *phone) expectNamed(ledger []client.Answer, story []string) {
	t, d := p.t, p.d
	report, err := p.Monitor(ctx)
	for _, owed := range ledger {
		if !slices.ContainsFunc(report.Changes, func(c client.Change) bool {
			unread := c.Caveat == client.CaveatUnread && d.holdsFrom(c, owed.Value)
			return string(c.Label) == "alice" && (unread || bytes.Equal(c.Value, owed.Value))
		}) {
			t.Errorf("after %q nothing names %q, and Monitor returns %v", story, owed.Value, err)
		}
	}
}

// holdsFrom reports whether the log that a change names has a value at that change's version, or after it.
func (d *directory) holdsFrom(c client.Change, value []byte) bool {
	for _, l := range d.logs {
		for v := c.Version; l.Config.Hash() == c.Log.ID && v < kt.Version(l.Count(c.Label)); v++ {
			if bytes.Equal(l.Value(c.Label, v), user(string(value))) {
				return true
			}
		}
	}
	return false
}

// pausingDisk runs a function in the middle of one save.
type pausingDisk struct {
	*disk
	at        int
	meanwhile func()
}

func (d *pausingDisk) Save(changes []client.Record) error {
	if d.saves+1 == d.at {
		d.meanwhile()
	}
	return d.disk.Save(changes)
}

// Monitor starts at each save of the update in turn, and loses the network once it has left the old log.
func TestAMonitorBesideAFirstUpdateSkipsNoLaterVersion(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		start.set("alice", "first")
		start.declare()
		start.move("alice")
		for at := 1; at <= 4; at++ {
			for delay := range 8 {
				d := start.fork()
				p := d.phone()
				wait := p.monitorAtSave(at, func(now client.Progress) bool { return now.Log.Index > 0 || now.RoundTrips > delay })
				p.update("alice", "mine")
				wait()
				d.set("alice", "forged")
				d.sleep(20)
				p.restart()
				p.monitor("forged")
			}
		}
	})
}

// OwnNew puts the account back in the log that Own has just followed it out of.
func TestOwnBesideOwnNewReturnsNoTombstone(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		start.set("alice", "first")
		start.declare()
		start.move("alice")
		for at := 1; at <= 4; at++ {
			p, owned := start.fork().phone(), make(chan error, 1)
			paused := &pausingDisk{p.disk, p.disk.saves + at, func() {
				go func() { owned <- p.OwnNew(ctx, []byte("alice")) }()
				synctest.Wait()
			}}
			p.tune = append(p.tune, func(o *client.Options) { o.Storage = paused })
			p.restart()
			if answer := p.own("alice"); string(answer.Value) != "first" {
				t.Errorf("with OwnNew at save %d, Own gave %+v", at, answer)
			}
			if err := <-owned; !api.Is(err, api.Invalid) { // which says that Own came first
				check(t, err)
				p.monitor("first")
			}
		}
	})
}

func TestAFailedFirstUpdateUndoesNoOtherCall(t *testing.T) {
	for _, searched := range []bool{false, true} {
		t.Run(fmt.Sprint("after its search: ", searched), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if searched && request.Op != api.OpUpdate {
						return deliver()
					}
					check(t, p.OwnNew(ctx, []byte("alice")))
					return nil, api.Errorf(api.Forbidden, "not yet")
				}
				if err := p.try("mine"); !api.Is(err, api.Forbidden) {
					t.Fatal(err)
				}
				p.network = nil
				d.set("alice", "forged")
				p.monitor("forged")
			})
		})
	}
}

func TestALostFirstUpdateAfterARetirementLeavesExpectationsArmed(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "stolen")
		d.migrate()
		d.retire(0)
		d.sleep(20)
		p := d.phone()
		p.lose("mine", false)
		p.own("alice")
		check(t, p.Expect(ctx, []byte("alice"), []byte("revoked"), d.now().Add(time.Hour)))
		d.sleep(1)
		p.alarmed(client.LieUnpublished)
	})
}
