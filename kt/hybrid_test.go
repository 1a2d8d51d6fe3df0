package kt_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"filippo.io/mldsa"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func hybridConfig(key []byte) *kt.Configuration {
	return &kt.Configuration{
		Suite: kt.Ed25519MLDSA44, SignatureKey: key, VRFKey: kt.NewVRFKey(kt.Ed25519MLDSA44, [32]byte{2}).Public(),
		MaxAhead: time.Minute, MaxBehind: time.Hour, Window: 7 * 24 * time.Hour,
	}
}

func TestAHybridSignatureNeedsBothHalves(t *testing.T) {
	key := kt.NewSigningKey(kt.Ed25519MLDSA44, [32]byte{1})
	config := hybridConfig(key.Public())
	config.Auditor = &kt.Auditing{Key: key.Public()}
	for name, use := range map[string]struct {
		sign   func(root kt.Hash) []byte
		verify func(kt.SignedRoot) error
	}{
		"head": {func(root kt.Hash) []byte { return key.Sign(config, 7, root).Signature }, config.VerifyHead},
		"audit": {
			func(root kt.Hash) []byte { return key.SignAudit(config, 5, 7, root).Signature },
			func(h kt.SignedRoot) error {
				return config.VerifyAuditorHead(kt.AuditorHead{Timestamp: 5, SignedRoot: h})
			},
		},
		"replay": {
			func(root kt.Hash) []byte { return key.SignReplay(config, 7, root).Signature },
			func(h kt.SignedRoot) error { return config.VerifyReplay(key.Public(), h) },
		},
		"endorsement": {
			func(root kt.Hash) []byte { return key.Endorse(root[:]) },
			func(h kt.SignedRoot) error { return config.VerifyEndorsement(h.Root[:], h.Signature) },
		},
	} {
		const split = ed25519.SignatureSize
		good, other := use.sign(kt.Hash{1}), use.sign(kt.Hash{2})
		for how, signature := range map[string][]byte{
			"whole":                      good,
			"with another Ed25519 half":  slices.Concat(other[:split], good[split:]),
			"with another ML-DSA half":   slices.Concat(good[:split], other[split:]),
			"with only the Ed25519 half": good[:split],
			"with only the ML-DSA half":  good[split:],
			"with a byte more":           append(slices.Clone(good), 0),
			"empty":                      nil,
		} {
			err := use.verify(kt.SignedRoot{TreeHead: kt.TreeHead{Size: 7, Signature: signature}, Root: kt.Hash{1}})
			if (err == nil) != (how == "whole") {
				t.Errorf("%s, %s: got %v", name, how, err)
			}
		}
	}
}

func TestNeitherHalfOfAHybridSignatureServesElsewhere(t *testing.T) {
	classical, message := ed25519.NewKeyFromSeed(make([]byte, 32)), []byte("message")
	public, signed := classical.Public().(ed25519.PublicKey), []byte("keyferry endorsement 1\nmessage")
	sign := func(half *kt.PostQuantumHalf, key ed25519.PrivateKey) []byte {
		return half.Complete(signed, ed25519.Sign(key, half.ClassicalMessage(signed)))
	}
	half := kt.NewPostQuantumHalf(public, [32]byte{1})
	signature := sign(half, classical)
	check(t, hybridConfig(half.Public()).VerifyEndorsement(message, signature))

	if (&kt.Configuration{Suite: kt.Ed25519, SignatureKey: public}).VerifyEndorsement(message, signature[:64]) == nil {
		t.Error("the Ed25519 half is a signature in the suite ed25519")
	}
	quantum := must(mldsa.NewPublicKey(mldsa.MLDSA44(), half.Public()[32:]))
	if mldsa.Verify(quantum, signed, signature[64:], nil) == nil || mldsa.Verify(quantum, half.ClassicalMessage(signed), signature[64:], nil) == nil {
		t.Error("the ML-DSA half is a plain signature")
	}
	thief := kt.NewPostQuantumHalf(public, [32]byte{2})
	if hybridConfig(thief.Public()).VerifyEndorsement(message, thief.Complete(signed, signature[:64])) == nil {
		t.Error("the Ed25519 half serves beside another ML-DSA key")
	}
	another := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	thief = kt.NewPostQuantumHalf(another.Public().(ed25519.PublicKey), [32]byte{1})
	if hybridConfig(thief.Public()).VerifyEndorsement(message, slices.Concat(sign(thief, another)[:64], signature[64:])) == nil {
		t.Error("the ML-DSA half serves beside another Ed25519 key")
	}
	if bytes.HasPrefix(kt.NewSigningKey(kt.Ed25519MLDSA44, [32]byte{1}).Public(), kt.NewSigningKey(kt.Ed25519, [32]byte{1}).Public()) {
		t.Error("one seed gives one Ed25519 key in two suites")
	}
}

func TestLongSignaturesAreFoundInEveryFormOfResponse(t *testing.T) {
	for _, suite := range []kt.Suite{kt.Ed25519, kt.Ed25519MLDSA44} {
		log := kttest.New(suite, 1, window)
		log.Put(alice, []byte("value"))
		log.Advance(9, time.Second)
		source, label := log.Readers(alice)
		audit, word := closingKey(log).SignAudit(log.Config, 0, 3, kt.Hash{}), closingKey(log).SignReplay(log.Config, 9, kt.Hash{}).Signature
		source.Auditor, source.Replay, source.Closing = &audit, word, true
		held, closing := kt.HeldTops(make([]byte, 10)), kt.OwnerCloseRequest{Label: alice, Replayed: true}
		expect := func(name string, response []byte, short bool, err error, want ...[]byte) {
			check(t, err)
			var got [][]byte
			for _, offset := range kt.LongSignatures(nil, response, short) {
				got = append(got, response[offset:][:kt.MaxSignatureSize])
			}
			if suite == kt.Ed25519 {
				want = nil
			}
			if !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("%v, %s: found %d signatures, want these %d", suite, name, len(got), len(want))
			}
		}
		p := new(kt.Prover)
		response, _, err := p.Search(nil, source, kt.SearchRequest{}, label)
		expect("search", response, false, err, source.Head.Signature, audit.Signature)
		response, _, err = p.Search(nil, source, kt.SearchRequest{Last: 9}, label)
		expect("search at the same head", response, false, err)
		response, _, err = p.SearchShort(nil, source, kt.SearchRequest{}, label, held)
		expect("short search", response, true, err, source.Head.Signature, audit.Signature)
		response, err = p.OwnerClose(nil, source, closing, label)
		expect("closing", response, false, err, word, source.Head.Signature, audit.Signature)
		response, short, err := p.OwnerCloseShort(nil, source, closing, label, held)
		expect("short closing", response, short, err, word, source.Head.Signature, audit.Signature)
	}
}

func BenchmarkHeads(b *testing.B) {
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519, kt.Ed25519MLDSA44} {
		log := kttest.New(suite, 1, window)
		head := log.Commit(time.Second)
		b.Run(suite.String()+"/sign", func(b *testing.B) {
			for root := head.Root; b.Loop(); root = sha256.Sum256(root[:]) { // the time of ML-DSA depends on the message
				log.SigningKey().Sign(log.Config, 1, root)
			}
		})
		b.Run(suite.String()+"/verify", func(b *testing.B) {
			for b.Loop() {
				check(b, log.Config.VerifyHead(head))
			}
		})
	}
}
