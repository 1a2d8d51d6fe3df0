//go:build js && wasm

package main

import (
	"context"
	"sync"
	"time"
)

// A call's patience runs while the one thread serves other calls, and while its request waits in the browser. So
// of a thousand that began together, all would be refused. Calls that read therefore begin a few at a time.
const (
	mostTurns = 12
	// longestTurn is when a call gives its place up, so that those which wait for a silent log do not stop the rest.
	longestTurn = time.Second
)

var turns = make(chan struct{}, mostTurns)

func awaitTurn(ctx context.Context) (leave func(), _ error) {
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	giveUp := sync.OnceFunc(func() { <-turns })
	overdue := time.AfterFunc(longestTurn, giveUp)
	return func() {
		overdue.Stop()
		giveUp()
	}, nil
}
