package client_test

import (
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// atEverySave runs a call on copies of a phone and its directory, with the disk failing from the
// first save on, then from the second, and so on. Each time the phone restarts, and recovers.
func atEverySave(t *testing.T, original *phone, call func(*phone) error, recovers func(*phone)) {
	for failAt, crashed := 1, true; crashed; failAt++ {
		for _, applies := range []bool{false, true} {
			p := original.d.fork().phone()
			p.disk = &disk{records: maps.Clone(original.disk.records), failAt: failAt, applies: applies}
			p.restart()
			err := call(p)
			if crashed = p.disk.saves >= failAt; !crashed {
				if check(t, err); failAt < 3 {
					t.Fatalf("the call saved only %d times", p.disk.saves)
				}
				break
			}
			if !isFailedSave(err) {
				t.Fatalf("save %d failed, and the call returned %v", failAt, err)
			}
			p.disk.failAt = 0
			p.restart()
			recovers(p)
		}
	}
}

// isFailedSave reports whether an error names the storage's failure, and cannot be taken for an outage.
func isFailedSave(err error) bool {
	return errors.Is(err, errCrashed) && errors.Is(err, client.ErrNotSaved) &&
		!errors.As(err, new(*client.RefusedError)) && !api.AsError(err).Code.Temporary()
}

func TestEveryCallNamesAFailedSave(t *testing.T) {
	alice := []byte("alice")
	calls := map[string]func(*phone) error{
		"Lookup":        func(p *phone) error { return second(p.Lookup(ctx, alice)) },
		"LookupVersion": func(p *phone) error { return second(p.LookupVersion(ctx, 0, alice, 0)) },
		"Sync":          func(p *phone) error { return second(p.Sync(ctx, strangers(3))) },
		"Own":           func(p *phone) error { return second(p.Own(ctx, alice)) },
		"Disown":        func(p *phone) error { return p.Disown(ctx, alice) },
		"Update":        func(p *phone) error { return second(p.Update(ctx, alice, []byte("b"))) },
		"Refresh":       func(p *phone) error { return second(p.Refresh(ctx, 0)) },
		"Testify":       func(p *phone) error { return second(p.Testify(ctx)) },
		"Monitor":       func(p *phone) error { return second(p.Monitor(ctx)) },
		"MonitorWithin": func(p *phone) error { return second(p.MonitorWithin(ctx, client.Budget{Bytes: 1})) },
		// Waiting for the old log would not help the app to keep what the new one shows.
		"Monitor in an outage": func(p *phone) error {
			p.d.logs[0].down = true
			return second(p.Monitor(ctx))
		},
	}
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.declare()
		for name, call := range calls {
			p := d.fork().phone()
			p.own("alice")
			p.monitor()
			p.d.sleep(1)
			p.disk.failAt = 1
			if err := call(p); !isFailedSave(err) {
				t.Errorf("%s returned %v", name, err)
			}
		}
	})
}

func TestCatchUpResumesAfterACrashAtEverySave(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sleeper := d.phone()
		sleeper.update("alice", "mine")
		d.set("bob", "b")
		sleeper.expect("bob", "b", 0)
		var news []string
		for _, step := range life(d) {
			news = append(news, step()...)
		}
		atEverySave(t, sleeper,
			func(p *phone) error { return second(p.Monitor(ctx)) },
			func(p *phone) { expectClosed(t, p.d, p.monitor(news...)) })
	})
}

func TestUpdateIsAppliedOnceAfterACrashAtEverySave(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		owner := d.phone()
		owner.update("alice", "before")
		d.declare()
		d.logs[0].fenced = true
		atEverySave(t, owner, func(p *phone) error {
			_, err := p.Update(ctx, []byte("alice"), []byte("after"))
			if written := len(p.d.written("alice")) > 1; err != nil && written && !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("the value was saved, and the error does not allow for it: %v", err)
			}
			return err
		}, func(p *phone) {
			p.update("alice", "after")
			p.d.expectWritten("alice", "before", "after")
			p.monitor()
		})
	})
}

func TestFailedSaveIsMadeUpForByTheNext(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.declare()
		d.move("alice")
		p := d.phone()
		p.disk.failAt = 1
		if answer, err := p.Lookup(ctx, []byte("alice")); !errors.Is(err, errCrashed) || answer.Found {
			t.Fatalf("got %+v, %v", answer, err)
		}
		p.disk.failAt = 0
		p.expect("alice", "a", 1)
		inMemory := string(p.Export())
		if p.restart(); string(p.Export()) != inMemory {
			t.Error("the disk lacks some of the state")
		}
	})
}

// refusing is a Storage whose saves fail while it is full, each once it is let go.
type refusing struct {
	*disk
	full  atomic.Bool
	letGo chan struct{}
}

func (r *refusing) Save(changes []client.Record) error {
	if r.full.Load() {
		<-r.letGo
		return errCrashed
	}
	return r.disk.Save(changes)
}

func TestTwoCallsThatFailToSaveLeaveTheBase(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		storage := &refusing{disk: &disk{records: map[string][]byte{}}, letGo: make(chan struct{})}
		p := d.phone(func(o *client.Options) { o.Storage = storage })
		p.update("alice", "first")
		d.set("alice", "theirs")
		p.monitor("theirs")
		d.pass(time.Minute, 1)
		storage.full.Store(true)
		failures := make(chan error)
		for range 2 {
			go func() { failures <- second(p.Own(ctx, []byte("alice"))) }()
			synctest.Wait()
		}
		close(storage.letGo)
		if first, second := <-failures, <-failures; first == nil && second == nil {
			t.Fatal("neither call failed")
		}
		storage.full.Store(false)
		expectConflict(t, p.try("mine"), "theirs")
	})
}

// watched is a Storage that runs a function in the middle of each save.
type watched struct {
	*disk
	during func()
}

func (w *watched) Save(changes []client.Record) error {
	w.during()
	return w.disk.Save(changes)
}

func TestAnUpdateThatBeginsDuringAnySaveOfAConflictConflictsToo(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		for at := 1; ; at++ {
			storage := &watched{disk: &disk{records: map[string][]byte{}}, during: func() {}}
			p := d.fork().phone(func(o *client.Options) { o.Storage = storage })
			p.update("alice", "first")
			p.d.set("alice", "theirs")
			saves, queued := 0, make(chan error, 1)
			storage.during = func() {
				if saves++; saves == at {
					go func() { queued <- p.try("another") }()
					synctest.Wait()
				}
			}
			expectConflict(t, p.try("mine"), "theirs")
			if synctest.Wait(); saves < at {
				return
			}
			expectConflict(t, <-queued, "theirs")
		}
	})
}
