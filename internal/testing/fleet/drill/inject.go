package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// aftermath is how long after its mending a fault is still blamed for what happens.
const aftermath = 2 * time.Second

// Inject breaks something for a while, mends it, and records the period.
// It returns the names of the nodes that it broke.
func (s *Session) Inject(ctx context.Context, f site.Fault, length time.Duration) ([]string, error) {
	hit, err := s.faults.Apply(ctx, f)
	names, from := layout.Names(hit.Nodes), s.Elapsed()
	if err == nil {
		s.Say("%4.0f s: %v: %v for %v", from.Seconds(), f, names, length)
		err = s.Sleep(ctx, length)
	}
	err = errors.Join(err, s.faults.Mend(context.WithoutCancel(ctx), hit))
	period := measure.Fault{
		Span: measure.Span{From: from, To: s.Elapsed() + aftermath}, What: fmt.Sprint(f, " ", names),
		Leader: hit.Leader, Replica: len(hit.Nodes) == 1 && slices.Contains([]layout.Role{layout.Replica, layout.Lookup}, hit.Nodes[0].Role),
	}
	s.Record.Note(func(run *measure.Run) { run.Faults = append(run.Faults, period) })
	return names, err
}
