package chain

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"

	"keyferry.example/keyferry/kt"
)

func recoveryKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

func trusting(threshold int, keys ...byte) RecoveryKeys {
	trusted := RecoveryKeys{Threshold: threshold}
	for _, n := range keys {
		trusted.Keys = append(trusted.Keys, recoveryKey(n).Public().(ed25519.PublicKey))
	}
	return trusted
}

func signedBy(t *testing.T, keys ...byte) *Notice {
	n := &Notice{
		Number: 2, Stolen: true, FilledBy: 9, Ends: []End{{kt.Hash{1}, 7, kt.Hash{2}}, {Log: kt.Hash{3}}},
		Successor: Successor{Configuration: []byte("configuration"), URLs: []string{"https://a.example"}},
	}
	for _, key := range keys {
		if err := n.Sign(recoveryKey(key)); err != nil {
			t.Fatal(err)
		}
	}
	return n
}

func TestANoticeNeedsAThresholdOfDifferentKeys(t *testing.T) {
	repeated := signedBy(t, 1)
	repeated.Signatures = append(repeated.Signatures, repeated.Signatures[0])
	for name, c := range map[string]struct {
		keys   RecoveryKeys
		notice *Notice
		valid  bool
	}{
		"two of three":          {trusting(2, 1, 2, 3), signedBy(t, 3, 1), true},
		"and a stranger":        {trusting(2, 1, 2, 3), signedBy(t, 9, 3, 1), true},
		"one of three":          {trusting(2, 1, 2, 3), signedBy(t, 2), false},
		"one and a stranger":    {trusting(2, 1, 2, 3), signedBy(t, 2, 9), false},
		"one signature twice":   {trusting(2, 1, 2, 3), repeated, false},
		"one key listed twice":  {trusting(2, 1, 1), signedBy(t, 1), false},
		"a threshold of zero":   {trusting(0, 1), signedBy(t), false},
		"an app that has none":  {RecoveryKeys{}, signedBy(t, 1), false},
		"a key that is too odd": {RecoveryKeys{1, []ed25519.PublicKey{{1}}}, signedBy(t, 1), false},
	} {
		if err := c.keys.Verify(c.notice); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoByteOfANoticeCanChange(t *testing.T) {
	keys, notice := trusting(2, 1, 2), signedBy(t, 1, 2)
	encoded, _ := notice.Encode()
	if parsed, err := ParseNotice(encoded); err != nil || !reflect.DeepEqual(parsed, notice) {
		t.Fatalf("parsed %+v: %v", parsed, err)
	}
	for i := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[i] ^= 2
		for _, damaged := range [][]byte{flipped, encoded[:i]} {
			if parsed, err := ParseNotice(damaged); err == nil && keys.Verify(parsed) == nil {
				t.Fatalf("damage at byte %d passed", i)
			}
		}
	}
}
