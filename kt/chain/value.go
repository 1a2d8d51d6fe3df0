// Package chain defines what links one log to the next: the envelope around every stored value,
// and the reserved labels through which a log describes itself. It does no I/O.
package chain

import (
	"encoding/binary"
	"errors"

	"keyferry.example/keyferry/kt"
)

// Kind is the first byte of every stored value. The log accepts only KindUser from users,
// so no user's bytes can pass for a tombstone.
type Kind uint8

// The kinds of stored value.
const (
	KindUser      Kind = 0 // the rest is the user's bytes
	KindTombstone Kind = 1 // the label lives in the next log
	KindErased    Kind = 2 // the operator erased the earlier versions
	KindRecord    Kind = 3 // the rest is the record under a reserved label
)

// ErrEnvelope reports a stored value that is not a well-formed envelope.
var ErrEnvelope = errors.New("malformed value envelope")

// Tombstone is the last version of a label in a log that it has left.
type Tombstone struct {
	// Successor is the hash of the next log's configuration.
	Successor kt.Hash
	// CopiedBy is a size of the next log that holds the label's last value as version 0.
	// It is zero if the label had no value to copy.
	CopiedBy kt.Size
}

// Value is an opened envelope.
type Value struct {
	Kind      Kind
	Bytes     []byte    // for KindUser and KindRecord
	Tombstone Tombstone // for KindTombstone
}

// Encode returns the bytes that the log commits to.
func (v Value) Encode() []byte {
	out := append(make([]byte, 0, 1+len(v.Bytes)), byte(v.Kind))
	if v.Kind == KindTombstone {
		out = append(out, v.Tombstone.Successor[:]...)
		return binary.BigEndian.AppendUint64(out, uint64(v.Tombstone.CopiedBy))
	}
	return append(out, v.Bytes...)
}

// ParseValue opens an envelope. The result shares memory with stored.
func ParseValue(stored []byte) (Value, error) {
	if len(stored) == 0 {
		return Value{}, ErrEnvelope
	}
	const hashSize = len(kt.Hash{})
	switch kind, rest := Kind(stored[0]), stored[1:]; {
	case kind == KindUser, kind == KindRecord:
		return Value{Kind: kind, Bytes: rest}, nil
	case kind == KindErased && len(rest) == 0:
		return Value{Kind: kind}, nil
	case kind == KindTombstone && len(rest) == hashSize+8:
		copiedBy := kt.Size(binary.BigEndian.Uint64(rest[hashSize:]))
		return Value{Kind: kind, Tombstone: Tombstone{kt.Hash(rest), copiedBy}}, nil
	}
	return Value{}, ErrEnvelope
}

// IsTombstone reports whether a stored value is a tombstone.
func IsTombstone(stored []byte) bool {
	value, err := ParseValue(stored)
	return err == nil && value.Kind == KindTombstone
}
