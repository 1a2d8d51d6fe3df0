package kt

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"math/big"
)

const curveSignatureSize = 64

// SigningKey signs tree heads. It is safe for concurrent use.
type SigningKey struct {
	public []byte
	sign   func(message []byte) []byte
}

// NewSigningKey derives a key of a valid suite from any seed.
func NewSigningKey(suite Suite, seed [32]byte) *SigningKey {
	// This is apart from suites so that an app, which only verifies, links no signing.
	signers := map[Suite]func([32]byte) *SigningKey{P256: newP256Signer, Ed25519: newEd25519Signer, Ed25519MLDSA44: newHybridSigner}
	return signers[suite](seed)
}

// Public returns the key as a Configuration holds it.
func (k *SigningKey) Public() []byte { return bytes.Clone(k.public) }

// Sign signs a tree head. The same arguments always give the same bytes.
func (k *SigningKey) Sign(config *Configuration, size Size, root Hash) SignedRoot {
	return SignedRoot{TreeHead{size, k.sign(config.treeHeadTBS(size, root))}, root}
}

// VerifyHead checks that the log signed head.
func (c *Configuration) VerifyHead(head SignedRoot) error {
	return c.verify(c.treeHeadTBS(head.Size, head.Root), head.Signature, "wrong tree head signature")
}

// endorsementMagic keeps an endorsement apart from a tree head, which starts with a suite's number.
const endorsementMagic = "keyferry endorsement 1\n"

// Endorse signs something other than a tree head. The same message always gives the same bytes.
func (k *SigningKey) Endorse(message []byte) []byte {
	return k.sign(append([]byte(endorsementMagic), message...))
}

// VerifyEndorsement checks that the log's key endorsed a message.
func (c *Configuration) VerifyEndorsement(message, signature []byte) error {
	return c.verify(append([]byte(endorsementMagic), message...), signature, "wrong endorsement")
}

func (c *Configuration) verify(message, signature []byte, otherwise string) error {
	valid, err := c.signatureChecker()
	if err != nil {
		return err
	}
	if !valid(message, signature) {
		return badProof(otherwise)
	}
	return nil
}

func (c *Configuration) treeHeadTBS(size Size, root Hash) []byte {
	return append(binary.BigEndian.AppendUint64(c.Encode(), uint64(size)), root[:]...)
}

// signatureChecker is a public key. It is given only signatures of its suite's length, unless it comes from parseSized.
type signatureChecker func(message, signature []byte) bool

func (c *Configuration) signatureChecker() (signatureChecker, error) {
	return parseKey(c.Suite, "signature", func(p *primitives) (signatureChecker, error) {
		return p.parseSized(c.SignatureKey)
	})
}

// parseSized returns a checker that refuses a signature of the wrong length.
func (p *primitives) parseSized(public []byte) (signatureChecker, error) {
	valid, err := p.parseChecker(public)
	return func(message, signature []byte) bool {
		return len(signature) == p.signatureSize && valid(message, signature)
	}, err
}

func newEd25519Signer(seed [32]byte) *SigningKey {
	key := ed25519.NewKeyFromSeed(seed[:])
	return &SigningKey{key[ed25519.SeedSize:], func(message []byte) []byte { return ed25519.Sign(key, message) }}
}

func parseEd25519Checker(public []byte) (signatureChecker, error) {
	if len(public) != ed25519.PublicKeySize {
		return nil, errors.New("wrong length")
	}
	return func(message, signature []byte) bool { return ed25519.Verify(public, message, signature) }, nil
}

func newP256Signer(seed [32]byte) *SigningKey {
	return fromSeed(seed, func(scalar [32]byte) (*SigningKey, error) {
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
		if err != nil {
			return nil, err
		}
		public, err := key.PublicKey.Bytes()
		return &SigningKey{public, func(message []byte) []byte { return signP256(key, message) }}, err
	})
}

func signP256(key *ecdsa.PrivateKey, message []byte) []byte {
	digest := sha256.Sum256(message)
	der, err := key.Sign(nil, digest[:], crypto.SHA256) // no randomness selects RFC 6979
	var parsed struct{ R, S *big.Int }
	if err == nil {
		_, err = asn1.Unmarshal(der, &parsed)
	}
	if err != nil {
		panic("kt: signing with a valid key: " + err.Error())
	}
	signature := make([]byte, curveSignatureSize)
	parsed.R.FillBytes(signature[:curveSignatureSize/2])
	parsed.S.FillBytes(signature[curveSignatureSize/2:])
	return signature
}

func parseP256Checker(public []byte) (signatureChecker, error) {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), public)
	if err != nil {
		return nil, err
	}
	return func(message, signature []byte) bool {
		digest := sha256.Sum256(message)
		r, s := signature[:curveSignatureSize/2], signature[curveSignatureSize/2:]
		return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(r), new(big.Int).SetBytes(s))
	}, nil
}
