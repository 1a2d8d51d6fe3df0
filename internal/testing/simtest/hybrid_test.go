package simtest

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestAHolderIsSentAHybridSignatureOnlyIfItLacksIt(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2}, bits: 2, hybrid: true})
	var searches []api.Request
	for _, label := range c.accounts(12) {
		searches = append(searches, api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()})
	}
	c.migrate("old", operator.Pace{Rate: 100})
	head := status(c, protocol.SequencerStatus, c.leader("new").Name).Head.TreeHead
	ask := func(request api.Request, at kt.TreeHead) (*protocol.Answer, error) {
		return protocol.Ask.Call(ctx, c.Operator.Net, "new-a-1", &protocol.Question{Request: request, At: at}, 10*time.Second)
	}
	// The other replica holds some of the labels, so the batch makes the first ask it.
	sync := func(when string) {
		answer, err := ask(api.Request{Op: api.OpBatch, Body: api.EncodeBatch(searches)}, head)
		c.must(err)
		results, err := api.ParseBatchResults(answer.Body)
		c.must(err)
		for i, result := range results {
			if result.Err != nil || !bytes.Equal(kt.UnverifiedHead(result.Body).Signature, head.Signature) {
				t.Errorf("%s, result %d lacks the signature: %v", when, i, result.Err)
			}
		}
		if copies := bytes.Count(answer.Body, head.Signature); copies != 1 || len(results) != len(searches) {
			t.Errorf("%s, %d results have %d copies of the signature", when, len(results), copies)
		}
	}
	bare := api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}

	if answer, err := ask(bare, kt.TreeHead{Size: head.Size}); err != nil || !bytes.Contains(answer.Body, head.Signature) {
		t.Errorf("a holder does not supply the latest head's signature: %v", err)
	}
	sync("at the latest head")
	c.Sleep(5 * time.Second)
	if _, err := ask(bare, kt.TreeHead{Size: head.Size}); err == nil || *api.AsError(err) != *protocol.ErrNeedsSignature {
		t.Errorf("without a past head's signature, got %v", err)
	}
	sync("at a past head")
}
