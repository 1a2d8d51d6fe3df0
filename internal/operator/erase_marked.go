package operator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An attempt's extent ends at its first mark on a label. The owner may save again after that, and a mover may carry
// the value to a log that the attempt has yet to reach. The mark stays behind, so the attempt looks for it there.

// markSeed is an attempt's secret, from which its marks get their openings.
type markSeed [32]byte

// opening is the same in every log. By it a replica tells this attempt's mark, or a mover's copy of that, from another erasure's.
func (s markSeed) opening(label []byte) (opening kt.Opening) {
	sum := sha256.Sum256(slices.Concat(s[:], label))
	copy(opening[:], sum[:])
	return opening
}

// followOwnMarks takes some labels' greatest versions in a log. It reports of each whether it came from after the attempt's mark in an earlier log.
func (o Operator) followOwnMarks(ctx context.Context, log *layout.Log, labels [][]byte, greatest []*kt.Found, seed markSeed) ([]bool, error) {
	follows := make([]bool, len(labels))
	for _, earlier := range o.standing() {
		if earlier.Name == log.Name {
			break
		}
		if err := o.findOwnMarks(ctx, earlier, labels, greatest, seed, follows); err != nil {
			return nil, fmt.Errorf("log %q does not show whether a value was saved after this erasure: %w", earlier.Name, err)
		}
	}
	return follows, nil
}

// findOwnMarks sets follows for the labels that one earlier log has marked and handed on. A label that still lives there may
// be on its way, and its copy then has its opening. Any other copy is a stale one, such as a cancelled recovery leaves.
func (o Operator) findOwnMarks(ctx context.Context, earlier *layout.Log, labels [][]byte, copies []*kt.Found, seed markSeed, follows []bool) error {
	size, err := o.freshSize(ctx, earlier)
	if err != nil {
		return err
	}
	greatest, err := o.greatestFrom(ctx, earlier, size, labels)
	if err != nil {
		return err
	}
	return host.Each(o.Host, len(labels), questionsAtOnce, func(i int) (err error) {
		last := greatest[i]
		if !follows[i] && !last.Absent && !copies[i].Absent && (kindOf(last) == chain.KindTombstone || last.Opening == copies[i].Opening) {
			follows[i], err = o.hasMark(ctx, earlier, labels[i], last, seed.opening(labels[i]))
		}
		return err
	})
}

// hasMark goes back from one of a label's versions, and reports whether the first mark of erasure that it meets has some opening.
func (o Operator) hasMark(ctx context.Context, log *layout.Log, label []byte, found *kt.Found, opening kt.Opening) (_ bool, err error) {
	for kindOf(found) != chain.KindErased {
		if found.Version == 0 {
			return false, nil
		}
		before := kt.SearchRequest{Label: label, Version: kt.Optional[kt.Version]{Value: found.Version - 1, Set: true}}
		if found, err = o.verifiedSearch(ctx, log, found.View.Size(), before); api.Is(err, api.Erased) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return found.Opening == opening, nil
}

func kindOf(found *kt.Found) chain.Kind {
	value, _ := chain.ParseValue(found.Value) // a replica has checked the envelope
	return value.Kind
}
