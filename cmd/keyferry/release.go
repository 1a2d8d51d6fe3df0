//go:build release && amd64 && !(goexperiment.simd && !go1.27)

package main

// Without the vector code a server needs several times the cores for a move, and nothing else would show it. So a
// build with the tag "release" stops at this line, whose error is the message. See kt/vrf/README.md.
const _ int = "a release needs the vector code: use Go 1.26 and GOEXPERIMENT=simd"
