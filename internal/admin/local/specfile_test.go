package local_test

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

func TestUpKeepsWhatTheOperatorWrote(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	path := filepath.Join(r.Dir, "local.toml")
	read := func() string {
		text, err := os.ReadFile(path)
		r.must(err)
		return string(text)
	}
	upAgain := func() {
		c, err := local.Up(t.Context(), r.Dir, local.Shape{})
		r.must(err)
		c.Close()
		_, err = r.Reload()
		r.must(err)
	}
	edited := "# Mine.\n" + strings.Replace(read(), "100ms", "150ms", 1) + `
[[log.cell]] # with no addresses
name = "extra"
upstream = "a"
replicas = [{ name = "extra-1" }]
`
	r.must(os.WriteFile(path, []byte(edited), 0o600))
	upAgain()
	revision := r.Revision()
	upAgain()
	if read() != edited || r.Revision() != revision || r.PID("extra-1") == 0 || r.Layout().Logs[0].Period.String() != "150ms" {
		t.Fatalf("at revision %d, after %d, the file is:\n%s", r.Revision(), revision, read())
	}

	// When another program has a port, only the ports change.
	r.must(r.Down(t.Context()))
	taken := r.Node("old-a-1").Public
	squatter, err := net.Listen("tcp", taken)
	r.must(err)
	defer squatter.Close()
	upAgain()
	port := regexp.MustCompile(`:\d+`)
	if port.ReplaceAllString(read(), "") != port.ReplaceAllString(edited, "") || !strings.Contains(read(), r.Node("old-a-1").Public) {
		t.Errorf("after %s was taken, the file is:\n%s", taken, read())
	}
}
