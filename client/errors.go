package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

var (
	// ErrOutcomeUnknown reports an update that may or may not have been saved. Repeating it with
	// the same base and value is safe. After any other error from Replace, that call saved nothing.
	ErrOutcomeUnknown = errors.New("the update may or may not be saved; repeat it to find out")
	// ErrErased reports a version whose value the operator has erased.
	ErrErased = lasting(api.Erased, "the value was erased")
	// ErrNoVersion reports that the log denies having a version. The log does not prove this.
	ErrNoVersion = lasting(api.NotFound, "the log has no such version")
	// ErrNoLog reports a log index past the end of the chain.
	ErrNoLog = lasting(api.NotFound, "the chain has no such log")
	// ErrNotSigned reports a head or a testimony, given by the caller, that the log did not sign.
	ErrNotSigned = lasting(api.Invalid, "not signed by this log")
	// ErrUnsupported reports that the directory is moving to a log which this app cannot verify, such as
	// one with a newer cipher suite. It is no alarm. Labels that have moved need a newer app.
	ErrUnsupported = state.ErrUnsupported
	// ErrUnconfirmed reports a seal that other phones may not have been shown, so that a label's owner may still be
	// watching the sealed log. No call gives an answer from a later log until the app has a [Pin]. It is an ErrUnsupported.
	ErrUnconfirmed = fmt.Errorf("%w, so %w, with a public.json that pins that seal", lasting(api.Invalid, "its seal is unconfirmed"), ErrUnsupported)
	// ErrState reports stored state that is damaged, too new, or for another directory.
	ErrState = lasting(api.Invalid, "unusable client state")
	// ErrNotSaved reports that the device's own Storage has failed, as when it is full, and wraps that error.
	// It is no outage of a log, so waiting does not mend it. The next save that works makes up for it.
	ErrNotSaved = lasting(api.Invalid, "the client's state could not be saved")
)

// verdict is an [api.Verdict], so that [api.AsError] does not take it for an outage.
type verdict struct {
	code    api.Code
	message string
}

func lasting(code api.Code, message string) error { return &verdict{code, message} }

func (v *verdict) Error() string  { return v.message }
func (v *verdict) Code() api.Code { return v.code }

// RefusedError reports that a log cannot answer for now. It is not an alarm.
type RefusedError struct {
	Log        Log
	RetryAfter time.Duration // the least time worth waiting
	Err        error         // the last failure
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("%v cannot answer now, try again in %v: %v", e.Log, e.RetryAfter, e.Err)
}

func (e *RefusedError) Unwrap() error { return e.Err }

// ConflictError reports a call that saved nothing, because a later version than its base has been written,
// or may have been, in a log that is gone.
// Replace of Winner writes over it.
type ConflictError struct {
	Winner Answer
	// MaybeSaved says that the call repeated one which saved the value, or may have, before Winner replaced it.
	// Winner may be a revocation of that value, so do not make the same edit to it unless the user asks again.
	MaybeSaved bool
	// Repeat says that the call repeated one which may have sent the value, and had no outcome. Its value may then be older than Winner.
	Repeat bool
}

func (e *ConflictError) Error() string {
	if e.MaybeSaved {
		return fmt.Sprintf("an earlier call may have saved the value, and version %d has replaced it; update again only to undo that", e.Winner.Version)
	}
	if e.Winner.Version == 0 { // which may be a copy
		return "another device has written first, or may have in a log that is gone; merge with the latest value and update again"
	}
	return fmt.Sprintf("another device saved version %d first; merge with it and update again", e.Winner.Version)
}

// Code implements [api.Verdict].
func (*ConflictError) Code() api.Code { return api.Conflict }

// RevertedError is what Lookup and Sync return in place of an answer that has Reverted set. A recovery may have brought back
// a revoked key, so do not use the label's keys until the user has checked them with their owner.
type RevertedError struct {
	// Answer is the verified answer, for showing to the user, or for use once the user has checked it.
	// Pass it to [Client.Acknowledge] to record that check.
	Answer Answer
}

func (*RevertedError) Error() string {
	return "a recovery may have brought back a revoked key for this label; have its owner check the keys, or replace them"
}

// Code implements [api.Verdict].
func (*RevertedError) Code() api.Code { return api.Invalid }

// Lie names a way in which a log can misbehave.
type Lie string

