package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// patience is how long a backup waits for some holder of a partition, which outlasts a restart.
	patience   = 20 * time.Second
	retryPause = 100 * time.Millisecond
	// A page may take longestPage, as long as its replica is heard from within pageLimit. A busy replica serves phones first.
	pageLimit, longestPage = 5 * time.Second, 2 * time.Minute
)

// source is a running log, as of the head that a backup has chosen.
type source struct {
	donors  store.Donors
	log     *layout.Log
	head    *epoch.Head
	holders []store.Holder
	export  rpc.Method[store.ExportRequest, store.ExportPage]
	// mayBeOld says that the log may have signed later heads, of which no replica that answered has heard.
	mayBeOld bool
	skipped  atomic.Int64 // how many holders to pass over, since they have failed
}

// chooseHeads returns a source for each log that has cells. A move saves a label's copy before its tombstone, so the older
// log's head is chosen first. A seal ends the older log before the next records it, so a seal meanwhile has all chosen again.
// It passes over a silent log for which mayLack reports true.
func chooseHeads(ctx context.Context, donors store.Donors, cluster *layout.Cluster, wait time.Duration, mayLack func(*layout.Log) bool) (sources []*source, _ error) {
	for _, log := range cluster.Logs {
		if len(log.Cells) == 0 {
			continue
		}
		s, err := chooseHead(ctx, donors, log, wait)
		if err != nil && mayLack(log) {
			continue
		} else if err != nil {
			return nil, err
		}
		sources = append(sources, s)
	}
	for _, s := range sources[:max(len(sources), 1)-1] {
		if again, err := chooseHead(ctx, donors, s.log, wait); err != nil {
			return nil, err
		} else if again.head.Final && !s.head.Final {
			return chooseHeads(ctx, donors, cluster, wait, mayLack)
		}
	}
	return sources, nil
}

// chooseHead takes the latest signed head that any of a log's replicas has. It waits a while for enough voters, since a few may be far behind.
func chooseHead(ctx context.Context, donors store.Donors, log *layout.Log, wait time.Duration) (*source, error) {
	s, err := retry.Do(ctx, donors.Host, retry.Policy{Pause: retryPause, Patience: wait}, func(int) (*source, error) {
		s := &source{donors: donors, log: log, export: store.ExportCall, holders: donors.Holders(ctx, donorsOf(log))}
		for _, h := range s.holders {
			if (s.head == nil || h.Head.Size() > s.head.Size()) && len(h.Head.States) == log.PartitionBits.All().Len() && log.Config().VerifyHead(h.Head.Signed()) == nil {
				s.head = h.Head
			}
		}
		if s.head == nil || !meetEveryMajority(log, s.holders) {
			return s, api.Errorf(api.Unavailable, "the replicas of log %q do not answer with a signed head", log.Name)
		}
		return s, nil
	})
	if s.head == nil {
		return nil, err
	}
	s.mayBeOld = err != nil && !s.head.Final
	return s, ctx.Err()
}

// meetEveryMajority reports whether some replicas include half the voters of a partition. No head is then signed without one of them.
func meetEveryMajority(log *layout.Log, heard []store.Holder) bool {
	cells := log.VotingCells()
	for p := range log.PartitionBits.All().End {
		voters := 0
		for _, cell := range cells {
			if slices.ContainsFunc(heard, func(h store.Holder) bool { return h.Name == cell.Holder(p).Name }) {
				voters++
			}
		}
		if 2*voters >= len(cells) {
			return true
		}
	}
	return false
}

// donorsOf lists a log's replicas a cell at a time, followers first. So a backup reads from one cell, which no majority of voters needs.
func donorsOf(log *layout.Log) []string {
	followers := slices.DeleteFunc(slices.Clone(log.Cells), func(c *layout.Cell) bool { return c.Upstream == "" })
	return layout.Names(layout.ReplicasOf(append(followers, log.VotingCells()...)))
}

// ask tries the holders of a partition in turn, until one answers. Later calls start with that one.
func (s *source) ask(ctx context.Context, p epoch.Partition, call func(replica string) error) error {
	holders := slices.DeleteFunc(slices.Clone(s.holders), func(h store.Holder) bool { return !h.Held.Contains(p) })
	for _, cell := range s.log.Cells { // these may have started, or gained the partition, since the head was chosen
		holders = append(holders, store.Holder{Name: cell.Holder(p).Name})
	}
	attempts, began := 0, s.donors.Host.Uptime()
	policy := retry.Policy{Pause: retryPause, If: func(err error) bool {
		return attempts < len(holders) || !s.export.Unknown(err) && s.donors.Host.Uptime()-began < patience
	}}
	return retry.Run(ctx, s.donors.Host, policy, func(int) error {
		skipped := s.skipped.Load()
		name := holders[skipped%int64(len(holders))].Name
		err := call(name)
		if attempts++; err == nil {
			return nil
		}
		s.skipped.CompareAndSwap(skipped, skipped+1)
		if s.export.Unknown(err) {
			return fmt.Errorf("%s runs a release that cannot be backed up, so upgrade a cell first: %w", name, err)
		}
		if errors.Is(err, host.ErrTimeout) {
			return api.Errorf(api.Unavailable, "%s: %v", name, err)
		}
		return fmt.Errorf("%s: %w", name, err)
	})
}

// eachPage shows visit the pages that a request leads to.
func (s *source) eachPage(ctx context.Context, q store.ExportRequest, visit func(*store.ExportPage) error) error {
	for more := true; more; {
		var page *store.ExportPage
		err := s.ask(ctx, q.Partition, func(replica string) (err error) {
			page, err = s.export.Call(rpc.WhileHeard(ctx, longestPage), s.donors.Net, replica, &q, pageLimit)
			return err
		})
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		more = q.Advance(page)
	}
	return nil
}
