package incarnation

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
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A machine that was lost and replaced may be switched on again. It is then the later start, and would supersede its
// replacement although no other node calls it. So before each attempt to join, a process has most sequencers
// dial the address that they list for its node, and find that very process there.

const (
	// addressLimit is short, since the caller tries again.
	addressLimit = time.Second
	// sightingMemory lets such a later try use a call back that outlasted the earlier one.
	sightingMemory = 2 * callLimit
)

var (
	// askAddress returns the caller's address in a sequencer's layout. It fails unless the given process answers there.
	askAddress = rpc.Method[process, string]{Name: "listed-address", Callers: announce.Callers}
	// identify returns the process that answers it.
	identify = rpc.Method[rpc.None, process]{Name: "identify-process", Callers: announce.Callers, Foreign: true}
)

// RefuseWhileStarting answers those calls until a Roster does. "Unknown call" would pass for an earlier release, and so for consent.
func RefuseWhileStarting(mux *rpc.Mux) {
	starting := api.Errorf(api.Unavailable, "the node is starting")
	askAddress.Handle(mux, func(context.Context, *process) (*string, error) { return nil, starting })
	identify.Handle(mux, func(context.Context, *rpc.None) (*process, error) { return nil, starting })
}

// process is a random number that a process keeps for life, while its ID may change until it joins.
// It is zero for release 0.6.0, which neither sends one nor knows the call identify.
type process uint64

func (p *process) Code(c *wire.Codec) {
	if !c.Reading() || c.Unread() > 0 {
		wire.Uint(c, p)
	}
}

// sighting is the process that was last found at a node's address.
type sighting struct {
	address string
	process process
	uptime  time.Duration
}

func (r *Roster) answerAddress(ctx context.Context, caller layout.Identity, asking *process) (*string, error) {
	address, err := r.addressOf(caller.Name)
	if err != nil {
		return nil, err
	}
	if caller.Role != layout.Sequencer && r.Stamp().ID == (ID{}) { // the two may have been replaced together
		return nil, api.Errorf(api.Unavailable, "%s has yet to be found at its own address", r.env.Self.Name)
	}
	found, err := r.processAt(ctx, caller.Name, address, *asking, sightingMemory)
	if err == nil && found != *asking {
		err = api.Errorf(api.Unavailable, "%s reaches another process at %s, so this machine seems to have been replaced", r.env.Self.Name, address)
	}
	return &address, err
}

// Process returns the number by which other nodes tell this process from any other of its name. It is not zero.
func (r *Roster) Process() uint64 { return uint64(r.process) }

// Finds reports whether the process that answers at a node's address has some number.
func (r *Roster) Finds(ctx context.Context, n *layout.Node, number uint64) (bool, error) {
	found, err := r.processAt(ctx, n.Name, n.Address, process(number), sightingMemory)
	return err == nil && found == process(number), err
}

// Identify returns the number of the process that answers at a node's address now.
func (r *Roster) Identify(ctx context.Context, name string) (uint64, error) {
	found, err := r.identify(ctx, name)
	if err != nil {
		return 0, err
	}
	return uint64(*found), nil
}

// identify dials, since an earlier connection may still lead to the machine that the address used to name.
func (r *Roster) identify(ctx context.Context, name string) (*process, error) {
	return identify.Call(rpc.Afresh(ctx), r.env.Net, name, &rpc.None{}, callLimit)
}

// processAt returns the process that answers at a node's address. It does not dial if the expected one was the last to be found there, within some time.
func (r *Roster) processAt(ctx context.Context, name, address string, expected process, memory time.Duration) (process, error) {
	r.mu.Lock()
	last := r.sightings[name]
	r.mu.Unlock()
	if last.address == address && last.process == expected && (memory == host.Forever || r.env.Host.Uptime()-last.uptime < memory) {
		return expected, nil
	}
	found, err := r.identify(context.WithoutCancel(ctx), name)
	if identify.Unknown(err) {
		found, err = new(process), nil
	}
	if err != nil {
		return 0, api.Errorf(api.Unavailable, "%s cannot reach this node at %s: %v", r.env.Self.Name, address, err)
	}
	if *found == expected {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sightings[name] = sighting{address, *found, r.env.Host.Uptime()}
	}
	return *found, nil
}

func (r *Roster) addressOf(name string) (string, error) {
	if n := r.env.Layout().Node(name); n != nil {
		return n.Address, nil
	}
	return "", api.Errorf(api.Forbidden, "the layout has no node called %s", name)
}

// checkAddress succeeds if most sequencers list the node at the address that its own layout has, and reach this process there.
func (r *Roster) checkAddress(outer context.Context) error {
	own, err := r.addressOf(r.env.Self.Name)
	if err != nil {
		return err
	}
	ctx, finish := context.WithCancel(outer)
	defer finish()
	var agreeing atomic.Int64
	names := layout.Names(r.env.Log().Sequencers)
	if len(names) == 0 { // as in a sealed log, whose new replica has yet to reach the seal
		return errors.New("the log has no sequencers")
	}
	needed := len(names)/2 + 1
	names = slices.DeleteFunc(names, func(name string) bool { return name == r.env.Self.Name })
	needed = min(needed, len(names))
	objections := make([]error, len(names))
	_ = host.Each(r.env.Host, len(names), len(names), func(i int) error { // objections has the errors
		if objections[i] = r.compareAddress(ctx, names[i], own); objections[i] == nil && int(agreeing.Add(1)) >= needed {
			finish()
		}
		return nil
	})
	withOwnWord := r.env.Self.Role == layout.Sequencer && 2*(int(agreeing.Load())+1) > len(names)+1
	if int(agreeing.Load()) >= needed || withOwnWord && r.hasOwnWord(outer) {
		return nil
	}
	return fmt.Errorf("too few sequencers have answered that they expect this node at %s: %w", own, errors.Join(objections...))
}

func (r *Roster) compareAddress(ctx context.Context, sequencer, own string) error {
	listed, err := askAddress.Call(ctx, r.env.Net, sequencer, new(r.process), addressLimit)
	if err == nil && *listed != own {
		return fmt.Errorf("the config/ of %s has it at %s", sequencer, *listed)
	} else if askAddress.Unknown(err) {
		return fmt.Errorf("%s is still starting, or runs a release before 0.6.0, to which every node must be upgraded first", sequencer)
	}
	return err
}
