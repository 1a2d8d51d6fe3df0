// Package facade holds what the JavaScript and the mobile wrappers share, so that both give an
// error the same name and read a pin the same way.
package facade

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// The kinds of failure.
const (
	OutcomeUnknown = "outcome-unknown"
	Misbehavior    = "misbehavior"
	Conflict       = "conflict"
	Reverted       = "reverted"
	Cancelled      = "cancelled"
	Paused         = "paused"
	Unsupported    = "unsupported"
	State          = "state"
	Refused        = "refused"
	Rejected       = "rejected"
)

// Failure is an error taken apart, for languages that cannot unwrap Go's.
type Failure struct {
	Kind, Code, Message string
	RetryAfterMs        int64
	Lie                 string
	Evidence            []byte
	Unproven            bool
	Winner              *client.Answer
	Flagged             *client.Answer // that a lookup has withheld
	MaybeSaved          bool
	Label               []byte // that an alarm is about, or the only one that monitoring could not check
}

// Explain takes a non-nil error apart. An update of unknown outcome keeps the details of its cause.
func Explain(err error) Failure {
	refusal := api.AsError(err)
	f := Failure{Kind: kindOf(err, refusal.Code), Code: string(refusal.Code), Message: err.Error(), RetryAfterMs: refusal.RetryAfter.Milliseconds()}
	if errors.Is(err, client.ErrNotSaved) && !errors.Is(err, client.ErrState) { // a closed client is not out of room
		f.Code = "not-saved"
	}
	if errors.Is(err, client.ErrLocked) {
		f.Code = "locked"
	}
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		f.RetryAfterMs = refused.RetryAfter.Milliseconds()
	}
	if errors.Is(err, client.ErrNoToken) && f.Kind == Refused {
		f.Code = "no-token"
	}
	if f.Kind == Refused && f.RetryAfterMs == 0 {
		f.RetryAfterMs = defaultWait.Milliseconds()
	}
	if unchecked := uncheckedIn(err); len(unchecked) == 1 {
		f.Label = unchecked[0]
	}
	if lie, ok := errors.AsType[*client.MisbehaviorError](err); ok {
		f.Lie, f.Evidence, f.Unproven, f.Label = string(lie.Lie), lie.Evidence, lie.Unproven, lie.Label
	}
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
		f.Winner, f.MaybeSaved = &conflict.Winner, conflict.MaybeSaved
	}
	if reverted, ok := errors.AsType[*client.RevertedError](err); ok {
		f.Flagged, f.Label = &reverted.Answer, reverted.Answer.Label
	}
	return f
}

// defaultWait is the wait after a refusal that names none, since an app that is told to wait for no time would spin.
const defaultWait = time.Second

// uncheckedIn returns each label that an error says monitoring could not check, once.
func uncheckedIn(err error) (labels [][]byte) {
	switch e := err.(type) { //nolint:errorlint // it walks the tree itself
	case *client.LabelError:
		return [][]byte{e.Label}
	case interface{ Unwrap() error }:
		return uncheckedIn(e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, part := range e.Unwrap() {
			labels = append(labels, uncheckedIn(part)...)
		}
	}
	slices.SortFunc(labels, bytes.Compare)
	return slices.CompactFunc(labels, bytes.Equal)
}

func kindOf(err error, code api.Code) string {
	_, refused := errors.AsType[*client.RefusedError](err)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return OutcomeUnknown
	case errors.As(err, new(*client.MisbehaviorError)):
		return Misbehavior
	case errors.As(err, new(*client.ConflictError)):
		return Conflict
	case errors.As(err, new(*client.RevertedError)):
		return Reverted
	case errors.Is(err, client.ErrUnsupported):
		return Unsupported
	case errors.Is(err, client.ErrState), errors.Is(err, client.ErrLocked), errors.Is(err, client.ErrNotSaved):
		return State
	case errors.Is(err, client.ErrPaused):
		return Paused
	case errors.Is(err, context.Canceled):
		return Cancelled
	case refused, code.Temporary():
		return Refused
	default:
		return Rejected
	}
}

// Invalid marks an error as the caller's mistake, which would otherwise pass for an outage.
func Invalid(err error) error { return api.Errorf(api.Invalid, "%v", err) }

// Pin reads the three fields that "keyferry migrate seal" prints.
func Pin(log string, size int64, root string) (client.Pin, error) {
	id, idErr := hex.DecodeString(log)
	hash, hashErr := hex.DecodeString(root)
	if idErr != nil || hashErr != nil || len(id) != len(kt.Hash{}) || len(hash) != len(kt.Hash{}) || size <= 0 {
		return client.Pin{}, api.Errorf(api.Invalid, "a pin needs a log and a root of 64 hex digits each, and a size above zero")
	}
	return client.Pin{Log: kt.Hash(id), Size: kt.Size(size), Root: kt.Hash(hash)}, nil
}

// Flattened has the fields of an answer that a wrapper gives other types.
type Flattened struct {
	LogID, Root, Outcome string // in hex
	Size, Version        int64
}

// Into returns an answer with these fields put back. It lacks only the head's signature, which no call needs.
func (f Flattened) Into(a client.Answer) (client.Answer, error) {
	at, err := Pin(f.LogID, f.Size, f.Root)
	version, errVersion := Version(f.Version)
	outcome, errOutcome := hex.DecodeString(f.Outcome)
	if err != nil || errVersion != nil || errOutcome != nil || len(outcome) != 0 && len(outcome) != len(a.Outcome) {
		return client.Answer{}, api.Errorf(api.Invalid, "that is not an answer from the client")
	}
	a.Log.ID, a.Size, a.Root, a.Version = at.Log, at.Size, at.Root, version
	copy(a.Outcome[:], outcome)
	return a, nil
}

// Version checks a version that came as a wider number.
func Version(n int64) (kt.Version, error) {
	if int64(kt.Version(n)) != n {
		return 0, api.Errorf(api.Invalid, "%d is not a version", n)
	}
	return kt.Version(n), nil
}

// Milliseconds returns a duration, or the longest one if that would overflow.
func Milliseconds(n int64) time.Duration {
	return time.Duration(min(n, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
}

// DeviceKey expands the seed of a device's Ed25519 key.
func DeviceKey(seed []byte) (ed25519.PrivateKey, error) {
	if len(seed) != ed25519.SeedSize {
		return nil, api.Errorf(api.Invalid, "a device's key is a seed of %d bytes", ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// Text returns an error's message, which is empty for nil.
func Text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// History names how much of a log's history a device has checked.
func History(h client.History) string {
	if h == client.HistoryUnverified {
		return "unverified"
	}
	return h.String()
}
