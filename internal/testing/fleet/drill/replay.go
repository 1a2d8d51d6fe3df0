package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// A replay plays a recorded trace on a cluster, and checks the promises as a drill does.

// player is a replay under way.
type player struct {
	*Session
	speed  float64
	fresh  *client.Client
	phones map[string]*client.Client
}

// Replay plays the trace's past at its own pace, and the rest speed times faster.
// It may return both a report and an error.
func Replay(ctx context.Context, trace Trace, speed float64, seed uint64, setting Setting) (*measure.Report, error) {
	before, live := trace.split()
	switch {
	case !(1e-2 <= speed && speed <= 1e9):
		return nil, errors.New("the speed must be between 0.01 and 1e9")
	case len(before) > 0 && setting.Dir != "" && deploy.Exists(setting.Dir):
		return nil, fmt.Errorf("the trace has a past, which the log in %s cannot be given: use a new folder", setting.Dir)
	}
	loaded := newLoader(before, live, time.Now())
	return Conduct(ctx, setting, measure.Setup{Drill: "replay", Seed: seed}, loaded.plan, func(s *Session) (err error) {
		p := &player{Session: s, speed: speed, phones: map[string]*client.Client{}}
		s.Phones.Ledger.Prior = unwritten
		p.fresh, err = client.New(s.Site.LookupOptions())
		if err != nil {
			return err
		}
		if err := loaded.visit(ctx, p); err != nil {
			return err
		}
		if err := s.Begin(ctx); err != nil {
			return err
		}
		if err := s.Measure(ctx, func() error { return p.play(ctx, live) }); err != nil {
			return err
		}
		return p.audit(ctx, trace)
	})
}

// unwritten judges an answer that no update explains. The trace holds every update there is.
func unwritten(a *client.Answer) error {
	if a.Found {
		return fmt.Errorf("version %d in log %d is not a value that was saved there", a.Version, a.Log.Index)
	}
	return nil
}

// play starts each event on time, whatever has become of those before it.
func (p *player) play(ctx context.Context, live Trace) error {
	events, failed := errgroup.WithContext(ctx)
	move := sync.OnceValue(func() error { return p.Move(failed) })
	for i := range live {
		e, at := &live[i], duration(live[i].T/p.speed)
		if p.At(failed, at) != nil {
			break
		}
		device := p.phone(e.Client)
		events.Go(func() error {
			switch e.Op {
			case OpMigrate:
				return move()
			case OpSeal:
				if err := move(); err != nil {
					return err
				}
				return p.Seal(failed)
			case OpFault:
				_, err := p.Inject(failed, e.Fault, duration(e.For/p.speed))
				return err
			}
			call(failed, p.Phones, device, e, p.Record.Start.Add(at))
			return nil
		})
	}
	return errors.Join(events.Wait(), ctx.Err())
}

func (p *player) phone(name string) phone.Phone {
	if p.phones[name] == nil {
		p.phones[name] = p.fresh.Clone()
	}
	return phone.Phone{Name: name, Client: p.phones[name]}
}

// call makes a phone's call.
func call(ctx context.Context, o *phone.Observer, device phone.Phone, e *Event, scheduled time.Time) {
	switch labels := e.labels(); {
	case e.Op == OpUpdate:
		o.Update(ctx, device, labels[0], e.Value, scheduled)
	case e.Op == OpLookup && e.Version != nil:
		o.LookupVersion(ctx, device, labels[0], *e.Version, scheduled)
	case e.Op == OpLookup:
		o.Lookup(ctx, device, labels[0], scheduled)
	case e.Op == OpSync:
		o.Sync(ctx, device, labels, scheduled)
	default:
		_, _ = o.Monitor(ctx, device, scheduled) // it records a failure
	}
}

// audit checks every label. The history holds the trace's calls, and none of these.
func (p *player) audit(ctx context.Context, trace Trace) error {
	written := map[string][]byte{}
	for _, e := range trace {
		if e.Op == OpUpdate && len(*e.Label) <= api.MaxLabel {
			written[*e.Label] = []byte(*e.Label)
		}
	}
	quiet := *p.Phones
	quiet.History = nil
	return p.Audit(ctx, &quiet, maps.Values(written))
}
