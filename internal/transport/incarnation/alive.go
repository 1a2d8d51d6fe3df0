package incarnation

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A greater ID need not belong to a later start. An earlier start with a fast clock may have told it to a minority
// and died, and its disk may be gone. So a superseded process asks whether the other still runs. It stops either way,
// and the answer decides only whether it may be started again, which is always safe.

// ErrOutranked ends a process whose node has a greater ID that no running process uses.
var ErrOutranked = errors.New("a start of this node that no longer runs outranks this one, so this one must start again")

// aliveLimit is how long a sequencer listens for a process. One that has joined announces itself more often than that.
const aliveLimit = watchPause + time.Second

// hearSuccessor asks a sequencer whether it hears, within aliveLimit, from a process of the caller's node with a greater ID than the given one.
var hearSuccessor = rpc.Method[ID, bool]{Name: "hear-successor", Callers: announce.Callers}

// contact is the latest message that came straight from the greatest start of a node to have sent any.
type contact struct {
	id     ID
	uptime time.Duration
}

// Hear notes that a message came straight from a process.
func (r *Roster) Hear(name string, id ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hear(name, id)
}

func (r *Roster) hear(name string, id ID) {
	if !id.Legacy() && id.Compare(r.contacts[name].id) >= 0 {
		r.contacts[name] = contact{id, r.env.Host.Uptime()}
		r.contacted.Fire()
	}
}

// Hears reports whether a process of a node, with a greater ID than the given one, sends a message within a limit.
func (r *Roster) Hears(ctx context.Context, name string, above ID, limit time.Duration) bool {
	began := r.env.Host.Uptime()
	return r.contacted.Until(ctx, r.env.Host, limit, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.contacts[name].uptime >= began && r.contacts[name].id.Compare(above) > 0
	}) == nil
}

func (r *Roster) answerHearing(ctx context.Context, caller layout.Identity, own *ID) (*bool, error) {
	return new(r.Hears(ctx, caller.Name, *own, aliveLimit)), ctx.Err()
}

// successorIsGone reports whether most sequencers answer, and none of those hears from a later start of this node.
func (r *Roster) successorIsGone(ctx context.Context) bool {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	var deaf atomic.Int64
	sequencers, own := r.env.Log().Sequencers, r.Stamp().ID
	_ = host.Each(r.env.Host, len(sequencers), len(sequencers), func(i int) error { // a silent one is not counted
		hears, err := hearSuccessor.Call(ctx, r.env.Net, sequencers[i].Name, &own, aliveLimit+callLimit)
		if err == nil && *hears {
			finish()
		} else if err == nil {
			deaf.Add(1)
		}
		return err
	})
	return ctx.Err() == nil && 2*int(deaf.Load()) > len(sequencers)
}
