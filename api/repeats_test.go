package api

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestRepeatsRestoreEveryAnswer(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	draw := func(length int) []byte {
		b := make([]byte, length)
		source.Read(b)
		return b
	}
	var (
		sender, receiver Repeats
		known            Signatures
		all              [][]byte
		spared           int
	)
	for i := range 3000 {
		if i%10 == 0 {
			all = append(all, draw(kt.MaxSignatureSize))
		}
		lead, body := append(AppendGrant(nil, random.IntN(2)), flagShort), draw(random.IntN(40))
		for range random.IntN(4) { // some have left the slots, and some come twice
			signature := all[max(len(all)-1-random.IntN(12), 0)]
			known.name(signature)
			body = slices.Concat(body, signature, draw(random.IntN(3)))
		}
		want := slices.Concat(lead, body)
		lead, body = sender.Omit(lead, body, known.Held())
		restored := receiver.Restore(slices.Concat(lead, body))
		omitted, got := CutNotes(restored)
		if !bytes.Equal(got, want) || len(restored)-omitted != len(lead)+len(body) {
			t.Fatalf("answer %d was not restored, or its length as sent is wrong", i)
		}
		spared += omitted
	}
	if spared < 2000*kt.MaxSignatureSize {
		t.Errorf("only %d of about 4,500 signatures were left out", spared/kt.MaxSignatureSize)
	}
}

func TestMalformedNotesGiveNoReply(t *testing.T) {
	long := make([]byte, kt.MaxSignatureSize+1)
	for name, answer := range map[string][]byte{
		"an empty slot":         {repeatMark, 1, 0, 1, 0},
		"no such slot":          append([]byte{keepMark, heldSignatures, 0, 1}, long...),
		"an offset past all":    {repeatMark, 0, 0, 2, 0},
		"a short signature":     append([]byte{keepMark, 0, 0, 2}, long...),
		"offsets that overlap":  {repeatMark, 0, 0, 1, repeatMark, 0, 0, 1, 0},
		"a note that is cut":    {repeatMark, 0, 0},
		"more notes than slots": append(bytes.Repeat([]byte{repeatMark, 0, 0, 0}, heldSignatures+1), 0),
	} {
		var r Repeats
		r.Restore(append([]byte{keepMark, 0, 0, 1}, long...))
		_, rest := CutNotes(r.Restore(answer))
		if _, err := ParsePipedReply(rest, HeldSignatures{}); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
