// Package planted holds bugs that the tests must be able to catch. They are applied to a build
// through the go command's -overlay flag, so the product has no switch for them.
package planted

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Bug is some edits to the source that together break one promise.
type Bug struct {
	Name  string
	Edits []Edit
}

// Edit replaces the only occurrence of Old in a file, named from the module's root.
type Edit struct{ File, Old, New string }

// Bugs lists the planted bugs.
var Bugs = []Bug{
	{"sign-before-commit", []Edit{
		{"internal/sequencer/consensus/node.go", "n.writes.push(write{message: m})", `n.writes.push(write{message: m})
			if n.reign != nil && n.reign.applied > 0 {
				n.commits.push(commit{message: &pb.Message{Entries: m.GetEntries()}})
			}`},
		{"internal/sequencer/consensus/node.go", "type Node[Result any] struct {", "type Node[Result any] struct {\nearly uint64"},
		{"internal/sequencer/consensus/apply.go", "var result Result", `var result Result
			if e.Index <= n.early {
				return nil
			}
			n.early = e.Index`},
	}},
	{"skipped-fence", []Edit{
		{"internal/sequencer/state/admit.go", "case frozen && w.Kind == epoch.Value, ", "case "},
		{"internal/replica/change.go", "case !s.frozen:", "case !s.frozen || s.Count() > 0:"},
	}},
	{"missing-sync", []Edit{
		{"internal/sequencer/wal/write.go", "return durable.WriteAt(w.file, w.buf, offset)", "_ = durable.WriteAt\n_, err := w.file.WriteAt(w.buf, offset)\nreturn err"},
		{"internal/store/journal/journal.go", "j.tail.file.Sync()", "error(nil)"},
	}},
	{"ignored-lease", []Edit{
		{"internal/serve/lease/decide.go", "case !l.Sent.IsZero() &&", "case true || !l.Sent.IsZero() &&"},
	}},
}

// Clearing lists bugs that let the fence pass a server which may still answer alone.
var Clearing = []Bug{
	{"missing-acknowledgement", []Edit{
		{"internal/sequencer/clearing.go", "if cleared = min(cleared, acknowledged); ", "if "},
	}},
	{"unchecked-acknowledgement", []Edit{
		{"internal/sequencer/acks.go", "if l.Sender == server.found ||", "if true ||"},
	}},
	{"ignored-horizon", []Edit{
		{"internal/serve/lease/decide.go", "rank >= s.lease.horizon && ", ""},
	}},
	{"unenrolled-leaseholder", []Edit{
		{"internal/sequencer/clearing.go", "case !leaseholder.Resigned:", "case false:"},
	}},
	{"unrecorded-voters", []Edit{
		{"internal/sequencer/voters.go", "g.Started && change.Changes(g)", "false && change.Changes(g)"},
		{"internal/sequencer/forewarn.go", "return false, false", "return false, true"}, // or the fence would stand still
	}},
	{"ignored-forewarning", []Edit{
		{"internal/serve/lease/fence.go", "max(s.fenced, *fence)", "max(s.fenced, 0)"},
	}},
	{"outvoted-phone", []Edit{
		{"internal/serve/lease/decide.go", "return sent.IsZero() || ", "return true || "},
	}},
	{"forgotten-server", []Edit{
		{"internal/sequencer/state/state.go", "append(Listed(log), named(log.FormerServers)...)", "Listed(log)"},
	}},
}

// Overlay writes the edited files to dir, and returns the file to give to -overlay.
func (b Bug) Overlay(root, dir string) (string, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for i, edit := range b.Edits {
		original := filepath.Join(root, edit.File)
		source, edited := replace[original]
		if !edited {
			source, replace[original] = original, filepath.Join(dir, fmt.Sprintf("%d.go", i))
		}
		if err := edit.apply(source, replace[original]); err != nil {
			return "", fmt.Errorf("planting %s: %w", b.Name, err)
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

func (e Edit) apply(from, to string) error {
	source, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if n := strings.Count(string(source), e.Old); n != 1 {
		return fmt.Errorf("%s has %q %d times, not once", e.File, e.Old, n)
	}
	return os.WriteFile(to, []byte(strings.Replace(string(source), e.Old, e.New, 1)), 0o600)
}
