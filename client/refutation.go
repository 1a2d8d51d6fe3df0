package client

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// RefutationEvidence returns evidence for [CheckEvidence] from what a witness keeps: a signed head,
// and an answer to a consistency request that gives another root at its size.
func RefutationEvidence(config *kt.Configuration, head kt.SignedRoot, answer []byte) []byte {
	e := evidence{config.Encode(), head.Size, [2]exhibit{{head: head}, {op: api.OpConsistency, response: answer}}}
	return wire.Append([]byte(evidenceMagic), &e)
}
