package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/kt"
)

// morning is the sleepers' return to a sealed log.
type morning struct {
	*wave
	began    time.Time
	final    kt.SignedRoot
	template *client.Client
}

// wake brings every sleeper back now. Each asks first for the final head and then catches up, so
// an edge that serves them in order makes all the first requests before any of the second.
func (w *wave) wake(ctx context.Context) error {
	options := w.Site.Options()
	options.Transport = lastMile{options.Transport}
	if options.Route != nil {
		options.Route = w.route
	}
	template, err := client.New(options)
	if err != nil {
		return err
	}
	m := &morning{w, time.Now(), w.Watch.State().Head, template}
	w.cost = w.startCost(ctx)
	w.Record.Note(func(run *measure.Run) { run.Wave.FinalSize = uint64(m.final.Size) })
	w.Say("%4.0f s: %d sleepers return", w.Elapsed().Seconds(), len(w.sleepers))
	if err := w.each(ctx, "proved their heads", m.step(m.prove)); err != nil {
		return err
	}
	w.Record.Note(func(run *measure.Run) { run.WaveProof = time.Since(m.began) })
	if err := w.each(ctx, "closed", m.step(m.close)); err != nil {
		return err
	}
	w.Record.Note(func(run *measure.Run) { run.WaveClosed = time.Since(m.began) })
	return nil
}

// route sends closing to the sealed log's lookup servers, and the rest to the replicas.
func (w *wave) route(log client.Log, label []byte) []string {
	if log.Index == 0 {
		return w.Site.Router.RouteLookup(log, label)
	}
	return w.Site.Router.Route(log, label)
}

// step turns a sleeper's failure into a violation, so that the others go on.
func (m *morning) step(take func(context.Context, *sleeper) error) func(context.Context, *sleeper) error {
	return func(ctx context.Context, s *sleeper) error {
		if err := take(ctx, s); err != nil && ctx.Err() == nil {
			s.phone = nil
			m.Record.Violate("P4: %v: %v", s, err)
		}
		return ctx.Err()
	}
}

// ask makes one of a sleeper's calls, and counts its bytes.
func (m *morning) ask(ctx context.Context, s *sleeper, call func(context.Context) error) error {
	ctx, bytes := phone.Meter(ctx)
	err := persist(ctx, m.began.Add(m.Patience), func() error { return call(ctx) })
	s.bytes += bytes.Load()
	return err
}

func (m *morning) prove(ctx context.Context, s *sleeper) (err error) {
	s.phone, err = m.template.Restore(s.state)
	if err != nil {
		return err
	}
	s.state = nil
	return m.ask(ctx, s, func(ctx context.Context) error {
		head, err := s.phone.Refresh(ctx, 0)
		if err != nil {
			return err
		}
		return m.checkFinal(&head)
	})
}

func (m *morning) close(ctx context.Context, s *sleeper) error {
	if s.phone == nil {
		return nil
	}
	var report client.Report
	if err := m.ask(ctx, s, func(ctx context.Context) (err error) {
		report, err = s.phone.Monitor(ctx)
		return err
	}); err != nil {
		return err
	}
	s.phone = nil
	if err := m.checkReport(s, &report); err != nil {
		return err
	}
	m.Record.Note(func(run *measure.Run) { run.Wave.Close(s.bytes, len(report.Changes)) })
	return nil
}

// errEarlyHead is what a replica gives that has yet to hear of the seal.
var errEarlyHead = errors.New("the head is not yet the final one")

func (m *morning) checkFinal(head *client.Head) error {
	switch {
	case head.Size < m.final.Size && !head.Sealed:
		return errEarlyHead
	case head.Size != m.final.Size || head.Root != m.final.Root || !head.Sealed:
		return fmt.Errorf("it was shown a head of size %d (sealed: %t), which is not the final head of size %d", head.Size, head.Sealed, m.final.Size)
	}
	return nil
}

// persist repeats a call that was refused until a deadline, as an app would.
func persist(ctx context.Context, deadline time.Time, call func() error) error {
	const leastPause = 200 * time.Millisecond
	for {
		err, pause := call(), leastPause
		refusal, refused := errors.AsType[*client.RefusedError](err)
		if !refused && !errors.Is(err, errEarlyHead) || time.Now().After(deadline) {
			return err
		}
		if refused {
			pause = max(pause, refusal.RetryAfter)
		}
		if err := load.SleepUntil(ctx, time.Now().Add(pause+rand.N(pause))); err != nil {
			return err
		}
	}
}
