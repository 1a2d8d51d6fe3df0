package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt/chain"
)

// newLabelIn commits a value for a new user's label in some partitions.
func (m *model) newLabelIn(r epoch.Range) *modelLabel {
	for {
		l := m.newLabel()
		if !chain.IsReserved(l.label) && r.Contains(m.bits.OfLabel(l.hash)) {
			m.commit(m.write(l, epoch.Value, 1))
			return l
		}
	}
}

// currentPeer starts a replica that has some partitions as of the model's last head.
func (m *model) currentPeer(t *testing.T, w *sim.World, config Config) Sources {
	peer := lend(t, w, fmt.Sprint("peer-", m.size()), m.filesAt(t, config, m.size()), config, false)
	return sourcesOf(w.Operator.Net, []*layout.Node{peer})
}

// The erasure is in an epoch that the store gets without the partition, and no purge comes until the partition is back.
func TestARegainedPartitionLeavesNoErasedValueInTheJournal(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	erased := m.newLabelIn(upper.Range)
	w, disk := sim.New(t, 1), diskOf(m.filesAt(t, whole, m.size()))
	s, err := Open(w.Operator.Host, disk, whole)
	must(t, err)
	defer s.Close()
	must(t, resharded(t, s, lower.Range, m.currentPeer(t, w, upper)))
	m.commit(m.write(erased, epoch.Erase, 1))
	must(t, m.feed(s, m.size()))
	must(t, resharded(t, s, whole.Range, m.currentPeer(t, w, upper)))
	m.newLabelIn(upper.Range) // which only the journal has, so the purge must leave it there
	must(t, m.feed(s, m.size()))

	unpurged := disk.Snapshot()
	if must(t, s.purge(t.Context())); m.holdsErased(disk) {
		t.Error("the purge left the erased value")
	}
	restartAndPurge := func(disk *sim.Disk) error {
		s, err := Open(new(clock), disk, whole)
		if err != nil {
			return err
		}
		return errors.Join(s.purge(t.Context()), s.Close())
	}
	atEachOperation(1, unpurged, func(disk *sim.Disk) func() {
		_ = restartAndPurge(disk)
		return func() {
			if must(t, errors.Join(second(Check(host.OS{}, disk, 1)), restartAndPurge(disk))); m.holdsErased(disk) {
				t.Fatal("the purge after a restart left the erased value")
			}
			m.isWholeAt(t, disk, whole, m.size())
		}
	})
}

// resharded takes an open store to a range while the log stands still, and purges nothing.
func resharded(t *testing.T, s *Store, given epoch.Range, from Sources) error {
	r, err := s.Reshard(given)
	for done := false; err == nil && !done; {
		done, err = r.Step(t.Context(), from)
	}
	return err
}

func TestASealedStoreConfirmsNoErasureWhileOnlyItsJournalHasAPartition(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	w, disk := sim.New(t, 1), diskOf(m.filesAt(t, lower, m.size()))
	s, err := Open(w.Operator.Host, disk, lower)
	must(t, err)
	defer s.Close()
	must(t, second(s.Reshard(whole.Range)))
	erased := m.newLabelIn(upper.Range)
	m.commit(m.write(erased, epoch.Tombstone, 1))
	must(t, errors.Join(m.feed(s, m.size()), s.CheckErasable()))

	hashes := append(m.seal(), erased.hash)
	erased.erased, erased.erasedAt = 1, m.size().Last()
	must(t, errors.Join(m.feed(s, m.size()), s.Withhold(t.Context(), hashes), s.purge(t.Context())))
	if left, err := m.holdsErased(disk), s.CheckErasable(); !left || err == nil {
		t.Fatalf("before the partition is attached the value is on the disk: %v, and the check gives %v", left, err)
	}
	must(t, errors.Join(m.reshard(t, s, whole.Range, m.currentPeer(t, w, upper)), s.CheckErasable()))
	if m.holdsErased(disk) {
		t.Error("the erased value is still on the disk")
	}
}

