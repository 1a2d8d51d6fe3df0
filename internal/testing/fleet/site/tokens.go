package site

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/transport/token"
)

const (
	// The edge's one lookup token stands for all its phones.
	lookupRate = 1e8
	ownerLife  = 10 * time.Minute
)

// sharedExpiry is that of every generator's tokens for lookups. It is half way through a second, to which a token rounds it down.
var sharedExpiry = time.Date(2100, time.January, 1, 0, 0, 0, 5e8, time.UTC)

// lookupLife returns the life of a token for lookups. Two tokens differ only in the second at which they expire, and
// servers are fair to tokens. So with one life for all, a generator that started a second late would get as much as all the others.
func (a Access) lookupLife() time.Duration {
	if a.OwnToken {
		return 24 * time.Hour // as long as a run may last
	}
	return time.Until(sharedExpiry)
}

// tokens stands in for the account service. It takes no lock, since thousands of updates ask at once.
type tokens struct {
	minter *token.Minter
	lookup string
	seed   maphash.Seed
	// owners lets the requests of one update share a token, so that a replica checks it once.
	owners [1 << 16]atomic.Pointer[ownerToken]
}

type ownerToken struct {
	label, text string
	minted      time.Time
}

func newTokens(minter *token.Minter, lookupLife time.Duration) *tokens {
	return &tokens{minter: minter, lookup: minter.Lookup(lookupLife, lookupRate), seed: maphash.MakeSeed()}
}

func (t *tokens) token(_ context.Context, label []byte) (string, error) {
	if label == nil {
		return t.lookup, nil
	}
	slot := &t.owners[maphash.Bytes(t.seed, label)%uint64(len(t.owners))]
	owner := slot.Load()
	if owner == nil || owner.label != string(label) || time.Since(owner.minted) > ownerLife/2 {
		owner = &ownerToken{string(label), t.minter.Owner(label, ownerLife), time.Now()}
		slot.Store(owner)
	}
	return owner.text, nil
}
