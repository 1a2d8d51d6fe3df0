package incarnation

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A machine that was lost and replaced may be switched on again. It is then the later start, and would supersede its
// replacement from an address that no other node calls. So a process joins only from where most sequencers expect it.

// addressLimit is short, since the caller tries again.
const addressLimit = time.Second

// askAddress returns the caller's address in a sequencer's layout.
var askAddress = rpc.Method[rpc.None, string]{Name: "listed-address", Callers: announce.Callers}

func (r *Roster) answerAddress(_ context.Context, caller layout.Identity, _ *rpc.None) (*string, error) {
	return r.addressOf(caller.Name)
}

func (r *Roster) addressOf(name string) (*string, error) {
	if n := r.env.Layout().Node(name); n != nil {
		return &n.Address, nil
	}
	return nil, api.Errorf(api.Forbidden, "the layout has no node called %s", name)
}

// checkAddress succeeds once most sequencers have listed the node at the address that its own layout has.
// A sequencer of release 0.5.0 is taken to agree.
func (r *Roster) checkAddress(ctx context.Context) error {
	own, err := r.addressOf(r.env.Self.Name)
	if err != nil || r.listed.Load() {
		return err
	}
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	var agreeing atomic.Int64
	names := layout.Names(r.env.Log().Sequencers)
	if len(names) == 0 { // as in a sealed log, whose new replica has yet to reach the seal
		return errors.New("the log has no sequencers")
	}
	objections := make([]error, len(names))
	_ = host.Each(r.env.Host, len(names), len(names), func(i int) error { // objections has the errors
		if objections[i] = r.compareAddress(ctx, names[i], *own); objections[i] == nil && 2*int(agreeing.Add(1)) > len(names) {
			r.listed.Store(true)
			finish()
		}
		return nil
	})
	if r.listed.Load() {
		return nil
	}
	return fmt.Errorf("too few sequencers have answered that they expect this node at %s: %w", *own, errors.Join(objections...))
}

func (r *Roster) compareAddress(ctx context.Context, sequencer, own string) error {
	if sequencer == r.env.Self.Name {
		return nil
	}
	listed, err := askAddress.Call(ctx, r.env.Net, sequencer, &rpc.None{}, addressLimit)
	switch {
	case err == nil && *listed != own:
		return fmt.Errorf("the config/ of %s has it at %s", sequencer, *listed)
	case askAddress.Unknown(err):
		return nil
	}
	return err
}
