package recent

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// messages are made of a few hashes, of which some share a slot, and the one of zeros.
func message(r *rand.Rand) (m []byte, runs []Run) {
	for range r.IntN(6) {
		m = append(m, "between"[:r.IntN(8)]...)
		from := len(m)
		for range r.IntN(11) {
			c := cell{0: byte(r.IntN(4) * 85)}
			c[4+r.IntN(2)*27] = byte(r.IntN(2) * r.IntN(2))
			m = append(m, c[:]...)
		}
		m = append(m, "odd"[:r.IntN(4)]...)
		runs = append(runs, Run{from, len(m)})
	}
	return m, runs
}

func TestMessagesArriveWholeThoughTheSenderForgets(t *testing.T) {
	r, sender, receiver := rand.New(rand.NewPCG(1, 1)), NewTable(), NewTable()
	var plain, sent int
	for i := range 5000 {
		if r.IntN(100) == 0 {
			sender = NewTable()
		}
		m, runs := message(r)
		packed := sender.Pack([]byte("x"), m, runs)[1:]
		if got, err := receiver.Unpack(packed, len(m)); err != nil || !bytes.Equal(got, m) {
			t.Fatalf("message %d arrived as %x, not %x: %v", i, got, m, err)
		}
		plain, sent = plain+len(m), sent+len(packed)
	}
	if sent > plain*3/4 {
		t.Errorf("%d bytes took %d", plain, sent)
	}
}

// This is the example in docs/edge.md.
func TestPackedBytesAreAsDocumented(t *testing.T) {
	hash := bytes.Repeat([]byte{0xab}, cellSize)
	m := bytes.Join([][]byte{{0}, hash, hash, {7}}, nil)
	want := bytes.Join([][]byte{{0x42, 1, 0, 2, 0x0c}, hash, {0x03, 0x03, 1, 7, 0}}, nil)
	if got := NewTable().Pack(nil, m, []Run{{1, 65}}); !bytes.Equal(got, want) {
		t.Errorf("got %x", got)
	}
}

func TestCutOrOversizedMessagesAreRefused(t *testing.T) {
	r, receiver := rand.New(rand.NewPCG(2, 2)), NewTable()
	for range 20 {
		m, runs := message(r)
		packed := NewTable().Pack(nil, m, runs)
		for n := range packed {
			if _, err := receiver.Unpack(packed[:n], len(m)); err == nil {
				t.Fatalf("%d bytes of %x passed", n, packed)
			}
		}
		if _, err := receiver.Unpack(packed, len(m)-1); err == nil && len(m) > 0 {
			t.Fatal("a message passed its limit")
		}
	}
}

func FuzzUnpack(f *testing.F) {
	table := NewTable()
	m, runs := message(rand.New(rand.NewPCG(3, 3)))
	f.Add(table.Pack(nil, m, runs))
	f.Fuzz(func(t *testing.T, in []byte) {
		if got, _ := table.Unpack(in, 1<<16); cap(got) > min(1<<16, 16*len(in)) {
			t.Errorf("%d bytes took %d", len(in), cap(got))
		}
	})
}
