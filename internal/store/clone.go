package store

import (
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Clone fills a wiped folder from replicas that together hold the range, in order, while they keep
// running. It recomputes all that it copies, and compares that with a recent head of theirs.
// Until it has succeeded, Open calls the folder damaged or finds it empty.
//
// The caller checks the signature of that head, which Head returns after Open.
func Clone(ctx context.Context, h host.Host, net rpc.Network, disk host.Disk, config Config, sources []*layout.Node) error {
	if err := refuseStore(disk); err != nil {
		return err
	}
	c := &cloner{host: h, net: net, disk: disk, config: config.withDefaults()}
	if err := c.meet(ctx, sources); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	h.Go(func() { c.keepDonors(ctx) })

	out, err := checked.Create(disk, LogFile)
	if err != nil {
		return err
	}
	c.log = logfile.NewBuilder(out)
	head, err := c.copyAll(ctx)
	if err != nil {
		return errors.Join(err, out.Abort())
	}
	if _, err := c.log.Finish(); err != nil {
		return err
	}
	return finishBuild(h, disk, config, head)
}

type cloner struct {
	host   host.Host
	net    rpc.Network
	disk   host.Disk
	config Config
	donors []donor
	log    *LogBuilder
}

type donor struct {
	name string
	part epoch.Range // what is copied from it
	from kt.Size     // as in its first offer
	size kt.Size     // likewise
}

// meet shares out the range among the sources, by what each says that it holds.
func (c *cloner) meet(ctx context.Context, sources []*layout.Node) error {
	rest := c.config.Range
	for _, source := range sources {
		o, err := CallDonor(ctx, c.calls(), offerCall, source.Name, &rpc.None{})
		if err != nil {
			return err
		}
		if rest.Len() > 0 && o.held.Contains(rest.First) {
			part := rest.Overlap(o.held)
			c.donors, rest.First = append(c.donors, donor{source.Name, part, o.from, o.head.Size()}), part.End
		}
	}
	if rest.Len() > 0 || len(c.donors) == 0 {
		return fmt.Errorf("none of the replicas to copy from holds partition %d", rest.First)
	}
	return nil
}

// keepDonors has every donor keep its journal, also while the copy is busy with another.
func (c *cloner) keepDonors(ctx context.Context) {
	for host.Sleep(ctx, c.host, keepForClone/4) == nil {
		for _, d := range c.donors {
			_, _ = offerCall.Call(ctx, c.net, d.name, &rpc.None{}, cloneLimit) // the next round tries again
		}
	}
}

// copyAll copies the bulk first, as each donor has it at the time, and then brings all of it
// forward to one head, which it returns.
func (c *cloner) copyAll(ctx context.Context) (*epoch.Head, error) {
	if err := c.copyLog(ctx, c.donors[0].name, c.donors[0].size); err != nil {
		return nil, err
	}
	if err := c.copyPartitions(ctx); err != nil {
		return nil, err
	}
	head, holder, err := c.latestHead(ctx)
	if err != nil {
		return nil, err
	}
	for _, d := range c.donors {
		if err := c.bringForward(ctx, d, head.Size()); err != nil {
			return nil, err
		}
	}
	return head, c.copyLog(ctx, holder, head.Size())
}

func (c *cloner) copyLog(ctx context.Context, donor string, size kt.Size) error {
	return c.calls().CopyLog(ctx, donor, c.log.Size(), size, c.log.Append)
}

func (c *cloner) calls() Donors { return Donors{c.host, c.net} }

// latestHead returns a head that no layer copied so far is newer than, and a donor that has it.
func (c *cloner) latestHead(ctx context.Context) (head *epoch.Head, holder string, err error) {
	for _, d := range c.donors {
		o, err := CallDonor(ctx, c.calls(), offerCall, d.name, &rpc.None{})
		if err != nil {
			return nil, "", err
		}
		if head == nil || o.head.Size() > head.Size() {
			head, holder = &o.head, d.name
		}
	}
	return head, holder, nil
}
