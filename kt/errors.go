package kt

import (
	"errors"
	"fmt"
)

var (
	// ErrMalformed reports bytes that do not encode the structure expected.
	ErrMalformed = errors.New("kt: malformed message")
	// ErrProof reports a well-formed proof or signature that does not hold.
	ErrProof = errors.New("kt: invalid proof")
)

func badProof(reason string) error { return fmt.Errorf("%w: %s", ErrProof, reason) }
