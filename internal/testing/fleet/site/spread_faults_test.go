package site

import (
	"reflect"
	"testing"
)

func TestEachFaultOfTheStoryFallsOnItsOwnMachines(t *testing.T) {
	spec, err := ReadSpec("../../../../deploy/fleet/small.toml")
	if err != nil {
		t.Fatal(err)
	}
	schedule, err := ParseSchedule("story")
	if err != nil {
		t.Fatal(err)
	}
	got := map[int][]int{}
	for _, index := range []int{0, 1, 3, 6, 7, 8} {
		m, err := spec.Prepare(t.TempDir(), index)
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		for _, f := range schedule {
			got[index] = append(got[index], len(m.exposed(f.Target)))
		}
	}
	if want := map[int][]int{0: {0, 0, 3, 0}, 1: {0, 0, 0, 0}, 3: {1, 1, 0, 0}, 6: {0, 0, 0, 1}, 7: {0, 0, 0, 0}, 8: {0, 0, 0, 0}}; !reflect.DeepEqual(got, want) {
		t.Errorf("nodes at risk, by machine: %v", got)
	}
}

func TestAScheduleThatCannotBeKeptIsRefused(t *testing.T) {
	for _, text := range []string{"", "30:old-leader", "0:old-leader:5s", "100:old-leader:5s", "NaN:old-leader:5s", "30:moon:5s", "30:old-leader:56s", "30:old-leader:5s,"} {
		if _, err := ParseSchedule(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
