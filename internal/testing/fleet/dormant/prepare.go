// Package dormant makes devices that were last online at some head of the old log's past, and judges
// what they learn when they return. Each is the real client, run at that head and with that clock,
// of which only the exported state is kept.
package dormant

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// Device is one phone that is offline.
type Device struct {
	Account population.Account
	Held    kt.Size    // of its last head
	Known   kt.Version // how many of its account's past versions it has seen
	State   []byte
}

func (d *Device) String() string {
	return fmt.Sprintf("the device of account %d at head %d", d.Account, d.Held)
}

// Group describes devices to be made.
type Group struct {
	Count int
	// Shortest and Longest bound how long ago they last monitored.
	Shortest, Longest time.Duration
	// Contacts is how many labels each had looked up just before.
	Contacts uint
	// PerHead is how many last monitored at the same head, whose trees replicas then work out once for all.
	// Each goes on to a head of its own.
	PerHead uint
	Seed    uint64
	// Missed, if set, is the least and the most past versions that each device's account has gained since.
	Missed [2]int
}

// Source is a running log in whose past devices are made.
type Source struct {
	Archive *past.Archive
	Options client.Options // of a phone that asks its replicas
	People  population.Population
	// Owns reports whether an account may have a device. The caller's ledger must know every value
	// that it will have.
	Owns func(population.Account) bool
	// Violate is told of each answer that is not the population's at its head.
	Violate func(format string, args ...any)
	// Done counts the devices made.
	Done atomic.Int64

	calendar
	size kt.Size // of the latest head
}

const (
	// ownHeads is how many heads after a shared one its devices draw their own from: an hour of them.
	ownHeads = 3600
	// headsPerCore is how many heads are visited at a time, and devicesPerHead how many devices at each.
	// Devices at one head share the calls between replicas.
	headsPerCore, devicesPerHead = 2, 32
	// exchangeTries is how many accounts are drawn in search of a contact that a given replica holds.
	exchangeTries = 5000
	patience      = 5 * time.Minute
)

// Open reads how far the log has come. Call it first.
func (s *Source) Open(ctx context.Context) error {
	online, err := client.New(s.Options)
	if err != nil {
		return err
	}
	latest, err := online.Refresh(ctx, 0)
	if err != nil {
		return err
	}
	s.size = latest.Size
	s.calendar, err = readCalendar(ctx, s.Archive, s.People, s.Options.Configuration.Window)
	return err
}

// HasPast reports whether the log was built with one. If not, all devices were online a moment ago.
func (s *Source) HasPast() bool { return !s.imported }

// Make returns a group's devices in random order, so that those with one head do not warm the caches for each other.
func (s *Source) Make(ctx context.Context, g Group) ([]Device, error) {
	earliest, latest, err := s.span(ctx, g)
	if err != nil {
		return nil, err
	}
	devices, perHead := make([]Device, g.Count), int(max(g.PerHead, 1))
	random := rand.New(rand.NewPCG(g.Seed, uint64(g.Longest)))
	evenings, failed := errgroup.WithContext(ctx)
	evenings.SetLimit(headsPerCore * runtime.GOMAXPROCS(0))
	for first := 0; first < g.Count && failed.Err() == nil; first += perHead {
		e := &evening{Source: s, contacts: g.Contacts, missed: g.Missed, latest: latest, seed: random.Uint64()}
		size := earliest + kt.Size(random.Uint64N(uint64(latest-earliest)+1))
		evenings.Go(func() error { return e.spend(failed, size, devices[first:min(first+perHead, g.Count)]) })
	}
	err = errors.Join(evenings.Wait(), ctx.Err())
	random.Shuffle(len(devices), reflect.Swapper(devices))
	return devices, err
}

// span returns the least and the greatest size of a group's heads.
func (s *Source) span(ctx context.Context, g Group) (earliest, latest kt.Size, err error) {
	if s.imported {
		return s.size, s.size, nil
	}
	earliest, err = s.Archive.SizeAt(ctx, s.ago(g.Longest), s.size)
	if err == nil {
		latest, err = s.Archive.SizeAt(ctx, s.ago(g.Shortest), s.size)
	}
	return max(earliest, 1), max(latest, 1), err
}

// evening is a past head at which some devices last monitored.
type evening struct {
	*Source
	contacts uint
	missed   [2]int
	latest   kt.Size // that a device may go on to
	seed     uint64

	moment *past.Moment
	fresh  *client.Client // sees no later head, and owns nothing
	// holders has the replica that holds all of their own accounts, and then the one for every first contact,
	// every second and so on. So only a few of a cell's replicas work out the head's trees. Each is drawn by
	// itself, so one device's labels have no more to do with each other than any others do.
	holders []*layout.Node
}

