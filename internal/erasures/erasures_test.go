package erasures

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
)

// twoLogs has the replicas a, b and the follower f with the witnesses 1 to 3, and then the replica c with the witnesses 4 and 5.
func twoLogs() *layout.Cluster {
	nodes := func(log string, job layout.Role, names ...string) (all []*layout.Node) {
		for _, name := range names {
			all = append(all, &layout.Node{Identity: layout.Identity{Name: name, Role: job, Log: log}})
		}
		return all
	}
	return &layout.Cluster{Logs: []*layout.Log{{
		Name: "old", Witnesses: nodes("old", layout.Witness, "1", "2", "3"),
		Cells: []*layout.Cell{{Name: "v", Replicas: nodes("old", layout.Replica, "a", "b")}, {Upstream: "v", Replicas: nodes("old", layout.Replica, "f")}},
	}, {
		Name: "new", Witnesses: nodes("new", layout.Witness, "4", "5"), Cells: []*layout.Cell{{Replicas: nodes("new", layout.Replica, "c")}},
	}}}
}

func answering(s Standing, names string) Answers {
	answers := Answers{}
	for _, name := range names {
		answers[string(name)] = s
	}
	return answers
}

func TestWhoMustHaveARecord(t *testing.T) {
	for stored, missing := range map[string]string{"abfc1245": "", "abc12345": "f", "abfc145": "23", "abfc1234": "5", "": "abf123c45"} {
		if got := strings.Join(answering(Standing{}, stored).Missing(twoLogs()), ""); got != missing {
			t.Errorf("with %q, %q are missing, want %q", stored, got, missing)
		}
	}
}

