package state

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

func TestALateResignationReleasesNoLaterProcess(t *testing.T) {
	s := Restore(Genesis(kt.Hash{1}, 0, nil, kt.LogFrontier{}))
	s.Apply(&StartClearing{Servers: []Leaseholder{{Name: "b"}, {Name: "a"}}})
	s.Frontier.Size = 10
	s.Apply(&Enrol{Servers: []Leaseholder{{Name: "a", Process: 2}}})
	s.Apply(&Release{Name: "a", Before: 10})
	s.Apply(&Release{Name: "b", Before: 10})
	if want := []Leaseholder{{"a", 2, 10}}; !reflect.DeepEqual(s.Clearing.Leaseholders, want) {
		t.Errorf("the leaseholders are %v", s.Clearing.Leaseholders)
	}
}

func TestClearingOutlastsASnapshot(t *testing.T) {
	s := Restore(Genesis(kt.Hash{1}, 0, nil, kt.LogFrontier{}))
	s.Apply(&StartClearing{Servers: []Leaseholder{{Name: "a", Process: 7}}, Voters: 9})
	s.Clearing.Horizon, s.Clearing.Cleared = 200, 100
	var read Snapshot
	if err := wire.Parse(wire.Append(nil, &s.Snapshot), &read); err != nil || !reflect.DeepEqual(read.Clearing, s.Clearing) {
		t.Errorf("%+v was read as %+v, %v", s.Clearing, read.Clearing, err)
	}
}

func TestOnlyRanksBelowACommittedHorizonAreClearedAndOnlyForTheSameVoters(t *testing.T) {
	head := &epoch.Head{States: make([]epoch.State, 1)}
	head.Marks = epoch.Marks{Successor: kt.Hash{2}, Announced: 60, Fenced: 50}
	s := Restore(Genesis(kt.Hash{1}, 0, head, kt.LogFrontier{}))
	s.Apply(&StartClearing{Voters: 1})
	first := s.Clearing.Voters.Serial
	for i, step := range []struct {
		command          Command
		horizon, cleared epoch.Rank
	}{
		{&Clear{Horizon: 200, Cleared: 200, Voters: first}, 200, 60},
		{&Clear{Horizon: 100, Cleared: 150, Voters: first}, 200, 150},
		{&ChangeVoters{Digest: 2}, 200, 50},
		{&Clear{Horizon: 200, Cleared: 200, Voters: first}, 200, 50},
		{&Clear{Horizon: 200, Cleared: 200, Voters: first + 1}, 200, 200},
	} {
		if s.Apply(step.command); s.Clearing.Horizon != step.horizon || s.Clearing.Cleared != step.cleared {
			t.Errorf("after step %d the state is %+v", i, s.Clearing)
		}
	}
}
