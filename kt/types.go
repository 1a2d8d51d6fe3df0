// Package kt implements the IETF Key Transparency protocol
// (draft-ietf-keytrans-protocol-06) in contact-monitoring and third-party auditing modes. It does no I/O.
package kt

// Hash is a SHA-256 output. Both cipher suites use SHA-256.
type Hash [32]byte

// SearchKey is the VRF output that places one version of a label in the prefix tree.
type SearchKey [32]byte

// Bit returns the branch, 0 or 1, that a search for k takes at a node of the given depth.
func (k *SearchKey) Bit(depth int) int { return int(k[depth/8]>>(7-depth%8)) & 1 }

// Opening is the randomness that hides a value inside its commitment.
type Opening [16]byte

// Position is the index of a log entry.
type Position uint64

// Size is a number of log entries.
type Size uint64

// Last returns the position of the rightmost entry in a log of this size, which must not be zero.
func (s Size) Last() Position { return Position(s - 1) }

// Size returns the size of the log whose rightmost entry is p.
func (p Position) Size() Size { return Size(p + 1) }

// Version counts the values of a label from zero.
type Version uint32

// Timestamp is a time in milliseconds since the Unix epoch.
type Timestamp uint64

// LogEntry is a leaf of the log tree.
type LogEntry struct {
	Timestamp  Timestamp
	PrefixRoot Hash
}

// Leaf is a leaf of the prefix tree.
type Leaf struct {
	Key        SearchKey
	Commitment Hash
}

// TreeHead is a log's signature over its root at one size.
type TreeHead struct {
	Size      Size
	Signature []byte
}

// SignedRoot is a tree head with the root that it signs, so it can be checked on its own.
type SignedRoot struct {
	TreeHead
	Root Hash
}

// Step is the VRF's evaluation of one version of a label.
type Step struct {
	Version Version
	Key     SearchKey
	Proof   []byte
}
