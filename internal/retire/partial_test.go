package retire_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/receipt"
)

func (c *cluster) verified() *receipt.Recorded {
	c.t.Helper()
	dir := c.t.TempDir()
	_, err := c.Record(c.ctx, "old", dir)
	c.must(err)
	recorded, err := receipt.Verify(os.DirFS(dir), c.configs(), nil)
	c.must(err)
	return recorded
}

func (c *cluster) wantStanding(cohort string, device int, exception string) {
	if c.t.Helper(); c.standing(cohort, device)[0].Exception != exception {
		c.t.Errorf("device %d of %q has %v, want exception %q", device, cohort, c.standing(cohort, device), exception)
	}
}

func TestExceptionCountsThoseWhoClosedInTime(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 300), c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost")))
	c.must(c.closeAll("phones", 280))
	before := c.machine.Disk.Snapshot()
	c.verified()
	c.must(c.closeAll("phones", 300))
	for _, disk := range []backup{c.machine.Disk.Snapshot(), before, nil} {
		c.restore(disk)
		if got := c.verified().Closed(0); got != 280 {
			t.Errorf("the receipt counts %d", got)
		}
		for device, exception := range map[int]string{0: "", 279: "", 280: "lost", 299: "lost"} {
			c.wantStanding("phones", device, exception)
		}
	}
}

func TestReceiptLongerThanOneValue(t *testing.T) {
	const cohorts = 260
	c, reason := newCluster(t, 2, "old", "new"), strings.Repeat("x", receipt.MaxReason)
	c.seal("old")
	for i := range cohorts {
		name := fmt.Sprint(i)
		c.must(errors.Join(c.enrol(name, 2), c.Except(c.ctx, "old", name, reason)))
	}
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.closeAll("7", 2), c.closeAll("99", 1)))
	c.restore(nil)
	c.world.Until(time.Minute, func() bool { return false })
	c.verified()
	c.restore(nil)
	c.world.Until(time.Minute, func() bool { return false })
	if r := c.verified(); len(r.Cohorts) != cohorts || len(r.Encode()) <= 64<<10 {
		t.Errorf("%d cohorts in %d bytes", len(r.Cohorts), len(r.Encode()))
	}
	c.wantStanding("7", 1, "")
	c.wantStanding("99", 0, "")
	c.wantStanding("99", 1, reason)
	c.wantStanding("0", 0, reason)
	c.must(c.Retire(c.ctx, "old", t.TempDir()))
}

// The second operator took a draft before the first one's receipt was recorded, and goes on fetching its evidence.
func TestARivalDraftCostsNoPhoneItsProof(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 300), c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost"), c.closeAll("phones", 280)))
	cohort := protocol.CohortID{Log: c.verified().Log, Name: "phones"}
	c.world.Sleep(time.Minute)
	_, err := protocol.Evidence.Call(c.ctx, c.Net, c.machine.Name, &protocol.Rows{CohortID: cohort, Signatures: true, Closed: 270}, time.Minute)
	c.world.Sleep(time.Minute)
	c.wantStanding("phones", 279, "")
	if !api.Is(err, api.Unfinished) {
		t.Errorf("the second operator got %v", err)
	}
}
