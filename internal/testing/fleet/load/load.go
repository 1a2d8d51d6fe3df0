package load

import (
	"context"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// Config describes one shard of the load.
type Config struct {
	Mix
	Shard
	People   population.Population
	Seed     uint64 // of the schedule
	Observer *phone.Observer
	Readers  *Readers
	// Daily needs its devices by the time that the load runs.
	Daily *Daily
	// Rank and Marks say where a label stands in the move.
	Rank  func(label []byte) epoch.Rank
	Marks func() epoch.Marks
}

// Load is one shard's traffic.
type Load struct {
	Config
	*common
	surge      uint64 // its number among the surges, or zero for the base load
	only       []byte // a surge's Label
	paused     atomic.Bool
	sharing    atomic.Bool
	unfinished unfinished
}

// common is the state that a load shares with its surges.
type common struct {
	phones  atomic.Uint64 // counts those that have looked up or synced
	surges  atomic.Uint64
	surging atomic.Int64 // counts the surges that have not finished
	popular population.Zipf
	focus   atomic.Pointer[func(label []byte) bool]
	writers
	lastSaved atomic.Uint64 // an account
}

// New prepares the phones.
func New(c Config) *Load {
	l := &Load{Config: c, common: &common{popular: population.NewZipf(c.People.Accounts, c.Skew)}}
	l.prepareWriters()
	c.Observer.Ledger.Prior = l.prior
	return l
}

func (l *Load) share(rate float64) float64 { return rate / float64(l.Count) }

// shareOf returns the shard's part of the rate of one kind of operation.
func (l *Load) shareOf(kind measure.Kind, rate float64) float64 {
	syncs := l.Index >= l.Count-l.SyncShards
	switch {
	case l.SyncShards == 0 || kind != measure.Lookup && kind != measure.Sync:
		return l.share(rate)
	case syncs && kind == measure.Sync:
		return rate / float64(l.SyncShards)
	case !syncs && kind == measure.Lookup:
		return rate / float64(l.Count-l.SyncShards)
	}
	return 0
}

// lookupBacklog is how long lookups may take on average before any goes unsent. A phone gives up sooner.
const lookupBacklog = 3 * time.Second

// LookupsInFlight is the most lookups that the shard keeps waiting. Any more are never sent.
func (l *Load) LookupsInFlight() int { return 2048 + int(lookupBacklog.Seconds()*l.share(l.Lookups)) }

// Run schedules operations from warmUp before the recorder's start until stop ends, then waits for those in
// flight. Only ctx interrupts them.
func (l *Load) Run(ctx, stop context.Context, warmUp time.Duration) {
	var streams sync.WaitGroup
	for _, s := range l.streams(ctx) {
		streams.Go(func() {
			random := l.random(s)
			s.send(l.pacer(s.kind).pace(stop, Arrivals(stop, s.rate, l.Observer.Record.Start, warmUp, random)), random)()
		})
	}
	streams.Wait()
}

func (l *Load) pacer(kind measure.Kind) pacer {
	return pacer{
		giveWay: func() {
			if l.surging.Load() == 0 { // otherwise the surge gives way to this load
				runtime.Gosched()
			}
		},
		giveUp: func(scheduled time.Time) {
			if !l.paused.Load() {
				l.Observer.GiveUp(kind, scheduled)
			}
		},
		shares: func() bool { return kind == measure.Lookup && l.sharing.Load() },
	}
}

func (l *Load) random(s stream) *rand.Rand {
	return rand.New(rand.NewPCG(l.Seed, uint64(l.Index)<<8|s.id))
}

// streams returns one stream for each rate of the mix.
func (l *Load) streams(ctx context.Context) []stream {
	of := func(kind measure.Kind, rate float64, inFlight int, draw func(context.Context, *rand.Rand) job) stream {
		return stream{
			id: uint64(kind), kind: kind, rate: l.shareOf(kind, rate), inFlight: inFlight, skip: l.paused.Load,
			draw: func(r *rand.Rand) job { return l.unfinished.track(draw(ctx, r)) },
			drop: func(scheduled time.Time) {
				l.Observer.Drop(kind, scheduled)
				if kind == measure.Update {
					l.busy.Delete(l.claimed)
				}
			},
		}
	}
	updates, connections := of(measure.Update, l.Updates, 32_768, l.update), of(measure.Lookup, l.Connections, 4096, l.connect)
	updates.drawing, connections.id = &l.drawing, 0xff
	return []stream{
		of(measure.Lookup, l.Lookups, l.LookupsInFlight(), l.lookup),
		of(measure.Sync, l.Syncs, 32, l.sync),
		of(measure.Monitor, l.Monitors-l.updatersFirst(), 32_768, l.monitor),
		updates, connections,
	}
}

// reader describes a phone that is about to look something up.
type reader struct {
	absence   time.Duration
	forgetful bool
}

// monitoringPeriod is how often a phone searches again for each tombstone that it remembers.
const monitoringPeriod = 24 * time.Hour

// drawReader makes a phone that knows the label ask the old log too, as often as that search would
// have fallen due while it was offline.
func (l *Load) drawReader(r *rand.Rand) reader {
	away := absence(r.Float64())
	firstSight, due := r.Float64() < firstSightShare, r.Float64() < away.Seconds()/monitoringPeriod.Seconds()
	return reader{away, firstSight || due}
}

// phone sets a reader up. It lives for one call.
func (l *Load) phone(r reader, now time.Time) phone.Phone {
	state := l.Readers.at(now.Add(-r.absence))
	mindful := state.mindful
	if r.forgetful {
		mindful = nil
	}
	name := strconv.AppendInt(append(make([]byte, 0, 32), 'r'), int64(l.Index), 10)
	name = strconv.AppendUint(append(name, '.'), l.phones.Add(1), 10)
	return phone.Phone{Name: string(name), Client: state.client.Clone(), Mindful: mindful}
}

func (l *Load) lookup(ctx context.Context, r *rand.Rand) job {
	reader, account := l.drawReader(r), l.inFocus(r, l.wanted)
	if u := r.Float64(); u < absentShare {
		account = l.inFocus(r, stranger)
	} else if u < absentShare+freshShare {
		account = population.Account(l.lastSaved.Load())
	}
	label := l.only
	if label == nil {
		label = l.People.Label(account)
	}
	return func(scheduled time.Time) { l.Observer.Lookup(ctx, l.phone(reader, scheduled), label, scheduled) }
}

// connect is a lookup by a phone that has no connection yet.
func (l *Load) connect(ctx context.Context, r *rand.Rand) job {
	return l.lookup(phone.Unconnected(ctx), r)
}

// sharedEach is how many of the most popular accounts, for each shard, all shards look up.
const sharedEach = 100

// wanted draws an account to look up. Past the most popular ones, neighbours are about equally
// likely, so a shard may take its own neighbour instead. It then meets the same VRF proofs again
// sooner, and knows of every update.
func (l *Load) wanted(r *rand.Rand) population.Account {
	account := l.popular.At(r.Float64())
	if n := account / population.Account(l.Count); n >= sharedEach && n < l.own {
		return l.nth(n)
	}
	return account
}

func (l *Load) sync(ctx context.Context, r *rand.Rand) job {
	reader, labels := l.drawReader(r), make([][]byte, syncLabels)
	for i := range labels {
		account := l.inFocus(r, stranger)
		if r.Float64() >= syncAbsentShare {
			account = l.inFocus(r, l.anyone)
		}
		labels[i] = l.People.Label(account)
	}
	return func(scheduled time.Time) { l.Observer.Sync(ctx, l.phone(reader, scheduled), labels, scheduled) }
}

func (l *Load) anyone(r *rand.Rand) population.Account {
	return population.Account(r.Uint64N(uint64(l.People.Accounts)))
}

// strangers is the first of the accounts that nobody ever signs up for.
const strangers population.Account = 1 << 63

func stranger(r *rand.Rand) population.Account { return strangers | population.Account(r.Uint64()) }
