// Package faulttest is the drill that puts a cluster on this machine through every fault that real
// processes allow: before a move, during it, at the seal and up to the old log's retirement. It judges
// recovery alone. The answers are for the history, and so for package check.
package faulttest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Options choose the faults, by the names that Names gives.
type Options struct {
	// Faults each strike once. The seed decides their order, and which strike during the move.
	Faults []string
	// AtSeal strikes as the log is being sealed. If it is empty, the seed chooses.
	AtSeal string
	// Outside says that faults come from outside, as on separate machines. The drill then makes none.
	Outside bool
}

// Check refuses a name that is not a fault's.
func (o *Options) Check() error {
	for _, name := range o.Faults {
		if !slices.Contains(Names(), name) {
			return fmt.Errorf("a fault is one of %v, not %q", Names(), name)
		}
	}
	if o.AtSeal != "" && !slices.Contains(namesOf(sudden), o.AtSeal) {
		return fmt.Errorf("the fault at the seal is one of %v, not %q", namesOf(sudden), o.AtSeal)
	}
	return nil
}

// Scenario returns the drill's steps, which can be run once. It reads the options when they run.
func Scenario(options *Options) *drill.Scenario {
	o := &faultTest{Options: options}
	return &drill.Scenario{Name: "faults", Prepare: o.prepare, Play: o.play, Retires: true}
}

type faultTest struct {
	*Options
	*drill.Drill
	random   *rand.Rand
	old, new *layout.Log
	probes   *probes
	accounts *accounts
	cohorts  []cohort
}

const (
	// recoveryLimit is far longer than any recovery takes, so that a busy machine cannot reach it.
	recoveryLimit = 2 * time.Minute
	pollPeriod    = 100 * time.Millisecond
	// moveShare is how long the move is paced to last, for each fault that is to strike during it.
	moveShare = 25 * time.Second
)

func (o *faultTest) prepare(ctx context.Context, d *drill.Drill) (err error) {
	o.Drill, o.random = d, rand.New(rand.NewPCG(d.Seed, 1<<62))
	logs := d.Site.Layout().Logs
	if d.Shard.Count > 1 || len(logs) != 2 || len(logs[0].Sequencers) < 3 || len(logs[0].Cells) < 3 || d.Site.Layout().Registrar == nil {
		return errors.New("this drill needs one generator, a registrar, and two logs of at least three sequencers and three cells")
	}
	t := &trial{faultTest: o, ctx: ctx}
	t.strike(func() error { return o.addWitnesses(ctx) })
	if t.strike(func() error { return o.addEdges(ctx) }); t.err != nil {
		return t.err
	}
	o.old, o.new = d.Site.Layout().Logs[0], d.Site.Layout().Logs[1]
	o.probes, err = newProbes(d)
	return err
}

func (o *faultTest) addWitnesses(ctx context.Context) error {
	err := o.Site.Change(func(spec *deploy.Spec) {
		for _, log := range spec.Logs {
			for len(log.Witnesses) < layout.EnoughWitnesses {
				log.Witnesses = append(log.Witnesses, &deploy.NodeSpec{Name: fmt.Sprint(log.Name, "-witness-", len(log.Witnesses)+1), Cores: 1})
			}
		}
	})
	if err == nil {
		err = o.Site.Start(ctx)
	}
	return cmp.Or(err, o.Site.WaitReady(ctx))
}

func (o *faultTest) play(ctx context.Context, d *drill.Drill) error {
	defer o.probes.start(ctx, d.Seed)()
	if err := o.signUp(ctx, firstCohorts); err != nil {
		return err
	}
	defer o.accounts.startErasing(ctx)()
	defer o.accounts.startPublishing(ctx)()
	return o.amidRivals(ctx, func([]*rival) error {
		return o.amidAudits(ctx, func() error {
			t := &trial{faultTest: o, ctx: ctx, err: d.At(ctx, d.Calm)}
			t.strike(func() error { return o.endureLife(ctx) })
			if o.Outside {
				t.step(func() error { return o.Move(ctx) })
				t.step(func() error { return o.Seal(ctx) })
				t.sleep(d.Calm)
				t.awaitServers()
				d.Say("%v", &o.probes.crossings)
				t.retire()
			}
			t.step(o.probes.crossings.check)
			return t.err
		})
	})
}

// amidRivals tells a story while the contested labels are being written.
func (o *faultTest) amidRivals(ctx context.Context, story func([]*rival) error) error {
	rivals, err := o.accounts.newRivals(ctx)
	if err != nil {
		return err
	}
	var contending errgroup.Group
	going, stop := context.WithCancel(ctx)
	contending.Go(func() error { return contend(ctx, going, rivals) })
	err = story(rivals)
	stop()
	return errors.Join(err, contending.Wait())
}

// endureLife takes the old log from before its move to its retirement, through the faults.
func (o *faultTest) endureLife(ctx context.Context) error {
	before, during, after := o.schedule()
	if err := o.endureAll(ctx, before, "before the move"); err != nil {
		return err
	}
	if err := o.move(ctx, during); err != nil {
		return err
	}
	if err := o.seal(ctx); err != nil {
		return err
	}
	return o.endureAll(ctx, append(after, fault{"retirement", sealed, (*trial).retire}), "after the seal")
}

