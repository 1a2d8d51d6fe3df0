package client

import (
	"bytes"
	"fmt"
	"time"

	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Log names one log in a directory's chain.
type Log struct {
	Index int     // zero for the first log
	ID    kt.Hash // the hash of its configuration
}

func (l Log) String() string { return fmt.Sprintf("log %d (%x)", l.Index, l.ID[:4]) }

// Head is a signed tree head that is consistent with every other that the client has accepted.
type Head struct {
	Log Log
	kt.SignedRoot
	// Timestamp is the time of the head's last entry. It is zero for a head taken from an archive.
	Timestamp kt.Timestamp
	// Sealed says that this is the log's final head.
	Sealed bool
}

// Time returns the head's timestamp.
func (h Head) Time() time.Time { return time.UnixMilli(int64(h.Timestamp)) }

// Answer is a verified statement about a label, as of a head.
type Answer struct {
	Head
	Label []byte
	// Found says that Value holds a user's value. If Found, Erased and Moved are all false,
	// the label is proven absent.
	Found   bool
	Version kt.Version // in Head.Log; a label starts again from zero in each log
	Value   []byte
	// Erased says that Version marks the erasure of the account.
	Erased bool
	// Moved says that Version is a tombstone. Only LookupVersion returns one.
	Moved bool
	// Reverted says that a recovery may have taken the label back from what this device last verified, and that this may be the
	// revived value or an edit of it. Every call sets it, except on that last value and on one that this device has chosen since.
	// It ends once the label's [CaveatReverted] is acknowledged, and either the label has had one of those values or the user has
	// checked an answer: see [Client.Acknowledge]. If the directory itself says that the value had been replaced, it is set for
	// any device, and only a new value clears it. Lookup and Sync return such an answer only inside a [*RevertedError].
	Reverted bool
	// Unconfirmed is always false.
	//
	// Deprecated: a call now fails with [ErrUnconfirmed] instead.
	Unconfirmed bool
	// Outcome names the call of Replace that ended with this answer, or the check that a [*RevertedError] asks for.
	// [Client.Acknowledge] needs it. It is zero in any other answer.
	Outcome kt.Hash
}

// version returns what a device keeps of an answer.
func (a Answer) version() update.Version {
	at, value := update.Place{Log: a.Log.Index, Versions: uint64(a.Version) + 1}, chain.Value{Kind: chain.KindUser, Bytes: a.Value}
	switch {
	case a.Moved:
		return update.Version{Place: at, Content: update.Content{Kind: update.Tombstone}}
	case a.Erased:
		value = chain.Value{Kind: chain.KindErased}
	case !a.Found:
		return update.Absence(at.Log)
	}
	return update.Version{Place: at, Content: update.ContentOf(value.Encode())}
}

// answerOf shares no bytes with the state, since the app may edit them.
func answerOf(s monitor.Sighting) Answer {
	answer := Answer{Head: Head{Log(s.Log), s.View.Head(), s.View.Timestamp(), s.Sealed}, Label: bytes.Clone(s.Label)}
	if !s.Absent {
		answer.Version, answer.Value = s.Version, bytes.Clone(s.Opened.Bytes)
		answer.Erased, answer.Moved = s.Opened.Kind == chain.KindErased, s.Opened.Kind == chain.KindTombstone
		answer.Found = !answer.Erased && !answer.Moved
	}
	return answer
}

func headOf(l *state.Log) Head { return Head{Log(l.Name), l.Head(), l.Timestamp(), l.Final != nil} }
