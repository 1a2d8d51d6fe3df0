package main

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

const module = "keyferry.example/keyferry/"

// layers maps each folder in the architecture page's table to its row.
type layers map[string]int

func readLayers(t *testing.T) layers {
	page, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "\n## The code\n")
	rows := layers{}
	for row, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(table, -1) {
		for _, folder := range regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(cell, -1) {
			rows[folder[1]] = row
		}
	}
	return rows
}

// of returns the row of a package, or of the nearest folder that holds it.
func (l layers) of(t *testing.T, pkg string) int {
	for folder := strings.TrimPrefix(strings.TrimPrefix(pkg, module), "internal/"); folder != "."; folder = path.Dir(folder) {
		if row, listed := l[folder]; listed {
			return row
		}
	}
	t.Fatalf("add %s to the table in docs/architecture.md", pkg)
	return 0
}

func TestImportsPointOnlyUpward(t *testing.T) {
	rows := readLayers(t)
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil || len(packages) == 0 {
		t.Fatalf("go list found no packages: %v", err)
	}
	for line := range strings.Lines(string(packages)) {
		names := strings.Fields(line)
		row := rows.of(t, names[0])
		for _, imported := range names[1:] {
			if strings.HasPrefix(imported, module) && rows.of(t, imported) > row {
				t.Errorf("%s imports %s, which is below it in docs/architecture.md", names[0], imported)
			}
		}
	}
}

func TestOnlyTheSignerForHSMsNeedsCgo(t *testing.T) {
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{if and .CgoFiles (not .Standard)}}{{.ImportPath}}{{end}}`, ".", "../keyferry-fleet")
	if packages, err := list.Output(); err != nil || len(packages) > 0 {
		t.Errorf("these packages use cgo: %s (%v)", packages, err)
	}
}