// The lies that a client detects.
const (
	LieProof          = Lie(state.LieProof)          // an answer that does not verify
	LieFork           = Lie(state.LieFork)           // two heads that are not consistent
	LieHiddenVersion  = Lie(state.LieHiddenVersion)  // a version kept from its owner
	LieRewritten      = Lie(state.LieRewritten)      // a version that changed or vanished
	LieCopy           = Lie(state.LieCopy)           // a copy that is not the old value
	LieNoTombstone    = Lie(state.LieNoTombstone)    // a value left without a tombstone in a sealed log
	LieAfterTombstone = Lie(state.LieAfterTombstone) // a version after a tombstone
	LieSuccessor      = Lie(state.LieSuccessor)      // no single successor
	LieFinalHead      = Lie(state.LieFinalHead)      // no single final head
	LieMalformed      = Lie(state.LieMalformed)      // a malformed value or record
	LieUnpublished    = Lie(state.LieUnpublished)    // an expected value that was not written in time; the account service may be at fault
)

// MisbehaviorError reports that a log broke the protocol. Trying again will not help. Unless it is Unproven,
// the device has stored it, and reports it as a [Change] until that is acknowledged.
type MisbehaviorError struct {
	Log    Log
	Lie    Lie
	Detail string
	// Label is the label concerned, if there is one. Error leaves it out.
	Label []byte
	// Evidence is set if anyone can check the lie with CheckEvidence. It holds no label.
	Evidence []byte
	// Unproven says that it rests on bytes which the log has not signed: a proof that keeps failing, or a refusal.
	// Either the log or a gateway on the way made them. The keys are unchecked in both cases.
	Unproven bool

	later kt.SignedRoot // see monitor.Alarm
}

func (e *MisbehaviorError) Error() string {
	if e.Unproven {
		return fmt.Sprintf("%v or a gateway on the way to it is at fault, and the answers cannot be used: %s: %s", e.Log, e.Lie, e.Detail)
	}
	return fmt.Sprintf("%v misbehaved: %s: %s", e.Log, e.Lie, e.Detail)
}

// Code implements [api.Verdict].
func (*MisbehaviorError) Code() api.Code { return api.Misbehaved }

// LabelError reports that Monitor could not check one label. It returns one for each such label, joined, and only
// if it has checked all the others.
type LabelError struct {
	Label []byte
	Err   error
}

func (e *LabelError) Error() string { return fmt.Sprintf("monitoring %q: %v", e.Label, e.Err) }
func (e *LabelError) Unwrap() error { return e.Err }

// lied raises an alarm that package monitor has no part in.
func (d *device) lied(log Log, lie Lie, label []byte, detail string) error {
	return d.raise(&monitor.Alarm{Log: state.Name(log), Lie: state.Lie(lie), Label: label, Detail: detail})
}

func (l Log) refused(retryAfter time.Duration, err error) error {
	return &RefusedError{Log: l, RetryAfter: retryAfter, Err: err}
}

// raise turns an error of package monitor into the one that the app is given. It returns any other as it is.
// Nothing else makes a MisbehaviorError, so each is stored before it is returned. It takes the device's lock.
func (d *device) raise(err error) error {
	switch a, alarm := errors.AsType[*monitor.Alarm](err); {
	case alarm:
		d.edit(func(s *state.State) { monitor.Keep(s, a) })
		_ = d.flush(context.Background())              // the alarm matters more than a failed save, which the next makes up for
		evidence := append([]byte(nil), a.Evidence...) // nil if there is none, also for an alarm from storage
		return &MisbehaviorError{Log(a.Log), Lie(a.Lie), a.Detail, bytes.Clone(a.Label), evidence, a.Unproven, a.Later}
	case errors.Is(err, monitor.ErrNoVersion):
		return ErrNoVersion
	case errors.Is(err, monitor.ErrErased):
		return ErrErased
	}
	return err
}

// worse returns the error that matters more, or the first of equals. A lie matters most. A failed save
// matters more than an error that tells the app only to try again.
func worse(first, second error) error {
	lie := func(err error) bool { return errors.As(err, new(*MisbehaviorError)) }
	switch {
	case second == nil:
		return first
	case first == nil, !lie(first) && lie(second), !proven(first) && proven(second):
		return second
	case errors.Is(second, ErrNotSaved) && (errors.As(first, new(*RefusedError)) || errors.Is(first, ErrPaused)):
		return second
	}
	return first
}

// proven reports whether an error is an alarm that rests on what a log has signed.
func proven(err error) bool {
	lie, lied := errors.AsType[*MisbehaviorError](err)
	return lied && !lie.Unproven
}
