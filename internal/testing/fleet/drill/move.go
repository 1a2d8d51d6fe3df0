package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Move moves every label to the new log. Every shard waits for the end.
func (s *Session) Move(ctx context.Context) error {
	if err := s.StartMove(ctx); err != nil {
		return err
	}
	return s.AwaitMove(ctx)
}

// StartMove starts the move, or carries on one that has begun, if this shard leads.
func (s *Session) StartMove(ctx context.Context) error {
	return s.MoveAt(ctx, operator.Pace{Rate: cmp.Or(s.Pace.Rate, operator.DefaultRate), Percent: cmp.Or(s.Pace.Percent, 100)})
}

// MoveAt is StartMove at another pace.
func (s *Session) MoveAt(ctx context.Context, pace operator.Pace) error {
	s.moveBegan = cmp.Or(s.moveBegan, time.Now())
	return s.operate(ctx, "starting the move", func(log string) error {
		if err := s.Site.Operator.Start(ctx, log, pace); err != nil {
			return err
		}
		return s.Site.Operator.Resume(ctx, log)
	})
}

// AwaitMove waits until every label that is to move has its tombstone, and records how long that took.
func (s *Session) AwaitMove(ctx context.Context) error {
	if s.moved {
		return nil
	}
	defer s.recordMove()
	limit := s.StallLimit + s.Site.Layout().Logs[0].IdleLease
	for state := s.Watch.State(); !s.hasMoved(state); state = s.Watch.State() {
		err := s.Watch.Until(ctx, limit, func(now *protocol.ReplicaState) bool {
			return now.Marks != state.Marks || now.Census.Live < state.Census.Live
		})
		if errors.Is(err, host.ErrTimeout) {
			return fmt.Errorf("the move made no progress for %v, with %d labels left", limit, state.Census.Live)
		} else if err != nil {
			return err
		}
	}
	s.moved = !s.movesPart()
	return nil
}

func (s *Session) movesPart() bool { return 0 < s.Pace.Percent && s.Pace.Percent < 100 }

func (s *Session) hasMoved(state *protocol.ReplicaState) bool {
	if s.movesPart() {
		return state.Marks.Swept >= s.Pace.Until()
	}
	return state.Marks.Fenced == epoch.EndRank && state.Census.Live == 0
}

// recordMove records the move's period so far. Only a move that has ended is given a time.
func (s *Session) recordMove() {
	s.Record.Note(func(run *measure.Run) {
		run.Moving = measure.Span{From: s.moveBegan.Sub(s.Record.Start), To: s.Elapsed()}
		if s.moved {
			run.Move = run.Moving.To - run.Moving.From
		}
	})
}

// Seal seals the old log, if this shard leads. Every shard waits for the final head.
func (s *Session) Seal(ctx context.Context) error {
	var final kt.SignedRoot
	err := s.operate(ctx, "sealing", func(log string) (err error) {
		if err := s.awaitLoading(ctx); err != nil {
			return err
		}
		final, err = s.Site.Operator.SealNow(ctx, log) // a fault may have taken a lookup server down
		return err
	})
	if err != nil {
		return err
	}
	if err := s.Watch.Until(ctx, s.StallLimit, func(now *protocol.ReplicaState) bool { return now.Sealed }); err != nil {
		return fmt.Errorf("waiting for the seal: %w", err)
	}
	if seen := s.Watch.State().Head; s.Leads() && (seen.Size != final.Size || seen.Root != final.Root) {
		s.Record.Violate("P4: the old log was sealed at size %d, but a replica's final head has size %d or another root", final.Size, seen.Size)
	}
	return nil
}

// awaitLoading has the leading shard wait until no lookup server is loading.
func (s *Session) awaitLoading(ctx context.Context) error {
	if !s.Leads() || len(s.Site.Logs()) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.StallLimit)
	defer cancel()
	said := time.Now()
	err := s.Site.Operator.AwaitLoading(ctx, s.Site.Logs()[0], func(servers []string) {
		if time.Since(said) > progressPeriod*time.Second {
			said = time.Now()
			s.Say("waiting for %v to finish loading", servers)
		}
	})
	if api.Is(err, api.Unavailable) { // a drill goes on, to show what a full server costs
		s.Say("%v", err)
	} else if err != nil {
		return fmt.Errorf("waiting for the lookup servers to finish loading: %w", err)
	}
	return nil
}

// operate takes one of the operator's steps on the old log, and repeats it through any fault.
func (s *Session) operate(ctx context.Context, step string, take func(log string) error) error {
	if !s.Leads() {
		return nil
	}
	s.Say("%4.0f s: %s", s.Elapsed().Seconds(), step)
	for deadline := time.Now().Add(s.StallLimit); ; {
		err := take(s.Site.Logs()[0])
		if err == nil {
			return nil
		}
		if !api.AsError(err).Code.Temporary() || time.Now().After(deadline) || s.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
	}
}
