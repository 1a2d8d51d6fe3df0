package admission

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// mostNames is how many of one token's callers are remembered between their connections.
const mostNames = 1024

// names has the accounts of the callers that share one token.
type names struct {
	prepare  sync.Once
	accounts *lru.Cache[string, *Account]
}

// Named returns the account of one of the callers that share this account's token, such as one edge of many. Callers
// choose their own names, so a name only divides what the token has: its rate, its memory and its turns against other tokens.
func (a *Account) Named(name string) *Account {
	token := a.token()
	token.names.prepare.Do(func() { token.names.accounts, _ = lru.New[string, *Account](mostNames) }) // which fails only for a size below 1
	if known, ok := token.names.accounts.Get(name); ok {
		return known
	}
	named := &Account{parent: token, rate: token.rate}
	if raced, ok, _ := token.names.accounts.PeekOrAdd(name, named); ok {
		return raced
	}
	token.shared.CompareAndSwap(false, token.names.accounts.Len() > 1)
	return named
}

// token returns the account of the whole token, which counts all that its named callers' accounts do.
func (a *Account) token() *Account {
	if a.parent != nil {
		return a.parent
	}
	return a
}

// countedBacklog returns the backlog by which the account's next lookup is judged. That is its token's, unless the caller
// has less than an equal part of it. So a burst from some callers leaves the others room, and no number of names gets much more.
func (a *Account) countedBacklog() int64 {
	whole := a.token().backlog.Load()
	if a.parent == nil {
		return whole
	}
	return max(min(whole, a.backlog.Load()*int64(a.parent.callers[Lookup].Load())), whole/2)
}

// countedMemory returns the bytes by which the account's next request for a pool is judged. Where callers share
// a token, each one's bytes count once more, so the caller that holds most is refused while the token still has room.
func (a *Account) countedMemory(p pool) int64 {
	whole := a.token().held[p].Load()
	if a.parent == nil || !a.parent.shared.Load() {
		return whole
	}
	return whole + a.held[p].Load()
}
