package main

import (
	"go/build"
	"slices"
	"testing"
)

func TestAReleaseStopsJustWhereVectorCodeIsLeftOut(t *testing.T) {
	for _, experiments := range [][]string{nil, {"goexperiment.simd"}} {
		for _, releases := range [][]string{{"go1.26"}, {"go1.26", "go1.27"}} {
			c := build.Context{GOOS: "linux", GOARCH: "amd64", BuildTags: []string{"release"}, ToolTags: experiments, ReleaseTags: releases}
			builds := func(folder, file string) bool {
				match, err := c.MatchFile(folder, file)
				if err != nil {
					t.Fatal(err)
				}
				return match
			}
			vector := []bool{builds("../../kt/vrf", "vector.go"), builds("../../kt/internal/nodehash", "vector.go")}
			if stops := builds(".", "release.go"); stops != slices.Contains(vector, false) {
				t.Errorf("with %v and %v, the vector code is built: %v, and the release stops: %t", experiments, releases, vector, stops)
			}
		}
	}
}
