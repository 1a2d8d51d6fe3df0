package relay_test

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/testing/knownbug"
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

func TestAnEdgeThatRelearnsDropsALaterRevisionAndItsKeys(t *testing.T) {
	w := start(t)
	own, thiefs := w.revision, &token.Pass{Token: "thief's", Signer: "thief"}
	w.revision, w.keys = 1000, tokenkey.Set{Revision: 2000, Keys: []tokenkey.ID{"thief"}}
	w.Sleep(2 * time.Second)
	if _, err := w.search("alice", thiefs); err != nil {
		t.Fatal(err)
	}
	if err := w.Relearn(func() error { w.revision, w.keys = own, tokenkey.Set{}; return nil }); err != nil {
		t.Fatal(err)
	}
	for range 2000 {
		if w.Sleep(time.Millisecond); !w.Ready() {
			t.Fatal("the edge stopped being ready")
		}
	}
	if _, err := w.search("alice", phone); err != nil || w.Cluster().Revision != own {
		t.Errorf("at revision %d, a phone got %v", w.Cluster().Revision, err)
	}
	if _, err := w.search("alice", thiefs); !errors.Is(err, tokenkey.ErrDropped) {
		t.Errorf("the thief got %v", err)
	}
}

func TestAnEdgeThatCannotRelearnSoonRelaysToNoEarlierServer(t *testing.T) {
	w := start(t)
	if err := w.Relearn(func() error { w.delays["https://old-0"] = time.Hour; return nil }); err != nil { // its only live seed
		t.Fatal(err)
	}
	w.Sleep(11 * time.Second)
	if calls, _, err := w.ask(searchFor("alice"), phone); len(calls) > 0 || !errors.Is(err, relay.ErrNoRoutes) || w.Ready() {
		t.Errorf("the edge made %d calls, gave %v, or is ready", len(calls), err)
	}
}

// `rotate token-key drop` exits with 0 as soon as every server has dropped the key.
func TestAnEdgeHonoursNoKeyThatEveryServerHasDropped(t *testing.T) {
	const symptom = "the edge vouched for the dropped key"
	knownbug.Expect(t, symptom)
	w := start(t)
	w.keys = tokenkey.Set{Revision: 101, Keys: []tokenkey.ID{"kept"}}
	if calls, _, _ := w.ask(searchFor("alice"), &token.Pass{Token: "thief's", Signer: "leaked"}); len(calls) > 0 && calls[0].Token == "edge's" {
		t.Error(symptom)
	}
}
