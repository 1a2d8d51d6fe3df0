package chain

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// reservedPrefix starts with a byte that is not valid UTF-8, so no text label collides with it.
const reservedPrefix = "\xffkeyferry/"

// Topic names what a reserved label says about a log. A reserved label has exactly one version.
type Topic string

// The topics, each with the log that first holds it and the record inside.
const (
	TopicSuccessor Topic = "successor" // in the log itself: a Successor
	TopicSealed    Topic = "sealed"    // in the log's final entry: the successor's configuration hash
	TopicFinal     Topic = "final"     // in the successor: the log's final head, see EncodeFinal
	TopicEnrolment Topic = "enrolment" // in the newest log: the frozen list of cohorts
	TopicReceipt   Topic = "receipt"   // in the newest log: the retirement receipt
	TopicLost      Topic = "lost"      // in the newest log: the operator's word that the log goes without retiring
	TopicRecovery  Topic = "recovery"  // in the log itself, if a Notice sent phones to it: that notice
)

// Topics lists every topic.
var Topics = []Topic{TopicSuccessor, TopicSealed, TopicFinal, TopicEnrolment, TopicReceipt, TopicLost, TopicRecovery}

// Label returns the reserved label for this topic about the log with the given configuration hash.
func (t Topic) Label(log kt.Hash) []byte {
	return append([]byte(reservedPrefix+string(t)+"/"), log[:]...)
}

// ParseLabel is the inverse of Topic.Label. The topic is empty for any other label.
func ParseLabel(label []byte) (topic Topic, log kt.Hash) {
	rest, reserved := bytes.CutPrefix(label, []byte(reservedPrefix))
	name, hash, _ := bytes.Cut(rest, []byte("/"))
	if !reserved || len(hash) != len(log) {
		return "", log
	}
	return Topic(name), kt.Hash(hash)
}

// IsReserved reports whether only the operator may write a label.
func IsReserved(label []byte) bool { return bytes.HasPrefix(label, []byte(reservedPrefix)) }

// ErrRecord reports a malformed record under a reserved label.
var ErrRecord = errors.New("malformed reserved record")

// Successor introduces the next log.
type Successor struct {
	Configuration []byte   // in the draft's encoding
	URLs          []string // where it answered when it was introduced
}

// LongestWindow returns the longest monitoring window that a phone accepts in the logs after the one
// that it trusts. A longer one would let a forgery wait that long for an entry that its owner checks.
func LongestWindow(trusted *kt.Configuration) time.Duration {
	return max(trusted.Window, 30*24*time.Hour)
}

// Encode returns the record's bytes. It fails if a field is longer than 65,535.
func (s Successor) Encode() ([]byte, error) {
	var b cryptobyte.Builder
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(s.Configuration) })
	for _, url := range s.URLs {
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(url)) })
	}
	return b.Bytes()
}

// ParseSuccessor is the inverse of Successor.Encode.
func ParseSuccessor(record []byte) (Successor, error) {
	in := cryptobyte.String(record)
	var field cryptobyte.String
	if !in.ReadUint16LengthPrefixed(&field) {
		return Successor{}, ErrRecord
	}
	s := Successor{Configuration: field}
	for !in.Empty() {
		if !in.ReadUint16LengthPrefixed(&field) {
			return Successor{}, ErrRecord
		}
		s.URLs = append(s.URLs, string(field))
	}
	return s, nil
}

// EncodeFinal returns the record of a sealed log's final head.
func EncodeFinal(head kt.SignedRoot) []byte {
	var b cryptobyte.Builder
	b.AddUint64(uint64(head.Size))
	b.AddBytes(head.Root[:])
	b.AddBytes(head.Signature)
	return b.BytesOrPanic()
}

// ParseFinal is the inverse of EncodeFinal. It does not check the signature.
func ParseFinal(record []byte) (kt.SignedRoot, error) {
	in := cryptobyte.String(record)
	var head kt.SignedRoot
	if !in.ReadUint64((*uint64)(&head.Size)) || !in.CopyBytes(head.Root[:]) || in.Empty() {
		return kt.SignedRoot{}, ErrRecord
	}
	head.Signature = in
	return head, nil
}

// Same reports whether two records of the topic say the same. A log may have signed its final head twice,
// so records of that are compared by size and root.
func (t Topic) Same(a, b []byte) bool {
	if t != TopicFinal {
		return bytes.Equal(a, b)
	}
	one, errOne := ParseFinal(a)
	other, errOther := ParseFinal(b)
	return errOne == nil && errOther == nil && one.Size == other.Size && one.Root == other.Root
}
