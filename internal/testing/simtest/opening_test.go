package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// openingOf returns the opening of a label's greatest version, as a verified search shows it.
func (c *cluster) openingOf(log, label string) kt.Opening {
	c.Sleep(3 * time.Second)
	search := kt.SearchRequest{Label: []byte(label)}
	reply, err := c.RoundTrip(ctx, log+"-a-1", &api.Request{Op: api.OpSearch, Body: search.Encode()})
	c.must(err)
	verifier, err := kt.NewVerifier(c.config(log), nil)
	c.must(err)
	found, err := verifier.Search(kt.Basis{Now: c.Now()}, search, reply.Body, false)
	c.must(err)
	return found.Opening
}

func firstUpdate(label string, nonce byte) kt.UpdateRequest {
	return kt.UpdateRequest{Label: []byte(label), Values: [][]byte{chain.Value{Bytes: []byte("key")}.Encode()}, Nonce: kt.Hash{nonce}}
}

func TestAnUpdatesReplySaysWhatBecameOfIt(t *testing.T) {
	c := start(t, 1, withLookups)
	expect := func(update kt.UpdateRequest, want api.Outcome) {
		t.Helper()
		for _, server := range []string{"old-lookup-1", "old-a-1"} {
			for _, thenSearch := range []bool{false, true} {
				reply, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpUpdate, Body: update.Encode(), Nonce: "header", ThenSearch: thenSearch})
				if c.must(err); reply.Outcome != want {
					t.Errorf("%s says %q, want %q (answered by a search: %v)", server, reply.Outcome, want, thenSearch)
				}
			}
		}
	}
	expect(firstUpdate("alice", 1), api.OutcomeSaved)
	expect(firstUpdate("alice", 2), api.OutcomeConflict) // although the bytes are the same
	expect(firstUpdate("bob", 0), api.OutcomeSaved)
	c.moveAll("old")
	late := firstUpdate("alice", 3)
	late.Greatest = kt.Some[kt.Version](0)
	expect(late, api.OutcomeMoved)
}

func TestAWriteKeepsItsOpeningInTheNextLog(t *testing.T) {
	for name, leave := range map[string]func(*rescue){
		"a move":     func(r *rescue) { r.moveAll("old") },
		"a recovery": func(r *rescue) { r.recover(r.job("new", r.kill("old"))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "first")
			update := firstUpdate("alice", 1)
			update.Greatest = kt.Some[kt.Version](0)
			r.need(second(r.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpUpdate, Body: update.Encode()})))
			want := update.Opening(r.config("old").Hash(), 0)
			if r.openingOf("old", "alice") != want {
				t.Fatal("the opening does not follow from the nonce")
			}
			if leave(r); r.openingOf("new", "alice") != want {
				t.Error("the copy has another opening")
			}
		})
	}
}

func TestARecoveryDoesNotKeepTheOpeningOfAnErasedValue(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "secret")
	erased, before := r.openingOf("old", "alice"), r.backUp("old")
	r.erase("alice")
	r.kill("old")
	r.recover(r.job("new", before))
	if r.openingOf("new", "alice") == erased {
		t.Error("the mark of the erasure has that opening")
	}
}
