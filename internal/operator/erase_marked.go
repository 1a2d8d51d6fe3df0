package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An attempt's extent ends at its first mark on a label. The owner may save again after that, and a mover may carry
// the value to a log that the attempt has yet to reach. The mark stays behind, so the attempt looks for it there.

// A write that is aimed at one value keeps any other, and destroys all before that. So if it is judged again after two more
// saves, it destroys its own mark. The attempt then cannot tell whether the last value came after a mark, and keeps it.

// marks is what an attempt knows of its own marks.
type marks struct {
	seed [32]byte // a secret, from which they get their openings
	due  sync.Map // by labelIn: the first kt.Version that the latest aimed write can have made a mark
}

type labelIn struct{ log, label string }

func newMarks() *marks {
	m := new(marks)
	rand.Read(m.seed[:])
	return m
}

// opening is the same in every log. By it a replica tells this attempt's mark, or a mover's copy of that, from another erasure's.
func (m *marks) opening(label []byte) (opening kt.Opening) {
	sum := sha256.Sum256(slices.Concat(m.seed[:], label))
	copy(opening[:], sum[:])
	return opening
}

// aim notes that a write is about to be aimed at a label's greatest version.
func (m *marks) aim(log *layout.Log, label []byte, greatest *kt.Found) {
	switch key := (labelIn{log.Name, string(label)}); {
	case greatest.Absent:
		m.due.Store(key, kt.Version(0))
	case kindOf(greatest) == chain.KindTombstone: // no mark can follow it
		m.due.Delete(key)
	default:
		m.due.Store(key, greatest.Version+1)
	}
}

// order is how a value stands to the attempt's first mark on its label. Each outranks those before it.
type order uint8

const (
	beforeMark order = iota
	perhapsAfterMark
	afterMark
)

// followOwnMarks takes some labels' greatest versions in a log, and returns the order of each.
func (o Operator) followOwnMarks(ctx context.Context, log *layout.Log, labels [][]byte, greatest []*kt.Found, m *marks) ([]order, error) {
	orders := make([]order, len(labels))
	// A replica of release 0.7.0 does not know the mark. It may have a mover's copy of it, or the mark of a write whose reply was lost.
	err := host.Each(o.Host, len(labels), questionsAtOnce, func(i int) (err error) {
		if !greatest[i].Absent && greatest[i].Version > 0 {
			orders[i], err = o.orderIn(ctx, log, labels[i], greatest[i], m)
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
		if err := o.findOwnMarks(ctx, earlier, labels, greatest, m, orders); err != nil {
			return nil, fmt.Errorf("log %q does not show whether a value was saved after this erasure: %w", earlier.Name, err)
		}
	}
	for i, last := range greatest {
		if orders[i] == perhapsAfterMark && kindOf(last) == chain.KindErased { // so it has no value to keep
			orders[i] = beforeMark
		}
	}
	return orders, nil
}

// findOwnMarks raises the orders of the labels that one earlier log has marked and handed on. A label that still lives there may
// be on its way, and its copy then has its opening. Any other copy is a stale one, such as a cancelled recovery leaves.
func (o Operator) findOwnMarks(ctx context.Context, earlier *layout.Log, labels [][]byte, copies []*kt.Found, m *marks, orders []order) error {
	size, err := o.freshSize(ctx, earlier)
	if err != nil {
		return err
	}
	greatest, err := o.greatestFrom(ctx, earlier, size, labels)
	if err != nil {
		return err
	}
	return host.Each(o.Host, len(labels), questionsAtOnce, func(i int) error {
		last := greatest[i]
		if orders[i] == afterMark || last.Absent || copies[i].Absent || kindOf(last) != chain.KindTombstone && last.Opening != copies[i].Opening {
			return nil
		}
		there, err := o.orderIn(ctx, earlier, labels[i], last, m)
		orders[i] = max(orders[i], there)
		return err
	})
}

// orderIn returns the order of a label's greatest version, by what one log shows.
func (o Operator) orderIn(ctx context.Context, log *layout.Log, label []byte, greatest *kt.Found, m *marks) (order, error) {
	// read returns nil for a version that has been destroyed.
	read := func(version kt.Version) (*kt.Found, error) {
		if version == greatest.Version {
			return greatest, nil
		}
		found, err := o.verifiedSearch(ctx, log, greatest.View.Size(), kt.SearchRequest{Label: label, Version: kt.Some(version)})
		if api.Is(err, api.Erased) {
			return nil, nil
		}
		return found, err
	}
	// The attempt's mark destroys all before it, so it can only be the first version that is left.
	var failure error
	var first *kt.Found
	isLeft := func(version int) bool {
		found, err := read(kt.Version(version))
		if failure = cmp.Or(failure, err); found != nil {
			first = found
		}
		return found != nil || failure != nil
	}
	if !isLeft(0) {
		sort.Search(int(greatest.Version), func(i int) bool { return isLeft(i + 1) })
	}
	switch due, aimed := m.due.Load(labelIn{log.Name, string(label)}); {
	case failure != nil:
		return beforeMark, failure
	case kindOf(first) == chain.KindErased && first.Opening == m.opening(label):
		return afterMark, nil
	case aimed && first.Version > due.(kt.Version):
		return perhapsAfterMark, nil
	}
	return beforeMark, nil
}

func kindOf(found *kt.Found) chain.Kind {
	value, _ := chain.ParseValue(found.Value) // a replica has checked the envelope
	return value.Kind
}
