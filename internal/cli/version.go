package cli

import (
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/kt"
)

// release is the changelog's first heading. It ends in "-dev" in every build between two releases.
const release = "0.8.0-dev"

// build is what `keyferry version` reports.
type build struct {
	Release  string `json:"release"`
	Commit   string `json:"commit"`   // "unknown" unless it was built in a git checkout
	Modified bool   `json:"modified"` // the checkout had changes that the commit lacks
	Go       string `json:"go"`
	// Vector says whether Keyferry's own vector code is in use, which takes both a build that has
	// it and a processor that can run it. VectorFor says for what.
	Vector    bool     `json:"vector"`
	VectorFor []string `json:"vector_for"`
}

func thisBuild() build {
	b := build{Release: release, Commit: "unknown", Go: runtime.Version(), VectorFor: kt.VectorCode()}
	b.Vector = len(b.VectorFor) > 0
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return b
	}
	for _, setting := range info.Settings {
		switch setting.Key {
		case "vcs.revision":
			b.Commit = setting.Value
		case "vcs.modified":
			b.Modified = setting.Value == "true"
		}
	}
	return b
}

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the release, the commit, and whether the vector code is in use", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			b := thisBuild()
			commit, vector := b.Commit, "not in use"
			if b.Modified {
				commit += ", with changes"
			}
			if b.Vector {
				vector = "in use for " + strings.Join(b.VectorFor, " and ")
			}
			return a.print(b, "keyferry %s\nCommit: %s\nBuilt with: %s\nVector code: %s", b.Release, commit, b.Go, vector)
		},
	}
}
