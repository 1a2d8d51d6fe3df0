package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The fill's copy and its erasure are two versions, as a label that has moved and been updated has.
func TestAFilledLogTakesNoUpdateForAnErasedLabelThatHasNotLeft(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "first")
	r.fill(r.job("new", r.kill("old")))
	r.cancel("new")
	r.erase("alice")
	update := kt.UpdateRequest{Label: []byte("alice"), Greatest: kt.Some[kt.Version](1), Values: [][]byte{chain.Value{Kind: chain.KindUser, Bytes: []byte("stale")}.Encode()}}
	question := &protocol.Question{Request: api.Request{Op: api.OpUpdate, Body: update.Encode()}}
	if answer, err := protocol.Ask.Call(ctx, r.Operator.Net, r.replica("new").Name, question, 20*time.Second); !api.Is(err, api.NotMoved) {
		t.Errorf("the filled log gave %+v, %v", answer != nil, err)
	}
}
