package rpc

import (
	"sync"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/internal/host"
)

func TestANodeIsChosenWhileOtherCallsTakeItsLastPlace(t *testing.T) {
	var (
		peers  = Peers{Host: host.OS{}}
		tier   = Tier{Nodes: []string{"a"}, Class: &Class{Calls: 1}}
		done   atomic.Bool
		others sync.WaitGroup
	)
	defer others.Wait()
	defer done.Store(true)
	others.Go(func() {
		for places := tier.Class.window(peers.Host, "a"); !done.Load(); {
			places.taken.Add(1)
			places.taken.Add(-1)
		}
	})
	for range 200_000 {
		if share := peers.Choose(nil, tier); share.Node != "a" {
			t.Fatalf("it chose %q", share.Node)
		}
	}
}
