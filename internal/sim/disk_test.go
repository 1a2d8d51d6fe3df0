package sim_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// saved returns a disk with one durable file, "a", that holds "old".
func saved(t *testing.T, seed uint64) (*sim.Disk, host.File) {
	t.Helper()
	d := sim.NewDisk(seed)
	f := must(d.Create("a"))
	must(f.WriteAt([]byte("old"), 0))
	if err := errors.Join(f.Sync(), d.Sync()); err != nil {
		t.Fatal(err)
	}
	return d, f
}

func TestPowerCutKeepsWhatWasSyncedAndAnyPartOfTheRest(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		d, f := saved(t, seed)
		must(f.WriteAt([]byte("new"), 3))
		if err := d.Rename("a", "b"); err != nil {
			t.Fatal(err)
		}
		d.PowerCut()
		left := d.Snapshot()
		for name, data := range left {
			seen[name], seen[string(data)] = true, true
		}
		if len(left) != 1 || !strings.HasPrefix(string(left["a"])+string(left["b"]), "old") || f.Sync() == nil {
			t.Fatalf("seed %d left %q", seed, left)
		}
	}
	for _, want := range []string{"a", "b", "old", "oldnew", "oldn", "oldn\x00\x00", "old\x00ew"} {
		if !seen[want] {
			t.Errorf("no power cut left %q", want)
		}
	}
}

func TestViewsFollowTheFile(t *testing.T) {
	for _, length := range []int{16, 1 << 30} {
		d, f := saved(t, 1)
		view := must(f.Map(length))
		must(f.WriteAt([]byte("new"), 3))
		d.FlipBit("a", 5)
		if string(view[:6]) != "Oldnew" || f.Close() != nil {
			t.Fatalf("a view of %d bytes missed a change", length)
		}
	}
}

func TestFailures(t *testing.T) {
	d, f := saved(t, 1)
	d.FailOnce(sim.Sync, 1)
	if f.Sync() != nil || d.Struck() || !errors.Is(f.Sync(), syscall.EIO) || f.Sync() != nil || !d.Struck() {
		t.Error("FailOnce did not fail just the second sync")
	}
	d.FailFrom(sim.AnyOp, 0)
	if d.Sync() == nil || d.Remove("a") == nil {
		t.Error("FailFrom let an operation pass")
	}
	d.Mend()
	d.Fill(2)
	if n, err := f.WriteAt([]byte("new"), 3); n != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a full disk took %d bytes: %v", n, err)
	}
	d.Before(sim.Sync, 0, d.PowerCut)
	if f.Sync() == nil {
		t.Error("a sync outlived the power cut before it")
	}
}
