package operator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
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

// followOwnMarks takes some labels' greatest versions in a log. It reports of each whether it came from after the attempt's mark.
func (o Operator) followOwnMarks(ctx context.Context, log *layout.Log, batch []*erasing, labels [][]byte, greatest []*kt.Found, seed markSeed) ([]bool, error) {
	follows := make([]bool, len(labels))
	// A replica of release 0.7.0 does not know the mark. It may have a mover's copy of it, or the mark of a write whose reply was lost.
	err := host.Each(o.Host, len(labels), questionsAtOnce, func(i int) (err error) {
		from := greatest[i].Version
		if batch[i].result.Outcome != protocol.Present {
			from = 0
		}
		if !greatest[i].Absent && greatest[i].Version > 0 {
			follows[i], err = o.hasMark(ctx, log, labels[i], greatest[i], from, seed.opening(labels[i]))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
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
			follows[i], err = o.hasMark(ctx, earlier, labels[i], last, last.Version, seed.opening(labels[i]))
		}
		return err
	})
}

// hasMark takes a label's greatest version. It goes back from some version, and reports whether the first mark of erasure that it meets has some opening.
func (o Operator) hasMark(ctx context.Context, log *layout.Log, label []byte, found *kt.Found, from kt.Version, opening kt.Opening) (_ bool, err error) {
	for version := from; ; version-- {
		if version != found.Version {
			search := kt.SearchRequest{Label: label, Version: kt.Optional[kt.Version]{Value: version, Set: true}}
			if found, err = o.verifiedSearch(ctx, log, found.View.Size(), search); api.Is(err, api.Erased) {
				return false, nil
			} else if err != nil {
				return false, err
			}
		}
		if isMark := kindOf(found) == chain.KindErased; isMark || version == 0 {
			return isMark && found.Opening == opening, nil
		}
	}
}

func kindOf(found *kt.Found) chain.Kind {
	value, _ := chain.ParseValue(found.Value) // a replica has checked the envelope
	return value.Kind
}
