package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesListExactlyTheMarkedTests(t *testing.T) {
	root := os.DirFS("../../..")
	names := func(pattern *regexp.Regexp, path string) (found []string) {
		text, err := fs.ReadFile(root, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
		return found
	}
	listed := names(regexp.MustCompile("(?m)`(Test\\w+)` \\|$"), "docs/known-issues.md")
	var marked []string
	mark := regexp.MustCompile(`func (Test\w+)\(.*\n(?:\t.*\n)*?\tknownbug\.Expect`)
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			marked = append(marked, names(mark, path)...)
		}
		return err
	})
	slices.Sort(listed)
	slices.Sort(marked)
	if err != nil || !slices.Equal(listed, marked) {
		t.Errorf("docs/known-issues.md names\n%v\nbut the marked tests are\n%v (%v)", listed, marked, err)
	}
}
