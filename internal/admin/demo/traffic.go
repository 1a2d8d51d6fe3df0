package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

const (
	readers    = 4
	writers    = 8 // each owns the account with its own number
	readPause  = 30 * time.Millisecond
	writePause = 200 * time.Millisecond
)

func label(account int) []byte { return fmt.Appendf(nil, "user-%d", account) }

const keyFormat = "key %d of user %d"

func key(account int, serial int64) []byte { return fmt.Appendf(nil, keyFormat, serial, account) }

func populate(ctx context.Context, o operator.Operator) error {
	items := make([]protocol.Item, accounts)
	for i := range items {
		items[i] = protocol.Item{Label: label(i), Value: chain.Value{Bytes: key(i, 0)}.Encode()}
	}
	for batch := range slices.Chunk(items, protocol.MaxPuts) {
		if _, err := o.Import(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// traffic is the phones in the background. Any wrong answer ends it with an error.
type traffic struct {
	fresh  *client.Client
	phones *errgroup.Group
	cancel context.CancelFunc

	lookups, updates, refused atomic.Uint64
	// The serial of each account's last key that was sent, and that was saved.
	sent, saved [accounts]atomic.Int64
}

func startTraffic(ctx context.Context, fresh *client.Client) *traffic {
	t := &traffic{fresh: fresh}
	ctx, t.cancel = context.WithCancel(ctx)
	t.phones, ctx = errgroup.WithContext(ctx)
	for range readers {
		t.repeat(ctx, readPause, &t.lookups, func(phone *client.Client) error {
			account := rand.IntN(1 + rand.IntN(accounts))
			found, err := phone.Lookup(ctx, label(account))
			if err != nil {
				return err
			}
			return t.judge(account, found.Value, 0)
		})
	}
	for account := range writers {
		t.repeat(ctx, writePause, &t.updates, func(phone *client.Client) error { return t.write(ctx, phone, account) })
	}
	return t
}

// repeat has a phone of its own do one thing until the traffic stops.
func (t *traffic) repeat(ctx context.Context, pause time.Duration, done *atomic.Uint64, act func(*client.Client) error) {
	phone := t.fresh.Clone()
	t.phones.Go(func() error {
		for host.Sleep(ctx, host.OS{}, pause) == nil {
			switch err := act(phone); {
			case err == nil:
				done.Add(1)
			case errors.Is(err, context.Canceled):
			case mayRetry(err):
				t.refused.Add(1)
			default:
				return err
			}
		}
		return nil
	})
}

func mayRetry(err error) bool {
	_, refused := errors.AsType[*client.RefusedError](err)
	_, conflict := errors.AsType[*client.ConflictError](err) // with its own update of unknown outcome
	return refused || conflict || errors.Is(err, client.ErrOutcomeUnknown)
}

// judge accepts only a key that the account's owner sent, with at least the given serial.
func (t *traffic) judge(account int, value []byte, least int64) error {
	var owner, serial int64
	switch _, err := fmt.Sscanf(string(value), keyFormat, &serial, &owner); {
	case err != nil || owner != int64(account) || serial > t.sent[account].Load():
		return fmt.Errorf("user %d was given the key %q, which it never saved", account, value)
	case serial < least:
		return fmt.Errorf("user %d lost a saved key", account)
	}
	return nil
}

func (t *traffic) write(ctx context.Context, phone *client.Client, account int) error {
	serial := t.sent[account].Add(1)
	_, err := save(ctx, phone, label(account), key(account, serial))
	if err == nil {
		t.saved[account].Store(serial)
	}
	return err
}

// save writes a value over the label's current one.
func save(ctx context.Context, phone *client.Client, label, value []byte) (client.Answer, error) {
	current, err := phone.Own(ctx, label)
	if err != nil {
		return client.Answer{}, err
	}
	return phone.Replace(ctx, current, value)
}

func (t *traffic) stop() error {
	t.cancel()
	return t.phones.Wait()
}

// audit checks that no account went back before its last saved key.
func (t *traffic) audit(ctx context.Context, phone *client.Client) error {
	// Having saved something, this phone accepts no head from before it.
	if _, err := save(ctx, phone, []byte("auditor"), nil); err != nil {
		return err
	}
	for account := range writers {
		found, err := lookup(ctx, phone, label(account))
		if err = cmp.Or(err, t.judge(account, found.Value, t.saved[account].Load())); err != nil {
			return err
		}
	}
	return nil
}

func (t *traffic) summary() Summary {
	return Summary{Lookups: t.lookups.Load(), Updates: t.updates.Load(), Refused: t.refused.Load()}
}
