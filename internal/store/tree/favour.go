package tree

import "keyferry.example/keyferry/internal/host"

// favourLeaves has the system keep a partition's pages of leaves in its cache, before fronts and history. Every epoch and
// search reads leaves at random, so each of those pages is soon wanted again, while most of the others are not.
// A tree that has stopped growing, such as a sealed log's, leaves the cache to the others.
func (t *Tree) favourLeaves(p *partition) error {
	p.mu.Lock()
	folder, isReal := p.disk.(host.Dir)
	p.mu.Unlock()
	if !isReal || p.savedSize() >= t.Settled() || folder.InMemory() {
		return nil
	}
	return t.read(p.index, func(root *branch) {
		for s := range root.shards {
			host.Favour(s.hotView())
		}
	})
}
