package kt

import (
	"errors"
	"fmt"
)

// Why a verifier rejects a response.
var (
	// ErrMalformed reports bytes that do not encode the structure expected.
	ErrMalformed = errors.New("kt: malformed message")
	// ErrProof reports a well-formed proof or signature that does not hold.
	ErrProof = errors.New("kt: invalid proof")
	// ErrFork reports two signed heads that cannot both be true: one is past a sealed log's final
	// head, or does not extend the other. It wraps ErrProof.
	ErrFork = badProof("the log signed heads that contradict each other")
	// ErrStale reports a response that holds in every other way, but whose head is too old.
	ErrStale = errors.New("kt: the head is too old: check the clock, or ask another replica")
	// ErrAhead reports a response that holds in every other way, but whose head is in the future.
	ErrAhead = errors.New("kt: the head is in the future: check the clock")
)

// Why a prover gives no response.
var (
	// ErrInvalidRequest reports a request that no correct client would make of this log.
	ErrInvalidRequest = errors.New("kt: invalid request")
	// ErrUnseen reports a request whose Seen or Ticket is not what it should be. Only someone who was shown a version
	// knows both, so the request proves an earlier search. The error is the same whether or not the version exists.
	ErrUnseen = errors.New("kt: the request does not prove an earlier search")
	// ErrNotFound reports a search for a version past the greatest, or an update with nothing to show.
	ErrNotFound = errors.New("kt: no such version")
	// ErrErased reports a search for a version whose value was erased.
	ErrErased = errors.New("kt: the value was erased")
	// ErrBehind reports a request from a client that has seen a later head than the one being proved.
	ErrBehind = errors.New("kt: the client has seen a later head")
	// ErrTooLarge reports a response that would pass one of the draft's limits of 255 elements.
	ErrTooLarge = errors.New("kt: the answer does not fit in one response: ask for less")
	// ErrInconsistent reports that the prover's own data is damaged.
	ErrInconsistent = errors.New("kt: a label's record disagrees with the prefix tree")
)

// ForkError is an ErrFork that gives the root which the later head has at the earlier one's size.
type ForkError struct {
	Size Size
	Root Hash
}

func (e *ForkError) Error() string { return fmt.Sprintf("%v, at size %d", ErrFork, e.Size) }
func (e *ForkError) Unwrap() error { return ErrFork }

// PastFinalError is an ErrFork that gives a signed head which is past the final one, or differs from it at its size.
type PastFinalError struct{ Final, Head SignedRoot }

func (e *PastFinalError) Error() string { return ErrFork.Error() }
func (e *PastFinalError) Unwrap() error { return ErrFork }

func badProof(reason string) error   { return fmt.Errorf("%w: %s", ErrProof, reason) }
func badRequest(reason string) error { return fmt.Errorf("%w: %s", ErrInvalidRequest, reason) }
