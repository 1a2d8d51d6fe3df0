// Package loadtest holds the switches with which a load generator gives up a client's protections.
// They live under internal so that no app can reach them.
package loadtest

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/transport/peer"
)

// Shortcuts let one client stand in for millions of phones in bounded memory.
type Shortcuts struct {
	// SkipContacts stops lookups from being monitored afterwards, so the state does not grow
	// with them. A log can then show this client a version that it hides from the owner.
	// Labels that have moved are remembered in a cache of a few million, which is shared with
	// clones and is no part of the state.
	SkipContacts bool
	// SkipTombstones stops the client from remembering which labels have moved, so each lookup
	// asks the old log again until it is sealed.
	SkipTombstones bool
	// Edge, if set, is shared with other clients, as it is with clones in any case.
	Edge *Edge
}

// Edge is what the clients behind one edge server learn of replicas together.
type Edge struct {
	Peers   peer.Table
	Started time.Time // from which they all count their uptime
}

// Apply sets the shortcuts of a *client.Options. Package client defines it.
var Apply func(options any, s Shortcuts)

// TakeHead has a *client.Client take the first log's head, whatever its age, and ask nothing else.
// Package client defines it.
var TakeHead func(ctx context.Context, client any) error
