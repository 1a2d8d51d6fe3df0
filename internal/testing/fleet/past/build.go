// Package past builds the history of a log that has not served yet, and lets clients visit it.
//
// A build has five steps, the same on one machine as on many:
//
//  1. Any machine proves a share of the labels, and sends each label and each leaf to the builder of
//     its partition, which is one of the replicas that hold it.
//  2. Each builder sorts those on its disk, writes its partitions' files from them, notes every change of their
//     roots, and starts sending the files to the other cells. So no work is done once for each cell.
//  3. Any machine joins those changes into the prefix roots of a run of entries, and sends the run
//     to every replica, which appends it to its log tree.
//  4. The last head is signed. Each replica checks its files against it, and each sequencer starts
//     from it.
//  5. Each lookup server's machine writes that server's files, from the replicas' folders.
package past

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Options say what part of a build one process takes.
type Options struct {
	// Nodes, unless it is nil, names the nodes whose folders are on this machine. Processes on the
	// other machines must then build the same plan at the same time, and this one listens for them
	// at its replicas' addresses. With an empty list, it only lends its cores.
	Nodes []string
	// Lookups has the lookup servers' files written too, so that they need not load. Their machines must then take part.
	Lookups bool
	// Cells, unless it is zero, leaves all but that many cells empty, to copy from their upstreams.
	// Every builder talks to every replica that is built.
	Cells int
	// Mirror, if set, is a second deployment with the same keys and other nodes' names, whose first log gets the
	// same past. Its replicas build every tree, so that the others need only take the files.
	Mirror *deploy.Folder
	// Lent says that enough machines with no replica take part to hash all entries. The replicas' machines then only append them.
	Lent bool
	// Workers defaults to the number of cores. Each holds one shard of a partition in memory at a time.
	Workers int
	// Progress may be nil. Only the foreman's machine reports any.
	Progress io.Writer
}

// build is one process's view of a build.
type build struct {
	Plan
	Options
	*keys
	folder   *deploy.Folder
	preparer write.Preparer
	net      rpc.Network
	shares   []share

	replicas, sequencers, lookups []*layout.Node // on this machine
}

// Build writes a past into the data folders of the first log's replicas and sequencers, given the
// operator's folder, and returns its last head, or nil on a machine that has none of them. It fails
// if a folder is in use or not empty. After any other failure it leaves this machine's folders
// empty again.
func Build(ctx context.Context, folder *deploy.Folder, plan Plan, o Options) (head *epoch.Head, err error) {
	b, err := newBuild(folder, plan, o)
	if err != nil {
		return nil, err
	}
	err = b.occupy(func() (err error) {
		head, err = b.run(ctx)
		return err
	})
	return head, err
}

func newBuild(folder *deploy.Folder, plan Plan, o Options) (*build, error) {
	keys, err := readKeys(folder, 0)
	if err != nil {
		return nil, err
	}
	for _, name := range o.Nodes {
		if folder.Node(name) == nil && (o.Mirror == nil || o.Mirror.Node(name) == nil) {
			return nil, fmt.Errorf("%s has no node called %q", folder.Dir, name)
		}
	}
	if 0 < o.Cells && o.Cells < len(keys.log.Cells) {
		keys.log = new(*keys.log)
		keys.log.Cells = keys.log.Cells[:o.Cells]
	}
	if !o.Lookups {
		keys.log = new(*keys.log)
		keys.log.Lookups = nil
	}
	net, shares := rpc.Network(folder.Net()), deal(keys.log)
	if o.Mirror != nil {
		mirror := o.Mirror.Layout().Logs[0]
		keys.log, net, shares = new(*keys.log), bothNets{net, o.Mirror}, deal(mirror)
		keys.log.Cells, keys.log.Sequencers = slices.Concat(mirror.Cells, keys.log.Cells), slices.Concat(mirror.Sequencers, keys.log.Sequencers)
	}
	o.Workers, o.Progress = cmp.Or(max(o.Workers, 0), runtime.GOMAXPROCS(0)), cmp.Or(o.Progress, io.Discard)
	elsewhere := func(n *layout.Node) bool { return o.Nodes != nil && !slices.Contains(o.Nodes, n.Process()) }
	return &build{
		Plan: plan, Options: o, keys: keys, folder: folder, net: net, shares: shares,
		preparer:   write.Preparer{VRF: kt.NewVRFKey(keys.config.Suite, keys.VRF), Placement: keys.PlacementKey()},
		replicas:   slices.DeleteFunc(keys.log.Replicas(), elsewhere),
		sequencers: slices.DeleteFunc(slices.Clone(keys.log.Sequencers), elsewhere),
		lookups:    slices.DeleteFunc(slices.Clone(keys.log.Lookups), elsewhere),
	}, plan.check(time.Now(), keys.config.MaxAhead)
}

