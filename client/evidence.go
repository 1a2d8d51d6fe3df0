package client

import (
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// ErrEvidence reports bytes that do not prove a fork.
var ErrEvidence = lasting(api.Invalid, "not evidence of a fork")

// Fork is what evidence proves: a log has signed for two different roots at one size, or for two heads of which
// the longer cannot extend the shorter.
type Fork struct {
	// Configuration identifies the log that forked. Anyone can make a log and fork it, so compare it with
	// the one that you trust.
	Configuration kt.Configuration
	Size          kt.Size
	Roots         [2]kt.Hash
	// Longer is the size of the second root, if the sizes differ. Sealed then says that the first is a final
	// head. If it is not, the longer head has an entry that is older than the end of the shorter.
	Longer kt.Size
	Sealed bool
}

// CheckEvidence checks the Evidence of a [MisbehaviorError]. It needs no network, clock or state.
func CheckEvidence(encoded []byte) (Fork, error) {
	proof, err := fork.Check(encoded)
	if err != nil {
		return Fork{}, fmt.Errorf("%w: %w", ErrEvidence, err)
	}
	return Fork(proof), nil
}

// RefutationEvidence returns evidence for [CheckEvidence] from what a witness keeps: a signed head,
// and an answer to a consistency request that gives another root at its size.
func RefutationEvidence(config *kt.Configuration, head kt.SignedRoot, answer []byte) []byte {
	return fork.Refuted(head, answer).Encode(config)
}

// addEvidence raises the alarm for a head past the final one again, with evidence, if it can get a proof of the seal
// that anyone can check. The device keeps none, since its own proof rests on its view.
func (d *device) addEvidence(ctx context.Context, failure error) error {
	lie, ok := errors.AsType[*MisbehaviorError](failure)
	if !ok || lie.later.Size == 0 {
		return failure
	}
	l, _ := d.snapshot(lie.Log.Index)
	seal := d.fetchSeal(ctx, &l)
	final, _, err := chain.ReadKeptSeal(l.Verifier, seal)
	if err != nil || final.Size >= lie.later.Size {
		return failure
	}
	evidence := fork.PastSeal(seal, final, lie.later).Encode(l.Config)
	return d.raise(&monitor.Alarm{Log: l.Name, Lie: state.Lie(lie.Lie), Detail: lie.Detail, Evidence: evidence})
}

// fetchSeal returns what the archive or else the log gives as the proof of its seal, unchecked, or nil.
func (d *device) fetchSeal(ctx context.Context, l *state.Log) []byte {
	if l.Retired && d.options.Archive != nil {
		if files, err := archive.Open(ctx, d.options.Archive, l.Config); err == nil {
			return files.Seal
		}
	}
	token, err := d.token(ctx, nil)
	if err != nil {
		return nil
	}
	request := &api.Request{Op: api.OpSearch, Body: chain.TopicSealed.Request(l.ID).Encode(), Token: token}
	if reply, err := d.network.Once(ctx, d.target(l.Identity), d.order, request); err == nil {
		return reply.Body
	}
	return nil
}
