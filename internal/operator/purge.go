package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt"
)

const (
	// purgePatience is how long a server's purge may go without progress.
	purgePatience = 30 * time.Second
	// purgeLimit leaves a server time to read a sealed log's erasures, and then to wait a little for its purge.
	purgeLimit = 5 * time.Second
)

// Purge has each server that confirmed an erasure take the values out of its files. Those that do not become unconfirmed.
//
// It asks twice, since a server that has purged may then begin to copy a partition from one that has not.
// The second request waits for every such copy.
func (o Operator) Purge(ctx context.Context, erasure *Erasure) error {
	errs := make([]error, len(erasure.Logs))
	_ = host.Each(o.Host, len(errs), len(errs), func(i int) error { // each has its own error
		report := &erasure.Logs[i]
		if report.Failure != "" {
			return nil
		}
		log, err := findLog(o.Layout(), report.Log)
		for round := 0; round < 2 && err == nil; round++ {
			err = o.purgeLog(ctx, log, report)
		}
		if err != nil {
			errs[i] = fmt.Errorf("log %q: %w", report.Log, err)
		}
		return nil
	})
	return errors.Join(errs...)
}

func (o Operator) purgeLog(ctx context.Context, log *layout.Log, report *LogErasure) (first error) {
	servers := slices.DeleteFunc(erasersOf(log), func(name string) bool { return slices.Contains(report.Unconfirmed, name) })
	errs := make([]error, len(servers))
	_ = host.Each(o.Host, len(servers), confirmsAtOnce, func(i int) error { // each has its own error
		errs[i] = o.purgeAt(ctx, servers[i], report.Size)
		return nil
	})
	report.Confirmed = 0
	for i, err := range errs {
		if err == nil {
			report.Confirmed++
			continue
		}
		report.Unconfirmed = append(report.Unconfirmed, servers[i])
		first = cmp.Or[error](first, api.Errorf(api.Unfinished, "%s may still have the values in its files: %v", servers[i], err))
	}
	return first
}

// purgeAt waits for one server for as long as that makes progress.
func (o Operator) purgeAt(ctx context.Context, server string, size kt.Size) error {
	var last purge.State
	for progressed, restarts := o.Host.Uptime(), -1; ; {
		state, err := insist(ctx, o, func() (*purge.State, error) {
			return purge.Call.Call(ctx, o.Net, server, &purge.Request{Size: size, Ticket: last.Ticket}, purgeLimit)
		})
		if err != nil || state.Done {
			return err
		}
		if state.Ticket != last.Ticket {
			restarts++
		} else if state.Progress != last.Progress {
			progressed = o.Host.Uptime()
		}
		if last = *state; restarts > 1 {
			return errors.New("it keeps restarting before its purge has ended")
		} else if o.Host.Uptime()-progressed > purgePatience {
			return fmt.Errorf("its purge has made no progress for %v", purgePatience)
		}
	}
}
