package deploy

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// BackedUp tells a node that a backup has just succeeded. The node shows the time among its metrics, and does not store it.
var BackedUp = rpc.Method[rpc.None, rpc.None]{Name: "backed-up"}

// NoteBackup tells every node of a backup, so that an alert can miss the next. It reports whether any heard.
func (f *Folder) NoteBackup(ctx context.Context) bool {
	var heard atomic.Bool
	_ = eachNode(f.Layout().Nodes(), func(n *layout.Node) error { // one that hears is enough
		if _, err := BackedUp.Call(ctx, f.Net(), n.Name, &rpc.None{}, askLimit); err == nil {
			heard.Store(true)
		}
		return nil
	})
	return heard.Load()
}
