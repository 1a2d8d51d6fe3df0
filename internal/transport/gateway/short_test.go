package gateway

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/pipeline"
)

// proveFrom is a backend for searches and tops.
func proveFrom(log *kttest.Log) Backend {
	tops := kt.NewTopCache(8)
	return func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (reply api.Reply, err error) {
		search, _ := kt.ParseSearchRequest(q.Body)
		source, label := log.Readers(search.Label)
		switch prover := new(kt.Prover); {
		case q.Op == api.OpTop:
			reply.Body, err = prover.Top(out, source, must(kt.ParseTopRequest(q.Body)), tops)
		case q.Short:
			reply.Body, reply.Absent, err = prover.SearchShort(out, source, search, label, q.Tops)
			reply.Short = true
		default:
			reply.Body, reply.Absent, err = prover.Search(out, source, search, label)
		}
		return reply, err
	}
}

func TestAnswersShrinkAlikeWhateverOthersLookUp(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	for i := range 100 {
		log.Put(fmt.Append(nil, i), []byte("value"))
	}
	log.Advance(8, time.Second)
	r := newRig(t, 1<<30, proveFrom(log))
	search := func(label string) []byte {
		return must(r.send(api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()})).Body
	}
	source, label := log.Readers([]byte("7"))
	want, _, _ := new(kt.Prover).Search(nil, source, kt.SearchRequest{}, label)
	if !bytes.Equal(search("7"), want) {
		t.Error("over HTTP, the answer is not the draft's")
	}
	lengths := map[string]int{}
	for _, others := range []string{"7", "8", "nobody"} {
		var sent int
		transport := pipeline.New(pipeline.Options{
			Roots: r.credentials.Roots(), Timeout: time.Minute, Received: func(_ context.Context, bytes int) { sent = bytes },
		})
		defer transport.Close()
		r.transport = transport
		search(others)
		for whole := sent; sent == whole; { // until the frontier's one top has come
			search(others)
		}
		if !bytes.Equal(search("7"), want) || sent >= len(want) {
			t.Errorf("after searches for %s, the answer took %d bytes of %d, or is not the draft's", others, sent, len(want))
		}
		lengths[others] = sent
	}
	if lengths["7"] != lengths["8"] || lengths["7"] != lengths["nobody"] {
		t.Errorf("an answer's length tells what was looked up before: %v", lengths)
	}
}

func TestAnEdgeComesToCloseASealedLogInFewerBytes(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	for i := range 400 {
		if log.Put(fmt.Append(nil, i), []byte("value")); i >= 300 {
			log.Commit(10 * time.Minute)
		}
	}
	closing, tops := kt.OwnerCloseRequest{Label: []byte("7")}, kt.NewTopCache(8)
	source, label := log.Readers(closing.Label)
	source.Closing = true
	r := newRig(t, 1<<30, func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (reply api.Reply, err error) {
		if q.Op == api.OpTop && q.Closing {
			reply.Body, err = new(kt.Prover).Top(out, source, must(kt.ParseTopRequest(q.Body)), tops)
			return reply, err
		}
		reply.Body, reply.Short, err = new(kt.Prover).OwnerCloseShort(nil, source, closing, label, q.Landmarks)
		return api.Reply{Body: api.AppendShortBatch(out, nil, []api.BatchResult{{Reply: reply}}), Short: true}, err
	})
	want := api.AppendBatchResults(nil, []api.BatchResult{{Reply: api.Reply{Body: must(new(kt.Prover).OwnerClose(nil, source, closing, label))}}})
	var first, sent int
	batch := api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{{Op: api.OpOwnerClose}}), Received: func(bytes int) { sent = bytes }}
	r.piped(true)
	const mostAnswers = 20_000 // an edge fetches landmarks by the count of answers, however long those take
	for answers := 0; sent >= first*3/4; first = max(first, sent) {
		if answers++; !bytes.Equal(must(r.send(batch)).Body, want) || answers > mostAnswers {
			t.Fatalf("the answer is not the draft's, or still takes %d bytes of %d", sent, first)
		}
	}
}
