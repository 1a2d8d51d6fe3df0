package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
)

// A loan reads its partition's tails into the heap a second time.
func TestADonorsLoansTakeABoundedShareOfItsMemory(t *testing.T) {
	m := newModel(73, 1).growWithoutErasing(1, 20)
	for p := range m.bits.All().End {
		for _, l := range m.labels {
			if m.bits.OfLabel(l.hash) == p {
				for range 5 {
					m.commit(m.write(l, epoch.Value, pageBytes/64/4))
				}
				break
			}
		}
	}
	s := open(t, sim.NewDisk(1), m.config(0))
	must(t, errors.Join(m.feed(s, m.size()), saveWith(s, tree.SweepDue)))
	s.config.Budget = heapOf(s)
	var waiting []epoch.Partition
	for p := range m.bits.All().End {
		if _, err := s.page(&pageRequest{partition: p}); isBusy(err) {
			waiting = append(waiting, p)
		} else {
			must(t, err)
		}
	}
	var lent int64
	for _, l := range s.loans.open {
		lent += l.tree.Memory()
	}
	if lent == 0 || lent > s.config.Budget*3/4 {
		t.Fatalf("the loans take %d bytes beside a full budget of %d", lent, s.config.Budget)
	}
	for _, p := range waiting {
		s.host.(*clock).uptime += loanIdle
		must(t, second(s.page(&pageRequest{partition: p})))
	}
}
