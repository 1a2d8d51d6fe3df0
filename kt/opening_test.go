package kt_test

import (
	"bytes"
	"fmt"
	"testing"

	"keyferry.example/keyferry/kt"
)

// docs/specification.md has this example.
func TestAnOpeningFollowsFromTheNonce(t *testing.T) {
	all := func(b byte) kt.Hash { return kt.Hash(bytes.Repeat([]byte{b}, 32)) }
	sent := kt.UpdateRequest{Label: []byte("bea"), Greatest: kt.Some[kt.Version](5), Values: [][]byte{{0}, []byte("\x00key")}, Nonce: all(1)}
	got, err := kt.ParseUpdateRequest(sent.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if opening := fmt.Sprintf("%x", got.Opening(all(2), 1)); opening != "fd09df953bcbf7aa6022d0ad98404e7e" {
		t.Errorf("got %s", opening)
	}
	sent.Values = nil
	if _, err := kt.ParseUpdateRequest(sent.Encode()); err == nil {
		t.Error("a request with no value may have a nonce")
	}
}
