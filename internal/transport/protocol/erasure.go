package protocol

import (
	"bytes"
	"encoding/binary"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Calls by which an operator erases. Any replica answers them for itself.
var (
	// HashLabels returns the keyed hashes by which the replica's log knows some labels.
	HashLabels = rpc.Method[Labels, Erasures]{Name: "hash-labels"}
	// ConfirmErasures succeeds once the replica will never again serve a value that was erased by
	// the head of the given size or, if its log is sealed, by a record made before the call.
	ConfirmErasures = rpc.Method[kt.Size, rpc.None]{Name: "confirm-erasures"}
)

// Erasures names labels of a sealed log that are to keep no value but their tombstones.
//
// A sealed log takes no entry, so they are records in the first log after it that is still
// running. Each such log numbers its records about the sealed one from zero, without a gap.
type Erasures []epoch.LabelHash

// MaxErasures bounds the labels in one record, which must fit in a value.
const MaxErasures = 2048

const erasuresVersion = 1

// Code implements wire.Message.
func (e *Erasures) Code(c *wire.Codec) {
	version := uint8(erasuresVersion)
	wire.Uint(c, &version)
	c.Require(version == erasuresVersion)
	wire.Slice(c, (*[]epoch.LabelHash)(e), func(hash *epoch.LabelHash, c *wire.Codec) { c.Fixed(hash[:]) })
	c.Require(len(*e) <= MaxErasures)
}

// Record returns the value under which a later log keeps them.
func (e *Erasures) Record() []byte {
	return chain.Value{Kind: chain.KindRecord, Bytes: wire.Append(nil, e)}.Encode()
}

// MissedErasures stands among those records for erasures that were made while the sealed log had no replica to name their labels.
// If it comes back it can never know them. No release parses this as Erasures, so each then shows no past value.
var MissedErasures = []byte{0}

// MissedErasuresRecord returns the value under which a later log keeps that.
func MissedErasuresRecord() []byte {
	return chain.Value{Kind: chain.KindRecord, Bytes: MissedErasures}.Encode()
}

// TopicFilling is a log's record that a recovery has begun to fill it, and from which heads. It is not among
// chain.Topics: it concerns no phone, and a seal does not carry it on.
const TopicFilling chain.Topic = "filling"

// TopicVerdict is a filled log's record of how its fill ended. It concerns no phone, and neither a seal nor a recovery carries it on.
const TopicVerdict chain.Topic = "fill-verdict"

// FillVerdict is that record's only byte. A later format takes other numbers.
type FillVerdict byte

// A fill ends in a notice or in a cancellation.
const (
	FillPublished FillVerdict = iota + 1
	FillCancelled
)

// SaysCancelled reports whether a record of TopicVerdict forbids its fill to go on.
func SaysCancelled(record []byte) bool {
	return len(record) != 1 || FillVerdict(record[0]) != FillPublished
}

// topicErasures is not among chain.Topics: no phone reads it, and a seal does not carry it on.
const topicErasures chain.Topic = "erasures"

var erasuresPrefix = bytes.TrimRight(topicErasures.Label(kt.Hash{}), "\x00")

// ErasuresLabel returns the reserved label of a numbered record of Erasures from a sealed log.
func ErasuresLabel(sealed kt.Hash, number int) []byte {
	return binary.BigEndian.AppendUint64(topicErasures.Label(sealed), uint64(number))
}

// IsErasuresLabel reports whether a label is reserved for a record of Erasures.
func IsErasuresLabel(label []byte) bool { return bytes.HasPrefix(label, erasuresPrefix) }

// ErasuresAbout returns the sealed log that a record of Erasures is about, given its label.
func ErasuresAbout(label []byte) (sealed kt.Hash) {
	copy(sealed[:], bytes.TrimPrefix(label, erasuresPrefix))
	return sealed
}
