// Package update decides what becomes of a device's updates to one label. It has no I/O, locks or clock.
//
// An update is a compare-and-set on one slot: the place after the latest version that the device knows of.
// The device stores the digest and the [WriteID] of each value before it sends it for that slot, and only a verified
// look at the slot tells whether one was saved. If the slot's log is gone, the copy in the next log tells instead.
//
// [State] is what the device stores. A [Call] is one call to Replace, and asks for one [Step] at a
// time. Monitoring reads every version in order, usually later, and tells the state of each by [State.Meet].
package update

import (
	"crypto/sha256"
	"math"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Place orders a label's versions across logs.
type Place struct {
	Log      int    // negative for a log that the device has forgotten
	Versions uint64 // how many the label has in that log, this one included
}

// nowhere comes before every version.
var nowhere = Place{Log: math.MinInt32}

// After reports whether p comes later than other.
func (p Place) After(other Place) bool {
	return p.Log > other.Log || p.Log == other.Log && p.Versions > other.Versions
}

// Next returns the slot that follows p.
func (p Place) Next() Place { return Place{p.Log, p.Versions + 1} }

// Number returns the log's number for the version at p.
func (p Place) Number() kt.Version { return kt.Version(p.Versions - 1) }

// forget renumbers a place once the first logs are forgotten.
func (p *Place) forget(logs int) { p.Log = max(p.Log-logs, nowhere.Log) }

func later(a, b Place) Place {
	if b.After(a) {
		return b
	}
	return a
}

// Kind is what kind of content a place has.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	Unknown Kind = iota // the device has not read it, or its bytes were erased
	Absent
	Value
	Erased // the mark of an erasure
	Tombstone
)

// Content is what a device keeps of a version's bytes.
type Content struct {
	Kind   Kind
	Digest kt.Hash
}

// ContentOf describes the bytes of a version, which are nil if the log says that they were erased.
func ContentOf(stored []byte) Content {
	value, err := chain.ParseValue(stored)
	content := Content{Value, sha256.Sum256(stored)}
	switch {
	case err != nil:
		return Content{}
	case value.Kind == chain.KindErased:
		content.Kind = Erased
	case value.Kind == chain.KindTombstone:
		return Content{Kind: Tombstone}
	}
	return content
}

// Same reports whether two contents are known to be equal.
func (c Content) Same(other Content) bool { return c == other && c.Kind != Unknown }

// differs reports whether two contents are known not to be.
func (c Content) differs(other Content) bool {
	return c != other && c.Kind != Unknown && other.Kind != Unknown
}

// Version is a version of the label or, at a place with no versions, its absence from a log.
type Version struct {
	Place
	Content
	Write WriteID
}

// WriteID tells one write from another with the same bytes. It is a digest of the commitment's opening, which a copy keeps
// and no later write can have. It is zero if the device has not seen the opening.
type WriteID [16]byte

// WriteOf returns the ID of the write with an opening, which is zero for an absence or an erased version.
func WriteOf(opening kt.Opening) WriteID {
	if opening == (kt.Opening{}) {
		return WriteID{}
	}
	digest := sha256.Sum256(opening[:]) // so that no device keeps an opening that the log has erased
	return WriteID(digest[:])
}

// mayBe reports whether a version can be the one that was sent with a value and an ID. If that ID is zero,
// the log was left to choose the opening, and only the bytes can be compared.
func (v Version) mayBe(value Content, write WriteID) bool {
	return v.Kind == Unknown || v.Content == value && (write == WriteID{} || write == v.Write)
}

// Absence returns the Version that stands for a label's absence from a log.
func Absence(log int) Version { return Version{Place: Place{Log: log}, Content: Content{Kind: Absent}} }

// Sight is a version as a verified answer showed it.
type Sight struct {
	Version
	Commitment kt.Hash         // which outlasts an erasure; zero if it is not known
	Size       kt.Size         // of the answer's head
	Sealed     bool            // that is the log's final head
	Tombstone  chain.Tombstone // if the version is one
}
