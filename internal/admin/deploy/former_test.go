package deploy

import (
	"slices"
	"testing"
)

func TestANodeIsToldEachSecondFolderThatItHasHad(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct {
		setting string
		former  []string
	}{
		{`overflow = "/one"`, nil},
		{`overflow = "/two"`, []string{"/one"}},
		{``, []string{"/one", "/two"}},
		{``, []string{"/one", "/two"}},
		{`overflow = "/one"`, []string{"/two"}},
	} {
		must(0, initText(dir, Options{}, `public = "b:2"`, "public = \"b:2\"\n"+step.setting))
		if got := open(t, Bundle(dir, "b-1")).FormerFolders("b-1"); !slices.Equal(got, step.former) {
			t.Errorf("after %q the former folders are %q, want %q", step.setting, got, step.former)
		}
	}
}
