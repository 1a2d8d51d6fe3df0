package local

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
)

// A trial cluster's witnesses are restored with the rest of its folder, and a restore need leave no trace there.
// So each witness also keeps its high-water mark, the size of the largest head that it has stored, in the user's cache folder.
//
// The invariant: a mark is written only after the witness's own file is synced, so it is never ahead of a folder that has not gone back.
// A mark that is lost, or that cannot be written, only leaves a restore unnoticed. So it needs no sync, and no error here stops anything.

// markVariable gives a witness the path of its mark.
const markVariable = "KEYFERRY_LOCAL_MARK"

// markLife is how long a mark outlasts its witness's last head. A folder that has gone may yet be restored, so that is no reason to drop one.
const markLife = 365 * 24 * time.Hour

// marksFolder fails if the user has no cache folder.
func marksFolder() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "keyferry", "heads-1"), err
}

// markOf returns the path of a witness's mark, or nothing if it can have none. Copies of a cluster share their marks.
func (c *Cluster) markOf(w *layout.Node) string {
	folder, err := marksFolder()
	if err != nil {
		return ""
	}
	return filepath.Join(folder, fmt.Sprintf("%x-%s", c.Layout().Log(w.Log).ID(), w.Name))
}

// RaiseMark is node.Options.Witnessed for a process that Start made. In any other it does nothing.
func RaiseMark(size kt.Size) {
	path := os.Getenv(markVariable)
	if path == "" || size <= readMark(path) || os.MkdirAll(filepath.Dir(path), 0o700) != nil {
		return
	}
	if f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil { // not truncated, so a kill leaves either size
		_, _ = f.Write(binary.BigEndian.AppendUint64(nil, uint64(size)))
		_ = f.Close()
	}
}

func readMark(path string) kt.Size {
	if mark, err := os.ReadFile(path); err == nil && len(mark) == 8 {
		return kt.Size(binary.BigEndian.Uint64(mark))
	}
	return 0
}

// forgottenHead returns the size of a head that a log's witnesses once stored, unless most of them still have all that they stored. It is then zero.
func (c *Cluster) forgottenHead(log *layout.Log) (size kt.Size) {
	whole := 0
	for _, w := range log.Witnesses {
		mark := readMark(c.markOf(w)) // first, since the witness is running
		if held, err := witness.Check(host.Dir(c.Data(w.Name))); err == nil && held.Latest().Size >= mark {
			whole++
		} else {
			size = max(size, mark)
		}
	}
	if 2*whole > len(log.Witnesses) {
		return 0
	}
	return size
}

// dropMarks deletes the witnesses' high-water marks of a log that the operator has vouched for, so that the log goes on from wherever it is.
func (c *Cluster) dropMarks(log *layout.Log) {
	for _, w := range log.Witnesses {
		_ = os.Remove(c.markOf(w))
	}
}

// dropOldMarks removes the marks that have outlived markLife.
func dropOldMarks() {
	folder, err := marksFolder()
	if err != nil {
		return
	}
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > markLife {
			_ = os.Remove(filepath.Join(folder, entry.Name()))
		}
	}
}
