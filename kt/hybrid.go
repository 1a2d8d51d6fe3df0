package kt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"filippo.io/mldsa"
)

// A hybrid key is an Ed25519 key and then an ML-DSA-44 key, and its signature is one of each, in that order.
// Both halves sign hybridLabel, the hash of the whole key and the message. Neither half is therefore a
// signature of the message itself, or of use beside another key's other half.
const (
	hybridLabel         = "keyferry ed25519-mldsa44\n"
	hybridSignatureSize = ed25519.SignatureSize + mldsa.MLDSA44SignatureSize
)

// HybridKeySize is the length of a public key of the suite Ed25519MLDSA44.
const HybridKeySize = ed25519.PublicKeySize + mldsa.MLDSA44PublicKeySize

var hybridContext = &mldsa.Options{Context: hybridLabel}

func hybridMessage(public, message []byte) []byte {
	key := sha256.Sum256(public)
	return slices.Concat([]byte(hybridLabel), key[:], message)
}

// halfSeed derives the seed of one half, so that a seed which is also used in another suite gives unrelated keys.
func halfSeed(half string, seed [32]byte) []byte {
	derived := sha256.Sum256(append([]byte(hybridLabel+half), seed[:]...))
	return derived[:]
}

// PostQuantumHalf is the ML-DSA half of a hybrid key, whose Ed25519 half may be held elsewhere.
// It is safe for concurrent use.
type PostQuantumHalf struct {
	public []byte
	key    *mldsa.PrivateKey
}

// NewPostQuantumHalf derives the half from any seed, and pairs it with an Ed25519 key.
func NewPostQuantumHalf(classical ed25519.PublicKey, seed [32]byte) *PostQuantumHalf {
	key, err := mldsa.NewPrivateKey(mldsa.MLDSA44(), halfSeed("mldsa44", seed))
	if err != nil {
		panic("kt: deriving a key from a seed of the right length: " + err.Error())
	}
	return &PostQuantumHalf{slices.Concat(classical, key.PublicKey().Bytes()), key}
}

// Public returns the whole hybrid key, as a Configuration holds it.
func (h *PostQuantumHalf) Public() []byte { return slices.Clone(h.public) }

// ClassicalMessage returns what the Ed25519 half must sign for a hybrid signature of message.
func (h *PostQuantumHalf) ClassicalMessage(message []byte) []byte {
	return hybridMessage(h.public, message)
}

// Complete returns the hybrid signature of message, given the Ed25519 signature of its ClassicalMessage.
// The same arguments always give the same bytes.
func (h *PostQuantumHalf) Complete(message, classical []byte) []byte {
	signature, err := h.key.SignDeterministic(h.ClassicalMessage(message), hybridContext)
	if err != nil {
		panic("kt: signing with a valid key: " + err.Error())
	}
	return slices.Concat(classical, signature)
}

func newHybridSigner(seed [32]byte) *SigningKey {
	classical := ed25519.NewKeyFromSeed(halfSeed("ed25519", seed))
	half := NewPostQuantumHalf(classical.Public().(ed25519.PublicKey), seed)
	return &SigningKey{half.public, func(message []byte) []byte {
		return half.Complete(message, ed25519.Sign(classical, half.ClassicalMessage(message)))
	}}
}

// parseHybridChecker leaves the ML-DSA key to be expanded for each signature. All bytes of the right length are
// a key, and a phone parses a configuration more often than it meets a new head.
func parseHybridChecker(public []byte) (signatureChecker, error) {
	if len(public) != HybridKeySize {
		return nil, errors.New("wrong length")
	}
	return func(message, signature []byte) bool {
		signed := hybridMessage(public, message)
		if !ed25519.Verify(public[:ed25519.PublicKeySize], signed, signature[:ed25519.SignatureSize]) {
			return false
		}
		key, err := mldsa.NewPublicKey(mldsa.MLDSA44(), public[ed25519.PublicKeySize:])
		return err == nil && mldsa.Verify(key, signed, signature[ed25519.SignatureSize:], hybridContext) == nil
	}, nil
}
