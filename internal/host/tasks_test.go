package host_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
)

// A lease is sound only if the round that a task is given began after it asked.
func TestARoundStartsAfterItsMembersJoin(t *testing.T) {
	w := sim.New(t, 1)
	h, calls := w.Operator.Host, 0
	type round struct {
		began time.Duration
		in    []int
	}
	rounds := host.NewRounds(h, func(in []int) (out round, err error) {
		out.began, out.in, calls = w.Elapsed(), in, calls+1
		w.Sleep(10 * time.Millisecond)
		return out, nil
	})
	host.Each(h, 100, 100, func(i int) error {
		w.Sleep(w.Between(0, 50*time.Millisecond))
		joined := w.Elapsed()
		if out, index, err := rounds.Join(t.Context(), i, host.Forever); err != nil || out.began < joined || out.in[index] != i {
			t.Errorf("task %d joined at %v and got %v, %v", i, joined, out, err)
		}
		return nil
	})
	if calls > 7 {
		t.Errorf("100 tasks made %d calls", calls)
	}
}

func TestSlotsServeInOrderAndRefuseACrowd(t *testing.T) {
	w := sim.New(t, 1)
	slots, outcomes := host.NewSlots(w.Operator.Host, 1, 3), make([]error, 5)
	var served []int
	host.Each(w.Operator.Host, 5, 5, func(i int) error {
		w.Sleep(time.Duration(i) * time.Millisecond)
		if outcomes[i] = slots.Take(t.Context(), 25*time.Millisecond); outcomes[i] == nil {
			served = append(served, i)
			w.Sleep(10 * time.Millisecond)
			slots.Release()
		}
		return nil
	})
	if !slices.Equal(served, []int{0, 1, 2}) || !errors.Is(outcomes[3], host.ErrTimeout) || !errors.Is(outcomes[4], host.ErrCrowded) {
		t.Errorf("served %v, with outcomes %v", served, outcomes)
	}
	if err := slots.Take(t.Context(), 0); err != nil {
		t.Errorf("the slot was lost: %v", err)
	}
}

func TestAllEndsWithTheFirstFailure(t *testing.T) {
	h, failure := sim.New(t, 1).Operator.Host, errors.New("failure")
	err := host.All(t.Context(), h,
		func(ctx context.Context) error { return h.Wait(ctx, nil, host.Forever) },
		func(context.Context) error { return failure })
	if !errors.Is(err, failure) {
		t.Errorf("got %v", err)
	}
}
