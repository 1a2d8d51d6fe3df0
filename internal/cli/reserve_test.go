package cli_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestALogNeedsNoWordJustAfterItHasBegunToReserve(t *testing.T) {
	t.Parallel()
	work := t.TempDir()
	t.Cleanup(func() { stopClusters(t, work, "cluster") })
	d := &recoveryDrill{T: t, dir: work + "/cluster"}
	d.run(0, "up", "--sequencers=1", "--cells=1", "--partition-bits=2", "--period=2s")
	d.destroy("old-")
	d.each("old-seq-1", func(c *local.Cluster, node string) error {
		return sequencer.Init(host.Dir(d.data(node)), sequencer.Genesis{Log: c.Layout().Log("old"), Unreserving: true})
	})
	d.run(0, "up", "--vouch")
	d.run(0, "reserve", "old")
	d.kill("old-seq-1")
	d.each("old-seq-1", func(c *local.Cluster, node string) error {
		c.Program, c.Detach = "keyferry", true
		return c.Start(t.Context(), node)
	})
	f, err := deploy.Open(d.dir)
	d.must(err)
	defer f.Close()
	d.eventually("Warm:true", func() string {
		state, err := protocol.SequencerStatus.Call(t.Context(), f.Net(), "old-seq-1", &rpc.None{}, time.Second)
		return fmt.Sprintf("%+v %v", state, err)
	})
}
