package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A source that is silent for pullLimit is given up. One that is heard has longestPull, so that a large
// epoch gets through a slow network.
const (
	pullLimit   = protocol.PullWait + 400*time.Millisecond
	longestPull = 32 * time.Second
)

// pullFeed keeps the store at the end of the feed.
func (l *life) pullFeed(ctx context.Context) error {
	p := &puller{life: l, chooser: chooser{follower: l.Follower}, progressed: l.env.Host.Uptime()}
	for ctx.Err() == nil {
		if l.pulled = l.store.FeedRange(); l.store.Range() != l.committed { // the head may be waiting for a vote on a gained partition
			if err := l.commit(); err != nil {
				return err
			}
		}
		if l.holdsRetracted() {
			return cmp.Or(l.files.Retract(), errRetracted)
		}
		if l.State().Sealed {
			_ = host.Sleep(ctx, l.env.Host, time.Second) // the loop sees ctx end
		} else if err := p.pullOnce(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// puller brings a store its feed, and finds out when no source can.
type puller struct {
	*life
	chooser
	progressed time.Duration // the uptime of the last progress
	nextLook   time.Duration // the uptime before which it does not ask again whether it is left behind
	peer       int           // how far along the cell the last peer asked for a head is
	trimmed    bool          // whether a cell said since the last progress that it had dropped what comes next
	outrun     bool          // whether any source did
	broken     bool          // whether a source sent something since then that breaks the chain held here

	donorsFound time.Duration // the uptime at which donors were first seen ahead since the last progress, or zero

	patch   *layout.Cell // what patchwork stands for, until that is given up
	patched epoch.Range  // the partitions that patch has
}

func (p *puller) pullOnce(ctx context.Context) error {
	if p.choose(ctx, p.sources, p.pulled, p.store.Cursor().Heads); len(p.round) == 0 { // a sealed log of one cell, until the layout changes
		return cmp.Or(p.checkLeftBehind(ctx), host.Sleep(ctx, p.env.Host, time.Second))
	}
	from := p.from
	if from == patchwork {
		if !p.findPatch(ctx) {
			return p.giveUp(ctx)
		}
		from.cell = p.patch
	}
	before, request := p.store.Cursor(), p.request()
	feed, lags, err := p.pullAndJudge(ctx, from, request)
	p.hear(p.from.cell, err)
	if err == nil {
		if err = p.take(p.from, request, feed); err != nil && !isSourcesFault(err) {
			return err
		}
	}
	now, patience := p.env.Host.Uptime(), p.patienceWith(p.from)
	if p.store.Cursor() != before {
		err = nil
	}
	if err == nil && !lags && now-p.progressed < patience {
		return nil
	}
	if api.Is(err, api.NotFound) {
		p.trimmed, p.outrun = p.trimmed || p.from.cell != nil, true
	}
	return p.giveUp(ctx)
}

// take applies a source's answer to a request, and notes any progress.
func (p *puller) take(from source, request *protocol.PullRequest, feed *epoch.Feed) error {
	before := p.store.Cursor()
	p.screen(from, feed)
	err := p.absorb(feed, request.Share)
	if p.broken = p.broken || errors.Is(err, store.ErrForked); p.store.Cursor() == before || err != nil && !isSourcesFault(err) {
		return err
	}
	p.progressed, p.fruitless, p.trimmed, p.outrun, p.broken = p.env.Host.Uptime(), 0, false, false, false
	p.donorsFound = 0
	if p.State().Phase == protocol.Forked {
		return errRejoined
	}
	return err
}

func isSourcesFault(err error) bool {
	return errors.Is(err, errBadFeed) || errors.Is(err, store.ErrForked)
}

// findPatch reports whether there is a patchwork that is not simply one of the cells, which have all just been tried.
func (p *puller) findPatch(ctx context.Context) bool {
	if p.patch == nil || p.patched != p.pulled { // resharding may have changed the range
		p.patch, p.patched = nil, p.pulled
		if patch, err := p.bestHolders(ctx, p.pulled, p.fruitless/len(p.round)); err == nil && p.Place().Log.Cell(patch.Name) == nil {
			p.patch = patch
		}
	}
	return p.patch != nil
}

// giveUp goes on to the next source.
func (p *puller) giveUp(ctx context.Context) error {
	if p.patch = nil; !p.next() {
		return nil
	}
	return p.endRound(ctx)
}

// endRound draws the conclusion when every source has been tried in vain.
func (p *puller) endRound(ctx context.Context) error {
	if err := p.checkLeftBehind(ctx); err != nil {
		return err
	}
	if p.broken {
		p.markForked()
	} else if err := p.borrowHead(ctx); err != nil {
		return err
	} else if err := p.pullFromLenders(ctx); err != nil {
		return err
	}
	return host.Sleep(ctx, p.env.Host, pause)
}

// stalledPeriods is how long a replica awaits a head before it also asks the peers in its cell.
const stalledPeriods = 5

// borrowHead asks one peer in its cell for the head that this replica awaits. Sequencers that died while
// sending it may have reached only the holders of other partitions, which are no source.
func (p *puller) borrowHead(ctx context.Context) error {
	place, after := p.Place(), p.store.Cursor()
	peers := place.Own().Replicas
	if after.Epochs == after.Heads || len(peers) == 1 || p.env.Host.Uptime()-p.progressed < stalledPeriods*place.Log.Period {
		return nil
	}
	p.peer = p.peer%(len(peers)-1) + 1
	peer := peers[(slices.Index(peers, place.Self)+p.peer)%len(peers)]
	request := protocol.PullRequest{After: after, Range: peer.Partitions.First.Range()}
	if feed, err := protocol.Pull.Call(ctx, p.env.Net, peer.Name, &request, pullLimit); err == nil {
		if err := p.absorb(&epoch.Feed{Heads: feed.Heads}, request.Share); !isSourcesFault(err) {
			return err
		}
	}
	return nil
}

// pullFromLenders asks the replica's own cell for an epoch that it may have been lent states for. No other node may have that
// epoch, and the lenders keep their partitions until this replica does.
func (p *puller) pullFromLenders(ctx context.Context) error {
	p.mu.Lock()
	lent := p.votedAhead() || p.borrowed.offered.Load()
	p.mu.Unlock()
	if !lent || p.env.Host.Uptime()-p.progressed < stalledPeriods*p.Place().Log.Period {
		return nil
	}
	var offers []offer
	for _, n := range (store.Donors{Host: p.env.Host, Net: p.env.Net}).WithEpoch(ctx, p.Place().Own().Replicas, p.store.Cursor().Epochs+1) {
		offers = append(offers, offer{n, has})
	}
	lenders, _ := chooseJournals(p.pulled, offers)
	if lenders == nil {
		return nil
	}
	return p.catchUpFrom(ctx, source{cell: lenders}, p.store.Cursor().Heads+1)
}

func (p *puller) request() *protocol.PullRequest {
	return &protocol.PullRequest{After: p.store.Cursor(), Range: p.pulled, Share: p.options.Storage.Share()}
}

// pullAndJudge also reports whether the source lags. One does if it sends more slowly than the log grows. So does a sequencer that
// lacks a head which the leader had before the call, and a lookup server that then has nothing at all.
func (f *Follower) pullAndJudge(ctx context.Context, from source, q *protocol.PullRequest) (feed *epoch.Feed, lags bool, err error) {
	known, began := f.Leases.LogSize(), f.env.Host.Uptime()
	feed, err = f.pull(ctx, from, q)
	lacksHead := err == nil && known > q.After.Heads && len(feed.Heads) == 0
	return feed, f.env.Host.Uptime()-began > pullLimit+f.Place().Log.Period ||
		lacksHead && (from.sequencer != nil || from.server != nil && len(feed.Epochs) == 0), err
}

// patienceWith is how long a source that answers may bring nothing.
func (f *Follower) patienceWith(from source) time.Duration {
	switch {
	case from.sequencer != nil: // it outlasts an election, and one that is cut off says so
		return 2 * f.patience()
	case from.server != nil: // that one goes round its own sources, or a stalled log would send every server to the voters
		return 8 * f.patience()
	}
	return f.patience()
}

func (f *Follower) pullFrom(ctx context.Context, node *layout.Node, q *protocol.PullRequest) (*epoch.Feed, error) {
	if node.Role == layout.Lookup && node.Name == f.env.Self.Name {
		return f.forwardFeed(ctx, q)
	}
	return protocol.Pull.Call(ctx, f.env.Net, node.Name, q, pullLimit)
}

func (f *Follower) pull(ctx context.Context, from source, q *protocol.PullRequest) (*epoch.Feed, error) {
	if ctx = rpc.WhileHeard(ctx, longestPull); from.cell == nil {
		return f.pullFrom(ctx, from.node(), q)
	}
	holders := from.cell.Holders(q.Range)
	feeds := make([]*epoch.Feed, len(holders))
	err := host.Each(f.env.Host, len(holders), len(holders), func(i int) (err error) {
		feeds[i], err = f.pullFrom(ctx, holders[i], &protocol.PullRequest{After: q.After, Range: holders[i].Partitions.Overlap(q.Range), Share: q.Share})
		return err
	})
	if err != nil {
		return nil, err
	}
	return join(feeds), nil
}

// join makes one feed of the feeds of adjacent ranges, as far as they all go and agree.
func join(feeds []*epoch.Feed) *epoch.Feed {
	whole := feeds[0]
	for _, part := range feeds[1:] {
		n := 0
		for ; n < min(len(whole.Epochs), len(part.Epochs)) && whole.Epochs[n].Header == part.Epochs[n].Header; n++ {
			e := &whole.Epochs[n]
			e.Range.End, e.Slices = part.Epochs[n].Range.End, append(e.Slices, part.Epochs[n].Slices...)
		}
		whole.Epochs = whole.Epochs[:n]
	}
	return whole
}
