package gateway

import (
	"bytes"
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/pipeline"
)

func TestAPipelineCarriesAHybridSignatureOnceForEachHead(t *testing.T) {
	log := kttest.New(kt.Ed25519MLDSA44, 1, time.Hour)
	log.Put([]byte("alice"), []byte("value"))
	r, sent := newRig(t, 1<<30, proveFrom(log)), 0
	transport := pipeline.New(pipeline.Options{
		Roots: r.credentials.Roots(), Timeout: time.Minute, Received: func(_ context.Context, bytes int) { sent = bytes },
	})
	defer transport.Close()
	r.transport = transport
	for range 12 {
		log.Commit(time.Second)
		q := kt.SearchRequest{Label: []byte("alice")}.Encode()
		want, _, _ := log.Answer("search", q, false)
		for i := range 3 {
			got := must(r.send(api.Request{Op: api.OpSearch, Body: q})).Body
			if !bytes.Equal(got, want) || (sent > kt.MaxSignatureSize) != (i == 0) {
				t.Fatalf("search %d at size %d took %d bytes, or is not the draft's", i, log.Size(), sent)
			}
		}
	}
}

func TestAPhoneCanReportAHybridHead(t *testing.T) {
	report := api.EncodeReport(kttest.New(kt.Ed25519MLDSA44, 1, time.Hour).Commit(time.Second))
	for _, r := range []*rig{newRig(t, 1<<30, mirror), newRig(t, 1<<30, mirror).piped(true)} {
		if _, err := r.send(api.Request{Op: api.OpReport, Body: report}); err != nil {
			t.Error(err)
		}
		if _, err := r.send(api.Request{Op: api.OpHead, Body: report}); !api.Is(err, api.TooLarge) {
			t.Errorf("another request with no token may be as long: %v", err)
		}
	}
}
