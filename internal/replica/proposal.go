package replica

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// proposal is a draft on its way to the sequencers.
type proposal struct {
	write.Draft
	hash     epoch.LabelHash
	tokenKey tokenkey.Use
	keys     []kt.SearchKey // of the draft's versions, where the label's record has them
	checked  kt.Size        // the last size at which the label was seen to need it
	prepared *epoch.Write   // nil until the VRF has been evaluated
}

func propose(draft *write.Draft, hash epoch.LabelHash, record *store.Record) *proposal {
	p := &proposal{Draft: *draft, hash: hash, keys: make([]kt.SearchKey, len(draft.Values))}
	for i := range p.keys {
		step, _ := record.StoredStep(draft.First + kt.Version(i))
		p.keys[i] = step.Key
	}
	return p
}

func (p *proposal) stored(v kt.Version) (kt.Step, bool) {
	key := p.keys[v-p.First]
	return kt.Step{Version: v, Key: key}, key != kt.SearchKey{}
}

// prepare makes the writes that the proposals lack. It evaluates the VRF for all of them together.
func (w *writer) prepare(proposals []*proposal, yield func()) {
	proposals = slices.DeleteFunc(slices.Clone(proposals), func(p *proposal) bool { return p.prepared != nil })
	growths := make([]write.Growth, len(proposals))
	for i, p := range proposals {
		growths[i] = p.Growth(w.precomputations.find(p.hash))
	}
	keep := len(proposals) > 0 && w.precomputations.haveRoom(w.env.Host.Uptime()) // for a retry
	for i, steps := range w.preparer.Steps(growths, yield) {
		p := proposals[i]
		p.prepared = new(w.preparer.Prepare(p.Draft, p.stored, steps...))
		if keep {
			w.precomputations.put(p.hash, steps)
		}
	}
}
