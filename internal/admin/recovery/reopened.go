package recovery

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
)

// Once a fill is cancelled, its copies say nothing of what owners have saved since. Each label that had not moved lives
// in a reopened log again, so the repeat of a late erasure judges it there.

// resident is a label that lives in a reopened log.
type resident struct {
	logs       []*layout.Log // that log, and those after it
	greatest   []*kt.Found   // in each of them
	mayBeLater bool          // it has a value, which no erasure covers
}

// residents returns, by label, those of some labels that live in a log which a fill had abandoned.
func (r *Recovery) residents(ctx context.Context, fill Basis, labels [][]byte) (map[string]resident, error) {
	running, err := r.reopened(ctx, fill)
	if err != nil || len(running) == 0 {
		return nil, err
	}
	if before := running[0].Predecessor; slices.Contains(fill.Abandoned, before) && !reopenedSince(r.Layout(), r.Trail.Bases(), r.Layout().Log(fill.Log), before) {
		return nil, api.Errorf(api.Invalid, "log %q has been reopened and %q has not, so nothing shows which keys are later: first finish the cancellation, or recover to a further log", running[0].Name, before)
	}
	logs := slices.DeleteFunc(slices.Concat(running[:1], r.Layout().After(running[0].Name)), func(log *layout.Log) bool { return len(log.Cells) == 0 })
	histories, err := r.histories(ctx, logs, labels)
	residents := map[string]resident{}
	for i := 0; err == nil && i < len(labels); i++ {
		home := slices.IndexFunc(histories[i], func(found *kt.Found) bool { return found.Absent || isHome(found) })
		if home < 0 || !slices.Contains(running, logs[home]) {
			continue
		}
		here := resident{logs: logs[home:], greatest: histories[i][home:]}
		if hasValue(here.greatest[0]) {
			here.mayBeLater, err = r.isUncovered(ctx, logs[home], labels[i], here.greatest[0])
		}
		residents[string(labels[i])] = here
	}
	return residents, err
}

// reopened returns the logs that run again since a fill was cancelled, and that have not been sealed.
func (r *Recovery) reopened(ctx context.Context, fill Basis) (logs []*layout.Log, _ error) {
	for _, log := range r.Layout().Logs {
		if len(log.Cells) == 0 || !reopenedSince(r.Layout(), r.Trail.Bases(), r.Layout().Log(fill.Log), log.Name) {
			continue
		}
		if sealed, err := r.IsSealed(ctx, log); err != nil {
			return nil, fmt.Errorf("log %q: %w", log.Name, err)
		} else if !sealed {
			logs = append(logs, log)
		}
	}
	return logs, nil
}

func hasValue(greatest *kt.Found) bool {
	live, _ := judgeHistory([]*kt.Found{greatest})
	return live
}

// sparing keeps a later value wherever it is or may move. It gives up the filled log's copy, unless that is of the kept value.
func (l resident) sparing(filled string) (sparing move.Sparing, sparable bool) {
	switch current := l.greatest[0]; {
	case l.mayBeLater: // but a first version may be a copy of the erased value
		sparable = current.Version > 0 || l.logs[0].Predecessor == ""
	default:
		sparable = current.Version == 0 || !hasValue(current)
	}
	for i, found := range l.greatest {
		sparing.Logs = append(sparing.Logs, l.logs[i].Name)
		switch isCurrent := found.Opening == l.greatest[0].Opening; {
		case !hasValue(found), isCurrent && l.mayBeLater:
		case isCurrent, l.logs[i].Name == filled:
			sparing.Unless = append(sparing.Unless, found.FirstCommitment)
		default: // the label has changed and moved between two readings
			sparable = false
		}
	}
	return sparing, sparable
}
