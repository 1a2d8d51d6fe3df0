package cell

import (
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Sharing says how lookup servers divide the earlier trees among them. They form no cells, so each asks any other.
type Sharing interface {
	// Keeps reports whether this server has a partition's history.
	Keeps(epoch.Partition) bool
	// KeepsAll reports whether it has every partition's.
	KeepsAll() bool
	// Keepers names the other servers that should have it, the preferred first.
	Keepers(epoch.Partition) []string
}

// ErrNoKeeper reports that every lookup server which should have some history is down, or has said that it cannot answer.
// Its code stops a job from trying again. It is not for a phone.
var ErrNoKeeper = api.Errorf(api.NotFound, "no lookup server can give that earlier tree")

// nobody is the last resort of a lookup server. No node can have that name, and asking it fails at once with ErrNoKeeper.
const nobody = "(nobody)"

// holds reports whether a partition's earlier trees are on this server's own disk.
func (c *Cell) holds(p epoch.Partition) bool {
	if c.sharing != nil {
		return c.sharing.Keeps(p)
	}
	return c.holdsRange(p.Range())
}

func (c *Cell) holdsAll() bool {
	if c.sharing != nil {
		return c.sharing.KeepsAll()
	}
	return c.width() == 1 && c.holdsRange(c.Place().Log.PartitionBits.All())
}

// width returns how many servers one of them usually gathers from, itself included.
func (c *Cell) width() int {
	if c.sharing != nil {
		return len(c.Place().Log.Lookups)
	}
	return len(c.Place().Own().Replicas)
}

// share implements rpc.Job.Split. A replica passes over the peers that it is told to avoid.
func (c *Cell) share(s *Scatter, pieces []int, tried []string, avoid func(*layout.Node) bool) (shares []rpc.Share) {
	if s.stripe.Count > 1 {
		return s.shareStripes(c.servingCells(), c.Place().Log.PartitionBits, pieces, tried, avoid)
	}
	if c.sharing == nil {
		return s.share(c.Place().inOwnOrder(c.servingCells()), pieces, tried, avoid)
	}
	for _, piece := range pieces {
		chosen := rpc.Share{Node: c.env.Self.Name, Class: s.class}
		if p := s.Partition(piece); !c.holds(p) || slices.Contains(tried, chosen.Node) {
			chosen = c.peers.Choose(tried, rpc.Tier{Nodes: c.sharing.Keepers(p), Class: s.class}, rpc.Tier{Nodes: []string{nobody}})
		}
		i := slices.IndexFunc(shares, func(share rpc.Share) bool { return share.Node == chosen.Node })
		if i < 0 {
			i, shares = len(shares), append(shares, chosen)
		}
		shares[i].Pieces = append(shares[i].Pieces, piece)
	}
	return shares
}
