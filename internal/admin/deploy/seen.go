package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// seenSizes fails if the record is there but cannot be read, as when it is a link to a volume that is not mounted.
func (f *Folder) seenSizes(log *layout.Log) (sizes []kt.Size, _ error) {
	dir := filepath.Join(f.Dir, seenDir)
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("this folder may have seen a later head of log %q, but its record cannot be read: %w. Mend that, or move it aside if it is lost", log.Name, err)
	}
	for _, entry := range entries {
		digits, ours := strings.CutPrefix(entry.Name(), seenPrefix(log))
		if size, err := strconv.ParseUint(digits, 10, 64); ours && err == nil {
			sizes = append(sizes, kt.Size(size))
		}
	}
	return sizes, nil
}

// knownHead returns the largest head of a log that the folder has seen or pins, and says which.
func (f *Folder) knownHead(log *layout.Log) (known kt.Size, source string, _ error) {
	seen, err := f.seenSizes(log)
	known, source = slices.Max(append(seen, 0)), "this folder has seen"
	for _, pin := range readPins(f.Dir) {
		if kt.Hash(pin.Log) == log.ID() && pin.Size > known {
			known, source = pin.Size, PublicFile+" pins"
		}
	}
	return known, source, err
}

// noteHead remembers a head, if the log signed it. A folder that is full or read-only fails no command.
func (f *Folder) noteHead(log *layout.Log, head kt.SignedRoot) {
	earlier, _ := f.seenSizes(log) // the earlier files then stay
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
