package local

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/witness"
)

// saveTime bounds the time from a file's last write until it has been synced and renamed.
const saveTime = 5 * time.Second

// stopTime bounds the time from a log's last head until its witnesses have stopped writing, even on a busy machine.
const stopTime = time.Minute

// inPlaceSince reports whether a witness's folder was already where it is at some time, and has had no file put back since it stopped.
//
// No program can set a file's time of change. A copy is made after the last head that it holds, so all of its files
// have changed since that head, while the original still has the file that names its owner. A restore that skips
// unchanged files spares that one, but writes the others long after that head, or backdates them.
func inPlaceSince(folder string, since, stopped time.Time) (older bool) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return false
	}
	for _, entry := range entries {
		var stat unix.Stat_t
		if !entry.Type().IsRegular() || unix.Stat(filepath.Join(folder, entry.Name()), &stat) != nil { // the node may just have renamed it
			continue
		}
		changed := time.Unix(stat.Ctim.Unix())
		if changed.Sub(time.Unix(stat.Mtim.Unix())) > saveTime && changed.After(since) || changed.After(stopped) && entry.Name() == witness.FileName {
			return false
		}
		older = older || changed.Before(since)
	}
	return older
}
