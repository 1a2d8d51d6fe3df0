package replica

import (
	"context"
	"math/bits"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// ownLabels implements cell.OwnLabels, as the labels for which edges prefer this replica.
type ownLabels struct{ *Replica }

// labelsPerScan are read without a pause, in about a millisecond.
const labelsPerScan = 128

func (o ownLabels) Has(hash *epoch.LabelHash) bool {
	place := o.cell.Place()
	return place.Self.Partitions.Contains(o.holdings.bits.OfLabel(*hash)) && o.holdings.inEdgesOrder(place, hash, []string{place.Self.Name})[0] == place.Self.Name
}

func (o ownLabels) EachLadder(ctx context.Context, visit func([]trail.Want) error) error {
	var wants []trail.Want
	given := o.cell.Place().Self.Partitions
	for p := given.First; p < given.End; p++ {
		for to := epoch.Rank(0); to < epoch.EndRank; {
			v, err := o.follower.Await(ctx, 0, host.Forever)
			if err != nil {
				return err
			}
			// A scan divides one of the runs that share a first holder.
			scans := epoch.Rank(route.Runs) << bits.Len64(v.Head.States[p].Census.Labels/route.Runs/labelsPerScan)
			from := to
			to = (from/(epoch.EndRank/scans) + 1) * (epoch.EndRank / scans)
			if first, _ := store.HashesOf(o.holdings.bits, p, from, to); !o.Has(&first) {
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
