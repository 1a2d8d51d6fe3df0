package kt

import (
	"crypto/sha256"
	"fmt"

	"keyferry.example/keyferry/kt/vrf"
)

// Suite is a cipher suite: a signature scheme and a VRF.
type Suite uint16

// The cipher suites of section 17.1.
const (
	P256    Suite = 1
	Ed25519 Suite = 2
)

// Ed25519MLDSA44 signs with both Ed25519 and ML-DSA-44, and has the VRF of Ed25519.
// Its number is for private use, and docs/specification.md specifies it.
const Ed25519MLDSA44 Suite = 0xF001

// MaxSignatureSize is the length of the longest signature of any suite.
const MaxSignatureSize = hybridSignatureSize

// SuiteNames lists the suites, for messages to users.
const SuiteNames = "p256, ed25519 or ed25519-mldsa44"

// primitives is everything that differs between suites, but for private keys. Phones link all that it names.
type primitives struct {
	name          string
	proofSize     int
	signatureSize int
	parseVRF      func(public []byte) (vrf.PublicKey, error)
	parseChecker  func(public []byte) (signatureChecker, error)
}

var suites = map[Suite]*primitives{
	P256:           {"p256", vrf.P256ProofSize, curveSignatureSize, vrf.ParseP256, parseP256Checker},
	Ed25519:        {"ed25519", vrf.Ed25519ProofSize, curveSignatureSize, vrf.ParseEd25519, parseEd25519Checker},
	Ed25519MLDSA44: {"ed25519-mldsa44", vrf.Ed25519ProofSize, hybridSignatureSize, vrf.ParseEd25519, parseHybridChecker},
}

// parseSuite returns the suite with the given name.
func parseSuite(name string) (Suite, error) {
	for s, p := range suites {
		if p.name == name {
			return s, nil
		}
	}
	return 0, fmt.Errorf("kt: unknown suite %q: use %s", name, SuiteNames)
}

// Valid reports whether s is a known suite. Keys and sizes exist only for those.
func (s Suite) Valid() bool { return suites[s] != nil }

// ProofSize returns the length of the suite's VRF proofs.
func (s Suite) ProofSize() int { return suites[s].proofSize }

// SignatureSize returns the length of the suite's signatures.
func (s Suite) SignatureSize() int { return suites[s].signatureSize }

func (s Suite) String() string {
	if !s.Valid() {
		return fmt.Sprintf("suite %#04x", uint16(s))
	}
	return suites[s].name
}

// MarshalText implements encoding.TextMarshaler.
func (s Suite) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Suite) UnmarshalText(text []byte) (err error) {
	*s, err = parseSuite(string(text))
	return err
}

// fromSeed makes a key from the first of seed, its hash, the hash of that and so on that is a valid
// scalar. One P-256 seed in 2^32 needs hashing.
func fromSeed[Key any](seed [32]byte, newKey func(scalar [32]byte) (Key, error)) Key {
	for ; ; seed = sha256.Sum256(seed[:]) {
		if key, err := newKey(seed); err == nil {
			return key
		}
	}
}
