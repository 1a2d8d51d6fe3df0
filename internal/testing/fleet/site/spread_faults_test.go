package site

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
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
	if want := map[int][]int{0: {0, 0, 0, 3, 0}, 1: {0, 0, 0, 0, 0}, 3: {0, 1, 1, 0, 0}, 6: {0, 0, 0, 0, 1}, 7: {1, 0, 0, 0, 0}, 8: {0, 0, 0, 0, 0}}; !reflect.DeepEqual(got, want) {
		t.Errorf("nodes at risk, by machine: %v", got)
	}
}

func TestAScheduleThatCannotBeKeptIsRefused(t *testing.T) {
	for _, text := range []string{"", "30:old-leader", "0:old-leader:5s", "100:old-leader:5s", "NaN:old-leader:5s", "30:moon:5s", "30:old-leader:56s", "30:old-leader:5s,", "0s:tier-power:5s", "-1m:tier-power:5s", "1m:tier-power:"} {
		if _, err := ParseSchedule(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestATimedFaultCountsFromTheLoadsStart(t *testing.T) {
	schedule, err := ParseSchedule("1h:machine-power:2m")
	if want := (Schedule{{After: time.Hour, Target: machinePower, Length: 2 * time.Minute}}); err != nil || !reflect.DeepEqual(schedule, want) {
		t.Fatalf("the schedule is %v: %v", schedule, err)
	}
	started := filepath.Join(t.TempDir(), "started")
	if err := os.WriteFile(started, []byte(time.Now().Add(-time.Hour).Format(time.RFC3339)+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if !awaitTime(t.Context(), started, time.Hour) {
		t.Error("a fault that is due was not made")
	}
	soon, cancel := context.WithTimeout(t.Context(), time.Second/2)
	defer cancel()
	if awaitTime(soon, started, 2*time.Hour) {
		t.Error("a fault came an hour early")
	}
}
