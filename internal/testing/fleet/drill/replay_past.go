package drill

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/kt"
)

// loader gives a log the past of a trace, and its devices the state that they had at its end.
type loader struct {
	plan    *past.Plan // nil if the trace has no past
	events  Trace
	zero    time.Time
	returns map[string]bool // the devices that are heard from again
	archive *past.Archive
}

func newLoader(before, live Trace, zero time.Time) *loader {
	l := &loader{events: before, zero: zero, returns: map[string]bool{}}
	for _, e := range live {
		l.returns[e.Client] = true
	}
	var (
		updates []past.Update
		moments []time.Time
	)
	for _, e := range before {
		moments = append(moments, l.time(&e))
		if e.Op == OpUpdate {
			updates = append(updates, past.Update{Time: l.time(&e), Label: []byte(*e.Label), Value: e.Value})
		}
	}
	if len(before) > 0 {
		l.plan = new(past.Recorded(updates, moments))
	}
	return l
}

func (l *loader) time(e *Event) time.Time { return l.zero.Add(duration(e.T)) }

func (l *loader) moment(ctx context.Context, e *Event) (*past.Moment, error) {
	return l.archive.Head(ctx, past.EntryAt(l.plan.Timeline, kt.Timestamp(l.time(e).UnixMilli())).Size())
}

// visit enters the past in the ledger and the history, once the cluster is up.
func (l *loader) visit(ctx context.Context, p *player) (err error) {
	if l.plan == nil {
		return nil
	}
	p.Say("visiting %d events of the past", len(l.events))
	l.archive, err = past.NewArchive(p.Site.Folder, 0)
	if err != nil {
		return err
	}
	if err := l.enterUpdates(ctx, p); err != nil {
		return err
	}
	return l.reliveDevices(ctx, p)
}

func (l *loader) enterUpdates(ctx context.Context, p *player) error {
	moments := make([]*past.Moment, len(l.events))
	err := each(len(l.events), func(i int) (err error) {
		if e := &l.events[i]; e.Op == OpUpdate {
			moments[i], err = l.moment(ctx, e)
		}
		return err
	})
	versions := map[string]kt.Version{}
	for i, e := range l.events {
		if m := moments[i]; m != nil {
			p.Phones.Before(e.T).Loaded(e.Client, &client.Answer{
				Head:  client.Head{SignedRoot: m.Signed, Timestamp: m.Timestamp},
				Label: []byte(*e.Label), Found: true, Version: versions[*e.Label], Value: e.Value,
			})
			versions[*e.Label]++
		}
	}
	return err
}

func (l *loader) reliveDevices(ctx context.Context, p *player) error {
	lives := map[string][]*Event{}
	for i, e := range l.events {
		if l.returns[e.Client] || e.Op == OpLookup || e.Op == OpSync {
			lives[e.Client] = append(lives[e.Client], &l.events[i])
		}
	}
	names := slices.Collect(maps.Keys(lives))
	phones := make([]*client.Client, len(names))
	err := each(len(names), func(i int) (err error) {
		phones[i], err = l.relive(ctx, p, lives[names[i]])
		return err
	})
	for i, name := range names {
		p.phones[name] = phones[i]
	}
	return err
}

// relive makes one device's calls, each at the head of its time, and brings it to the present.
func (l *loader) relive(ctx context.Context, p *player, life []*Event) (*client.Client, error) {
	then, options := new(backdated), p.Site.Options()
	options.Transport, options.Runtime, options.ReadPatience = then, then, time.Minute
	device, err := client.New(options)
	if err != nil {
		return nil, err
	}
	for _, e := range life {
		moment, err := l.moment(ctx, e)
		if err != nil {
			return nil, err
		}
		then.moment.Store(moment)
		if e.Op != OpUpdate {
			call(ctx, p.Phones.Before(e.T), phone.Phone{Name: e.Client, Client: device}, e, time.Now())
		} else if _, err := device.Own(ctx, []byte(*e.Label)); err != nil { // the value is in the log already
			return nil, fmt.Errorf("client %q at time %v: %w", e.Client, e.T, err)
		}
	}
	return p.fresh.Restore(device.Export())
}

func each(n int, job func(i int) error) error {
	return host.Each(host.OS{}, n, 2*runtime.GOMAXPROCS(0), job)
}

// backdated is a client's transport and clock at one past head after another.
type backdated struct {
	host.OS
	moment atomic.Pointer[past.Moment]
}

func (b *backdated) Now() time.Time { return b.moment.Load().Now() }

func (b *backdated) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	return b.moment.Load().RoundTrip(ctx, url, request)
}
