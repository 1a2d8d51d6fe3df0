package kt

import (
	"keyferry.example/keyferry/kt/internal/nodehash"
	"keyferry.example/keyferry/kt/vrf"
)

// VectorCode names the work that this program does with vector instructions on this processor.
// It is empty unless the program was built with GOEXPERIMENT=simd. Results are the same either way.
func VectorCode() []string {
	uses := []string{}
	if nodehash.Vector() {
		uses = append(uses, "tree hashes")
	}
	if vrf.Instructions() != "" {
		uses = append(uses, "VRF proofs ("+vrf.Instructions()+")")
	}
	return uses
}