func TestWhoHasEveryRecord(t *testing.T) {
	refilled, serving := Standing{Refilled: true}, Standing{Serving: true}
	for _, c := range []struct {
		Standing
		names string
		whole bool
	}{
		{refilled, "a", true}, {refilled, "c", true}, {refilled, "13", true}, {refilled, "45", true}, {refilled, "14", false}, {refilled, "", false},
		{serving, "abc", true}, {serving, "abf", false}, {serving, "bfc", false}, {Standing{}, "abfc12345", false},
	} {
		if got := answering(c.Standing, c.names).Whole(twoLogs()); got != c.whole {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func recordsIn(t *testing.T, disk *sim.Disk) [][]byte {
	read := new(Set)
	if err := read.AddFolder(disk); err != nil {
		t.Fatal(err)
	}
	return read.Records()
}

func TestAPowerCutLosesNoRecordThatWasAdded(t *testing.T) {
	disk := sim.NewDisk(1)
	var added [][]byte
	for i := range 200 {
		disk.FailFrom(sim.Write|sim.Sync, i%7)
		record := fmt.Append(nil, "record ", i)
		if set, err := open(disk); err == nil && set.Add(record) == nil {
			added = append(added, record)
		}
		disk.Mend()
		disk.PowerCut()
	}
	kept := recordsIn(t, disk)
	for _, record := range added {
		if _, found := slices.BinarySearchFunc(kept, record, bytes.Compare); !found {
			t.Errorf("%s is lost", record)
		}
	}
	if len(added) == 0 || len(added) == 200 {
		t.Errorf("%d additions of 200 succeeded", len(added))
	}
}

func startKeepers(t *testing.T) *sim.World { return startKeepersOf(t, twoLogs()) }

func startKeepersOf(t *testing.T, cluster *layout.Cluster) *sim.World {
	w := sim.New(t, 1)
	w.Layout = cluster
	for _, n := range Keepers(w.Layout) {
		w.Add(n.Identity).Start(func(ctx context.Context, env *role.Env) error { return Keep(ctx, env, func() bool { return true }) })
	}
	w.Sleep(time.Second)
	return w
}

// pullFrom takes all that one keeper has.
func pullFrom(w *sim.World, into *Set, keeper string) Answers {
	return Peers{w.Operator.Host, w.Operator.Net}.Pull(context.Background(), into, w.Layout, []*layout.Node{w.Layout.Node(keeper)}, func([]byte) bool { return true })
}

func empty(m *sim.Machine) {
	m.Kill()
	m.Disk.Wipe()
	m.Restart()
}

// The first replica answers, is emptied, and refills from its peers before any of them has the record.
func TestAKeeperThatIsEmptiedAfterItsAnswerConfirmsNothing(t *testing.T) {
	w, ctx := startKeepers(t), context.Background()
	set, peers := new(Set), Peers{w.Operator.Host, w.Operator.Net}
	if err := set.Add([]byte("record")); err != nil {
		t.Fatal(err)
	}
	slowly := func(ctx context.Context, from *Set, keepers []string) Answers {
		answers := peers.Send(ctx, from, []string{"a"})
		empty(w.Machine("a"))
		w.Sleep(100 * time.Millisecond)
		maps.Copy(answers, peers.Send(ctx, from, slices.DeleteFunc(slices.Clone(keepers), func(name string) bool { return name == "a" })))
		return answers
	}
	if missing := Confirm(ctx, w.Layout, set, slowly); !slices.Equal(missing, []string{"a"}) {
		t.Errorf("%v are missing, want only the emptied replica", missing)
	}
	if missing := Confirm(ctx, w.Layout, set, peers.Send); len(missing) > 0 {
		t.Errorf("with no fault, %v are missing", missing)
	}
}

func TestKeepersMendEachOther(t *testing.T) {
	w, ctx := startKeepers(t), context.Background()
	all, peers := new(Set), Peers{w.Operator.Host, w.Operator.Net}
	for i := range byte(12) { // more than a page
		if err := all.Add(bytes.Repeat([]byte{i}, pageBytes/10)); err != nil {
			t.Fatal(err)
		}
	}
	peers.Send(ctx, all, []string{"a"})
	w.Sleep(time.Minute)
	w.Machine("b").Disk.FlipBit(FileName, 8000)
	if len(recordsIn(t, w.Machine("b").Disk)) != 11 || len(pullFrom(w, new(Set), "b")) > 0 {
		t.Error("a damaged line costs more than its record, or goes unnoticed")
	}
	empty(w.Machine("4"))
	w.Sleep(10 * time.Second)
	for _, n := range Keepers(w.Layout) {
		held := new(Set)
		if answers := pullFrom(w, held, n.Name); !answers[n.Name].Refilled || !slices.EqualFunc(held.Records(), all.Records(), bytes.Equal) {
			t.Errorf("%s has %d records, and says %+v", n.Name, len(held.Records()), answers)
		}
	}
}

func TestADamagedLineFailsTheCheckUntilItsKeeperIsRefilled(t *testing.T) {
	w := startKeepers(t)
	send(t, w, "record", "a", "b")
	m := w.Machine("a")
	m.Kill()
	files := m.Disk.Snapshot()
	files[FileName] = append(files[FileName], "\ncut short"...)
	if m.Disk.Restore(files); Check(m.Disk) != nil {
		t.Error("a line that a crash cut short counts as damage")
	}
	if m.Disk.FlipBit(FileName, 80); Check(m.Disk) == nil {
		t.Error("a flipped bit passes")
	}
	m.Restart()
	w.Sleep(5 * time.Second)
	if wantRecords(t, w, "a", "[record]"); Check(m.Disk) != nil {
		t.Error("the refilled set fails")
	}
}

func TestAnUnreadablePageCostsNoRecordThatIsAddedLater(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		disk := sim.NewDisk(1)
		set, err := open(disk)
		if err != nil || set.Add([]byte("earlier")) != nil {
			t.Fatal("the set is of no use", err)
		}
		if disk.Rot(FileName, 5); restarts {
			if set, err = open(disk); err != nil {
				t.Fatal(err)
			}
		}
		if err := set.Add([]byte("later")); err != nil {
			t.Fatal(err)
		}
		if len(set.lacking([]digest{digestOf([]byte("earlier"))})) == 0 {
			t.Error("the set still claims the record that it has lost")
		}
		if got := fmt.Sprintf("%s", recordsIn(t, disk)); got != "[later]" || Check(disk) == nil {
			t.Errorf("after a restart (%v) the file has %s, and its check gives %v", restarts, got, Check(disk))
		}
	}
}
