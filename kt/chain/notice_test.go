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

func hybridKey(n byte) *kt.SigningKey { return kt.NewSigningKey(kt.Ed25519MLDSA44, [32]byte{n}) }

func TestOneNoticeServesAppsWithEitherKindOfKey(t *testing.T) {
	notice, hybrid := signedBy(t, 1), RecoveryKeys{Threshold: 2, Keys: []ed25519.PublicKey{hybridKey(1).Public(), hybridKey(2).Public()}}
	before, _ := notice.Encode()
	for n := range byte(2) {
		if hybrid.Verify(notice) == nil {
			t.Errorf("%d of 2 hybrid signatures were enough", n)
		}
		if err := notice.SignHybrid(hybridKey(n + 1)); err != nil {
			t.Fatal(err)
		}
	}
	encoded, _ := notice.Encode()
	parsed, err := ParseNotice(encoded)
	if err != nil || !reflect.DeepEqual(parsed, notice) || hybrid.Verify(parsed) != nil || trusting(1, 1).Verify(parsed) != nil {
		t.Fatalf("the notice does not come back whole: %v", err)
	}
	if classical, _ := notice.Classical().Encode(); !bytes.Equal(classical, before) {
		t.Error("without its hybrid signatures, the notice is not the one of version 1")
	}
	for _, half := range []int{0, ed25519.SignatureSize} {
		parsed.Signatures[1].Value[half]++
		if hybrid.Verify(parsed) == nil {
			t.Errorf("a signature with a wrong byte at %d counts", half)
		}
		parsed.Signatures[1].Value[half]--
	}
	if _, err := ParseNotice(encoded[:len(encoded)-1]); err == nil {
		t.Error("a notice that is cut short parses")
	}
	if hybrid.Keys = append(hybrid.Keys, trusting(1, 1).Keys...); hybrid.Check() == nil {
		t.Error("an app may mix the kinds of key")
	}
}
