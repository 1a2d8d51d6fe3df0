package token

import (
	"sync/atomic"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// passCost is what a pass takes beside its token's bytes: itself, its account and its place in the cache.
	passCost = 768
	// labelCost is a listed label's slice, and the rounding of its allocation.
	labelCost = 40
)

// passes are the tokens that were last used, by their signed parts, up to a number of bytes.
type passes struct {
	cache *lru.Cache[string, *Pass]
	room  atomic.Int64
}

func newPasses(memory int64) *passes {
	p := new(passes)
	p.room.Store(memory)
	p.cache, _ = lru.NewWithEvict(int(max(memory/passCost, 1)), func(signed string, pass *Pass) { // which fails only for a size below 1
		p.room.Add(cost(signed, pass))
	})
	return p
}

// cost counts the signed part twice, for the claims that were decoded from it.
func cost(signed string, pass *Pass) int64 {
	return int64(passCost + 2*len(signed) + 2*len(pass.signature) + cap(pass.Lookups.sorted)*labelCost)
}

func (p *passes) get(signed []byte) *Pass {
	pass, _ := p.cache.Get(unsafe.String(unsafe.SliceData(signed), len(signed))) // Get keeps no key, so it needs no copy
	return pass
}

// remember returns the one pass that all requests with the token share.
func (p *passes) remember(signed string, pass *Pass) *Pass {
	if first, known, _ := p.cache.PeekOrAdd(signed, pass); known {
		return first
	}
	p.room.Add(-cost(signed, pass))
	for more := true; more && p.room.Load() < 0; {
		_, _, more = p.cache.RemoveOldest()
	}
	return pass
}
