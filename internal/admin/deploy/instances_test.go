package deploy

import (
	"strings"
	"testing"
)

// sharing is the edit that gives the small file a shared lookup server, and growing the one that adds a log too.
var (
	sharing = []string{"[[log]]\n", `lookups = [{ name = "lookup-1", address = "l:1", public = "l:2" }]` + "\n[[log]]\n"}
	growing = append([]string{`public = "b:2"`, `public = "b:2"` + successor}, sharing...)
)

func TestOnlySharedServersNeedTheSecondFormat(t *testing.T) {
	for format, edits := range map[string][]string{"keyferry cluster 1": nil, "keyferry cluster 2": sharing} {
		if text := files(deployed(t, edits...))[manifestFile]; !strings.Contains(text, format) {
			t.Errorf("want %s: %s", format, text)
		}
	}
}

func TestPhonesAreSentToALookupCellInTheThirdFormat(t *testing.T) {
	const cell = `
[[log.cell]]
name = "d"
upstream = "a"
lookups = true
replicas = [{ name = "d-1", address = "d:1", public = "d:2" }]`
	dir := deployed(t, `public = "b:2"`, `public = "b:2"`+cell)
	if text := files(dir)[manifestFile]; !strings.Contains(text, "keyferry cluster 3") {
		t.Errorf("a node of 0.6.1 would accept %s", text)
	}
	if urls := start(t, NodeFolder(dir, "d-1")).Layout().Logs[0].PhoneURLs(); len(urls) != 1 || urls[0] != "https://d:2" {
		t.Errorf("phones are sent to %v", urls)
	}
}

func TestASharedServerTakesUpANewLogOnlyWithItsKeys(t *testing.T) {
	dir, nodeDir := deployed(t, sharing...), t.TempDir()
	first := files(NodeFolder(dir, "lookup-1"))
	deliver(first, nodeDir)
	server := start(t, nodeDir)
	must(0, initText(dir, Options{}, growing...))
	second := files(NodeFolder(dir, "lookup-1"))
	for _, log := range []string{"old", "new"} {
		if strings.Contains(second[keysFile], string(must(must(ReadKeys(t.Context(), dir, log)).Signing.MarshalText()))) {
			t.Errorf("the node folder has the %s log's signing key", log)
		}
	}

	deliver(second, nodeDir, manifestFile)
	if _, err := server.Reload(); err == nil || server.Revision() != 1 {
		t.Fatalf("without the keys, it went to revision %d (%v)", server.Revision(), err)
	}
	deliver(second, nodeDir)
	must(server.Reload())
	if keys, _, err := server.OpenInstance("new"); err != nil || keys.VRF != must(ReadKeys(t.Context(), dir, "new")).VRF {
		t.Fatalf("with them, it has the wrong keys (%v)", err)
	}

	deliver(first, nodeDir, keysFile)
	restarted := start(t, nodeDir)
	_, _, errOld := restarted.OpenInstance("old")
	if _, _, errNew := restarted.OpenInstance("new"); errOld != nil || errNew == nil || !strings.Contains(restarted.Trouble(), keysFile) {
		t.Errorf("restarted without one log's keys, it got %v and %v, and reports %q", errOld, errNew, restarted.Trouble())
	}
}

func TestALogsURLMayNotHaveAnothersPath(t *testing.T) {
	err := initText(t.TempDir(), Options{}, append([]string{`period = "1s"`, `urls = ["https://keys.example/new"]`}, growing...)...)
	if err == nil || !strings.Contains(err.Error(), `leads to log "new"`) {
		t.Errorf("got %v", err)
	}
}
