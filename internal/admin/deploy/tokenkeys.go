package deploy

import (
	"sync/atomic"

	"keyferry.example/keyferry/internal/model/tokenkey"
)

// NewTokenKeys returns a record of the trusted token keys that starts from the folder's, and follows its reloads.
func (f *Folder) NewTokenKeys() *tokenkey.Latest {
	var cached atomic.Pointer[tokenkey.Set]
	return tokenkey.NewLatest(func() *tokenkey.Set {
		c, set := f.config.Load(), cached.Load()
		if set == nil || set.Revision != c.Revision {
			set = c.tokens().KeysAt(c.Revision)
			cached.Store(set)
		}
		return set
	})
}
