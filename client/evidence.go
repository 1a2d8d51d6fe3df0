package client

import (
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/kt"
)

// ErrEvidence reports bytes that do not prove a fork.
var ErrEvidence = lasting(api.Invalid, "not evidence of a fork")

// Fork is what evidence proves: a log has signed for two different roots at one size.
type Fork struct {
	// Configuration is that of the log. Anyone can make a log and fork it, so compare it with
	// the one that you trust.
	Configuration kt.Configuration
	Size          kt.Size
	Roots         [2]kt.Hash
}

// CheckEvidence checks the Evidence of a [MisbehaviorError]. It needs no network, clock or state.
func CheckEvidence(encoded []byte) (Fork, error) {
	config, size, roots, err := fork.Check(encoded)
	if err != nil {
		return Fork{}, fmt.Errorf("%w: %w", ErrEvidence, err)
	}
	return Fork{*config, size, roots}, nil
}

// RefutationEvidence returns evidence for [CheckEvidence] from what a witness keeps: a signed head,
// and an answer to a consistency request that gives another root at its size.
func RefutationEvidence(config *kt.Configuration, head kt.SignedRoot, answer []byte) []byte {
	return fork.Refuted(head, answer).Encode(config)
}
