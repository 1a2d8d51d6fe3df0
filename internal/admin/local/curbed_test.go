package local_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestALimitedTokenGetsNoProofAboutAMadeUpReservedLabel(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	log, limited := r.Layout().Logs[0], r.Minter().Limited(token.Only()).Lookup(time.Hour, 0)
	for label, needed := range map[string]bool{
		string(chain.TopicSuccessor.Label(log.ID())):    true,
		string(chain.TopicDoubts.Label(log.ID())):       true,
		string(chain.TopicDoubts.Label(log.ID())) + "x": false,
		string(chain.TopicSuccessor.Label(kt.Hash{1})):  false,
		string(chain.Topic("invented").Label(log.ID())): false,
	} {
		for op, body := range map[api.Op][]byte{
			api.OpSearch:    kt.SearchRequest{Label: []byte(label)}.Encode(),
			api.OpOwnerInit: kt.OwnerInitRequest{Label: []byte(label)}.Encode(),
		} {
			_, err := r.ClientOptions().Transport.RoundTrip(r.Context(), log.Replicas()[0].URL(), &api.Request{Op: op, Body: body, Token: limited})
			if needed && err != nil || !needed && !api.Is(err, api.Forbidden) {
				t.Errorf("%s of %q gave %v", op, label, err)
			}
		}
	}
}