// fingerprint tells apart builds that were given different options by mistake.
func (b *build) fingerprint() kt.Hash {
	size := b.Timeline.Size()
	text := fmt.Appendln(nil, b.log.ID(), size, b.Timeline.Timestamp(0), b.Timeline.Timestamp(size.Last()), b.Labels)
	if b.Labels > 0 {
		text = fmt.Appendln(text, b.History(0))
	}
	for _, n := range b.log.Replicas() {
		text = fmt.Appendln(text, n.Name, n.Partitions)
	}
	return sha256.Sum256(text)
}

// foremanNode is the replica beside which the foreman runs. Among hundreds of machines that is much work,
// so it goes to the last cell, which in a log with lookup cells has the fewest files to receive.
func (b *build) foremanNode() *layout.Node {
	if last := b.log.Cells[len(b.log.Cells)-1].Replicas; b.Lent {
		return last[len(last)-1]
	}
	return b.log.Cells[0].Replicas[0]
}

func (b *build) run(ctx context.Context) (head *epoch.Head, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	mux := &rpc.Mux{Log: b.log.Name}
	h, err := newHolder(b, fail, mux)
	if err != nil {
		return nil, err
	}
	defer h.close()
	defer newLender(b, mux).close()
	tasks := []func(context.Context) error{func(ctx context.Context) (err error) {
		head, err = b.takePart(ctx, h)
		return err
	}, b.fillLookups}
	if slices.Contains(b.replicas, b.foremanNode()) {
		f := newForeman(ctx, b, fail, mux)
		tasks = append(tasks,
			func(ctx context.Context) error { return f.oversee(ctx, b.Progress) },
			func(ctx context.Context) error { return f.publish(ctx, h.sign) })
	}
	leave, err := b.join(mux)
	if err != nil {
		return nil, err
	}
	defer leave()
	if err := host.All(ctx, host.OS{}, tasks...); err != nil {
		fail(err)
		b.abort(err)
		return nil, err
	}
	return head, nil
}

// takePart does this machine's share of each stage.
func (b *build) takePart(ctx context.Context, h *holder) (*epoch.Head, error) {
	if err := b.work(ctx, provingLabels, b.proveLabels); err != nil {
		return nil, err
	}
	toCopy := make(chan *partition, len(h.partitions))
	err := host.All(ctx, host.OS{},
		func(ctx context.Context) error { return h.buildTrees(ctx, toCopy) },
		func(ctx context.Context) error { return h.copyFiles(ctx, toCopy) },
		func(ctx context.Context) error { return b.work(ctx, hashingEntries, b.hashEntries) })
	if err != nil || len(b.nodes()) == 0 {
		return nil, err // the foreman does not wait for a machine with no nodes to hear the end
	}
	g, err := call(ctx, b.net, genesisCall, b.foremanNode(), &rpc.None{})
	if err != nil {
		return nil, err
	}
	if err := h.finish(&g.Head); err != nil {
		return nil, err
	}
	return &g.Head, b.finish(ctx, g)
}

// finish seeds this machine's sequencers, and tells the foreman that its nodes are ready.
func (b *build) finish(ctx context.Context, g *genesis) error {
	for _, n := range b.sequencers {
		if err := sequencer.Init(host.Dir(b.data(n)), sequencer.Genesis{Log: b.log, Head: &g.Head, Frontier: g.Frontier}); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	nodes := b.nodes()
	return host.Each(host.OS{}, len(nodes), len(nodes), func(i int) error {
		_, err := call(ctx, b.net, finishedCall, b.foremanNode(), &nodes[i].Name)
		return err
	})
}

// work does jobs of a stage until all of them, on any machine, are done. It has one task more than
// it has workers, so that a lone core has something to do while a job waits for the network.
func (b *build) work(ctx context.Context, s stage, do func(ctx context.Context, job int) error) error {
	fingerprint := b.fingerprint()
	if b.Mirror != nil && len(b.replicas) > 0 && b.home(b.replicas[0]) != b.Mirror {
		return nil // it has few cores, and needs them for what the builders send
	}
	if s == hashingEntries && b.Lent && len(b.replicas) > 0 {
		return nil
	}
	return host.All(ctx, host.OS{}, slices.Repeat([]func(context.Context) error{func(ctx context.Context) error {
		for q := (claim{Fingerprint: fingerprint, Worker: newWorkerID(), Stage: s}); ; {
			a, err := call(ctx, b.net, claimCall, b.foremanNode(), &q)
			if err != nil || !a.Given {
				return err
			}
			if err := do(ctx, a.Job); err != nil {
				return err
			}
			q.Finished = *a
		}
	}}, b.Workers+1)...)
}

// abort saves the foreman from waiting for this machine. If it is lost, the foreman sees a stall.
func (b *build) abort(cause error) {
	reason := cause.Error()
	_, _ = abortCall.Call(context.Background(), b.net, b.foremanNode().Name, &reason, time.Second)
}
