package chain

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// noticeMagic starts a notice, and so separates what a recovery key signs from anything else.
const noticeMagic = "keyferry notice 1\n"

// hybridMagic goes before the content of a notice that has a hybrid key's signature. It is not signed.
const hybridMagic = "keyferry notice 2\n"

// MaxRecoveryKeys bounds the keys of an app, and the signatures on a notice.
const MaxRecoveryKeys = 32

// ErrNotice reports bytes that are not a notice.
var ErrNotice = errors.New("not a recovery notice of version 1 or 2")

// Notice sends phones from logs that cannot go on to one that was filled from them.
type Notice struct {
	// Number is greater than that of any earlier notice of the directory.
	Number uint64
	// Stolen says that a signing key is in other hands.
	Stolen bool
	// Diverged says that the successor already held other values for some labels than their logs end with.
	Diverged bool
	// Ends lists every log before the successor, oldest first.
	Ends      []End
	Successor Successor
	// FilledBy is a size of the successor that holds every copy.
	FilledBy kt.Size
	// Signatures cover all of the above. They are valid only if RecoveryKeys.Verify says so.
	Signatures []Signature
}

// End is the last head of a log that can be trusted. Its size is zero if nothing of the log survives.
type End struct {
	Log  kt.Hash
	Size kt.Size
	Root kt.Hash
}

// Signature is one recovery key's approval of a notice.
type Signature struct {
	Key   ed25519.PublicKey // or a hybrid key, as in RecoveryKeys
	Value []byte
}

func isHybrid(key []byte) bool { return len(key) == kt.HybridKeySize }

// Hybrid reports whether the signature is that of a hybrid key.
func (s Signature) Hybrid() bool { return isHybrid(s.Key) }

// Approves reports whether the signature is its key's, over a notice's Content.
func (s Signature) Approves(content []byte) bool {
	if s.Hybrid() {
		key := kt.Configuration{Suite: kt.Ed25519MLDSA44, SignatureKey: s.Key}
		return key.VerifyEndorsement(content, s.Value) == nil
	}
	return len(s.Key) == ed25519.PublicKeySize && ed25519.Verify(s.Key, content, s.Value)
}

// Classical returns the notice without the signatures of hybrid keys. Every release can read that.
func (n *Notice) Classical() *Notice {
	classical := *n
	classical.Signatures = slices.DeleteFunc(slices.Clone(n.Signatures), Signature.Hybrid)
	return &classical
}

// End returns where the notice says that a log ends.
func (n *Notice) End(log kt.Hash) (End, bool) {
	i := slices.IndexFunc(n.Ends, func(e End) bool { return e.Log == log })
	if i < 0 {
		return End{}, false
	}
	return n.Ends[i], true
}

// Content returns what the keys sign. It fails if a list or a field is too long.
func (n *Notice) Content() ([]byte, error) {
	successor, err := n.Successor.Encode()
	if err != nil {
		return nil, err
	}
	b := cryptobyte.NewBuilder([]byte(noticeMagic))
	b.AddUint64(n.Number)
	b.AddUint8(n.flags())
	b.AddUint64(uint64(n.FilledBy))
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
		for _, end := range n.Ends {
			b.AddBytes(end.Log[:])
			b.AddUint64(uint64(end.Size))
			b.AddBytes(end.Root[:])
		}
	})
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(successor) })
	return b.Bytes()
}

const (
	flagStolen = 1 << iota
	flagDiverged
)

func (n *Notice) flags() (flags uint8) {
	if n.Stolen {
		flags |= flagStolen
	}
	if n.Diverged {
		flags |= flagDiverged
	}
	return flags
}

// Says reports whether two notices differ at most in their signatures.
func (n *Notice) Says(other *Notice) bool {
	own, err := n.Content()
	theirs, _ := other.Content() // nil if it fails
	return err == nil && bytes.Equal(own, theirs)
}

// Encode returns the content and then the signatures. It uses version 2 only if one of them is hybrid.
func (n *Notice) Encode() ([]byte, error) {
	encoded, err := n.Content()
	hybrid := slices.ContainsFunc(n.Signatures, Signature.Hybrid)
	if hybrid {
		encoded = append([]byte(hybridMagic), encoded...)
	}
	for _, s := range n.Signatures {
		if hybrid {
			encoded = binary.BigEndian.AppendUint16(encoded, uint16(s.suite()))
		}
		encoded = slices.Concat(encoded, s.Key, s.Value)
	}
	return encoded, err
}

func (s Signature) suite() kt.Suite {
	if s.Hybrid() {
		return kt.Ed25519MLDSA44
	}
	return kt.Ed25519
}

// read reads a signature, which begins with its suite if it is in a notice of version 2.
func (s *Signature) read(in *cryptobyte.String, hybrid bool) bool {
	suite, keySize := kt.Ed25519, ed25519.PublicKeySize
	if hybrid && !in.ReadUint16((*uint16)(&suite)) {
		return false
	}
	if suite == kt.Ed25519MLDSA44 {
		keySize = kt.HybridKeySize
	}
	return in.ReadBytes((*[]byte)(&s.Key), keySize) && s.suite() == suite && in.ReadBytes(&s.Value, suite.SignatureSize())
}

