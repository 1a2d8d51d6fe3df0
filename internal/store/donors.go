package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Donors reaches the replicas that a copy is made from.
type Donors struct {
	Host host.Host
	Net  rpc.Network
	// Patience limits each call, for a caller that can turn to another donor. Without it, each call gets longestClone.
	Patience *Patience
}

// A call to a donor is tried a few times, since giving up throws away the work in hand.
const (
	cloneAttempts = 5
	cloneLimit    = 2 * time.Second // for the first attempt, and doubled for each that follows
	clonePause    = 200 * time.Millisecond
	// longestClone bounds a call to a donor that is heard from meanwhile. Asking again would have it do the work twice.
	longestClone = time.Minute
	// firstPatience takes its place in a copy that no donor has failed yet.
	firstPatience = 5 * time.Second
)

// Patience is how long one call waits for a donor. Nothing tells a donor whose disk hangs from a slow one,
// so it starts short, and grows each time that it runs out. It is safe for concurrent use.
type Patience struct{ extra atomic.Int64 }

// Reset drops the extra time that calls have been given. Call it once a copy is complete.
func (p *Patience) Reset() { p.extra.Store(0) }

func (p *Patience) limit() time.Duration {
	if p == nil {
		return longestClone
	}
	return firstPatience + time.Duration(p.extra.Load())
}

// ranOut counts once for all the calls that had the same limit.
func (p *Patience) ranOut(limit time.Duration) {
	if p != nil {
		p.extra.CompareAndSwap(int64(limit-firstPatience), int64(min(4*limit, longestClone)-firstPatience))
	}
}

// CallDonor makes a call that Donate answers. It waits for a busy donor for as long as that takes.
func CallDonor[Q, A any](ctx context.Context, d Donors, m rpc.Method[Q, A], donor string, q *Q) (*A, error) {
	patience := d.Patience.limit()
	ctx = rpc.WhileHeard(ctx, patience)
	whileBusy := retry.Policy{Pause: clonePause, If: isBusy}
	var waited time.Duration // for calls that the donor did not refuse as busy
	aFewTimes := retry.Policy{Pause: clonePause, Attempts: cloneAttempts, If: func(err error) bool {
		return !m.Unknown(err) && !api.Is(err, api.TooLarge) && waited < patience // or its disk hangs, and another donor may do better
	}}
	answer, err := retry.Do(ctx, d.Host, aFewTimes, func(attempt int) (*A, error) {
		return retry.Do(ctx, d.Host, whileBusy, func(int) (*A, error) {
			asked := d.Host.Uptime()
			answer, err := m.Call(ctx, d.Net, donor, q, cloneLimit<<attempt)
			if !isBusy(err) {
				waited += d.Host.Uptime() - asked
			}
			return answer, err
		})
	})
	if err != nil {
		if waited >= patience {
			d.Patience.ranOut(patience)
		}
		return nil, &donorError{donor, err}
	}
	return answer, nil
}

type donorError struct {
	donor string
	cause error
}

func (e *donorError) Error() string { return fmt.Sprintf("copying from %s: %v", e.donor, e.cause) }
func (e *donorError) Unwrap() error { return e.cause }

// failedDonors are those that the next attempt at a copy leaves out. A donor whose disk hangs still says what it holds,
// and would otherwise be chosen every time.
type failedDonors struct {
	names    []string
	patience Patience
}

// note takes the outcome of an attempt. One that failed for another reason may have needed them, so they get another chance.
func (f *failedDonors) note(err error) {
	if failed, ok := errors.AsType[*donorError](err); ok {
		f.names = append(f.names, failed.donor)
	} else if err != nil {
		f.names = nil
	}
}

// others names the replicas that have not failed.
func (f *failedDonors) others(replicas []*layout.Node) []string {
	return slices.DeleteFunc(layout.Names(replicas), func(name string) bool { return slices.Contains(f.names, name) })
}

// next returns the Donors of the next attempt.
func (f *failedDonors) next(h host.Host, net rpc.Network) Donors {
	return Donors{h, net, &f.patience}
}

func isBusy(err error) bool { return api.Is(err, api.Overloaded) }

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

// pin has a donor keep its journal until ctx ends, and for a while after.
func (d Donors) pin(ctx context.Context, donor string) {
	d.Host.Go(func() {
		for ctx.Err() == nil {
			_, _ = offerCall.Call(ctx, d.Net, donor, &rpc.None{}, cloneLimit) // the next round tries again
			_ = host.Sleep(ctx, d.Host, keepForClone/4)                       // the loop sees ctx end
		}
	})
}
