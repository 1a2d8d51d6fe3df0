package lease

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A server cannot tell that it has started from old files, which may trust a token key that has since been dropped. So it
// honours a token only once some lease has named the keys. One lease is enough, since only a start brings old files back.

// firstLeaseWait is how long a request waits for that lease.
const firstLeaseWait = time.Second

func (k *Keeper) learnTokenKeys(promise *protocol.Promise) {
	k.env.TokenKeys.Learn(promise.TokenKeys)
	if !k.heardTokenKeys.Swap(true) {
		k.changed.Fire()
	}
}

// KnowsTokenKeys reports whether the server has had a lease since it started.
func (k *Keeper) KnowsTokenKeys() bool { return k.heardTokenKeys.Load() }

// CheckTokenKey returns nil if the server may tell a token of that key anything about a user's label.
// It waits briefly for the server's first lease.
func (k *Keeper) CheckTokenKey(ctx context.Context, key tokenkey.Use) error {
	if key.Key != "" && !k.heardTokenKeys.Load() {
		if err := k.changed.Until(ctx, k.env.Host, firstLeaseWait, k.heardTokenKeys.Load); err != nil {
			return api.Errorf(api.Unavailable, "this server has yet to hear from the running log which token keys are trusted: %v", k.RunningLogFailure())
		}
	}
	if k.Drops(key) {
		return tokenkey.ErrDropped
	}
	return nil
}

// Drops reports whether a key is known to be no longer trusted.
func (k *Keeper) Drops(key tokenkey.Use) bool { return k.env.TokenKeys.Drops(key) }
