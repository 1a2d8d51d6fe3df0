package store

import (
	"context"
	"errors"
	"flag"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
)

var boundedSeed = flag.Uint64("bounded-seed", 1, "the seed of TestPowerCutWhileBoundingWhatARestartApplies")

// feedBounded gives a store the whole log, and after each head makes the saves that the upkeep would.
func (m *model) feedBounded(disk host.Disk, config Config) (synced epoch.Cursor, saves int, err error) {
	s, err := Open(new(clock), disk, config)
	if err != nil {
		return synced, saves, err
	}
	defer s.Close()
	for err == nil && s.Cursor().Heads < m.size() {
		if err = m.feed(s, s.Cursor().Heads+1); err != nil {
			break
		}
		var saved bool
		synced = s.Cursor()
		if saved, err = s.saveSome(context.Background(), s.due); saved {
			saves++
		}
		if err == nil {
			err = errors.Join(s.fail(s.rotate()), tend(s))
		}
	}
	return synced, saves, err
}

// These saves take one partition at a time, so a restart finds each at a size of its own.
func TestPowerCutWhileBoundingWhatARestartApplies(t *testing.T) {
	m := newModel(*boundedSeed, 2).growWithoutErasing(8, 4)
	config := m.config(1 << 30)
	config.mostUnsaved = 2 << 10
	if _, saves, err := m.feedBounded(sim.NewDisk(1), config); err != nil || saves < 3 {
		t.Fatalf("the bound made %d saves: %v", saves, err)
	}
	atEachOperation(*boundedSeed, nil, func(disk *sim.Disk) func() {
		synced, _, _ := m.feedBounded(disk, config)
		return func() { m.recovers(t, disk, config, synced) }
	})
}
