package replica

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// ownLabels implements cell.OwnLabels, by the order in which edges ask a label's holders.
type ownLabels struct{ *Replica }

// labelsPerScan are read without a pause, in about a millisecond.
const labelsPerScan = 128

func (o ownLabels) Choice(hash *epoch.LabelHash) int {
	place := o.cell.Place()
	if !place.Self.Partitions.Contains(o.holdings.bits.OfLabel(*hash)) {
		return 0
	}
	return 1 + slices.Index(o.holdings.inEdgesOrder(place, hash, []string{place.Self.Name}), place.Self.Name)
}

func (o ownLabels) Trails(ctx context.Context) int64 {
	v, err := o.follower.Await(ctx, 0, 0)
	if err != nil {
		return 0
	}
	place := o.cell.Place()
	var labels, versions uint64
	for _, state := range v.Head.States[place.Self.Partitions.First:place.Self.Partitions.End] {
		labels, versions = labels+state.Census.Labels, versions+state.Census.Versions
	}
	ladder := kt.AppendLadder(nil, kt.Version((max(versions, 1)-1)/max(labels, 1)))
	holders := slices.DeleteFunc(place.Log.LookupCells(), func(c *layout.Cell) bool { return !place.AtHome(c) })
	return int64(labels) * int64(len(ladder)) / int64(max(len(holders), 1))
}

func (o ownLabels) EachLadder(ctx context.Context, choice int, visit func([]trail.Want) error) error {
	var wants []trail.Want
	given := o.cell.Place().Self.Partitions
	for p := given.First; p < given.End; p++ {
		for to := epoch.Rank(0); to < epoch.EndRank && o.cell.Place().Self.Partitions.Contains(p); {
			v, err := o.follower.Await(ctx, 0, host.Forever)
			if err != nil {
				return err
			}
			if !v.Held().Contains(p) { // it is still being copied
				if err := host.Sleep(ctx, o.env.Host, time.Second); err != nil {
					return err
				}
				continue
			}
			// A scan divides one of the runs, whose labels have their holders in one order.
			scans := epoch.Rank(route.Runs) << bits.Len64(v.Head.States[p].Census.Labels/route.Runs/labelsPerScan)
			from := to
			to = (from/(epoch.EndRank/scans) + 1) * (epoch.EndRank / scans)
			if first, _ := store.HashesOf(o.holdings.bits, p, from, to); o.Choice(&first) != choice {
				continue
			}
			wants = wants[:0]
			err = v.Disk().ScanRanks(p, from, to, v.Size(), func(r *store.Record) { wants = appendLadder(wants, r) })
			if err == nil {
				err = visit(wants)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// appendLadder appends the trails that a search for a label's greatest version reads.
func appendLadder(wants []trail.Want, r *store.Record) []trail.Want {
	var room [64]kt.Version
	for _, version := range kt.AppendLadder(room[:0], kt.Version(r.Count()-1)) {
		step, ok := r.StoredStep(version)
		if !ok {
			continue
		}
		want := trail.WantFrom(&step.Key, 0)
		if int(version) < r.Count() {
			want.Added = r.Position(version)
		}
		wants = append(wants, want)
	}
	return wants
}
