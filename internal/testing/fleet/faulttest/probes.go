package faulttest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// probes are the phones that a stale replica could fool. The load's phones hold recent heads and
// fail over, so they would leave it. These are new, and each asks one server of a log alone.
type probes struct {
	*drill.Drill
	Phones    *phone.Observer
	roaming   *client.Client
	stubborn  []phone.Phone // those of the old log come first
	informed  []phone.Phone // the same, but they meet the successor during the move
	labels    [][]byte      // by rank
	crossings crossings
}

const (
	probedLabels = 4096
	probePeriod  = 100 * time.Millisecond
	// cachingLookups is how many in a row have a replica keep a label's proofs, and then use them.
	cachingLookups = 3
)

// Probed returns a scenario that has the probes too, for a drill whose faults come from outside.
func Probed(scenario *drill.Scenario) *drill.Scenario {
	probed := *scenario
	probed.Play = func(ctx context.Context, d *drill.Drill) error {
		p, err := newProbes(d)
		if err != nil {
			return err
		}
		defer p.start(ctx, d.Seed)()
		return scenario.Play(ctx, d)
	}
	return &probed
}

func newProbes(d *drill.Drill) (p *probes, err error) {
	p = &probes{Drill: d, Phones: d.Phones}
	if d.Site.Regions != nil { // probes belong to no region, so their answers are judged but their waits are left out
		p.Phones = new(*d.Phones)
		p.Phones.Record = d.Record.Aside()
	}
	for a := range min(d.People.Accounts, probedLabels) {
		p.labels = append(p.labels, d.People.Label(a))
	}
	slices.SortFunc(p.labels, func(a, b []byte) int { return cmp.Compare(d.Site.Rank(a), d.Site.Rank(b)) })
	options := d.Site.Options()
	p.crossings.Transport, options.Transport = options.Transport, &p.crossings
	if p.stubborn, err = pinned(d.Site, options); err == nil {
		p.roaming, err = client.New(options)
	}
	for _, stubborn := range p.stubborn {
		p.informed = append(p.informed, like(stubborn, "informed"))
	}
	return p, err
}

// below returns how many of the labels have a rank below a mark.
func (p *probes) below(mark epoch.Rank) int {
	return sort.Search(len(p.labels), func(i int) bool { return p.Site.Rank(p.labels[i]) >= mark })
}

// start looks up the labels that the sweep has just passed: first wherever they live, and then at
// one replica. It returns a function that stops it.
func (p *probes) start(ctx context.Context, seed uint64) (stop func()) {
	return drill.Background(ctx, func(going context.Context) {
		var running sync.WaitGroup
		defer running.Wait()
		old := p.Site.Layout().Logs[0]
		for random := rand.New(rand.NewPCG(seed, 1<<61)); p.Sleep(going, probePeriod) == nil; {
			label := p.labels[max(p.below(p.Watch.Marks().Swept)-1-random.IntN(4), 0)]
			stubborn := p.stubborn[random.IntN(len(old.Replicas())+len(old.Lookups))]
			running.Go(p.cross(ctx, random))
			if label := p.nextToMove(random); label != nil {
				running.Go(func() { p.follow(ctx, going, stubborn, label) })
			}
			running.Go(func() {
				p.Phones.Lookup(ctx, phone.Phone{Name: "roaming", Client: p.roaming.Clone()}, label, time.Now())
				p.Phones.Lookup(ctx, like(stubborn, "stubborn"), label, time.Now())
			})
		}
	})
}

// nextToMove returns a label that is announced but not frozen, or nil if there is none.
func (p *probes) nextToMove(random *rand.Rand) []byte {
	marks := p.Watch.Marks()
	if next := p.below(marks.Fenced) + random.IntN(4); next < p.below(marks.Announced) {
		return p.labels[next]
	}
	return nil
}

// follow has one replica cache a label while it has no lease for it, and asks again once the label
// has left: with the head that showed it there, and in a batch. It stops waiting when going ends.
func (p *probes) follow(ctx, going context.Context, stubborn phone.Phone, label []byte) {
	regular := like(stubborn, "regular")
	for range cachingLookups {
		p.Phones.Lookup(ctx, regular, label, time.Now())
	}
	for p.Watch.Marks().Swept <= p.Site.Rank(label) {
		if p.Sleep(going, probePeriod) != nil {
			return
		}
	}
	p.Phones.Lookup(ctx, phone.Phone{Name: "roaming", Client: p.roaming.Clone()}, label, time.Now())
	p.Phones.Lookup(ctx, regular, label, time.Now())
	p.Phones.Sync(ctx, like(stubborn, "batching"), [][]byte{label, p.labels[0]}, time.Now())
}

// withoutNewLog checks that a moved label is refused, and that one which has not moved is still
// read and updated. It has a few tries at those, since a busy machine may refuse anything once.
func (p *probes) withoutNewLog(ctx context.Context) error {
	began := time.Now()
	if _, err := p.roaming.Clone().Lookup(ctx, p.labels[0]); !errors.As(err, new(*client.RefusedError)) {
		p.Record.Violate("P3/refused: with the new log unreachable, the lookup of a moved label gave %v", err)
	}
	p.Say("        a moved label was refused in %.2f s", time.Since(began).Seconds())
	return p.insistOnUnmoved(ctx)
}

// insistOnUnmoved gives useUnmoved three attempts.
func (p *probes) insistOnUnmoved(ctx context.Context) (err error) {
	for range 3 {
		if err = p.useUnmoved(ctx); err == nil {
			return nil
		}
	}
	return fmt.Errorf("a label that has not moved cannot be used: %w", err)
}

// useUnmoved updates the label that moves last, and reads it back from the old log.
func (p *probes) useUnmoved(ctx context.Context) error {
	label, device := p.labels[len(p.labels)-1], phone.Phone{Name: "unmoved", Client: p.roaming.Clone()}
	value := p.People.Value(population.AccountOf(label), population.SerialAt(time.Now()))
	before, err := device.Lookup(ctx, label)
	if err != nil {
		return err
	}
	p.Phones.Update(ctx, device, label, value, time.Now())
	after, err := device.Lookup(ctx, label)
	if err == nil && after.Version == before.Version {
		return errors.New("its update was not saved")
	}
	return err
}
