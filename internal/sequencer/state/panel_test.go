package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/kt"
)

// Each seed is a history of epochs and appointments, in which any witnesses miss any reservation. Witnesses restart, and
// are replaced by others while they keep running. In even seeds every run of witness "a" lasts for ever, as if it were
// cloned at each start. In odd ones nothing is cloned, and so the operator may vouch.
func TestNoEarlierStateIsClearedOnceTheLogHasSignedPastIt(t *testing.T) {
	passed := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := state.Restore(state.Genesis(kt.Hash{1}, 0, nil, kt.LogFrontier{}))
		var running []state.Seat
		for _, name := range "abcde" {
			running = append(running, state.Seat{Name: string(name), Incarnation: 1})
		}
		s.Apply(&state.StartReserving{})
		s.Apply(&state.Appoint{Seats: slices.Clone(running[:3])})
		var backups []state.Snapshot
		reserved := map[state.Seat]kt.Size{}
		for step := range uint64(60) {
			var backup state.Snapshot
			if err := wire.Parse(wire.Append(nil, &s.Snapshot), &backup); err != nil {
				t.Fatal(err)
			}
			backups = append(backups, backup)
			random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
			switch reached := oneOfEachName(running); random.IntN(6) {
			case 0:
				if running[0].Name == "a" && seed%2 == 0 {
					running = append(running, running[0])
				}
				running[0].Incarnation = 10 + step
			case 1:
				s.Apply(&state.Appoint{Seats: reached[:3], Vouched: seed%2 == 1 && step%2 == 0})
			case 2:
				if end := (state.End{Position: s.Open()}); s.Padding() {
					s.Apply(&end)
				} else {
					s.Apply(&state.EndAndPad{End: end, Padding: kt.Size(random.IntN(2))})
				}
			default:
				if s.Pending == nil {
					continue
				}
				reached = reached[random.IntN(4):]
				for _, seat := range reached {
					reserved[seat] = s.Horizon()
				}
				if s.Panel.Quorum(reached) {
					s.Apply(&state.Roots{Chain: s.Pending.Chain(), States: make([]epoch.State, 1)})
				}
			}
		}
		for _, backup := range backups {
			if backup.Horizon() >= s.Frontier.Size {
				break
			}
			passed++
			unaware := slices.DeleteFunc(slices.Clone(running), func(seat state.Seat) bool { return reserved[seat] > backup.Horizon() })
			if backup.Panel.Quorum(unaware) {
				t.Fatalf("seed %d: %v clear a backup of size %d with the panel %v, though size %d was signed", seed, unaware, backup.Horizon(), backup.Panel, s.Frontier.Size)
			}
		}
	}
	if passed == 0 {
		t.Error("no log signed past a backup")
	}
}

func oneOfEachName(seats []state.Seat) (first []state.Seat) {
	for _, seat := range seats {
		if !slices.ContainsFunc(first, func(s state.Seat) bool { return s.Name == seat.Name }) {
			first = append(first, seat)
		}
	}
	return first
}
