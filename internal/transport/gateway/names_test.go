package gateway

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
)

// accountRig returns a rig whose backend passes on the account that each request is charged to.
func accountRig(t *testing.T) (*rig, <-chan *admission.Account) {
	accounts := make(chan *admission.Account, 1)
	return newRig(t, 1<<30, func(ctx context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		accounts <- admission.TicketOf(ctx).Account()
		return api.Reply{Body: append(out, 0)}, nil
	}), accounts
}

func TestEdgesThatShareATokenKeepTheirOwnAccountsAcrossConnections(t *testing.T) {
	r, accounts := accountRig(t)
	edges, phones := r.minter.Edge(time.Hour, 0), r.minter.Lookup(time.Hour, 0)
	first := r.piped(false).transport
	second := r.piped(false).transport
	charged := func(edge api.Transport, token string) *admission.Account {
		r.transport = edge
		must(r.send(api.Request{Op: api.OpSearch, Token: token}))
		return <-accounts
	}
	own := charged(first, edges)
	if charged(second, edges) == own {
		t.Error("two edges have one account")
	}
	if charged(first, phones) != charged(second, phones) {
		t.Error("a phone's token is divided among the edges")
	}
	if api.Forget(first); charged(first, edges) != own {
		t.Error("an edge lost its account with its connection")
	}
}

func TestAnEdgeWithNoNameIsKnownByItsAddress(t *testing.T) {
	r, accounts := accountRig(t)
	edges := []byte(r.minter.Edge(time.Hour, 0))
	want := must(r.config.Verifier().Verify(edges, time.Now())).Account().Named("127.0.0.1")
	r.dialPipe(frame(hello, 0, []byte("search")), frame(request, 1, (&api.PipedRequest{Op: api.OpSearch, Token: edges}).Append(nil)))
	if <-accounts != want {
		t.Error("its search was charged to another account")
	}
}
