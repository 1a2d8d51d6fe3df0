package operator

import (
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// CheckInclusion checks that the last entry of a signed head holds every leaf.
func CheckInclusion(config *kt.Configuration, in *protocol.Inclusion, leaves []kt.PrefixLookup) error {
	proof, _, err := kt.ReadPrefixProof(in.Proof)
	if err != nil {
		return err
	}
	root, err := proof.Root(leaves)
	if err != nil {
		return err
	}
	log := kt.LogFrontier{Size: in.Head.Size - 1, Heads: in.Before}
	log.Append(kt.LogEntry{Timestamp: in.Timestamp, PrefixRoot: root})
	return config.VerifyHead(kt.SignedRoot{TreeHead: in.Head, Root: log.Root()})
}
