package sequencer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A recovery closes the log that it abandons at the witnesses. If that log still runs, it must stop answering as well
// as signing, since the next log may replace any of its values. Every sequencer watches for a closure, so that
// a new leader knows of it at once. The leader of a closed log ends no epoch, admits no write and grants no lease.

// closurePause is the time between a sequencer's questions to the witnesses.
const closurePause = time.Second

func (s *sequencer) watchClosure(ctx context.Context) error {
	for {
		s.closers.Store(new(s.pollWitnesses(ctx, witnessLimit).closers(*s.closers.Load())))
		if err := host.Sleep(ctx, s.env.Host, closurePause); err != nil {
			return err
		}
	}
}

// closers names the witnesses that hold the log closed, given those that did before. Silence opens nothing.
// It names none if most hold the log open, since the others have then missed a cancellation.
func (p poll) closers(before []string) []string {
	open := func(a answer) bool { return a.state != nil && a.state.Closure == protocol.Open }
	if isMajority(len(p.names(open)), len(p.answers)) {
		return nil
	}
	return p.names(func(a answer) bool { return !open(a) && (a.state != nil || slices.Contains(before, a.name)) })
}

// closed returns an error while this sequencer knows that a recovery has closed the log.
func (s *sequencer) closed() error { return errClosedAt(*s.closers.Load()) }

// errClosedAt is nil if no witness is named.
func errClosedAt(witnesses []string) error {
	if len(witnesses) == 0 {
		return nil
	}
	return fmt.Errorf("a recovery has closed the log at %s; finish it, or run `keyferry recover --cancel`", strings.Join(witnesses, ", "))
}
