package incarnation

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// No sequencer tells a follower, or any replica of a sealed log, that it has been replaced. It would run on with its values,
// where no operator's command finds it. So each replica asks a few others which process they reach under its name.

// lookoutPause is the time between a replica's questions.
const lookoutPause = 5 * time.Second

// askHolder has a replica say which process it finds at the caller's address in its own files.
var askHolder = rpc.Method[process, holder]{Name: "address-holder", Callers: []layout.Role{layout.Replica}, Foreign: true}

// holder is the process that answers at a node's listed address.
type holder struct {
	Listing listing `json:"listing"`
	Process process `json:"process"`
}

// ServeLookouts starts answering other replicas' Lookout.
func (r *Roster) ServeLookouts(mux *rpc.Mux) { askHolder.HandleFrom(mux, r.answerHolder) }

// answerHolder dials only if the address or the asking process has changed. A replacement asks too, and so ends the memory of its predecessor.
func (r *Roster) answerHolder(ctx context.Context, caller layout.Identity, asking *process) (*holder, error) {
	listed, err := r.listingOf(caller.Name)
	if err != nil {
		return nil, err
	}
	found, err := r.processAt(ctx, caller.Name, listed.Address, *asking, host.Forever)
	return &holder{*listed, found}, err
}

// Lookout returns ErrSuperseded once one of some peers shows that this process has been replaced, unless watched reports that the
// sequencers would tell it. A silent peer shows nothing, and nor does one whose files are older, or whose name server is behind.
func (r *Roster) Lookout(ctx context.Context, peers func() []string, watched func() bool) error {
	foundBy := map[string]bool{}
	for {
		names := peers()
		holders := make([]*holder, len(names))
		own, err := r.listingOf(r.env.Self.Name)
		_ = host.Each(r.env.Host, len(names), len(names), func(i int) error { // holders has the answers
			if found, err := askHolder.Call(ctx, r.env.Net, names[i], new(r.process), 2*callLimit); err == nil {
				holders[i] = found
			}
			return nil
		})
		for i, h := range holders {
			switch {
			case h == nil, err != nil:
			case h.Process == r.process:
				foundBy[names[i]] = true
			case h.replaces(own, foundBy[names[i]]) && !watched():
				return ErrSuperseded
			}
		}
		if err := host.Sleep(ctx, r.env.Host, lookoutPause); err != nil {
			return err
		}
	}
}

// replaces reports whether a holder came after the asking process, which is another. Either later files have
// moved the node, or the same peer once found the asking process at that address.
func (h *holder) replaces(own *listing, foundBefore bool) bool {
	if h.Listing.Address != own.Address {
		return h.Listing.Revision > own.Revision
	}
	return foundBefore
}
