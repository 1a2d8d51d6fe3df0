package api

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// shortBatch returns one answer in both forms. It has searches that rely on a top, a plain result and a refusal.
func shortBatch(t testing.TB) (short, plain []byte) {
	log, prover := kttest.New(kt.Ed25519, 1, time.Hour), new(kt.Prover)
	for i := range 20 {
		log.Put(fmt.Append(nil, i), []byte("value"))
	}
	log.Advance(3, time.Second)
	source, _ := log.Readers(nil)
	q := kt.TopRequest{Name: kt.TopNamesAt(source.Log, log.Size())[0], TopShape: kt.TopShape{Depth: 2}}
	encoded, _ := prover.Top(nil, source, q, kt.NewTopCache(2))
	top, err := kt.ParseTop(encoded)
	if err != nil {
		t.Fatal(err)
	}
	results := []BatchResult{{Reply: Reply{Body: []byte("head"), Sealed: true}}, {Err: Errorf(Moved, "gone")}}
	plain = AppendBatchResults(nil, results)
	for _, name := range []string{"3", "nobody"} {
		_, label := log.Readers([]byte(name))
		body, absent, _ := prover.Search(nil, source, kt.SearchRequest{}, label)
		plain = AppendBatchResult(plain, BatchResult{Reply: Reply{Body: body, Absent: absent}})
		body, _, _ = prover.SearchShort(nil, source, kt.SearchRequest{}, label, kt.ListTops([]*kt.Top{top}))
		results = append(results, BatchResult{Reply: Reply{Body: body, Absent: absent, Short: true}})
	}
	return AppendShortBatch(nil, [][]byte{encoded}, results), plain
}

func TestShortBatchExpandsToThePlainAnswer(t *testing.T) {
	short, plain := shortBatch(t)
	var reply Reply
	err := reply.Decode(OpBatch, ShortEncoding, short)
	if got := reply.Body; !bytes.Equal(got, plain) {
		t.Errorf("got other bytes: %v", err)
	}
}

func FuzzShortBatch(f *testing.F) {
	short, _ := shortBatch(f)
	body, _ := Expand(short, MaxReply)
	f.Add(body)
	f.Fuzz(func(t *testing.T, in []byte) {
		const limit = 8 << 10
		if out, _ := expandBatch(nil, AppendCompact(nil, in), limit, nil, new([]kt.TopName)); len(out) > limit+len(in) {
			t.Errorf("%d bytes became %d", len(in), len(out))
		}
	})
}
