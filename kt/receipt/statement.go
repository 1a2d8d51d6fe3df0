// Package receipt is the paperwork of retiring a log: devices' closing statements, the frozen list
// of cohorts, the receipt, and the checks that anyone can make of them. It opens no file or
// connection. The formats are specified in docs/specification.md.
package receipt

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// ErrInvalid is wrapped by every error that reports malformed or untrue input.
var ErrInvalid = errors.New("does not verify")

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// DeviceKey is the Ed25519 public key by which a roster knows a device.
type DeviceKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// KeyOf returns the public half of a device's key.
func KeyOf(key ed25519.PrivateKey) DeviceKey { return DeviceKey(key.Public().(ed25519.PublicKey)) }

// String returns the key in base64, as a line of a roster has it.
func (k DeviceKey) String() string { return base64.StdEncoding.EncodeToString(k[:]) }

// Usable reports whether k is a point of the curve, and not one of the few for which anybody can sign.
func (k DeviceKey) Usable() bool {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	return err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
}

// Statement is a device's word that it has closed a sealed log's history, up to the head it names.
type Statement struct {
	Log       kt.Hash // of the log's configuration
	Size      kt.Size
	Root      kt.Hash
	Device    DeviceKey
	Signature Signature
}

const statementContext = "keyferry closing statement v1\x00"

// Sign returns a device's statement about a log's final head.
func Sign(key ed25519.PrivateKey, log kt.Hash, final kt.SignedRoot) Statement {
	s := Statement{Log: log, Size: final.Size, Root: final.Root, Device: KeyOf(key)}
	s.Signature = Signature(ed25519.Sign(key, s.appendClaim([]byte(statementContext))))
	return s
}

// Genuine reports whether the device that s names signed it.
func (s Statement) Genuine() bool {
	return s.Device.Usable() && ed25519.Verify(s.Device[:], s.appendClaim([]byte(statementContext)), s.Signature[:])
}

func (s Statement) appendClaim(out []byte) []byte {
	return slices.Concat(out, s.Log[:], binary.BigEndian.AppendUint64(nil, uint64(s.Size)), s.Root[:], s.Device[:])
}

// Encode returns the statement's bytes.
func (s Statement) Encode() []byte { return append(s.appendClaim(nil), s.Signature[:]...) }

// ParseStatement is the inverse of Encode. It does not check the signature.
func ParseStatement(encoded []byte) (s Statement, err error) {
	in := cryptobyte.String(encoded)
	if !in.CopyBytes(s.Log[:]) || !in.ReadUint64((*uint64)(&s.Size)) || !in.CopyBytes(s.Root[:]) ||
		!in.CopyBytes(s.Device[:]) || !in.CopyBytes(s.Signature[:]) || !in.Empty() {
		return Statement{}, invalid("malformed statement")
	}
	return s, nil
}
