package paged

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
)

// reshares has a store take up whichever share given returns.
func (m *model) reshares(c *Config, given func() []epoch.Partition, released *error) {
	c.Backfill = &Backfill{Net: m, Donors: func(epoch.Partition) []string { return []string{""} }, Ended: func(error) {}}
	c.Resharing = &Resharing{
		Given: given, Source: func() Source { return m.donors() }, Progress: func(string) {},
		Released: func(_ context.Context, surplus []epoch.Partition) ([]epoch.Partition, error) {
			if *released != nil {
				return nil, *released
			}
			return surplus, nil
		},
	}
}

// Partitions move between the two folders, amid erasures. After a power cut the store must open with nothing to load.
func TestReshareSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newServer(t, seed, 2)
			draw, given := s.world.Rand.IntN, s.config.Share.Partitions
			s.config.Memory = 1 << (14 + draw(10))
			s.reshares(&s.config, func() []epoch.Partition { return given }, new(error))
			s.catchUp()
			var erased [][]byte
			for range 6 {
				label := draw(len(s.counts))
				secret := s.write(label, epoch.Value, 1)
				s.commit(secret)
				given = slices.DeleteFunc([]epoch.Partition{0, 1, 2, 3}, func(epoch.Partition) bool { return draw(2) == 0 })
				s.disks()[draw(2)].FailFrom(sim.Write|sim.Sync, draw(120))
				s.liveOpen(draw(8))
				s.commit(s.write(label, epoch.Erase, 1))
				erased = append(erased, secret.Values[0].Opening[:])
				s.liveOpen(draw(12))
				s.restartAfterPowerCut()
			}
			s.liveOpen(80)
			if served, kept := s.store.Serves(); !slices.Equal(served, given) || !slices.Equal(kept, given) || s.store.Err() != nil {
				t.Fatalf("it serves %v and keeps %v, of %v: %v", served, kept, given, s.store.Err())
			}
			s.compare(s.store, s.frontier.Size, 60)
			for _, secret := range erased {
				if names := s.onDisk(secret); len(names) > 0 {
					t.Errorf("%v still have an erased value's opening", names)
				}
			}
		})
	}
}

// liveOpen is live, but leaves a store that has failed as it is.
func (s *server) liveOpen(seconds int) { s.liveOpenAt(seconds, time.Second) }

func (s *server) liveOpenAt(heads int, period time.Duration) {
	for range heads {
		s.grow(1, 12)
		for _, next := range s.feed[s.store.Head().Size():] {
			if s.follow(s.store, next.epoch, next.head) != nil {
				return
			}
		}
		s.world.Sleep(period)
	}
}

func (s *server) restartAfterPowerCut() {
	s.Helper()
	s.stop()
	s.cutPower()
	for _, disk := range s.disks() {
		disk.Mend()
	}
	s.config.Share.Partitions = s.config.Resharing.Given()
	s.config.Share = HeldShare(s.config)
	opened, err := Open(s.host, s.config)
	if err != nil {
		s.Fatal(err)
	}
	s.store, s.close = opened, s.run(opened)
}

func TestAPartitionIsKeptUntilItIsReleased(t *testing.T) {
	s, released := newServer(t, 1, 2), errors.New("its new holder lacks it")
	s.reshares(&s.config, func() []epoch.Partition { return []epoch.Partition{0, 1} }, &released)
	s.catchUp()
	for _, want := range [][]epoch.Partition{{0, 1, 2}, {0, 1}} {
		s.liveOpen(20)
		if served, kept := s.store.Serves(); !slices.Equal(served, want) || !slices.Equal(kept, want[:2]) {
			t.Fatalf("it serves %v and keeps %v", served, kept)
		}
		released = nil
	}
}