func (o *faultTest) signUp(ctx context.Context, cohorts int) (err error) {
	o.accounts, err = newAccounts(ctx, o.Drill)
	t := &trial{faultTest: o, ctx: ctx, err: err}
	for range cohorts {
		t.enrol()
	}
	return t.err
}

func (o *faultTest) schedule() (before, during, after []fault) {
	for _, i := range o.random.Perm(len(o.Faults)) {
		switch f := find(o.Faults[i]); {
		case f.when == sealed:
			after = append(after, f)
		case f.when == moving || f.when != resting && o.random.IntN(2) == 0:
			during = append(during, f)
		default:
			before = append(before, f)
		}
	}
	return before, during, after
}

func (o *faultTest) endureAll(ctx context.Context, faults []fault, when string) error {
	for _, f := range faults {
		if err := o.endure(ctx, f, when); err != nil {
			return err
		}
	}
	return nil
}

// move goes slowly until the faults are over, and then at the drill's own pace.
func (o *faultTest) move(ctx context.Context, faults []fault) error {
	if err := o.keepUnmoved(ctx); err != nil {
		return err
	}
	pace := o.Pace
	o.Pace.Rate = 1 + uint64(float64(o.People.Accounts)/(moveShare.Seconds()*float64(len(faults)+1)))
	if err := o.StartMove(ctx); err != nil {
		return err
	}
	if err := o.await(ctx, "the first tombstone", func() bool { return o.probes.below(o.Watch.Marks().Swept) > 0 }); err != nil {
		return err
	}
	for _, f := range faults {
		if o.Watch.Marks().Fenced == epoch.EndRank {
			return fmt.Errorf("the move ended before %s could strike during it: use a larger scale", f.name)
		}
		if err := o.endure(ctx, f, "during the move"); err != nil {
			return err
		}
	}
	o.Pace = pace
	return o.Move(ctx)
}

// seal strikes within two epochs of the operator's command, and then restarts the sealed log.
func (o *faultTest) seal(ctx context.Context) error {
	names := namesOf(sudden)
	f := find(cmp.Or(o.AtSeal, names[o.random.IntN(len(names))]))
	var sealing errgroup.Group
	sealing.Go(func() error { return o.Seal(ctx) })
	if err := errors.Join(o.Sleep(ctx, o.within(2*o.old.Period)), o.endure(ctx, f, "at the seal"), sealing.Wait()); err != nil {
		return err
	}
	return o.endure(ctx, find("blackout"), "after the seal")
}

func (o *faultTest) within(d time.Duration) time.Duration {
	return time.Duration(o.random.Int64N(int64(d)))
}

// endure runs one fault, at any point in an epoch, and waits until the cluster is whole again.
func (o *faultTest) endure(ctx context.Context, f fault, when string) error {
	what, t := f.name+", "+when, &trial{faultTest: o, ctx: ctx}
	t.sleep(o.within(o.old.Period))
	from, busiest := o.Elapsed(), o.old.Name
	if o.Watch.Marks().Fenced == epoch.EndRank {
		busiest = o.new.Name // the log whose write gap is reported
	}
	o.Say("%4.0f s: %s", from.Seconds(), what)
	f.run(t)
	t.start()
	t.step(func() error { return o.awaitRecovery(ctx) })
	t.sleep(2 * time.Second)
	t.awaitServers()
	period := measure.Fault{Span: measure.Span{From: from, To: o.Elapsed()}, What: what, Leader: busiest}
	o.Record.Note(func(run *measure.Run) { run.Faults = append(run.Faults, period) })
	if o.Watch.State().Sealed {
		o.Say("        %v", &o.probes.crossings)
	}
	if t.err != nil {
		return fmt.Errorf("%s: %w", what, t.err)
	}
	return nil
}

// awaitRecovery waits until each log has signed a new head, every witness counts and every node is ready. No fault leaves
// more disks behind than a log can bear, so a halt means that it has lost a head that it signed.
func (o *faultTest) awaitRecovery(ctx context.Context) error {
	for _, log := range []*layout.Log{o.old, o.new} {
		var state protocol.SequencerState
		mended := time.Now().UnixMilli()
		err := o.await(ctx, "a new head from log "+log.Name, func() bool {
			state = o.leaderState(ctx, log)
			unseated := slices.ContainsFunc(state.Witnesses, func(w protocol.WitnessStanding) bool { return w.Standing != protocol.Seated })
			return state.Halted != "" || state.Sealed || int64(state.Timestamp) > mended && (!unseated || o.Outside)
		})
		if state.Halted != "" {
			o.Record.Violate("P2/halted: log %s: %s", log.Name, state.Halted)
			return fmt.Errorf("log %s has halted", log.Name)
		} else if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	return o.Site.WaitReady(ctx)
}

// leaderState returns the zero state if the log has no leader.
func (o *faultTest) leaderState(ctx context.Context, log *layout.Log) protocol.SequencerState {
	if name, err := o.Site.Leader(ctx, log.Name); err == nil {
		if state, err := protocol.SequencerStatus.Call(ctx, o.Site.Net(), name, &rpc.None{}, time.Second); err == nil {
			return *state
		}
	}
	return protocol.SequencerState{}
}

func (o *faultTest) await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(recoveryLimit); !done(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v for %s", recoveryLimit, what)
		}
		if err := o.Sleep(ctx, pollPeriod); err != nil {
			return err
		}
	}
	return nil
}
