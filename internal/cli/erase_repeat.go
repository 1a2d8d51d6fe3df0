package cli

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
)

const eraseAnew = "To make a new erasure, which destroys all values, say --including-later with a new --reference"

// unplannedError says that the logs did not answer about the labels for which an erasure is a repeat. The others need no answer.
type unplannedError struct {
	error
	others [][]byte
}

func (e unplannedError) Unwrap() error { return e.error }

// planRepeat returns what an erasure is to keep of the labels for which it repeats an earlier one.
// It fails if one of them has a later value, unless the operator has asked to spare those.
func planRepeat(ctx context.Context, f *deploy.Folder, erasureLog *erasurelog.Log, labels [][]byte, o eraseOptions) (operator.Spared, error) {
	isNew := func(label []byte) bool { return !erasureLog.Repeats(label, o.includingLater, o.reference) }
	if i := slices.IndexFunc(labels, isNew); i >= 0 && o.sparingLater {
		return nil, fmt.Errorf("nothing was erased: no erasure names %q, so there is none to repeat", labels[i])
	}
	repeated := slices.DeleteFunc(slices.Clone(labels), isNew)
	if len(repeated) == 0 {
		return nil, nil
	}
	var repeat *recovery.Repeat
	past, err := pastRecoveries(f, erasureLog)
	if err == nil {
		repeat, err = past.PlanRepeat(ctx, repeated)
	}
	switch {
	case exitCode(err) == exitRefused && len(repeated) < len(labels):
		err = fmt.Errorf("this repeats an erasure for %d of the labels. Those were left out, since the logs do not show whether a value was saved after it: %w", len(repeated), err)
		return nil, unplannedError{err, slices.DeleteFunc(slices.Clone(labels), func(label []byte) bool { return !isNew(label) })}
	case err != nil:
		return nil, fmt.Errorf("nothing was erased: this repeats an erasure, and the logs do not show whether a value was saved after it: %w\n%s", err, eraseAnew)
	case len(repeat.Later) > 0 && !o.sparingLater:
		return nil, fmt.Errorf("nothing was erased: this repeats an erasure, and these labels may have been saved after it: %q\n"+
			"If 'keyferry erasures LABEL' exits with 0 and lists it as complete, nothing is left to do. Otherwise ask the account service whether the values are in use: "+
			"if the log was out of reach at the first attempt, they may be the ones that it was meant for. If they are in use, say --sparing-later, which keeps them and destroys the rest. "+
			"If you withdraw the erasure instead, their erased values stay readable as earlier versions.\n%s", repeat.Later, eraseAnew)
	case len(repeat.Unsparable) > 0:
		return nil, fmt.Errorf("nothing was erased: the current values of these labels may be the very ones that were erased: %q\n"+
			"In a move, first try again. Otherwise erase the other labels, and ask the account service about these. If a value is to go, erase its label with --including-later.\n"+
			"To keep the rest, then run 'keyferry erasures --withdraw ID'", repeat.Unsparable)
	}
	return repeat.Spared, nil
}
