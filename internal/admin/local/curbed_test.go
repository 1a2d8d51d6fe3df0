package local_test

import (
	"bytes"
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

func TestATokenThatGuessesCommitmentsIsSoonToldNothing(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	label, server := r.users(1)[0], r.Layout().Logs[0].Replicas()[0].URL()
	guesses := make([]api.Request, 100)
	for i := range guesses {
		body := kt.ContactMonitorRequest{Label: label, Entries: []kt.MapEntry{{}}, Seen: kt.Hash{1, byte(i)}, Ticket: kt.Ticket{1}}.Encode()
		if guesses[i] = (api.Request{Op: api.OpContactMonitor, Body: body}); i%2 == 1 {
			guesses[i] = api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: label, Seen: kt.Hash{1, byte(i)}, Ticket: kt.Ticket{1}}.Encode()}
		}
	}
	ask := func(request api.Request, with string) (*api.Reply, error) {
		request.Token = with
		return r.ClientOptions().Transport.RoundTrip(r.Context(), server, &request)
	}
	guesser := r.Minter().Limited(token.Only()).Lookup(time.Hour, 0)
	reply, err := ask(api.Request{Op: api.OpBatch, Body: api.EncodeBatch(guesses)}, guesser)
	r.must(err)
	results, err := api.ParseBatchResults(reply.Body)
	r.must(err)
	for i, result := range results {
		if told := result.Err.Code == api.Forbidden; told != (i < 16) || !told && result.Err.Code != api.RateLimited {
			t.Fatalf("guess %d gave %v", i, result.Err)
		}
	}
	if _, err := ask(guesses[0], guesser); !api.Is(err, api.RateLimited) {
		t.Errorf("a later guess gave %v", err)
	}
	if _, err := ask(guesses[0], r.Minter().Limited(token.Only([]byte("another"))).Lookup(time.Hour, 0)); !api.Is(err, api.Forbidden) {
		t.Errorf("another token's first guess gave %v", err)
	}
}

// A proof of absence can show such a commitment to a token that never looked its label up.
func TestABareCommitmentDoesNotConfirmAnUnlistedLabel(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	label, server, value := r.users(1)[0], r.Layout().Logs[0].Replicas()[0].URL(), []byte("\x00key")
	found := must(r.ClientOptions().Transport.RoundTrip(r.Context(), server, &api.Request{
		Op: api.OpSearch, Body: kt.SearchRequest{Label: label}.Encode(), Token: r.Minter().Lookup(time.Hour, 0), MinSize: r.update().Size,
	}))
	before, _, _ := bytes.Cut(found.Body, append([]byte{0, 0, 0, byte(len(value))}, value...))
	guess := kt.ContactMonitorRequest{Label: label, Entries: []kt.MapEntry{{}}, Seen: kt.Commit(kt.Opening(before[len(before)-len(kt.Opening{}):]), label, 0, value)}
	shown := must(must(kt.NewVerifier(r.Layout().Logs[0].Config(), nil)).Search(kt.Basis{AnyAge: true}, kt.SearchRequest{Label: label}, found.Body, false))
	minter := r.Minter().Limited(token.Only())
	for _, guess.Ticket = range []kt.Ticket{{}, {1}, kt.TicketOf(shown.Opening[:]), shown.Ticket} { // the third would work only until the key changes
		request := &api.Request{Op: api.OpContactMonitor, Body: guess.Encode(), Token: minter.Lookup(time.Hour, 0)}
		if _, err := r.ClientOptions().Transport.RoundTrip(r.Context(), server, request); api.Is(err, api.Forbidden) == (guess.Ticket == shown.Ticket) {
			t.Errorf("the ticket %x gave %v", guess.Ticket, err)
		}
	}
}
