package cell

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// keptBy is the Sharing of a lookup server that keeps no history.
type keptBy []string

func (keptBy) Keeps(epoch.Partition) bool         { return false }
func (keptBy) KeepsAll() bool                     { return false }
func (k keptBy) Keepers(epoch.Partition) []string { return k }

// cellBeside returns the Cell of a replica, or of a lookup server, for which peers a, b and c hold everything.
func cellBeside(lookupServer bool) *Cell {
	cluster := new(layout.Cluster)
	env := &role.Env{Host: host.OS{}, Layout: func() *layout.Cluster { return cluster }}
	c, place := &Cell{Locator: &Locator{env: env}, env: env, peers: &rpc.Peers{Host: env.Host}}, &Place{Cluster: cluster}
	peers := keptBy{"a", "b", "c"}
	for _, name := range peers {
		holder := &layout.Node{Identity: layout.Identity{Name: name}, Partitions: epoch.Bits(0).All()}
		place.Cells = append(place.Cells, &layout.Cell{Replicas: []*layout.Node{holder}})
	}
	if c.last.Store(place); lookupServer {
		c.sharing = peers
	}
	return c
}

func TestAProofIsRefusedOnlyIfNoSoundPeerHasRoom(t *testing.T) {
	for _, c := range []struct {
		full, failed []string
		want         string // empty for a refusal
	}{
		{nil, nil, "a"},
		{[]string{"a"}, nil, "b"},
		{[]string{"a", "b"}, nil, "c"},
		{[]string{"a"}, []string{"b"}, "c"},
		{[]string{"a", "b", "c"}, nil, ""},
		{[]string{"b", "c"}, []string{"a"}, ""},
	} {
		for _, lookupServer := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				r := &Reader{cell: cellBeside(lookupServer), remote: []int{0}}
				for _, peer := range c.full {
					r.intake(peer).limit, r.intake(peer).waiting = leastIntake, leastIntake
				}
				for _, peer := range c.failed {
					_ = r.cell.peers.Judge(context.Background(), peer, api.Errorf(api.Unavailable, "down"))
				}
				s := &Scatter{Partition: func(int) epoch.Partition { return 0 }, class: &rpc.Class{Calls: 1}}
				var got string
				for _, share := range r.shareWithRoom(s, func(n *layout.Node) bool { return slices.Contains(c.failed, n.Name) }) {
					got += share.Node
				}
				if got != c.want {
					t.Errorf("%+v, in a lookup server %v: asked %q", c, lookupServer, got)
				}
			})
		}
	}
}
