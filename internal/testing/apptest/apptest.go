// Package apptest has the steps of an app that many tests need.
package apptest

import (
	"bytes"
	"context"
	"errors"

	"keyferry.example/keyferry/client"
)

// Device is a [client.Client], or a test's wrapper around one.
type Device interface {
	Replace(ctx context.Context, previous client.Answer, value []byte) (client.Answer, error)
}

// DespiteFlag takes the result of a Lookup, and returns even an answer that a recovery may have reverted. That keeps its flag.
func DespiteFlag(answer client.Answer, err error) (client.Answer, error) {
	if reverted, ok := errors.AsType[*client.RevertedError](err); ok {
		return reverted.Answer, nil
	}
	return answer, err
}

// Save writes a value over whichever version is current. A test of conflicts or of repeats should
// keep its own base instead, and call Replace.
//
// Save starts from the label's absence, and takes the current version from the conflict. That costs one search
// as Lookup does, but waits as long as an update does for a log that is starting.
func Save(ctx context.Context, device Device, label, value []byte) (client.Answer, error) {
	answer, err := device.Replace(ctx, client.Answer{Label: label}, value)
	conflict, exists := errors.AsType[*client.ConflictError](err)
	switch {
	case !exists:
		return answer, err
	case conflict.MaybeSaved && bytes.Equal(conflict.Winner.Value, value): // an earlier call saved it
		return conflict.Winner, nil
	}
	return device.Replace(ctx, conflict.Winner, value)
}
