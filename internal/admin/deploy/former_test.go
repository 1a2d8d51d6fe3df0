package deploy

import (
	"fmt"
	"slices"
	"strings"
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
		if got := open(t, NodeFolder(dir, "b-1")).FormerFolders("b-1"); !slices.Equal(got, step.former) {
			t.Errorf("after %q the former folders are %q, want %q", step.setting, got, step.former)
		}
	}
}

func TestALogNamesEachListOfWitnessesThatItHasHad(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct {
		listed string
		former []string
	}{
		{"tuv", nil},
		{"tuvwx", []string{"tuv"}},
		{"tuw", []string{"tuv", "tuvwx"}},
		{"tuw", []string{"tuv", "tuvwx"}},
		{"tuy", []string{"tuv", "tuvwx", "tuw"}},
	} {
		setting := "witnesses = ["
		for _, name := range step.listed {
			setting += fmt.Sprintf(`{ name = "%c", address = "%[1]c:1" },`, name)
		}
		must(0, initText(dir, Options{}, `period = "1s"`, setting+"]"))
		var got []string
		for _, names := range open(t, dir).Layout().Log("old").FormerWitnesses {
			got = append(got, strings.Join(names, ""))
		}
		if !slices.Equal(got, step.former) {
			t.Errorf("after %q the former witnesses are %q, want %q", step.listed, got, step.former)
		}
	}
}