func TestTheJournalOutlastsASlowGain(t *testing.T) {
	s, given := newServer(t, 1, 1), []epoch.Partition{0}
	s.reshares(&s.config, func() []epoch.Partition { return given }, new(error))
	s.catchUp()
	s.tamper = func(method string, answer []byte) {
		if method == shardsCall.Name && answer != nil {
			s.world.Sleep(time.Minute)
		}
	}
	for given = []epoch.Partition{0, 1}; s.store.Err() == nil && !s.store.Share().HasAll(1); {
		s.liveOpen(1)
	}
	s.restartAfterPowerCut()
	s.compare(s.store, s.frontier.Size, 40)
}

// This runs in real time, since the simulator would not interleave a reader with a swap.
func TestALabelNeverPassesForAbsentWhileItsPartitionComesAndGoes(t *testing.T) {
	m := newModel(t, 1, 1).grow(9, 30)
	config := m.config()
	var turn atomic.Int32
	given := func() []epoch.Partition { return []epoch.Partition{epoch.Partition(turn.Load() % 2)} }
	m.reshares(&config, given, new(error))
	s, labels := must(m.load(config)), len(m.counts)
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	readers.Go(func() {
		for label := 0; ctx.Err() == nil; label = (label + 1) % labels {
			if count, _, err := s.Outline(hashOf(label), s.Head().Size()); count == 0 && !errors.Is(err, ErrNotHeld) && !errors.Is(err, ErrPassed) {
				t.Errorf("label %d has no version: %v", label, err)
				return
			}
		}
	})
	for turn.Add(1) <= 2 {
		for s.Err() == nil && !slices.Equal(s.Share().Partitions, given()) {
			e, head := m.commit(m.writes(4)...)
			must(0, m.follow(s, e, head))
			time.Sleep(20 * time.Millisecond)
		}
	}
	m.compare(s, m.frontier.Size, 40)
}

func TestADroppedPartitionLeavesNoErasedValueInTheJournal(t *testing.T) {
	for _, then := range []string{"nothing", "a restart", "its return"} {
		t.Run(then, func(t *testing.T) { eraseInADroppedPartition(t, 0, then) })
	}
}

func TestAPartitionRegainedJustBeforeACrashLeavesNoErasedValue(t *testing.T) {
	const growth = 100 // seconds, after which the partitions are saved, and the journal trimmed, only seldom
	for wait := range int(segmentLife / time.Second) {
		t.Run(fmt.Sprint(wait), func(t *testing.T) { eraseInADroppedPartition(t, growth+wait, "its return and a restart") })
	}
}

// eraseInADroppedPartition puts the erasure in an epoch that the store gets without the partition's writes.
// It first waits some seconds, which decides when the journal's segment closes.
func eraseInADroppedPartition(t *testing.T, wait int, then string) {
	s := newServer(t, 1, 2)
	all, label := s.config.Share.Partitions, 0
	given := all
	s.reshares(&s.config, func() []epoch.Partition { return given }, new(error))
	s.catchUp()
	for s.bits.OfLabel(hashOf(label)) != all[0] || slices.Contains(s.config.Share.Labels, hashOf(label)) {
		label++
	}
	s.liveOpen(wait)
	secret := s.write(label, epoch.Value, 1)
	s.commit(secret)
	for given = all[1:]; s.store.Err() == nil && s.store.FeedShare().HasAll(all[0]); {
		s.liveOpen(1)
	}
	s.commit(s.write(label, epoch.Erase, 1))
	switch s.liveOpen(1); then {
	case "a restart":
		s.restartAfterPowerCut()
	case "its return":
		given = all
	case "its return and a restart":
		for given = all; s.store.Err() == nil && !s.store.Share().HasAll(all[0]); {
			s.liveOpenAt(1, 250*time.Millisecond) // a gain takes about five heads, and must outrun the journal's upkeep
		}
		s.restartAfterPowerCut()
	}
	s.liveOpen(10)
	if names := s.onDisk(secret.Values[0].Opening[:]); len(names) > 0 {
		t.Errorf("%v still have an erased value's opening", names)
	}
	s.restartAfterPowerCut()
	s.compare(s.store, s.frontier.Size, 40)
}
