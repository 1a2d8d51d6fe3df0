package incarnation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

func TestSupersedes(t *testing.T) {
	table := Table{"current": {5, 7}, "rolled back": {Number: 6}}
	for _, c := range []struct {
		name string
		id   ID
		want bool
	}{
		{"current", ID{5, 7}, false}, {"current", ID{6, 1}, false}, {"current", ID{5, 3}, true}, {"current", ID{4, 9}, true}, {"current", ID{}, true},
		{"rolled back", ID{}, false}, {"rolled back", ID{5, 7}, true},
		{"unknown", ID{}, false}, {"unknown", ID{1, 1}, false},
	} {
		if got := table.Supersedes(c.name, c.id); got != c.want {
			t.Errorf("%s, %v: got %t", c.name, c.id, got)
		}
	}
}

func TestEnough(t *testing.T) {
	for _, c := range []struct {
		members, joined, starting int
		want                      bool
	}{
		{1, 0, 0, true}, {3, 1, 0, false}, {3, 1, 1, true}, {3, 0, 2, true},
		{5, 2, 0, false}, {5, 3, 0, true}, {5, 2, 1, false}, {5, 0, 3, false}, {5, 0, 4, true},
	} {
		peers := slices.Concat(slices.Repeat([]Stamp{{ID: ID{1, 1}, Joined: true}}, c.joined), slices.Repeat([]Stamp{{ID: ID{1, 1}}}, c.starting))
		if got := Enough(c.members, peers); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestARefusalOutlastsAPowerCutAndAClockThatGoesBack(t *testing.T) {
	w := sim.New(t, 1)
	disk, env := sim.NewDisk(1), *w.Operator
	env.Disk = disk
	first, err := Open(&env, "roster")
	if err != nil {
		t.Fatal(err)
	}
	first.chooseID()
	first.Join()
	first.Learn(Table{"peer": {2, 1}})
	if err := first.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
	disk.PowerCut()
	w.Machine(env.Self.Name).Skew = -time.Hour
	second, err := Open(&env, "roster")
	if err != nil {
		t.Fatal(err)
	}
	second.chooseID()
	if second.Admit("peer", ID{1, 1}) == nil || second.Admit("peer", ID{}) == nil || second.Admit("peer", ID{2, 1}) != nil {
		t.Error("it does not admit just the peer's latest process")
	}
	if first.Learn(second.Stamp().Known); !errors.Is(first.Err(), ErrSuperseded) {
		t.Errorf("the first process got %v", first.Err())
	}
}
