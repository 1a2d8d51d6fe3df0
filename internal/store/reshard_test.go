package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
)

// A set of partitions is written as its digits.
func digits(set string) func(epoch.Partition) bool {
	return func(p epoch.Partition) bool { return strings.ContainsRune(set, rune('0'+p)) }
}

func digitRange(set string) epoch.Range {
	return epoch.Range{First: epoch.Partition(set[0] - '0'), End: epoch.Partition(set[len(set)-1]-'0') + 1}
}

func TestReshardingPlans(t *testing.T) {
	for _, c := range []struct{ name, held, given, copied, offered, next, order string }{
		{"a shift", "345", "1234", "", "", "345", "21"},
		{"its end is taken over", "345", "1234", "2", "5", "234", "1"},
		{"only an inner partition is offered", "2345", "23", "", "4", "2345", ""},
		{"a move down copies no gap", "67", "12", "", "", "67", "21"},
		{"it keeps one until it has another", "67", "12", "", "67", "6", "21"},
		{"and then changes over", "67", "12", "2", "67", "2", "1"},
		{"a move up copies the gap last", "01", "45", "", "", "01", "4523"},
		{"which joins both ranges", "01", "45", "2345", "", "012345", ""},
		{"or turns out to be needless", "01", "45", "245", "01", "45", "3"},
	} {
		held, given, attached := digitRange(c.held), digitRange(c.given), digits(c.held+c.copied)
		next, _ := afterHandOver(held, given, attached, digits(c.offered))
		order := copyOrder(held, given, attached)
		if next != digitRange(c.next) || !slices.EqualFunc(order, []byte(c.order), func(p epoch.Partition, digit byte) bool { return byte(p) == digit-'0' }) {
			t.Errorf("%s: it would go on with %v, and copy %v", c.name, next, order)
		}
	}
}

// reshard takes an open store to a range. It is given an epoch and a head before each step, while the model has any.
func (m *model) reshard(t *testing.T, s *Store, given epoch.Range, from Sources) error {
	r, err := s.Reshard(given)
	for done := false; err == nil && !done; {
		if err = m.feed(s, min(s.Cursor().Heads+1, m.size())); err == nil {
			done, err = r.Step(t.Context(), from)
		}
	}
	if err != nil {
		return err
	}
	return s.purge(t.Context())
}

// The folder is a whole store at every point, and never claims a partition that it lacks.
func TestReshardingSurvivesAPowerCutAnywhere(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	w := sim.New(t, 1)
	ahead := diskOf(m.filesAt(t, whole, 26))
	peer := open(t, ahead, whole)
	must(t, errors.Join(m.feed(peer, m.size()), peer.Close()))
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", ahead.Snapshot(), whole, false)})
	attempt := func(disk *sim.Disk) error {
		s, err := OpenToReshard(w.Operator.Host, disk, lower)
		if err != nil {
			return err
		}
		defer s.Close()
		if err := m.reshard(t, s, lower.Range, from); err != nil {
			return err
		}
		return m.feed(s, m.size())
	}
	atEachOperation(1, m.filesAt(t, upper, 28), func(disk *sim.Disk) func() {
		_ = attempt(disk)
		return func() {
			must(t, errors.Join(second(Check(host.OS{}, disk, 1)), attempt(disk)))
			m.holdsNoValueOf(t, disk, upper)
			m.isWholeAt(t, disk, lower, m.size())
		}
	})
}

func TestAnOpenStoreGivesAPartitionUpOnlyToAHolderThatVouches(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	files, copied := m.filesAt(t, whole, 30), m.filesAt(t, upper, 30)
	forked := newModel(61, 2).growWithoutErasing(40, 8).filesAt(t, upper, 35)
	for name, heir := range map[string]func(*sim.World) *layout.Node{
		"empty":             func(w *sim.World) *layout.Node { return lend(t, w, "heir", nil, upper, true) },
		"behind":            func(w *sim.World) *layout.Node { return lend(t, w, "heir", m.filesAt(t, upper, 29), upper, false) },
		"giving it up":      func(w *sim.World) *layout.Node { return lend(t, w, "heir", files, lower, true) },
		"on another branch": func(w *sim.World) *layout.Node { return lend(t, w, "heir", forked, upper, false) },
		"ready":             func(w *sim.World) *layout.Node { return lend(t, w, "heir", copied, upper, false) },
		"unable to restart": func(w *sim.World) *layout.Node {
			defer func() { must(t, w.Machine("heir").Disk.Remove(PartitionFile(3))) }()
			return lend(t, w, "heir", copied, upper, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, disk := sim.New(t, 1), diskOf(files)
			s, err := Open(w.Operator.Host, disk, whole)
			must(t, err)
			defer s.Close()
			if err = m.reshard(t, s, lower.Range, sourcesOf(w.Operator.Net, []*layout.Node{heir(w)})); name != "ready" {
				wantWait(t, err, "until heir")
				m.isWholeAt(t, disk, whole, 31)
				return
			}
			must(t, errors.Join(err, m.compare(t, s, 2)))
			m.holdsNoValueOf(t, disk, upper)
		})
	}
}
