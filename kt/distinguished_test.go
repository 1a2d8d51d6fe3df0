package kt_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestNextDistinguishedIsExact(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	verifier, err := kt.NewVerifier(log.Config, nil)
	if err != nil {
		t.Fatal(err)
	}
	viewOf := func(l *kttest.Log) *kt.View {
		response, _, _ := l.Answer("head", kt.HeadRequest{}.Encode(), false)
		view, err := verifier.Head(kt.Basis{AnyAge: true}, response)
		if err != nil {
			t.Fatal(err)
		}
		return view
	}
	for range 70 {
		log.Commit(7 * time.Minute)
		now := verifier.RightmostDistinguished(viewOf(log))
		size, at := verifier.NextDistinguished(viewOf(log))
		padded, waited := log.Fork(), log.Fork()
		padded.Advance(int(size-log.Size())-1, 0)
		if verifier.RightmostDistinguished(viewOf(padded)) != now {
			t.Fatalf("from size %d, one came before size %d", log.Size(), size)
		}
		if padded.Commit(0); verifier.RightmostDistinguished(viewOf(padded)).Value != size.Last() {
			t.Fatalf("from size %d, none came at size %d", log.Size(), size)
		}
		if waited.Commit(time.UnixMilli(int64(at)).Sub(log.Now())); verifier.RightmostDistinguished(viewOf(waited)) == now {
			t.Fatalf("from size %d, none came by the time given", log.Size())
		}
	}
}
