package incarnation

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// callLimit allows for a handshake with a distant node, and for that node's sync.
	callLimit = 3 * time.Second
	// watchPause is the time between a joined process's announcements.
	watchPause = 2 * time.Second
)

// announce has a sequencer put the caller's ID on disk, and returns the greatest that it has of that node.
var announce = rpc.Method[announcement, ID]{Name: "announce-incarnation", Callers: []layout.Role{layout.Sequencer, layout.Replica}}

type announcement struct {
	id        ID
	resigning bool // the caller has found that it is superseded
}

func (a *announcement) Code(c *wire.Codec) {
	a.id.Code(c)
	c.Bool(&a.resigning)
}

func (r *Roster) answer(ctx context.Context, caller layout.Identity, a *announcement) (*ID, error) {
	r.mu.Lock()
	r.hear(caller.Name, a.id)
	if r.learn(Table{caller.Name: a.id}); a.resigning {
		r.noteDouble(caller.Name, true)
	}
	latest := r.known[caller.Name]
	r.mu.Unlock()
	return &latest, r.Sync(ctx)
}

// Announce has the sequencers put the process's ID on disk, and learns the greatest that they have of its node.
// It reports whether most of them answered.
func (r *Roster) Announce(ctx context.Context) bool {
	return r.announce(ctx, errors.Is(r.Err(), ErrSuperseded))
}

func (r *Roster) announce(ctx context.Context, resigning bool) bool {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	var answers atomic.Int64
	sequencers := r.env.Log().Sequencers
	a := &announcement{r.Stamp().ID, resigning}
	_ = host.Each(r.env.Host, len(sequencers), len(sequencers), func(i int) error { // answers has the result
		if sequencers[i].Name == r.env.Self.Name {
			return nil
		}
		latest, err := announce.Call(ctx, r.env.Net, sequencers[i].Name, a, callLimit)
		if err != nil {
			return err
		}
		r.Learn(Table{r.env.Self.Name: *latest})
		if 2*int(answers.Add(1)) > len(sequencers) {
			finish()
		}
		return nil
	})
	return 2*int(answers.Load()) > len(sequencers)
}

// StayHeard announces a process during a long attempt to join, until ctx ends. Its predecessor would otherwise take it for dead.
func (r *Roster) StayHeard(ctx context.Context) {
	for host.Sleep(ctx, r.env.Host, watchPause) == nil {
		r.env.Host.Go(func() { r.Announce(ctx) })
	}
}

// Watch returns when the process must stop, with Roster.Err. While needed reports true, a process that has joined
// announces itself again and again, and so hears of a successor. Before it stops for that reason it tells
// the sequencers, which report the node as doubled. If they no longer hear that successor, the error is ErrOutranked.
func (r *Roster) Watch(ctx context.Context, needed func() bool) error {
	for r.changed.Until(ctx, r.env.Host, watchPause, func() bool { return r.Err() != nil }) != nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if r.Stamp().Joined && needed() {
			r.Announce(ctx)
		}
	}
	if errors.Is(r.Err(), ErrSuperseded) {
		if r.successorIsGone(ctx) {
			return ErrOutranked
		}
		r.Announce(ctx)
	}
	return r.Err()
}
