// Package tokenkey lets nodes tell each other which keys may sign tokens.
//
// A server whose whole disk has gone back cannot tell from its own files that a key has since been dropped. So
// each lease carries the latest [Set] that the leader knows of, and each request that is passed on carries the [Use]
// of its token's key. A Set from another node only ever withdraws trust: no node accepts a key that its own files lack.
package tokenkey

import (
	"slices"
	"strings"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
)

// ID is the fingerprint of a key in the cluster's files, or ProviderPrefix and that of an identity provider's URL.
type ID string

// ProviderPrefix begins the ID that stands for every key of one identity provider.
const ProviderPrefix = "provider "

// Set is the keys that one revision of the cluster's files trusts. The zero Set says nothing.
type Set struct {
	Revision uint64 `json:"revision"`
	Keys     []ID   `json:"keys"`
	// Provider is empty only if the Set is from a sequencer of 0.5.0, which does not say.
	Provider ID `json:"provider,omitempty"`
}

// Code implements wire.Message.
func (s *Set) Code(c *wire.Codec) {
	wire.Uint(c, &s.Revision)
	wire.Slice(c, &s.Keys, func(id *ID, c *wire.Codec) { wire.String(c, id) })
	wire.String(c, &s.Provider)
}

// Use is the key that signed a request's token, and the revision by which a server trusted it. It is zero if there was no token.
type Use struct {
	Revision uint64
	Key      ID
}

// Code implements wire.Message.
func (u *Use) Code(c *wire.Codec) {
	wire.Uint(c, &u.Revision)
	wire.String(c, &u.Key)
}

// Drops reports whether the Set shows that a key is no longer trusted. An earlier revision shows nothing, since the key may be newer.
func (s *Set) Drops(u Use) bool {
	switch {
	case u.Key == "" || s.Revision < max(u.Revision, 1):
		return false
	case strings.HasPrefix(string(u.Key), ProviderPrefix):
		return s.Provider != "" && s.Provider != u.Key
	}
	return !slices.Contains(s.Keys, u.Key)
}

// ErrDropped refuses a token that a server's own files accept. It is temporary, so that the phone tries a
// server with later files, which may trust the same key under another name.
var ErrDropped = api.Errorf(api.Unavailable, "the cluster has dropped that token's key, and the server that accepted it needs the latest config/")

// Latest is the Set of the highest revision that a process has read or heard of. It is safe for concurrent use.
// A nil Latest is that of a node with no files, and knows of no Set.
type Latest struct {
	own   func() *Set
	heard atomic.Pointer[Set]
}

// NewLatest takes what returns the Set of the node's own files, which is called for every request.
func NewLatest(own func() *Set) *Latest { return &Latest{own: own} }

// Get returns the Set, whose Keys must not be changed.
func (l *Latest) Get() Set {
	if l == nil {
		return Set{}
	}
	own, heard := l.own(), l.heard.Load()
	if heard != nil && heard.Revision > own.Revision {
		return *heard
	}
	return *own
}

// Learn takes note of another node's Set.
func (l *Latest) Learn(s Set) {
	for l != nil {
		if heard := l.heard.Load(); heard != nil && heard.Revision >= s.Revision || l.heard.CompareAndSwap(heard, &s) {
			return
		}
	}
}

// Drops reports whether a key is known to be no longer trusted.
func (l *Latest) Drops(u Use) bool {
	latest := l.Get()
	return latest.Drops(u)
}