func (e *evening) spend(ctx context.Context, size kt.Size, devices []Device) (err error) {
	e.moment, err = e.Archive.Head(ctx, size)
	if err == nil {
		e.fresh, err = e.moment.Phone(e.Options)
	}
	if err == nil { // what every device does alike is done once
		err = phone.Persist(ctx, time.Now().Add(patience), func() error { return monitor(ctx, e.fresh) })
	}
	if err != nil {
		return fmt.Errorf("at head %d: %w", size, err)
	}
	random := rand.New(rand.NewPCG(e.seed, math.MaxUint64))
	for i := range 1 + e.contacts {
		first, err := e.draw(random, func(a population.Account) bool { return i > 0 || e.mayOwn(a) })
		if err != nil {
			return err
		}
		e.holders = append(e.holders, e.holder(first))
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(devicesPerHead)
	for i := range devices {
		tasks.Go(func() error {
			defer e.Done.Add(1)
			if err := e.lull(ctx, &devices[i], rand.New(rand.NewPCG(e.seed, uint64(i)))); err != nil {
				return fmt.Errorf("preparing %v: %w", &devices[i], err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

// lull gives a device an account, and the state of a phone that then went offline.
func (e *evening) lull(ctx context.Context, d *Device, random *rand.Rand) (err error) {
	d.Account, err = e.draw(random, func(a population.Account) bool { return e.mayOwn(a) && e.holder(a) == e.holders[0] })
	if err != nil {
		return err
	}
	d.Known = kt.Version(e.known(d.Account))
	d.Held = min(e.moment.Signed.Size+kt.Size(random.Uint64N(ownHeads)), e.latest)
	contacts := e.drawContacts(random)
	return phone.Persist(ctx, time.Now().Add(patience), func() (err error) {
		device := e.fresh.Clone()
		if err = e.use(ctx, device, e.people.Label(d.Account), contacts); err == nil {
			d.State, err = e.takeOwnHead(ctx, device.Export(), d.Held)
		}
		return err
	})
}

// known returns how many of an account's past versions are no news to a device of this evening.
func (e *evening) known(a population.Account) int {
	if e.imported {
		return e.people.Versions(a)
	}
	return e.versions(a, e.moment.Timestamp)
}

func (e *evening) drawAccount(random *rand.Rand) population.Account {
	return population.Account(random.Uint64N(uint64(e.people.Accounts)))
}

func (e *evening) holder(a population.Account) *layout.Node {
	return e.Archive.Holder(e.people.Label(a))
}

func (e *evening) mayOwn(a population.Account) bool {
	if !e.Owns(a) {
		return false
	}
	known := e.known(a)
	missed := e.people.Versions(a) - known
	return known > 0 && (e.missed == [2]int{} || e.missed[0] <= missed && missed <= e.missed[1])
}

// draw returns one of the accounts that fit.
func (e *evening) draw(random *rand.Rand, fits func(population.Account) bool) (population.Account, error) {
	for range 1_000_000 {
		if a := e.drawAccount(random); fits(a) {
			return a, nil
		}
	}
	return 0, errors.New("this shard has no account that is old enough: use a greater scale")
}

// drawContacts leaves out those whose lookup would leave nothing to monitor. The device asks
// the same on its return without them, and they were most of the cost of preparing it.
func (e *evening) drawContacts(random *rand.Rand) (labels [][]byte) {
	watched := func(a population.Account) bool { return e.imported || e.changedLately(a, e.moment.Timestamp) }
	for range e.contacts {
		a, holder := e.drawAccount(random), e.holders[1+len(labels)]
		if !watched(a) {
			continue
		}
		// In a small directory the holder may have no such account.
		for tries, found := 0, false; tries < exchangeTries && !found; tries++ {
			if other := e.drawAccount(random); watched(other) {
				a, found = other, e.holder(other) == holder
			}
		}
		labels = append(labels, e.people.Label(a))
	}
	return labels
}

// use has a device own its label, look up its contacts and monitor.
func (e *evening) use(ctx context.Context, device *client.Client, own []byte, contacts [][]byte) error {
	mine, err := device.Own(ctx, own)
	if err != nil {
		return err
	}
	theirs, err := device.Sync(ctx, contacts)
	if err != nil {
		return err
	}
	for _, r := range append(theirs, client.Result{Answer: mine}) {
		if err := e.checkPast(&r.Answer, e.moment); err != nil {
			e.Violate("label %q at size %d: %v", r.Label, e.moment.Signed.Size, err)
		}
	}
	return monitor(ctx, device)
}

// monitor catches a device up with the old log. The new one, if that had been named, has no head so early.
func monitor(ctx context.Context, device *client.Client) error {
	report, err := device.Monitor(ctx)
	if err != nil && !errors.Is(err, past.ErrNoHead) {
		return err
	}
	return device.Acknowledge(ctx, report)
}

// takeOwnHead makes each device's proof to a later head read other parts of the log tree.
func (e *evening) takeOwnHead(ctx context.Context, state []byte, size kt.Size) ([]byte, error) {
	later, err := e.Archive.Head(ctx, size)
	if err != nil {
		return nil, err
	}
	device, err := later.Phone(e.Options)
	if err == nil {
		device, err = device.Restore(state)
	}
	if err != nil {
		return nil, err
	}
	// Of all calls that take a head, only this one reads no prefix tree.
	if _, err = device.Testify(ctx); err != nil && !errors.Is(err, past.ErrNoHead) {
		return nil, err
	}
	return device.Export(), nil
}
