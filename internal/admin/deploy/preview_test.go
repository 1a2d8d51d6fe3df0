package deploy

import (
	"encoding/hex"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestADryRunListsChangesAndWritesNothing(t *testing.T) {
	dry := func(dir string, edits ...string) (*Preview, error) {
		return DryRun(dir, must(parseSpec("c.toml", []byte(strings.NewReplacer(edits...).Replace(small)))), Options{})
	}
	unmade := filepath.Join(t.TempDir(), "ops")
	if p := must(dry(unmade)); p.From != 0 || p.Revision != 1 || !slices.Contains(p.Changes, Change{Of: "node seq", To: "sequencer at s:1"}) {
		t.Errorf("a new deployment would be %+v", p)
	}
	if _, err := os.Stat(unmade); err == nil {
		t.Error("the folder was made")
	}

	dir := deployed(t, sharing...)
	before := files(dir)
	if p := must(dry(dir, sharing...)); p.Revision != 1 || len(p.Changes) > 0 {
		t.Errorf("the same file would change %+v", p)
	}
	edits := append([]string{`"b:1"`, `"b:9"`, `{ name = "a-1", address = "a:1", public = "a:2" },`, ""}, growing...)
	want := []Change{
		{Of: "log new", To: "ed25519, 256 partitions, at https://l:2/new"},
		{"node a-2", "partitions", "128-255 of cell a", "0-255 of cell a", false},
		{"node b-1", "address", "b:1", "b:9", true},
		{Of: "node new-seq", To: "sequencer at n:1"},
		{Of: "node new-a", To: "replica at n:2"},
		{"node lookup-1", "logs whose files it keeps", "old", "old new", false},
		{Of: "node a-1", From: "replica at a:1"},
	}
	if p := must(dry(dir, edits...)); p.Revision != 2 || !slices.Equal(p.Changes, want) {
		t.Errorf("got %+v", p)
	}
	if _, err := dry(dir, `period = "1s"`, `window = "1h"`); err == nil || !strings.Contains(err.Error(), "window cannot change") {
		t.Errorf("an unsafe change got %v", err)
	}
	if !maps.Equal(before, files(dir)) {
		t.Error("the folder changed")
	}
}

func TestADryRunSaysThatAClosingAuditorNeedsRestarts(t *testing.T) {
	key := hex.EncodeToString(kt.NewSigningKey(kt.Ed25519, [32]byte{1}).Public())
	text := strings.Replace(small, `period = "1s"`, "auditor = {name = 'aud', address = 'u:1'}\nclosing_auditor_key = '"+key+"'", 1)
	p := must(DryRun(deployed(t), must(parseSpec("c.toml", []byte(text))), Options{}))
	if want := (Change{"log old", "closing_auditor_key", "", key, true}); !slices.Contains(p.Changes, want) {
		t.Errorf("got %+v", p.Changes)
	}
}
