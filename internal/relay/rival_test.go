package relay_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/token"
)

func TestAnEdgeVouchesForNoKeyThatARivalRevisionDrops(t *testing.T) {
	w, leaked := start(t), &token.Pass{Token: "thief's", Signer: "leaked"}
	w.keys = tokenkey.Set{Revision: 100, Keys: []tokenkey.ID{"kept"}}
	w.Sleep(relay.Lease + time.Second)
	if calls, _, _ := w.ask(searchFor("alice"), leaked); calls[0].Token != leaked.Token {
		t.Error("the edge vouched for the dropped key")
	}
}

func TestAnEdgeLeavesALimitedTokensReservedLabelsToTheServers(t *testing.T) {
	w, limited := start(t), &token.Pass{Token: "limited", Signer: "kept", Lookups: token.Only()}
	if calls, _, _ := w.ask(searchFor("\xffkeyferry/made-up"), limited); calls[0].Token != limited.Token {
		t.Error("the edge asked with its own token")
	}
}
