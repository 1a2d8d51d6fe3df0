package incarnation

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// No sequencer tells a follower, a lookup server, or any replica of a sealed log, that it has been replaced. It would run on with its values,
// where no operator's command finds it. So such a server asks a few replicas which process they reach under its name.
// A voter or a sequencer is told only once it has joined, so until then it asks the sequencers the same.

// lookoutPause is the time between a server's questions.
const lookoutPause = 5 * time.Second

// foundID is below every ID that a process takes. A Roster has some ID of its own node only once that disk's process
// has been found at the node's address, and this one records that for a replica which never joins.
var foundID = ID{Nonce: 1}

// askHolder has a replica say which process it finds at the caller's address in its own files.
var askHolder = rpc.Method[process, holder]{Name: "address-holder", Callers: []layout.Role{layout.Sequencer, layout.Replica, layout.Lookup}, Foreign: true}

// holder is the process that answers at a node's listed address.
type holder struct {
	Listing listing `json:"listing"`
	Process process `json:"process"`
}

// ServeLookouts starts answering other servers' Lookout.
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

// Lookout returns ErrSuperseded once one of some peers shows that this process has been replaced. The Roster must be loaded.
// A silent peer shows nothing, and nor does one whose files are older, or whose name server is behind.
func (r *Roster) Lookout(ctx context.Context, peers func() []string) error {
	foundBy := map[string]bool{}
	for {
		replaced := r.look(ctx, peers(), foundBy)
		if len(foundBy) > 0 {
			r.Learn(Table{r.env.Self.Name: foundID})
			_ = r.Sync(ctx) // the next round tries again
		}
		if replaced {
			return ErrSuperseded
		}
		if err := host.Sleep(ctx, r.env.Host, lookoutPause); err != nil {
			return err
		}
	}
}

// look reports whether some peer shows that this process has been replaced. It adds to foundBy those that find this process.
func (r *Roster) look(ctx context.Context, peers []string, foundBy map[string]bool) (replaced bool) {
	holders := r.askHolders(ctx, peers)
	for i, h := range holders {
		if h != nil && h.Process == r.process {
			foundBy[peers[i]] = true
		}
	}
	own, err := r.listingOf(r.env.Self.Name)
	// If no peer has found this process, an earlier one may have been found with this disk. A replacement starts with an empty disk.
	// The disk does not say which peers found it, and one that never did may have an old name server. So most must answer.
	answers := len(slices.DeleteFunc(slices.Clone(holders), func(h *holder) bool { return h == nil }))
	onlyEarlier := len(foundBy) == 0 && 2*answers > len(holders) && !r.Stamp().Known[r.env.Self.Name].Legacy()
	for i, h := range holders {
		if err == nil && h != nil && h.Process != r.process && h.replaces(own, foundBy[peers[i]] || onlyEarlier) {
			return true
		}
	}
	return false
}

// lookWhileUnfound is told of each time that the sequencers do not find this process. Once that has lasted for a lookoutPause,
// it asks them in the background whether another has its place, and if so has Err say that this one is superseded.
func (r *Roster) lookWhileUnfound(ctx context.Context) {
	if !r.looking.CompareAndSwap(false, true) {
		return
	}
	finds := r.finds.Load()
	r.env.Host.Go(func() {
		defer r.looking.Store(false)
		if host.Sleep(ctx, r.env.Host, lookoutPause) != nil || r.finds.Load() != finds {
			return
		}
		peers := slices.DeleteFunc(layout.Names(r.env.Log().Sequencers), func(name string) bool { return name == r.env.Self.Name })
		if r.look(ctx, peers, map[string]bool{}) && r.finds.Load() == finds {
			r.announce(ctx, true)
			r.replaced.Store(true)
			r.changed.Fire()
		}
	})
}

// askHolders returns each peer's answer, or nil for one that gave none.
func (r *Roster) askHolders(ctx context.Context, peers []string) []*holder {
	holders := make([]*holder, len(peers))
	_ = host.Each(r.env.Host, len(peers), len(peers), func(i int) error { // holders has the results
		if found, err := askHolder.Call(ctx, r.env.Net, peers[i], new(r.process), 2*callLimit); err == nil {
			holders[i] = found
		}
		return nil
	})
	return holders
}

// replaces reports whether a holder came after the asking process, which is another. Either later files have
// moved the node, or the asking process or its disk was once found at that address.
func (h *holder) replaces(own *listing, foundBefore bool) bool {
	if h.Listing.Address != own.Address {
		return h.Listing.Revision > own.Revision
	}
	return foundBefore
}
