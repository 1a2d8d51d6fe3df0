package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// formatMark matches a string that begins a stored or signed format, such as "keyferry cluster 1" or "KFSTORE".
var formatMark = regexp.MustCompile(`"(keyferry [a-z ]+ \d+|KF[A-Z]+\d?)`)

func TestTheChangelogListsEveryFormat(t *testing.T) {
	root := os.DirFS("../..")
	changelog, err := fs.ReadFile(root, "CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(changelog), "\n## Formats\n")
	marks := 0
	for _, folder := range []string{"api", "client", "edge", "internal", "kt", "pipeline"} {
		err := fs.WalkDir(root, folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			for _, mark := range formatMark.FindAllStringSubmatch(string(source), -1) {
				if marks++; !strings.Contains(table, "`"+mark[1]+"`") {
					t.Errorf("%s has the format %q, which the changelog's table lacks", path, mark[1])
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if marks == 0 {
		t.Error("no format was found in the source")
	}
}
