package kt

import (
	"crypto/sha256"
	"fmt"

	"keyferry.example/keyferry/kt/vrf"
)

// Suite is a cipher suite: a signature scheme and a VRF on one curve.
type Suite uint16

// The cipher suites of section 17.1.
const (
	P256    Suite = 1
	Ed25519 Suite = 2
)

// primitives is everything that differs between suites, but for private keys. Phones link all that it names.
type primitives struct {
	name         string
	proofSize    int
	parseVRF     func(public []byte) (vrf.PublicKey, error)
	parseChecker func(public []byte) (signatureChecker, error)
}

var suites = [...]*primitives{
	P256:    {"p256", vrf.P256ProofSize, vrf.ParseP256, parseP256Checker},
	Ed25519: {"ed25519", vrf.Ed25519ProofSize, vrf.ParseEd25519, parseEd25519Checker},
}

// parseSuite returns the suite with the given name, "p256" or "ed25519".
func parseSuite(name string) (Suite, error) {
	for s, p := range suites {
		if p != nil && p.name == name {
			return Suite(s), nil
		}
	}
	return 0, fmt.Errorf("kt: unknown suite %q: use p256 or ed25519", name)
}

// Valid reports whether s is a known suite. Keys and sizes exist only for those.
func (s Suite) Valid() bool { return int(s) < len(suites) && suites[s] != nil }

// ProofSize returns the length of the suite's VRF proofs.
func (s Suite) ProofSize() int { return suites[s].proofSize }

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
