package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/kt"
)

// pastHeadDraws returns how often a shard draws a head of the last day for its phones to hold.
// One label's holders make the proof for every draw, so each of many shards draws fewer.
func pastHeadDraws(shards int) int {
	if shards > 32 {
		return 128
	}
	return 4096
}

// pastHeadsAtOnce is the same on any machine, since each head is mostly round trips.
const pastHeadsAtOnce = 16

// holdHeads gives the readers the states of phones that went offline during the last day. From then
// on it adds one every second, until it is stopped.
func (d *Drill) holdHeads(ctx context.Context, readers *load.Readers) (stop func(), err error) {
	online, err := client.New(d.Site.Options())
	if err == nil {
		err = refresh(ctx, online)
	}
	if err == nil {
		err = d.holdPastHeads(ctx, readers, online.Heads())
	}
	if err != nil {
		return nil, fmt.Errorf("giving phones the last day's heads: %w", err)
	}
	return Background(ctx, func(ctx context.Context) {
		for ok := true; ok; ok = host.Sleep(ctx, host.OS{}, time.Second) == nil {
			// During a fault a phone keeps the heads that it had.
			if err := errors.Join(refresh(ctx, online), readers.Add(time.Now(), online.Export())); is[*client.MisbehaviorError](err) {
				d.Record.Violate("a phone that follows the heads: %v", err)
			}
		}
	}), nil
}

// refresh takes the latest head of the old log, and of the new one if that has been introduced and answers.
func refresh(ctx context.Context, phone *client.Client) error {
	if _, err := phone.Refresh(ctx, 0); err != nil {
		return err
	}
	_, err := phone.Refresh(ctx, 1)
	if errors.Is(err, client.ErrNoLog) || is[*client.RefusedError](err) {
		return nil
	}
	return err
}

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

// holdPastHeads runs a new phone at each of many heads before the latest.
func (d *Drill) holdPastHeads(ctx context.Context, readers *load.Readers, latest []client.Head) (err error) {
	began, archives := time.Now(), make([]*past.Archive, len(latest))
	for i := range archives {
		if archives[i], err = past.NewArchive(d.Site.Folder, i); err != nil {
			return err
		}
	}
	earliest, err := archives[0].SizeAt(ctx, began.Add(-load.LongestAbsence), latest[0].Size)
	if err != nil {
		return err
	}
	sizes := drawSizes(rand.New(rand.NewPCG(d.Seed, uint64(d.Shard.Index))), pastHeadDraws(d.Shard.Count), max(earliest, 1), latest[0].Size)
	times, states := make([]time.Time, len(sizes)), make([][]byte, len(sizes))
	err = host.Each(host.OS{}, len(sizes), pastHeadsAtOnce, func(i int) error {
		moment, err := momentAt(ctx, archives, latest, sizes[i])
		if err == nil {
			times[i] = moment.Now()
			states[i], err = d.stateAt(ctx, moment)
		}
		return err
	})
	for i := 0; i < len(sizes) && err == nil; i++ {
		err = readers.Add(times[i], states[i])
	}
	d.Say("phones hold %d past heads, which took %.1f s", len(sizes), time.Since(began).Seconds())
	return err
}

// drawSizes returns distinct sizes in order, from earliest on. Like phones' absences, they lie
// denser towards the latest.
func drawSizes(random *rand.Rand, draws int, earliest, latest kt.Size) []kt.Size {
	sizes := []kt.Size{earliest}
	for range draws {
		sizes = append(sizes, latest+1-kt.Size(math.Pow(float64(latest-earliest+1), random.Float64())))
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

// momentAt returns the old log at a size, with the new log as it was then if it had a head.
func momentAt(ctx context.Context, archives []*past.Archive, latest []client.Head, size kt.Size) (*past.Moment, error) {
	moment, err := archives[0].Head(ctx, size)
	// The servers of an audited log keep only the auditor's latest heads, so they cannot answer at an earlier one.
	if err != nil || len(archives) == 1 || archives[1].Audited() {
		return moment, err
	}
	size, err = archives[1].SizeAt(ctx, moment.Now(), latest[1].Size)
	if err == nil && size > 0 {
		moment.Successor, err = archives[1].Head(ctx, size)
	}
	return moment, err
}

func (d *Drill) stateAt(ctx context.Context, moment *past.Moment) ([]byte, error) {
	phone, err := moment.Phone(d.Site.Options())
	if err != nil {
		return nil, err
	}
	err = refresh(ctx, phone)
	if errors.Is(err, past.ErrNoHead) {
		err = nil // the phone knows of the new log, but holds no head of it
	}
	return phone.Export(), err
}
