package follow

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A region's many lookup servers pass the feed down a tree: see layout.Log.FeedParents. A server forwards it apart from its own
// store, so one that is loading, or slow to apply epochs, holds up none below it. Each server checks all that it gets, as from any source.

const (
	// A window keeps leastEpochs, and up to mostEpochs while it has room.
	leastEpochs, mostEpochs = 2, 8
	// unaskedLimit is how long a server goes on pulling, and keeps its window, after the last request.
	unaskedLimit = 5 * time.Second
	// cutOffAfter is how long a server's sources may all fail before it sends others away. It allows for two that are silent.
	cutOffAfter = 3 * pullLimit
)

// window is the latest part of a feed, with every partition and every write. Its epochs and heads are never changed.
type window struct {
	start  epoch.Cursor
	epochs []epoch.Epoch
	heads  []epoch.Head
}

func (w *window) end() epoch.Cursor {
	return epoch.Cursor{Epochs: w.start.Epochs + kt.Size(len(w.epochs)), Heads: w.start.Heads + kt.Size(len(w.heads))}
}

// after returns a copy of the lists that follow a cursor, or false if the window starts too late.
func (w *window) after(cursor epoch.Cursor, within epoch.Range) (*epoch.Feed, bool) {
	if cursor.Epochs < w.start.Epochs || cursor.Heads < w.start.Heads {
		return nil, false
	}
	feed := new(epoch.Feed)
	for i := cursor.Epochs - w.start.Epochs; i < kt.Size(len(w.epochs)); i++ {
		feed.Epochs = append(feed.Epochs, w.epochs[i].Within(within))
	}
	feed.Heads = append(feed.Heads, w.heads[min(cursor.Heads-w.start.Heads, kt.Size(len(w.heads))):]...)
	return feed, true
}

// extend adds a feed, and reports whether all of it continued the window.
func (w *window) extend(feed *epoch.Feed, all epoch.Range) bool {
	epochs, heads := feed.Epochs, feed.Heads
	for {
		var last *epoch.Epoch
		if n := len(w.epochs); n > 0 {
			last = &w.epochs[n-1]
		}
		switch end := w.end(); {
		case end.Epochs > end.Heads && len(heads) > 0:
			if heads[0].Size() != end.Epochs || last != nil && heads[0].Header != last.Header {
				return false
			}
			w.heads, heads = append(w.heads, heads[0]), heads[1:]
		case end.Epochs == end.Heads && len(epochs) > 0:
			if e := &epochs[0]; e.Position.Size() != end.Epochs+1 || e.Range != all || last != nil && e.Previous != last.Chain() {
				return false
			}
			w.epochs, epochs = append(w.epochs, epochs[0]), epochs[1:]
		default:
			return true
		}
	}
}

// trim drops the oldest epochs, and the heads before them, until the rest fit in some bytes.
func (w *window) trim(room int64) {
	kept := 0
	for ; kept < min(len(w.epochs), mostEpochs); kept++ {
		if room -= weigh(&w.epochs[len(w.epochs)-1-kept]); room < 0 && kept >= leastEpochs {
			break
		}
	}
	for len(w.epochs) > kept {
		w.epochs[0], w.epochs = epoch.Epoch{}, w.epochs[1:]
		w.start.Epochs++
	}
	for w.start.Heads+1 < w.start.Epochs {
		w.heads[0], w.heads = epoch.Head{}, w.heads[1:]
		w.start.Heads++
	}
}

// weigh returns about how much memory an epoch takes.
func weigh(e *epoch.Epoch) (bytes int64) {
	const leafBytes, writeBytes, stepBytes = 64, 256, 160
	for i := range e.Slices {
		bytes += leafBytes * int64(len(e.Slices[i].Leaves))
		for k := range e.Slices[i].Writes {
			w := &e.Slices[i].Writes[k]
			bytes += int64(writeBytes + len(w.Label) + stepBytes*len(w.Steps))
			for _, v := range w.Values {
				bytes += int64(2*leafBytes + len(v.Value))
			}
		}
	}
	return bytes
}

func (w *window) isSealed() bool { return len(w.heads) > 0 && w.heads[len(w.heads)-1].Final }

// forwarder pulls the feed for as long as some server asks it for that.
type forwarder struct {
	changed host.Signal

	mu           sync.Mutex
	window       *window       // nil while nobody asks
	asked, heard time.Duration // the uptimes of the last request, and of the last answer from a source
}

