package chain

import (
	"bytes"
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestUserValueCannotPassForATombstone(t *testing.T) {
	tombstone := Value{Kind: KindTombstone, Tombstone: Tombstone{kt.Hash{1}, 7}}
	if got, err := ParseValue(tombstone.Encode()); err != nil || got.Tombstone != tombstone.Tombstone {
		t.Fatalf("got %+v, %v", got, err)
	}
	if got, err := ParseValue(Value{Bytes: tombstone.Encode()}.Encode()); err != nil || got.Kind != KindUser {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestReservedLabelsAreDistinct(t *testing.T) {
	seen := map[string]bool{}
	for _, topic := range Topics {
		for _, log := range []kt.Hash{{1}, {2}} {
			label := topic.Label(log)
			if !IsReserved(label) || IsReserved(label[1:]) || seen[string(label)] {
				t.Errorf("%q", label)
			}
			seen[string(label)] = true
		}
	}
}

// FuzzDecoders requires that whatever parses is the only encoding of its value.
func FuzzDecoders(f *testing.F) {
	for kind := range KindRecord + 2 {
		f.Add(Value{Kind: kind}.Encode())
	}
	successor, _ := Successor{[]byte("config"), []string{"https://a.example", ""}}.Encode()
	f.Add(successor)
	f.Add(EncodeFinal(kt.SignedRoot{TreeHead: kt.TreeHead{Size: 3, Signature: []byte("signature")}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		if v, err := ParseValue(in); err == nil && !bytes.Equal(v.Encode(), in) {
			t.Errorf("value %+v", v)
		}
		if head, err := ParseFinal(in); err == nil && !bytes.Equal(EncodeFinal(head), in) {
			t.Errorf("final head %+v", head)
		}
		if s, err := ParseSuccessor(in); err == nil {
			if out, err := s.Encode(); err != nil || !bytes.Equal(out, in) {
				t.Errorf("successor %+v: %v", s, err)
			}
		}
	})
}
