package relay_test

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/kt"
)

func TestOnlyASoundComparisonAtTheFinalHeadIsKeptAndOnlyForALease(t *testing.T) {
	w := start(t)
	comparison := &api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()}
	expect := func(when string, calls ...int) {
		t.Helper()
		for _, want := range calls {
			w.Sleep(100 * time.Millisecond)
			sound, _ := w.serve("old", comparison)
			made, got, err := w.ask(comparison, nil)
			if err != nil || len(made) != want || want == 0 && !bytes.Equal(got.Body, sound.Body) {
				t.Fatalf("%s the edge made %d calls and not %d, replayed other bytes than a server's, or gave %v", when, len(made), want, err)
			}
		}
	}
	expect("in a live log", 1, 1)
	w.seal()
	w.damaging = layout.URLs(w.Layout.Log("old").Lookups)
	expect("with damaged answers", 1, 1)
	w.damaging = nil
	expect("with sound answers", 1, 0, 0)
	later := *comparison
	later.MinSize = w.logs["old"].Size() + 1
	if made, _, _ := w.ask(&later, nil); len(made) == 0 {
		t.Error("the edge itself answered a request for a head past the seal")
	}
	w.Sleep(relay.Lease)
	expect("after a lease", 1, 0)
	w.logs["old"].Commit(time.Second) // the log signs a head past its seal
	w.Sleep(relay.Lease)
	expect("with another head", 1, 1)
}
