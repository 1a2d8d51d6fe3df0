package deploy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The operator's folder outlives a restore of the nodes, so it remembers the largest head that it has seen of each log.
// Each is an empty file, named by the log's ID and the size. Commands that run at once thus need no lock, and no file can be half written.
const seenDir = "seen"

// seenLimit is short, since a command has done its work by the time that it asks.
const seenLimit = time.Second

func seenPrefix(log *layout.Log) string { return fmt.Sprintf("%x-", log.ID()) }

// seenSizes takes a folder that cannot be read for one that has seen nothing, as noteHead could not have written there.
func (f *Folder) seenSizes(log *layout.Log) (sizes []kt.Size) {
	entries, _ := os.ReadDir(filepath.Join(f.Dir, seenDir))
	for _, entry := range entries {
		digits, ours := strings.CutPrefix(entry.Name(), seenPrefix(log))
		if size, err := strconv.ParseUint(digits, 10, 64); ours && err == nil {
			sizes = append(sizes, kt.Size(size))
		}
	}
	return sizes
}

// noteHead remembers a head, if the log signed it. A folder that is full or read-only fails no command.
func (f *Folder) noteHead(log *layout.Log, head kt.SignedRoot) {
	earlier := f.seenSizes(log)
	if head.Size <= slices.Max(append(earlier, 0)) || log.Config().VerifyHead(head) != nil {
		return
	}
	dir := filepath.Join(f.Dir, seenDir)
	path := func(size kt.Size) string { return filepath.Join(dir, fmt.Sprint(seenPrefix(log), size)) }
	if os.MkdirAll(dir, 0o700) != nil || os.WriteFile(path(head.Size), nil, 0o600) != nil || flushPath(dir) != nil {
		return
	}
	for _, size := range earlier {
		_ = os.Remove(path(size)) // another command may have
	}
}

// NoteHeads has an operator's folder remember each log's present head.
func (f *Folder) NoteHeads(ctx context.Context) {
	if f.Credentials().Identity.Role != layout.Operator {
		return
	}
	logs := f.Layout().Logs
	_ = host.Each(host.OS{}, len(logs), len(logs), func(i int) error { // a silent log shows nothing
		asking, enough := context.WithCancel(ctx)
		defer enough()
		return eachNode(logs[i].Sequencers, func(n *layout.Node) error {
			state, err := protocol.SequencerStatus.Call(asking, f.Net(), n.Name, &rpc.None{}, seenLimit)
			if err == nil && state.Leader == n.Name {
				f.noteHead(logs[i], state.Head)
				enough()
			}
			return err
		})
	})
}
