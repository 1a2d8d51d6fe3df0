//go:build js && wasm

package main

import (
	"context"
	"syscall/js"
	"time"
)

// slice is how long Go keeps the thread, not counting the answer that it is verifying when that time ends.
const slice = 5 * time.Millisecond

var (
	sliceBegan time.Time
	// yielding lets one goroutine at a time ask for a task, or a thousand calls would all resume in one turn of the event loop.
	yielding = make(chan struct{}, 1)
)

// yield gives the event loop a turn once a slice is over. Go cannot preempt a goroutine in WebAssembly, so
// a batch would otherwise freeze the page, and other calls' patience would end with their answers unread.
func yield() {
	if time.Since(sliceBegan) < slice {
		return
	}
	yielding <- struct{}{}
	_, _ = await(context.Background(), js.Global().Call("nextTask")) // which never rejects
	<-yielding
	sliceBegan = time.Now()
}
