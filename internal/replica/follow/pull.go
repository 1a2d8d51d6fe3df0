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
)

var (
	errLeftBehind = errors.New("no source still has the epochs that come next")
	errRecut      = errors.New("the layout gives this replica other partitions")
)

// The limit on a pull starts low, so that a dead source costs little, and doubles each time
// that every source has failed, so that a large epoch gets through a slow network.
const (
	minPullLimit = protocol.PullWait + 600*time.Millisecond
	maxPullLimit = 32 * time.Second
)

// pullFeed keeps the store at the end of the feed.
func (l *life) pullFeed(ctx context.Context) error {
	p := puller{life: l, limit: minPullLimit, progressed: l.env.Host.Uptime()}
	for ctx.Err() == nil {
		if l.Place().Self.Partitions != l.held {
			return errRecut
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

// puller chooses where the feed comes from. It stays with a source that brings progress,
// and returns to its first choice now and then.
type puller struct {
	*life
	choice     int
	chosen     time.Duration // the uptime of that choice
	progressed time.Duration // the uptime of the last progress
	limit      time.Duration
	peer       int  // how far along the cell the last peer asked for a head is
	fruitless  int  // pulls since the last progress
	trimmed    bool // whether a cell said since then that it had dropped what comes next
	broken     bool // whether a source sent something since then that breaks the chain held here
}

// detour is how long a replica stays away from its first choice of source.
func (p *puller) detour() time.Duration {
	if p.Place().Votes() || p.Place().Self.Role == layout.Lookup {
		return 5 * time.Second
	}
	return standInFor
}

func (p *puller) pullOnce(ctx context.Context) error {
	sources, now := p.sources(), p.env.Host.Uptime()
	if p.fruitless == 0 && now-p.chosen > p.detour() && !sources[p.choice%len(sources)].preferred {
		p.choice = 0
	}
	from, before := sources[p.choice%len(sources)], p.store.Cursor()
	feed, err := p.pull(ctx, from, before)
	p.hear(from.cell, err)
	if err == nil {
		p.screen(from, feed)
		if err = p.absorb(feed); errors.Is(err, store.ErrForked) {
			p.broken = true
		} else if err != nil && !errors.Is(err, errBadFeed) {
			return err
		}
	}
	now = p.env.Host.Uptime()
	if p.store.Cursor() != before {
		p.progressed, p.limit, p.fruitless, p.trimmed, p.broken = now, minPullLimit, 0, false, false
		if p.State().Phase == protocol.Forked {
			return errRejoined
		}
		return nil
	}
	if err == nil && now-p.progressed < p.patience() {
		return nil
	}
	p.choice, p.chosen, p.fruitless = p.choice+1, now, p.fruitless+1
	p.trimmed = p.trimmed || from.cell != nil && api.Is(err, api.NotFound)
	if p.fruitless%len(sources) != 0 {
		return nil
	}
	return p.endRound(ctx)
}

// endRound draws the conclusion when every source has been tried in vain.
func (p *puller) endRound(ctx context.Context) error {
	if p.trimmed {
		extended, forked := p.audit(ctx)
		if extended {
			return errLeftBehind
		}
		p.broken = p.broken || forked
	}
	if p.broken {
		p.markForked()
	} else if err := p.borrowHead(ctx); err != nil {
		return err
	}
	p.limit = min(2*p.limit, maxPullLimit)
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
	if feed, err := protocol.Pull.Call(ctx, p.env.Net, peer.Name, &request, minPullLimit); err == nil {
		if err := p.absorb(&epoch.Feed{Heads: feed.Heads}); !errors.Is(err, errBadFeed) && !errors.Is(err, store.ErrForked) {
			return err
		}
	}
	return nil
}

// source is a sequencer or a cell.
type source struct {
	sequencer *layout.Node
	cell      *layout.Cell
	preferred bool
}

// directLookups is how many lookup servers a log may have, for them to pull from the sequencers.
// Through a cell, each head would wait for the slowest of its replicas, and lookups near the fence with it.
const directLookups = 16

// sources lists a follower's upstreams. For a voting replica, or one of a few lookup servers, it lists
// the sequencers and then the voting cells, which keep a longer feed and outlive them once the log is sealed.
func (l *life) sources() []source {
	place := l.Place()
	var sources []source
	if place.Votes() || place.Self.Role == layout.Lookup && len(place.Log.Lookups) <= directLookups {
		// They start at different sequencers, which shares out the sending.
		sequencers, own := place.Log.Sequencers, slices.Index(slices.Concat(place.Log.Replicas(), place.Log.Lookups), place.Self)
		for i := range sequencers {
			sources = append(sources, source{sequencer: sequencers[(own+i)%len(sequencers)], preferred: true})
		}
	}
	_, cells := l.above()
	for _, other := range cells {
		sources = append(sources, source{cell: other, preferred: len(sources) == 0})
	}
	return sources
}

func (p *puller) pull(ctx context.Context, from source, after epoch.Cursor) (*epoch.Feed, error) {
	if from.sequencer != nil {
		return protocol.Pull.Call(ctx, p.env.Net, from.sequencer.Name, &protocol.PullRequest{After: after, Range: p.held, Share: p.options.Storage.Share()}, p.limit)
	}
	holders := from.cell.Holders(p.held)
	feeds := make([]*epoch.Feed, len(holders))
	err := host.Each(p.env.Host, len(holders), len(holders), func(i int) (err error) {
		request := protocol.PullRequest{After: after, Range: holders[i].Partitions.Overlap(p.held), Share: p.options.Storage.Share()}
		feeds[i], err = protocol.Pull.Call(ctx, p.env.Net, holders[i].Name, &request, p.limit)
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