// ParseNotice is the inverse of Notice.Encode. It checks no signature.
func ParseNotice(encoded []byte) (*Notice, error) {
	rest, hybrid := bytes.CutPrefix(bytes.Clone(encoded), []byte(hybridMagic))
	rest, marked := bytes.CutPrefix(rest, []byte(noticeMagic))
	var (
		n               Notice
		flags           uint8
		ends, successor cryptobyte.String
		err             error
	)
	in := cryptobyte.String(rest)
	whole := in.ReadUint64(&n.Number) && in.ReadUint8(&flags) && in.ReadUint64((*uint64)(&n.FilledBy)) &&
		in.ReadUint16LengthPrefixed(&ends) && in.ReadUint16LengthPrefixed(&successor)
	for whole && !ends.Empty() {
		var end End
		whole = ends.CopyBytes(end.Log[:]) && ends.ReadUint64((*uint64)(&end.Size)) && ends.CopyBytes(end.Root[:])
		n.Ends = append(n.Ends, end)
	}
	for whole && !in.Empty() {
		var s Signature
		whole = s.read(&in, hybrid)
		n.Signatures = append(n.Signatures, s)
	}
	whole = whole && hybrid == slices.ContainsFunc(n.Signatures, Signature.Hybrid)
	n.Stolen, n.Diverged = flags&flagStolen != 0, flags&flagDiverged != 0
	n.Successor, err = ParseSuccessor(successor)
	if !marked || !whole || err != nil || flags != n.flags() || n.Number == 0 || len(n.Ends) == 0 || len(n.Signatures) > MaxRecoveryKeys {
		return nil, ErrNotice
	}
	return &n, nil
}

// Sign adds a key's signature, in place of any that it has given before.
func (n *Notice) Sign(key ed25519.PrivateKey) error {
	return n.sign(key.Public().(ed25519.PublicKey), func(content []byte) []byte { return ed25519.Sign(key, content) })
}

// SignHybrid is Sign for a key of the suite kt.Ed25519MLDSA44.
func (n *Notice) SignHybrid(key *kt.SigningKey) error {
	if !isHybrid(key.Public()) {
		return errors.New("that is not a hybrid key")
	}
	return n.sign(key.Public(), key.Endorse)
}

func (n *Notice) sign(public ed25519.PublicKey, sign func(content []byte) []byte) error {
	content, err := n.Content()
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(n.Signatures), func(s Signature) bool { return s.Key.Equal(public) })
	if len(others) >= MaxRecoveryKeys {
		return fmt.Errorf("a notice holds at most %d signatures", MaxRecoveryKeys)
	}
	n.Signatures = append(others, Signature{public, sign(content)})
	return nil
}

// RecoveryKeys are the offline keys of which a threshold can send every phone to another log.
// The zero value accepts no notice.
type RecoveryKeys struct {
	Threshold int `json:"threshold"`
	// Keys are all Ed25519 keys, or all of the suite kt.Ed25519MLDSA44. Their length tells which.
	Keys []ed25519.PublicKey `json:"keys"`
}

// Hybrid reports whether keys that pass Check are hybrid.
func (k RecoveryKeys) Hybrid() bool { return len(k.Keys) > 0 && isHybrid(k.Keys[0]) }

// Check refuses keys that could never meet their threshold, or in which one key would count twice.
func (k RecoveryKeys) Check() error {
	if k.Threshold < 1 || k.Threshold > len(k.Keys) || len(k.Keys) > MaxRecoveryKeys {
		return fmt.Errorf("a threshold of %d among %d recovery keys: it must be from 1 to the number of keys, which is at most %d",
			k.Threshold, len(k.Keys), MaxRecoveryKeys)
	}
	for i, key := range k.Keys {
		if len(key) != ed25519.PublicKeySize && !isHybrid(key) {
			return fmt.Errorf("recovery key %d has %d bytes, not %d or %d", i+1, len(key), ed25519.PublicKeySize, kt.HybridKeySize)
		}
		if isHybrid(key) != k.Hybrid() { // or breaking Ed25519 would lower the threshold
			return fmt.Errorf("only one of recovery keys 1 and %d is hybrid: all must be, or none", i+1)
		}
		if slices.ContainsFunc(k.Keys[:i], func(earlier ed25519.PublicKey) bool { return key.Equal(earlier) }) {
			return fmt.Errorf("recovery key %d is listed twice", i+1)
		}
	}
	return nil
}

// Verify succeeds if a threshold of different keys have signed the notice.
func (k RecoveryKeys) Verify(n *Notice) error {
	content, err := n.Content()
	if err := errors.Join(err, k.Check()); err != nil {
		return err
	}
	signers := 0
	for _, key := range k.Keys {
		if slices.ContainsFunc(n.Signatures, func(s Signature) bool { return key.Equal(s.Key) && s.Approves(content) }) {
			signers++
		}
	}
	if signers < k.Threshold {
		return fmt.Errorf("the notice has %d of the %d signatures that it needs", signers, k.Threshold)
	}
	return nil
}