// Forward starts answering the lookup servers that take the feed from this one.
func (f *Follower) Forward(mux *rpc.Mux) { protocol.Pull.Handle(mux, f.forwardFeed) }

// forwardFeed answers a Pull. It brings nothing, and no refusal, only while its own source does the same.
func (f *Follower) forwardFeed(ctx context.Context, q *protocol.PullRequest) (feed *epoch.Feed, err error) {
	if q.After.Epochs-q.After.Heads > 1 || !f.Place().Log.PartitionBits.All().Covers(q.Range) {
		return nil, api.Errorf(api.Invalid, "the log has no such cursor or partitions")
	}
	fw := &f.forwarder
	f.openWindow(q.After)
	_ = fw.changed.Until(ctx, f.env.Host, protocol.PullWait, func() bool { // the last look gives the answer
		fw.mu.Lock()
		defer fw.mu.Unlock()
		held := fw.window != nil
		if err = nil; held {
			feed, held = fw.window.after(q.After, q.Range)
		}
		switch {
		case !held:
			err = api.Errorf(api.NotFound, "this lookup server does not have epoch %d", q.After.Epochs)
		case len(feed.Epochs)+len(feed.Heads) == 0:
			if !fw.window.isSealed() && f.env.Host.Uptime()-fw.heard > cutOffAfter {
				err = api.Errorf(api.Unavailable, "this lookup server gets no feed")
			}
			return false
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	q.Select(feed)
	return feed, nil
}

// openWindow notes a request, and starts the window at its cursor if the window is closed or far behind that.
// A server that is itself far behind has to catch up from a cell, which can leave out the writes that it does not need.
func (f *Follower) openWindow(at epoch.Cursor) {
	fw, now := &f.forwarder, f.env.Host.Uptime()
	fw.mu.Lock()
	opens := fw.window == nil && at.Heads+mostEpochs >= f.Leases.LogSize() || fw.window != nil && at.Heads > fw.window.end().Heads+leastEpochs
	if opens {
		fw.window, fw.heard = &window{start: at}, now
	}
	fw.asked = now
	if fw.mu.Unlock(); opens {
		fw.changed.Fire()
	}
}

// wanted returns the window and its end, unless it has just closed it because nobody asks.
func (fw *forwarder) wanted(now time.Duration) (w *window, end epoch.Cursor, sealed bool) {
	fw.mu.Lock()
	defer fw.mu.Unlock()
	if fw.window == nil || now-fw.asked > unaskedLimit {
		fw.window = nil
		return nil, end, false
	}
	return fw.window, fw.window.end(), fw.window.isSealed()
}

// keepForwarding keeps the window at the end of the feed, until ctx ends.
func (f *Follower) keepForwarding(ctx context.Context) error {
	fw, h, c := &f.forwarder, f.env.Host, &chooser{follower: f}
	var w *window
	var progressed time.Duration
	for {
		var after epoch.Cursor
		before, sealed := w, false
		if err := fw.changed.Until(ctx, h, host.Forever, func() bool { w, after, sealed = fw.wanted(h.Uptime()); return w != nil }); err != nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if w != before {
			progressed = h.Uptime()
		}
		all := f.Place().Log.PartitionBits.All()
		if c.choose(ctx, f.upstreams, all, after.Heads); sealed || len(c.round) == 0 {
			_ = host.Sleep(ctx, h, time.Second) // the loop sees ctx end
			continue
		}
		feed, lags, err := f.pullAndJudge(ctx, c.from, &protocol.PullRequest{After: after, Range: all})
		f.hear(c.from.cell, err)
		if err == nil && fw.add(w, feed, all, f.options.ForwardBytes, h.Uptime()) {
			progressed, c.fruitless = h.Uptime(), 0
		}
		if (err != nil || lags || h.Uptime()-progressed >= f.patienceWith(c.from)) && c.next() {
			_ = host.Sleep(ctx, h, pause)
		}
	}
}

// add extends a window, and reports whether that grew. It closes one that the feed does not continue, as after a reseed.
func (fw *forwarder) add(w *window, feed *epoch.Feed, all epoch.Range, room int64, now time.Duration) (grew bool) {
	defer fw.changed.Fire()
	fw.mu.Lock()
	defer fw.mu.Unlock()
	before := w.end()
	if !w.extend(feed, all) && fw.window == w {
		fw.window = nil
	}
	w.trim(room)
	fw.heard = now
	return w.end() != before
}
