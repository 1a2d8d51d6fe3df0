package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// An upgrade is checked by the release that each node reports, so two different builds must not give one name.
func TestTheReleaseIsNamedAsInTheChangelog(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile("../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	heading := regexp.MustCompile(`(?m)^## (.*)$`).FindStringSubmatch(read("CHANGELOG.md"))[1]
	if want := strings.Replace(heading, " (unreleased)", "-dev", 1); release != want {
		t.Errorf("the program calls itself %s, where the changelog's first heading %q asks for %s", release, heading, want)
	}
	for path, line := range map[string]string{"sdk/js/package.json": `"version": "` + release + `"`, "deploy/chart/Chart.yaml": "appVersion: " + release + "\n"} {
		if !strings.Contains(read(path), line) {
			t.Errorf("%s lacks %q", path, line)
		}
	}
}
