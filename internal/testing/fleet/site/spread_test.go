package site

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
)

func example(t testing.TB) []byte {
	text, err := os.ReadFile("testdata/unshared.toml")
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestMachinesAgreeWithoutTalking(t *testing.T) {
	spec, err := parse(example(t))
	if err != nil {
		t.Fatal(err)
	}
	var first *Machine
	for index, want := range map[int][]string{
		NoMachine: {},
		10:        {"old-b-2"},
		49:        {"new-lookup-2"},
		38:        {"new-c-4"},
		39:        {"old-seq-1", "old-mover-1", "old-witness-1", "new-seq-1", "new-witness-1", "registrar"},
		52:        {"mirror-old-seq-1", "mirror-old-witness-1", "mirror-old-a-1"},
	} {
		m, err := spec.Prepare(t.TempDir(), index)
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		if first == nil {
			first = m
		}
		if !slices.Equal(m.Nodes, want) {
			t.Errorf("machine %d has %v", index, m.Nodes)
		}
		if !reflect.DeepEqual(m.measured.Layout(), first.measured.Layout()) || m.Minter().Key().ID != first.Minter().Key().ID || m.Layout().Logs[0].ID() != first.Layout().Logs[0].ID() {
			t.Errorf("machine %d has its own layout or keys", index)
		}
	}
	if url := first.measured.Node("old-b-2").URL(); url != "https://machine10:7002" {
		t.Errorf("old-b-2 is at %s", url)
	}
}

// A log signs only with most of its witnesses, so no one machine may hold most of them.
func TestEverySpecSurvivesTheLossOfAWitnessMachine(t *testing.T) {
	paths, _ := filepath.Glob("../../../../deploy/fleet/*.toml")
	if len(paths) == 0 {
		t.Fatal("no specs")
	}
	for _, path := range paths {
		spec, err := ReadSpec(path)
		if err != nil {
			t.Fatal(err)
		}
		placed := spec.place()
		for _, log := range placed.Logs {
			machines := map[int]bool{}
			for _, witness := range log.Witnesses {
				machines[placed.machines[witness.Name]] = true
			}
			if len(log.Witnesses) != 3 || len(machines) != 3 {
				t.Errorf("%s: log %s has %d witnesses on %d machines", path, log.Name, len(log.Witnesses), len(machines))
			}
		}
		if machines := spec.Machines(); slices.Max(machines) != len(machines)-1 || len(spec.Generators()) < 2 {
			t.Errorf("%s has machines %v, and generators %v", path, machines, spec.Generators())
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for edit, want := range map[[2]string]string{
		{"seed", "sead"}:            "line 3",
		{"1.0", "0.0"}:              "scale",
		{"[0, 26]", "[26, 0]"}:      "[first, last]",
		{"count = 6", "count = -6"}: "count",
		{"past_end", "#"}:           "past_end",
	} {
		if _, err := parse(bytes.Replace(example(t), []byte(edit[0]), []byte(edit[1]), 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", edit, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example(f))
	f.Fuzz(func(t *testing.T, text []byte) {
		if spec, err := parse(text); err == nil {
			if p := spec.place(); len(p.machines) != len(p.Members()) {
				t.Error("a node has no machine")
			}
		}
	})
}

func TestASpecCanShareItsLookupServers(t *testing.T) {
	spec, err := ReadSpec("../../../../deploy/fleet/shared.toml")
	if err != nil {
		t.Fatal(err)
	}
	m, err := spec.Prepare(t.TempDir(), 48)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if urls := layout.URLs(m.Layout().Instances(m.Nodes[0])); len(m.Nodes) != 1 || !slices.Equal(urls, []string{"https://machine48:7002/old", "https://machine48:7002/new"}) {
		t.Errorf("the last lookup machine has %v, at %v", m.Nodes, urls)
	}
	if model, err := spec.Model(0.01); err != nil || len(model.machines) != 16 {
		t.Errorf("its model is %v (%v)", model, err)
	}
}

func TestAMachineThatWidensACellAgreesWithTheOthers(t *testing.T) {
	text, err := os.ReadFile("../../../../deploy/fleet/grown.toml")
	if err != nil {
		t.Fatal(err)
	}
	prepare := func(text []byte, dir string, index int) *Machine {
		spec, err := parse(text)
		if err != nil {
			t.Fatal(err)
		}
		m, err := spec.Prepare(dir, index)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(m.Close)
		return m
	}
	dir, widened := t.TempDir(), bytes.Replace(text, []byte("# added"), []byte("added"), 1)
	before := prepare(text, dir, 0)
	after, joined := prepare(widened, dir, 0), prepare(widened, t.TempDir(), 162)
	if !slices.Equal(joined.Nodes, []string{"old-a-53"}) || joined.Revision() != 2 || after.Revision() != 2 || joined.Digest() != after.Digest() || len(after.Echoes()) != len(before.Echoes()) {
		t.Errorf("the new machine has %v at revision %d, and an old one is at %d", joined.Nodes, joined.Revision(), after.Revision())
	}
	for _, was := range before.Layout().Logs[0].Replicas() {
		if now := after.Node(was.Name); now.Address != was.Address || now.Partitions.Overlap(was.Partitions).Len() < was.Partitions.Len()/2 {
			t.Errorf("%s goes from partitions %v to %v", was.Name, was.Partitions, now.Partitions)
		}
	}
}
