package retire_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/receipt"
)

// braked returns a real cluster whose old log has just been sealed, and closed by some of ten devices. Its window is an hour.
func braked(t *testing.T, closed int) *cluster {
	c := newCluster(t, 1, "old", "new")
	c.Trial = false
	c.must(c.enrol("phones", 10))
	c.seal("old")
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost")))
	c.world.Until(time.Minute, func() bool { return false })
	for i := range closed {
		c.must(c.send(c.statement("phones", i)))
	}
	return c
}

// receiptAsPublished records the receipt, and returns it as an outsider reads it.
func (c *cluster) receiptAsPublished() *receipt.Recorded {
	c.t.Helper()
	dir := c.t.TempDir()
	_, err := c.Record(c.ctx, "old", dir)
	c.must(err)
	recorded, err := receipt.Verify(os.DirFS(dir), c.configs(), nil)
	c.must(err)
	return recorded
}

func TestTheBrakeHoldsForAWindowAndForNineDevicesInTen(t *testing.T) {
	c := braked(t, 8)
	c.refused(c.record(), api.Unfinished, "window of 1h0m0s")
	c.logs["new"].Commit(59 * time.Minute)
	c.refused(c.record(), api.Unfinished, "window of 1h0m0s")
	c.logs["new"].Commit(time.Minute)
	c.refused(c.record(), api.Unfinished, "yet:\n  only 8 of 10 enrolled devices")
	c.refused(c.Retire(c.ctx, "old", t.TempDir()), api.Unfinished, "no receipt is recorded")

	c.must(c.send(c.statement("phones", 8)))
	c.Override = "not needed"
	if r := c.receiptAsPublished(); r.Override != nil {
		t.Errorf("a receipt that passed the brake has the override %+v", r.Override)
	}
	c.must(c.Retire(c.ctx, "old", t.TempDir()))
}

func TestAnOverrideStaysInTheReceipt(t *testing.T) {
	for _, closed := range []int{0, 1, 10} { // the record is a summary only for the second
		c := braked(t, closed)
		c.refused(c.record(), api.Unfinished, "--override")
		c.Override = "two\nlines"
		c.refused(c.record(), api.Invalid, "one line")
		key := c.Key
		c.Override, c.Key = "the key was stolen", deviceKey("stranger", 0)
		c.refused(c.record(), api.Forbidden, "another operator key")
		c.Key = key
		c.receiptAsPublished()

		c.Override = "" // as in a later run
		r := c.receiptAsPublished()
		if o := r.Override; o == nil || o.Reason != "the key was stolen" || o.Early < 59*time.Minute || o.Early > time.Hour {
			t.Fatalf("with %d closed, the override is %+v", closed, o)
		}
		c.must(c.Retire(c.ctx, "old", t.TempDir()))
		c.world.Until(time.Minute, func() bool { return false })
		if standing := c.standing("phones", 0); len(standing) != 1 || (standing[0].Exception == "") != (closed > 0) {
			t.Errorf("with %d closed, a device's standing is %+v", closed, standing)
		}
	}
}

func TestAReceiptFromBeforeTheBrakeWaitsOnlyForTheWindow(t *testing.T) {
	c := braked(t, 0)
	c.Trial = true
	c.must(c.record())
	c.Trial = false
	c.refused(c.Retire(c.ctx, "old", t.TempDir()), api.Unfinished, "window")
	c.logs["new"].Commit(time.Hour)
	c.must(c.Retire(c.ctx, "old", t.TempDir()))
}

// redrafting is a registrar that changes its drafts.
type redrafting struct {
	rpc.Network
	change func(*receipt.Receipt)
}

func (n redrafting) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	answer, err := n.Network.Call(ctx, node, method, request, limit)
	var encoded []byte
	if err != nil || method != protocol.Draft.Name || json.Unmarshal(answer, &encoded) != nil {
		return answer, err
	}
	draft, err := receipt.Parse(encoded)
	if err != nil || draft.Override != nil { // that one is recorded
		return answer, err
	}
	n.change(draft)
	return json.Marshal(draft.Encode())
}

// No reader checks the final head's signature in a receipt, and an override shares its field.
func TestARegistrarCanPutNothingBesideTheFinalHead(t *testing.T) {
	for name, signature := range map[string][]byte{"words": []byte("the registrar's own words"), "no room for an override": make([]byte, 65500)} {
		t.Run(name, func(t *testing.T) {
			c := braked(t, 1)
			c.Override, c.Net = "the disks are failing", redrafting{c.Net, func(r *receipt.Receipt) { r.Final.Signature = signature }}
			if r := c.receiptAsPublished(); !bytes.Equal(r.Final.Signature, c.logs["old"].Head().Signature) {
				t.Errorf("the receipt has %q for the log's signature", r.Final.Signature)
			}
		})
	}
}

func TestADeviceInTwoCohortsCountsOnce(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.Trial = false
	_, err := c.Enrol(c.ctx, "old", "phones-again", retire.Keys(roster("phones", 5)))
	c.must(errors.Join(err, c.enrol("phones", 4), c.enrol("drawer", 1)))
	c.seal("old")
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "drawer", "lost")))
	c.world.Until(time.Minute, func() bool { return false })
	for i := range 5 {
		c.must(c.send(c.statement("phones", i)))
	}
	c.logs["new"].Commit(time.Hour)
	c.refused(c.record(), api.Unfinished, "only 5 of 6 enrolled devices")
	c.Override = "the drawer is locked"
	if got := c.receiptAsPublished().Distinct; got != (receipt.Count{Enrolled: 6, Closed: 5}) {
		t.Errorf("an outsider counts %+v", got)
	}
}

func TestAnEarlierProgramGetsNoDraft(t *testing.T) {
	c := braked(t, 0)
	ask := func() error {
		_, err := protocol.UnbrakedDraft.Call(c.ctx, c.Net, "registrar", new(c.logs["old"].Config.Hash()), time.Minute)
		return err
	}
	c.refused(ask(), api.Invalid, "use release 0.8.0")
	c.Override = "the disks are failing"
	c.must(c.record())
	c.must(ask())
}
