package local_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
)

var offeredVouch = regexp.MustCompile(`keyferry vouch (\w+) (\d+)`)

// A log's only witness cannot be seated again by its peers, so its restart stops updates until the operator vouches.
func TestRollingUpgradeOfALogWithOneWitness(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("run it with make test-upgrade")
	}
	later := build(t, nil)
	r := deployWith(t, *upgradeFrom, local.Shape{Logs: 1, Witnesses: 1, PartitionBits: 2, Period: 200 * time.Millisecond, IdleLease: 6 * time.Second})
	r.command(*upgradeFrom, "update", "--device=phone", "alice", "first")
	r.Program = later
	_, order := r.orders()
	for i, name := range order {
		r.must(r.Stop(t.Context(), name))
		r.must(r.Start(t.Context(), name))
		if r.Node(name).Role == layout.Witness {
			r.vouchAsOffered(later)
		}
		r.must(r.WaitReady(t.Context(), name))
		r.command(later, "update", "--device=phone", "alice", fmt.Sprint("key ", i))
	}
	if found, err := r.phone().Lookup(t.Context(), []byte("alice")); err != nil || int(found.Version) != len(order) || string(found.Value) != fmt.Sprint("key ", len(order)-1) {
		t.Errorf("after %d restarts, alice has %q at version %d (%v)", len(order), found.Value, found.Version, err)
	}
}

func (r *rig) vouchAsOffered(program string) {
	var shown []byte
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		shown, _ = exec.CommandContext(r.Context(), program, "status", "--dir", r.Dir).CombinedOutput() // it fails while the log waits
		if offer := offeredVouch.FindSubmatch(shown); offer != nil {
			r.command(program, "vouch", string(offer[1]), string(offer[2]))
			return
		}
	}
	r.Fatalf("status offers no vouch:\n%s", shown)
}
