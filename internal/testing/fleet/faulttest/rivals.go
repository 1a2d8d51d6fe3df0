package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/check"
)

const (
	contestedLabels = 48
	// rivalPause is the longest between a device's updates, and lateness the longest that its network holds one up.
	rivalPause, lateness = 5 * time.Second, 3 * time.Second
)

// rival is one of an account's two devices, which keep writing over each other on a network that loses
// and repeats updates. It repeats each until it has a definite outcome, and often restarts first.
type rival struct {
	*accounts
	name     string
	label    []byte
	owns     bool // it takes its base from Own after it has monitored, and the other from the report
	viaEdges bool
	random   *rand.Rand
	network  flaky

	device *client.Client
	file   *client.File
	base   client.Answer
}

func contestedLabel(seed uint64, i int) []byte { return fmt.Appendf(nil, "contested-%d-%d", seed, i) }

// newRivals returns devices that own their labels before any has a value.
func (as *accounts) newRivals(ctx context.Context) ([]*rival, error) {
	rivals := make([]*rival, 2*contestedLabels)
	if err := os.MkdirAll(filepath.Join(as.Dir, "phones"), 0o700); err != nil {
		return nil, err
	}
	return rivals, host.Each(host.OS{}, len(rivals), len(rivals), func(i int) (err error) {
		r := &rival{
			accounts: as, name: fmt.Sprintf("rival-%d-%d", as.Seed, i), label: contestedLabel(as.Seed, i/2),
			owns: i%2 == 1, viaEdges: i%3 == 0, random: rand.New(rand.NewPCG(as.Seed, 1<<59+uint64(i))),
		}
		rivals[i], r.network.Transport = r, as.options.Transport
		if err = r.restart(); err == nil {
			r.base, err = r.device.Own(ctx, r.label)
		}
		return err
	})
}

// contend runs the devices until stop ends. Each then monitors once more.
func contend(ctx, stop context.Context, rivals []*rival) error {
	var running errgroup.Group
	for _, r := range rivals {
		running.Go(func() (err error) {
			for n := 0; err == nil && r.Sleep(stop, r.within(rivalPause)) == nil; n++ {
				if err = r.save(stop, fmt.Appendf(nil, "value %d of %s", n, r.name)); err == nil && r.random.IntN(3) == 0 {
					err = r.catchUp(stop)
				}
			}
			if stop.Err() != nil {
				limited, cancel := context.WithTimeout(ctx, recoveryLimit)
				defer cancel()
				err = r.monitor(limited)
			}
			return errors.Join(err, r.file.Close())
		})
	}
	return running.Wait()
}

func (r *rival) within(d time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(d)))
}

// restart leaves the device with nothing but its file.
func (r *rival) restart() (err error) {
	if r.file != nil {
		r.file.Close()
	}
	if r.file, err = client.OpenFile(filepath.Join(r.Dir, "phones", r.name)); err != nil {
		return err
	}
	options := r.options
	if r.viaEdges {
		options = r.throughEdges(options)
	}
	options.Storage, options.Transport = r.file, &r.network
	r.device, err = client.New(options)
	return err
}

// retry makes a call until it is settled. A device that has met a lie is of no more use.
func (r *rival) retry(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || errors.As(err, new(*client.MisbehaviorError)) {
			return err
		}
		if stopped := r.Sleep(ctx, r.within(lateness)); stopped != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
		if r.random.IntN(2) == 0 {
			if err := r.restart(); err != nil {
				return err
			}
		}
	}
}

func (r *rival) save(ctx context.Context, value []byte) error {
	return r.retry(ctx, func() (err error) {
		call, giveUp := context.WithCancel(ctx)
		defer giveUp()
		r.network.plan(mishap{kind: r.random.IntN(2 * mishaps), delay: r.within(lateness), giveUp: giveUp})
		record := r.begin(check.Update, r.name, r.label)
		record.Value, record.Base = value, r.base.Value
		answer, err := r.device.Replace(call, r.base, value)
		conflict, lost := errors.AsType[*client.ConflictError](err)
		// A recovery may have lost versions. After one, an update conflicts even with a plain copy of its base.
		plainCopy := lost && conflict.Winner.Version == 0 && conflict.Winner.Log.ID != r.base.Log.ID && bytes.Equal(conflict.Winner.Value, r.base.Value)
		excused := plainCopy && r.recovered.Load()
		if lost && !excused {
			record.Winner = conflict.Winner.Value
		}
		r.answered(record, &answer, err)
		if lost {
			answer, err = conflict.Winner, nil
			r.found(record, &answer)
		}
		if err == nil {
			err = r.adopt(ctx, answer)
		}
		return err
	})
}

// adopt makes an answer the base.
func (r *rival) adopt(ctx context.Context, answer client.Answer) error {
	r.base = answer
	return r.device.Acknowledge(context.WithoutCancel(ctx), answer)
}

// catchUp monitors, and then takes the current version for the base.
func (r *rival) catchUp(ctx context.Context) error {
	if err := r.monitor(ctx); err != nil || !r.owns {
		return err
	}
	return r.retry(ctx, func() error {
		record := r.begin(check.Lookup, r.name, r.label)
		current, err := r.device.Own(ctx, r.label)
		if err == nil {
			r.found(record, &current)
			err = r.adopt(ctx, current)
		}
		return err
	})
}

var caveats = map[client.Caveat]string{
	client.CaveatRecovered: check.CaveatRecovered, client.CaveatLost: check.CaveatLost, client.CaveatReverted: check.CaveatReverted,
}

func (r *rival) monitor(ctx context.Context) error {
	return r.retry(ctx, func() error {
		record := r.begin(check.Monitor, r.name, r.label)
		report, err := r.device.Monitor(ctx)
		for _, change := range report.Changes {
			if change.Caveat == "" {
				record.Told = append(record.Told, change.Value)
			} else if name := caveats[change.Caveat]; name != "" {
				record.Caveats = append(record.Caveats, name)
			}
		}
		if err == nil {
			r.base, record.Value = report.Owned[0], report.Owned[0].Value
			r.found(record, &r.base)
		}
		if slices.ContainsFunc(report.Logs, func(l client.LogReport) bool { return l.History == client.HistoryUnverified }) {
			record.Value = nil // it says that it has not seen every version
		}
		r.end(record, err)
		if err != nil {
			return err
		}
		return r.device.Acknowledge(ctx, report)
	})
}

// The things that can befall an update. After the first two the app stops waiting for it.
const (
	replyLost = iota
	heldUp
	repeated
	mishaps
)

type mishap struct {
	kind   int // none from mishaps on
	delay  time.Duration
	giveUp func()
}

// flaky is a network on which the next update meets with a mishap.
type flaky struct {
	api.Transport
	mu   sync.Mutex
	next mishap
}

func (f *flaky) plan(m mishap) (before mishap) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before, f.next = f.next, m
	return before
}

// RoundTrip implements api.Transport.
func (f *flaky) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if request.Op != api.OpUpdate {
		return f.Transport.RoundTrip(ctx, url, request)
	}
	m, again := f.plan(mishap{kind: mishaps}), *request
	deliver := func() { _, _ = f.Transport.RoundTrip(context.WithoutCancel(ctx), url, &again) } // nobody hears the reply
	switch m.kind {
	case replyLost:
		deliver()
	case heldUp, repeated:
		time.AfterFunc(m.delay, deliver)
	}
	if m.kind >= repeated {
		return f.Transport.RoundTrip(ctx, url, request)
	}
	m.giveUp()
	return nil, api.Errorf(api.Unavailable, "the connection was lost")
}
