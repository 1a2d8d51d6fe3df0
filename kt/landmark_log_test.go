package kt_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"keyferry.example/keyferry/kt"
)

// closeWithLandmarks has a receiver fetch some of the landmarks that one answer names, and returns the answer that it then gets.
func closeWithLandmarks(t *testing.T, source *kt.Source, q kt.OwnerCloseRequest, label kt.LabelReader, list func([]*kt.Top) kt.HeldTops,
	fetches func() bool,
) (response []byte, tops []*kt.Top) {
	prover, cache := new(kt.Prover), kt.NewTopCache(4)
	response, _, _ = prover.OwnerCloseShort(nil, source, q, label, list(nil)) // the second call fails alike
	for _, name := range kt.LandmarkNames(nil, response) {
		if fetches() {
			top := must(kt.ParseTop(must(prover.Top(nil, source, kt.TopRequest{Name: name}, cache))))
			if tops = append(tops, top); top.Name() != name {
				t.Fatal("a landmark has another's top")
			}
		}
	}
	response, short, err := prover.OwnerCloseShort(nil, source, q, label, list(tops))
	if err != nil || !short {
		t.Fatalf("%+v has no short answer: %v", q, err)
	}
	return response, tops
}

func TestALinkedClosingExpandsToTheDraftsBytes(t *testing.T) {
	r, log := rand.New(rand.NewPCG(5, 6)), newLog()
	var linkedBytes, unlinkedBytes int
	for log.Size() < 700 {
		for range 1 + r.IntN(60) {
			grow(r, log, 300)
		}
		q := kt.OwnerCloseRequest{Label: fmt.Append(nil, r.IntN(400)), Last: log.Size() - kt.Size(r.IntN(2)*r.IntN(int(log.Size())))}
		source, label := log.Readers(q.Label)
		source.Closing = true
		plain := must(new(kt.Prover).OwnerClose(nil, source, q, label))
		all, some := func() bool { return true }, func() bool { return r.IntN(2) == 0 }
		unlinked, _ := closeWithLandmarks(t, source, q, label, kt.ListTops, all)
		for i, fetches := range []func() bool{all, some} {
			linked, tops := closeWithLandmarks(t, source, q, label, kt.ListLandmarks, fetches)
			if got, err := kt.ExpandSearch(linked, tops, len(plain)); err != nil || !bytes.Equal(got, plain) {
				t.Fatalf("at size %d, %+v expanded to other bytes: %v", log.Size(), q, err)
			}
			if i == 0 {
				linkedBytes, unlinkedBytes = linkedBytes+len(linked), unlinkedBytes+len(unlinked)
			}
			for range 200 { // the runs are at the end
				spoilt := bytes.Clone(linked)
				spoilt[len(spoilt)-1-r.IntN(min(len(spoilt), 100))] = byte(r.IntN(1 + r.IntN(256)))
				if out, err := kt.ExpandSearch(spoilt, tops, len(plain)); len(out) > len(plain) || err != nil && !errors.Is(err, kt.ErrMalformed) {
					t.Fatalf("a spoilt answer gave %d bytes, and %v", len(out), err)
				}
			}
		}
	}
	if t.Logf("%d bytes of %d", linkedBytes, unlinkedBytes); linkedBytes > unlinkedBytes*9/10 {
		t.Error("the links saved little")
	}
}
