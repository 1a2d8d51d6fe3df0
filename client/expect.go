package client

import (
	"cmp"
	"context"
	"time"

	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// OwnNew starts to watch the label of a new account from version 0. Own takes the first value that it finds on trust, but after
// OwnNew, Monitor reports every version that the device neither wrote nor expected, even one that is already there.
// It may be repeated. It fails if the device already owns the label from a later version.
//
// The first call asks which logs have retired or been left by a recovery, and succeeds with no token and no network. If the device
// hears of such a log only later, Monitor reports even an expected first value, since that log may have held its revocation.
func (c *Client) OwnNew(ctx context.Context, label []byte) error {
	if checkLabel(label) == nil && read(c.d, func(s *state.State) bool { return s.Accounts[string(label)] == nil }) {
		findEndedLogs(ctx, c.d)
	}
	return c.d.store(ctx, label, func(s *state.State) error { return state.OwnNew(s, label) })
}

// findEndedLogs follows the latest notice of a recovery, and takes each log that is gone from its archive.
// A failure only costs an excuse, and an alarm is stored for Monitor to report.
func findEndedLogs(ctx context.Context, d *device) {
	_, _ = guarded(ctx, d, pollAfterFailure, func(ctx context.Context) (_ struct{}, err error) {
		for log := 0; log < d.logs() && err == nil; log++ {
			if l, _ := d.snapshot(log); !l.Stands() {
				err = ignoreRetired(d.work(ctx, log, fetch.Lookup, monitor.Head()))
			}
		}
		return struct{}{}, err
	})
}

// Expect says that the account service is about to be asked to write a value to a label which this device owns. It makes no
// request, and returns once the expectation is stored, so call it before asking. A repeat with the same arguments changes nothing.
// A call that fails adds no expectation.
//
// If that value is the label's next version, Monitor does not report it. It is reported like any other [Change] if an
// unexpected version comes first, or may have, or if the device has seen that value replaced. Either could have revoked it.
//
// If the log signs an entry after the deadline, and the label has by then had neither this value nor one that was expected
// later, Monitor or Own raises [LieUnpublished]. The deadline is compared with the log's clock, so allow for the device's to be slow.
func (c *Client) Expect(ctx context.Context, label, value []byte, deadline time.Time) error {
	if err := cmp.Or(checkValue(value), checkLabel(label)); err != nil {
		return err
	}
	d, digest := c.d, digestOf(value)
	leave, err := enterSave(ctx, d)
	if err != nil {
		return err
	}
	defer leave()
	now := timestampOf(d.options.Runtime.Now())
	// Storage gets the expectation before the state does, so no other call acts on one that may yet fail.
	err = d.save(func(s *state.State) ([]Record, error) {
		a, err := state.Expecting(s, label, digest, timestampOf(deadline), now)
		if a == nil {
			return nil, err
		}
		key, record := state.Ahead(s, a)
		return []Record{{key, record}}, nil
	})
	if err == nil {
		err = read(d, func(s *state.State) error { return arm(s, label, digest, timestampOf(deadline), now) })
	}
	// A save that fails may have been kept all the same, so this one takes it back. After a success it adds nothing that must last.
	_ = d.save(nil)
	return err
}

// arm gives the state an expectation that storage has. Another call may have changed the account since that was saved.
func arm(s *state.State, label []byte, digest kt.Hash, deadline, now kt.Timestamp) error {
	a, err := state.Expecting(s, label, digest, deadline, now)
	if a != nil {
		s.SetAccount(a)
		state.TrustExpected(s, label, digest)
	}
	return err
}

// Unexpect withdraws the expectation of a value, once the account service has refused it and the user has been told.
// The value is then neither awaited nor excused. An alarm that has been raised stays.
func (c *Client) Unexpect(ctx context.Context, label, value []byte) error {
	digest := digestOf(value)
	return c.d.store(ctx, label, func(s *state.State) error {
		state.Unexpect(s, label, digest)
		return nil
	})
}

// store makes a change to a user's label that needs no request, and returns once that is saved.
func (d *device) store(ctx context.Context, label []byte, change func(*state.State) error) error {
	if err := checkLabel(label); err != nil {
		return err
	}
	if err := read(d, change); err != nil {
		return err
	}
	return d.flush(ctx)
}

func digestOf(value []byte) kt.Hash {
	return update.ContentOf(chain.Value{Kind: chain.KindUser, Bytes: value}.Encode()).Digest
}

func timestampOf(t time.Time) kt.Timestamp { return kt.Timestamp(max(t.UnixMilli(), 0)) }
