package recovery

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
)

// Once a fill is cancelled, its copies say nothing of what owners have saved since. Each label that had not moved lives
// in a reopened log again, so the repeat of a late erasure judges it there.

// resident is a label that lives in a reopened log.
type resident struct {
	log        *layout.Log
	greatest   *kt.Found
	live       bool // it has a value
	mayBeLater bool // no erasure covers that value
}

// residents returns, by label, those of some labels that live in a log which a fill had abandoned.
func (r *Recovery) residents(ctx context.Context, fill Basis, labels [][]byte) (map[string]resident, error) {
	reopened := slices.DeleteFunc(slices.Clone(r.Layout().Logs), func(log *layout.Log) bool {
		return !reopenedSince(r.Layout(), r.Trail.Bases(), r.Layout().Log(fill.Log), log.Name)
	})
	histories, err := r.histories(ctx, reopened, labels)
	residents := map[string]resident{}
	for i := 0; err == nil && i < len(labels); i++ {
		home := slices.IndexFunc(histories[i], func(found *kt.Found) bool { return found.Absent || isHome(found) })
		if home < 0 {
			continue
		}
		here := resident{log: reopened[home], greatest: histories[i][home]}
		if here.live, _ = judgeHistory(histories[i][home : home+1]); here.live {
			here.mayBeLater, err = r.isUncovered(ctx, here.log, labels[i], here.greatest)
		}
		residents[string(labels[i])] = here
	}
	return residents, err
}

// sparing keeps a later value in the reopened log alone, so the fill's copy is erased whole.
func (l resident) sparing() (_ move.Sparing, sparable bool) {
	sparing := move.Sparing{Logs: []string{l.log.Name}}
	switch {
	case !l.live:
		return sparing, true
	case l.mayBeLater: // but a first version may be a copy of the erased value
		return sparing, l.greatest.Version > 0 || l.log.Predecessor == ""
	default:
		sparing.Unless = []kt.Hash{l.greatest.FirstCommitment}
		return sparing, l.greatest.Version == 0
	}
}
