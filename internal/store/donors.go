package store

import (
	"context"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Donors reaches the replicas that a copy is made from.
type Donors struct {
	Host host.Host
	Net  rpc.Network
}

// A call to a donor is tried a few times, since giving up throws away all that was copied.
const (
	cloneAttempts = 5
	cloneLimit    = 2 * time.Second // for the first attempt, and doubled for each that follows
	clonePause    = 200 * time.Millisecond
)

// CallDonor makes a call that Donate answers.
func CallDonor[Q, A any](ctx context.Context, d Donors, m rpc.Method[Q, A], donor string, q *Q) (*A, error) {
	answer, err := retry.Do(ctx, d.Host, retry.Policy{Pause: clonePause, Attempts: cloneAttempts}, func(attempt int) (*A, error) {
		return m.Call(ctx, d.Net, donor, q, cloneLimit<<attempt)
	})
	if err != nil {
		return nil, fmt.Errorf("copying from %s: %w", donor, err)
	}
	return answer, nil
}

// CopyLog shows add the entries that take a log from one size to another.
func (d Donors) CopyLog(ctx context.Context, donor string, from, size kt.Size, add func(kt.LogEntry) error) error {
	for from < size {
		list, err := CallDonor(ctx, d, entriesCall, donor, &entriesRequest{kt.Position(from), min(from+entriesPerCall, size)})
		if err != nil {
			return err
		} else if len(*list) == 0 {
			return fmt.Errorf("%s sent no entries from %d on", donor, from)
		}
		for _, entry := range *list {
			if err := add(entry); err != nil {
				return err
			}
		}
		from += kt.Size(len(*list))
	}
	return nil
}
