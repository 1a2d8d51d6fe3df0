package erasures

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
)

func send(t *testing.T, w *sim.World, record string, keepers ...string) {
	set := new(Set)
	if err := set.Add([]byte(record)); err != nil || len(Peers{w.Operator.Host, w.Operator.Net}.Send(t.Context(), set, keepers)) != len(keepers) {
		t.Fatalf("%s was not stored: %v", record, err)
	}
}

func wantRecords(t *testing.T, w *sim.World, keepers, want string) {
	t.Helper()
	for _, name := range keepers {
		if got := fmt.Sprintf("%s", recordsIn(t, w.Machine(string(name)).Disk)); got != want {
			t.Errorf("%c has %s, want %s", name, got, want)
		}
	}
}

func TestKeepersTakeWhatMostWitnessesHaveAndNothingFromOneAlone(t *testing.T) {
	w := startKeepers(t)
	send(t, w, "junk", "1", "4")
	send(t, w, "record", "2", "3")
	empty(w.Machine("a"))
	w.Sleep(2 * time.Minute)
	wantRecords(t, w, "abfc235", "[record]")
	if !pullFrom(w, new(Set), "a")["a"].Refilled {
		t.Error("the junk keeps a replica from being refilled")
	}
}

func TestAWitnessCanNeitherCountTwiceNorSendMoreThanItWasAskedFor(t *testing.T) {
	w, junk, record := startKeepers(t), []byte("junk"), []byte("record")
	w.Machine("1").Kill()
	w.Machine("1").Start(func(ctx context.Context, env *role.Env) error {
		compareCall.Handle(env.Mux, func(context.Context, *summary) (*comparison, error) {
			return &comparison{digests: digestList{digestOf(record), digestOf(junk), digestOf(junk)}}, nil
		})
		fetchCall.Handle(env.Mux, func(context.Context, *digestList) (*recordList, error) { return &recordList{record, junk}, nil })
		return host.Sleep(ctx, env.Host, time.Hour)
	})
	send(t, w, "record", "2", "3")
	w.Sleep(2 * time.Minute)
	wantRecords(t, w, "abfc2345", "[record]")
}

func TestAnOperatorTakesOnlyGenuineRecordsFromOneWitness(t *testing.T) {
	w, gathered := startKeepers(t), new(Set)
	send(t, w, "junk", "1")
	send(t, w, "record", "2")
	answers := Peers{w.Operator.Host, w.Operator.Net}.Pull(t.Context(), gathered, w.Layout, Keepers(w.Layout), func(record []byte) bool { return string(record) != "junk" })
	if got := fmt.Sprintf("%s, without %s", gathered.Records(), answers.silent(Keepers(w.Layout))); got != "[record], without [1]" {
		t.Errorf("it has %s", got)
	}
}

func TestARecordWhoseSyncFailedIsNotTakenForStored(t *testing.T) {
	disk := sim.NewDisk(1)
	set, err := open(disk)
	if disk.FailOnce(sim.Sync, 0); err != nil || set.Add([]byte("record")) == nil {
		t.Fatalf("the sync did not fail: %v", err)
	}
	if got := recordsIn(t, disk); len(got) > 0 {
		t.Errorf("the next process finds %s", got)
	}
}

func TestALogsOnlyWitnessCannotFillTheOtherKeepersDisks(t *testing.T) {
	cluster := twoLogs()
	cluster.Logs[1].Witnesses = cluster.Logs[1].Witnesses[:1]
	w := startKeepersOf(t, cluster)
	send(t, w, "record", "4")
	w.Sleep(2 * time.Minute)
	wantRecords(t, w, "abfc123", "[record]")
	for i := range 40 {
		send(t, w, fmt.Sprint(i, strings.Repeat("junk", 128<<10)), "4")
	}
	w.Sleep(2 * time.Minute)
	for _, name := range "ac1" {
		if size := len(w.Machine(string(name)).Disk.Snapshot()[FileName]); size > 2*mostFromOnlyWitness {
			t.Errorf("%c has stored %d bytes", name, size)
		}
	}
	send(t, w, "later", "4")
	gathered := new(Set)
	Peers{w.Operator.Host, w.Operator.Net}.Pull(t.Context(), gathered, w.Layout, Keepers(w.Layout), func([]byte) bool { return true })
	if len(gathered.Records()) != 42 {
		t.Errorf("an operator who finds them genuine gets %d records", len(gathered.Records()))
	}
}
