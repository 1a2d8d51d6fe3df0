package arena

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestStringsComeBackAndTakeLittleMore(t *testing.T) {
	const total = 3 << 20
	var (
		a       Arena
		strings = map[Ref][]byte{}
		random  = rand.NewChaCha8([32]byte{})
	)
	for put := 0; put < total; {
		s := make([]byte, 1+random.Uint64()%2000)
		if len(strings)%1000 == 999 {
			s = make([]byte, fullBlock+1)
		}
		random.Read(s)
		strings[a.Put(s)], put = s, put+len(s)
	}
	for ref, s := range strings {
		if !bytes.HasPrefix(a.From(ref), s) {
			t.Fatalf("a string of %d bytes has changed", len(s))
		}
	}
	if a.Bytes() < total || a.Bytes() > total+total/10 {
		t.Errorf("it holds %d bytes for %d", a.Bytes(), total)
	}
}
