package route

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestTheLackOfAnAuditorsWordIsNotRemembered(t *testing.T) {
	for _, replayed := range []bool{false, true} {
		x := &request{Router: new(Router), items: make([]item, 1)}
		x.question.At.Size = 7
		body := kt.OwnerCloseRequest{Label: chain.TopicSuccessor.Label(kt.Hash{}), Replayed: replayed}.Encode()
		if err := x.items[0].Parse(&api.Request{Op: api.OpOwnerClose, Body: body}, nil, &x.Placement); err != nil {
			t.Fatal(err)
		}
		x.items[0].err = api.Errorf(api.NotFound, "none")
		if x.remember([]int{0}); x.recall(0) == replayed {
			t.Errorf("with Replayed %v, whether the refusal was kept is %[1]v", replayed)
		}
	}
}
