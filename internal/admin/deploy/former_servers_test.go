package deploy

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestALogNamesTheServersThatItHasLost(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct{ listed, former string }{{"xy", ""}, {"xz", "y"}, {"xz", "y"}, {"z", "xy"}, {"yz", "x"}} {
		setting := "lookups = ["
		for _, name := range strings.Split(step.listed, "") {
			setting += `{ name = "` + name + `", address = "` + name + `:1", public = "` + name + `:2" },`
		}
		must(0, initText(dir, Options{}, `period = "1s"`, setting+"]"))
		if got := strings.Join(open(t, dir).Layout().Log("old").FormerServers, ""); got != step.former {
			t.Errorf("after %q the former servers are %q, want %q", step.listed, got, step.former)
		}
		secrets := string(must(os.ReadFile(filepath.Join(dir, secretsFile))))
		if refused := strings.Contains(secrets, `"keyferry secrets 3"`); refused != (step.former != "") {
			t.Errorf("after %q, the init of 0.7.0 refuses the folder: %t", step.listed, refused)
		}
	}
}

func TestAFormerServerIsForgottenOnlyOnTheLeadersWord(t *testing.T) {
	was := &layout.Log{FormerServers: []string{"x", "y"}}
	grown := &layout.Log{Lookups: []*layout.Node{{Identity: layout.Identity{Name: "z"}}}}
	for name, test := range map[string]struct {
		next   *layout.Log
		leader protocol.Clearing
		want   []string
	}{
		"the leader is silent":           {grown, protocol.Clearing{}, []string{"x", "y"}},
		"it has released one":            {grown, protocol.Clearing{Released: []string{"x"}}, []string{"y"}},
		"no server changes":              {was, protocol.Clearing{Released: []string{"x"}}, []string{"x", "y"}},
		"an earlier release removed one": {was, protocol.Clearing{Removed: []string{"w"}}, []string{"x", "y", "w"}},
	} {
		if got := mayAnswer(was, test.next, &test.leader); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
