package store

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
)

// request is work that must be done between a head and the next epoch.
type request struct {
	do   func() error
	err  error
	done chan struct{}
}

// whenSettled runs do, as the writer, at a moment when the last epoch has its head.
func (s *Store) whenSettled(ctx context.Context, do func() error) error {
	r := &request{do: do, done: make(chan struct{})}
	err := s.exclusively(func() error {
		s.waiting = append(s.waiting, r)
		if s.tip.Load().settled() {
			s.serveWaiting()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.host.Wait(ctx, r.done, host.Forever); err != nil {
		_ = s.exclusively(func() error { // a store that has failed serves no request
			s.waiting = slices.DeleteFunc(s.waiting, func(other *request) bool { return other == r })
			return nil
		})
		return err
	}
	return r.err
}

func (s *Store) serveWaiting() {
	for _, r := range s.waiting {
		r.err = s.Err()
		if r.err == nil {
			r.err = s.fail(r.do())
		}
		close(r.done)
	}
	s.waiting = nil
}

// saveSome saves the partitions that choose returns, and reports whether there were any.
// It calls choose as the writer, perhaps more than once.
func (s *Store) saveSome(ctx context.Context, choose func() []plan) (saved bool, err error) {
	var chosen []plan
	if err := s.exclusively(func() error { chosen = choose(); return nil }); err != nil || len(chosen) == 0 {
		return false, err
	}
	if err := s.saving.Take(ctx, host.Forever); err != nil {
		return false, err
	}
	defer s.saving.Release()
	var started []draft
	// A partition's files hold only what is confirmed and in the journal for good. So a restart can check them
	// against a head, and never finds them ahead of the journal.
	err = s.whenSettled(ctx, func() (err error) {
		if started, err = drafts(choose(), s.Cursor().Heads); err != nil {
			return err
		}
		return s.journal.Sync()
	})
	if err != nil {
		return false, err
	}
	step := func(do func() error) error { s.purges.Step(); return s.exclusively(do) }
	return true, s.fail(s.withNames(func() error { return s.save(started, step) }))
}

// saveEach saves until choose returns nothing.
func (s *Store) saveEach(ctx context.Context, choose func() []plan) (err error) {
	for more := true; more && err == nil; {
		more, err = s.saveSome(ctx, choose)
		if err == nil {
			err = ctx.Err()
		}
	}
	return err
}