// leaveUnattached has a store copy a partition that it cannot attach, since the epoch that awaits its head came without the
// partition. That epoch erases a value in it. The store may then restart, and last loses the partition to a peer that lacks the epoch.
func leaveUnattached(t *testing.T, restarts, peerAnswers bool) (keepsValue, hasStrays bool, waits error) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	erased := m.newLabelIn(upper.Range.First.Range())
	w, disk := sim.New(t, 1), diskOf(m.filesAt(t, lower, m.size()))
	from := m.currentPeer(t, w, upper)
	s, err := Open(w.Operator.Host, disk, lower)
	must(t, err)
	m.commit(m.write(erased, epoch.Erase, 1))
	must(t, errors.Join(m.next(s), s.Sync()))
	if err := resharded(t, s, whole.Range, from); !errors.Is(err, errNotInJournal) || !m.holdsErased(disk) {
		t.Fatalf("the copy was not left unattached: %v", err)
	}
	if restarts { // files that a store finds may be the last of their partition, as after a repair
		must(t, s.Close())
		s, err = OpenToReshard(w.Operator.Host, disk, lower)
		must(t, err)
		_ = resharded(t, s, whole.Range, from)
	}
	if !peerAnswers {
		w.Machine(from.Replicas[0].Name).Kill()
	}
	waits = resharded(t, s, lower.Range, from)
	keepsValue, hasStrays = m.holdsErased(disk), s.HasStrays()
	must(t, s.Close())
	return keepsValue, hasStrays, waits
}

func TestACopyThatIsNoLongerWantedGoesWithoutAHandOver(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		if kept, strays, err := leaveUnattached(t, inherited, false); kept != inherited || (err != nil) != inherited || strays != inherited {
			t.Errorf("with files from before its start (%v), the store kept the value: %v, %v", inherited, kept, err)
		}
	}
}

func TestAnUnattachedCopyKeepsNoErasedValueAfterARestart(t *testing.T) {
	if kept, strays, err := leaveUnattached(t, true, true); kept || strays || err != nil {
		t.Errorf("the store kept the value: %v, %v", kept, err)
	}
}

func TestStrayFilesGoOnlyOnceSomeKeeperVouchesForThem(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	files, kept := m.filesAt(t, lower, 30), m.filesAt(t, upper, 30)
	for _, name := range PartitionFiles(3, slices.Sorted(maps.Keys(kept))) {
		files[name] = kept[name]
	}
	for name, keeper := range map[string]func(*sim.World) *layout.Node{
		"behind":       func(w *sim.World) *layout.Node { return lend(t, w, "other", m.filesAt(t, upper, 20), upper, false) },
		"giving it up": func(w *sim.World) *layout.Node { return lend(t, w, "other", kept, lower, true) },
		"damaged":      func(w *sim.World) *layout.Node { return lend(t, w, "other", withFlippedFront(kept, 3), upper, true) },
		"sound":        func(w *sim.World) *layout.Node { return lend(t, w, "other", kept, upper, false) },
	} {
		t.Run(name, func(t *testing.T) {
			w, disk := sim.New(t, 1), diskOf(files)
			from := sourcesOf(w.Operator.Net, []*layout.Node{keeper(w)})
			from.Cell = cellOf(map[string]epoch.Range{"self": lower.Range, lend(t, w, "heir", nil, upper, true).Name: upper.Range})
			s, err := OpenToReshard(w.Operator.Host, disk, lower)
			must(t, err)
			defer s.Close()
			if err := resharded(t, s, lower.Range, from); name != "sound" {
				wantWait(t, err, "until heir")
			}
			if s.HasStrays() != (name != "sound") {
				t.Errorf("it has the files: %v", s.HasStrays())
			}
		})
	}
}

// Files that a store finds outside its range may be the last of their partition, so they stay until another replica vouches.
func TestAnUnattachedCopyHoldsBackTheErasureUntilItHasGone(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	erased := m.newLabelIn(upper.Range.First.Range())
	w, disk := sim.New(t, 1), diskOf(m.filesAt(t, lower, m.size()))
	h, from := w.Operator.Host, m.currentPeer(t, w, upper)
	s, err := Open(h, disk, lower)
	must(t, err)
	m.commit(m.write(erased, epoch.Erase, 1))
	must(t, errors.Join(m.next(s), s.Sync()))
	_ = resharded(t, s, whole.Range, from) // which leaves the copy unattached
	must(t, s.Close())
	s, err = OpenToReshard(h, disk, lower)
	must(t, errors.Join(err, m.feed(s, m.size())))
	ctx, stop := context.WithCancel(t.Context())
	h.Go(func() { _ = s.Run(ctx) })
	defer func() { stop(); w.Sleep(time.Second); s.Close() }()

	w.Sleep(time.Minute)
	if state, err := s.Purges().Answer(ctx, h, &purge.Request{Size: m.size()}); err == nil || !m.holdsErased(disk) {
		t.Fatalf("while the copy is there (%v), the answer is %+v", m.holdsErased(disk), state)
	}
	must(t, resharded(t, s, lower.Range, m.currentPeer(t, w, upper)))
	if state, err := s.Purges().Answer(ctx, h, &purge.Request{Size: m.size()}); err != nil || !state.Done || m.holdsErased(disk) {
		t.Errorf("after the hand-over the value is there: %v, and the answer is %+v, %v", m.holdsErased(disk), state, err)
	}
}
