package local

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/node"
)

// rehearsalPeriod is short, since each step of a recovery waits for a head.
const rehearsalPeriod = 100 * time.Millisecond

// rehearsalBits bounds the partitions of the one replica, since each takes several descriptors. They hold 256 billion versions.
const rehearsalBits = 8

// UpRehearsal starts one sequencer and one replica, of a throwaway log that a live deployment's logs could be recovered to.
// They end with this process, and their data with them. See deploy.InitRehearsal.
func UpRehearsal(ctx context.Context, dir string, live *deploy.Folder) (*Cluster, error) {
	logs := live.Layout().Logs
	log := Shape{Sequencers: 1, Cells: 1, Unwitnessed: true, Period: rehearsalPeriod}.log(len(logs))
	for live.Layout().Log(log.Name) != nil {
		log.Name += "x"
	}
	for i, l := range logs { // a phone follows no log whose bounds are looser than those that it knows
		config := l.Config()
		if log.PartitionBits = max(log.PartitionBits, min(l.PartitionBits, rehearsalBits)); i == len(logs)-1 {
			log.Window, log.MaxAhead, log.MaxBehind = deploy.Duration(config.Window), deploy.Duration(config.MaxAhead), deploy.Duration(config.MaxBehind)
			log.Period = min(log.Period, deploy.Duration(l.Period))
		}
	}
	spec := &deploy.Spec{Logs: []*deploy.LogSpec{log}}
	c, err := found(dir, Shape{Cluster: spec}, func(dir string, spec *deploy.Spec, _ deploy.Options) error {
		return deploy.InitRehearsal(dir, spec, live)
	})
	if err != nil {
		return nil, err
	}
	err = os.MkdirAll(filepath.Join(dir, deploy.RecoveryDir), 0o700)
	for _, name := range c.names() {
		err = errors.Join(err, node.MarkThrowaway(c.nodeDir(name)))
	}
	if err == nil {
		err = c.Start(ctx)
	}
	if err == nil {
		err = c.awaitLogs(ctx, true)
	}
	if err != nil {
		return nil, errors.Join(err, c.Discard())
	}
	return c, nil
}

// Discard kills the nodes of a cluster whose data is no longer wanted, and closes it.
func (c *Cluster) Discard() error {
	defer c.Close()
	return c.each(c.names(), c.Kill)
}
