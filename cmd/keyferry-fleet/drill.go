package main

import (
	"cmp"
	"errors"
	"math"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/faulttest"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

func (a *app) drillCommands() *cobra.Command {
	return group("drill", "Run a scenario under generated load, and check the promises",
		a.drillCommand(drill.Steady, "The usual load, and nothing else", defaults{calm: 30 * time.Second}),
		a.moveCommand(),
		a.drillCommand(drill.Failover, "Lose leaders, replicas, lookup servers and a mover, before a move and during it", defaults{calm: 5 * time.Second, updates: 20}),
		a.drillCommand(drill.Starved, "In a move, starve leaders, their followers and voters of processor time, one at a time", defaults{calm: 20 * time.Second, updates: 20}),
		a.drillCommand(drill.Slow, "Move every label while a minority of the lookup servers stall, with both holders of the most popular label", defaults{
			calm: 5 * time.Second, updates: 20, adjust: func(f *drillFlags) { fill(f, "lookup-servers", &f.setting.Shape.Lookups, 7) },
		}),
		a.drillCommand(drill.Reshard, "Add a third to the servers that answer lookups, and then remove those", defaults{calm: 20 * time.Second}),
		a.waveCommand(),
		a.ownersCommand(),
		a.overloadDrillCommand(),
		a.stagesCommand(),
		a.growthCommand(),
		a.faultsCommand(),
		a.recoveryCommand(),
		a.regionsCommand(),
	)
}

// defaults are those that differ between scenarios.
type defaults struct {
	calm    time.Duration
	updates float64 // a second, at the least
	seals   bool    // so --audited gives the old log a closing auditor
	// mix, if set, is the load at any scale, and adjust has the last word on what the command line left unsaid.
	mix    *load.Mix
	adjust func(*drillFlags)
}

// drillFlags is a drill's command line.
type drillFlags struct {
	defaults
	drill.Config
	*pflag.FlagSet
	setting     *drill.Setting
	spec, model string
	handIn      bool
}

func (a *app) drillCommand(scenario *drill.Scenario, short string, d defaults) *cobra.Command {
	cmd := &cobra.Command{Use: scenario.Name, Short: short, Args: cobra.NoArgs}
	f := &drillFlags{defaults: d, FlagSet: cmd.Flags(), setting: a.settingFlags(cmd.Flags())}
	f.Float64Var(&f.Scale, "scale", 0.001, "the size, as a fraction of 40 million accounts and 200,000 lookups a second")
	f.Uint64Var(&f.Seed, "seed", 1, "the seed of the accounts, the traffic and the faults")
	f.Uint64Var((*uint64)(&f.Heads), "heads", 0, "own cluster: heads in the old log's past (default 47.3 million times the scale)")
	f.BoolVar(&f.People.Grown, "grown", false, "end the past with a week at the usual rate of updates, for 50 versions an account in place of 5")
	f.UintVar(&f.People.Each, "versions", 0, "give every account so many past versions, in place of a skewed number")
	f.DurationVar(&f.Calm, "calm", d.calm, "how long the load runs with nothing else going on")
	f.Float64Var(&f.Mix.Lookups, "lookups", 0, "lookups a second, by all shards together (default 200,000 times the scale)")
	f.Float64Var(&f.Mix.Updates, "updates", 0, "updates a second (default 3,000 times the scale)")
	f.Float64Var(&f.Mix.Syncs, "syncs", 0, "syncs of 500 labels a second (default 20 times the scale)")
	f.Float64Var(&f.Mix.Monitors, "monitors", 0, "devices that monitor, a second (default 1,270 times the scale)")
	f.DurationVar(&f.Turn, "monitor-turn", 5*time.Minute, "how long until a monitoring device's state is used again; longer takes longer to prepare")
	f.UintVar(&f.Contacts, "contacts", 8, "labels that a monitoring device or a sleeper had looked up before it went offline")
	f.UintVar(&f.PerHead, "per-head", 100, "such devices that last monitored at the same head; fewer take longer to prepare")
	f.DurationVar(&f.setting.StallLimit, "stall-limit", 2*time.Minute, "how long the move or the seal may make no progress (15m with --spec)")
	f.Float64Var(&f.Mix.Skew, "skew", load.Usual(1).Skew, "the exponent of the Zipf law, below 1")
	// --aim, --probe, --scatter and --audited make a drill meet rarer paths than the usual load does.
	// They are off because a real load is not like that. Turn them on to check correctness. See journal/independent-check.md.
	f.BoolVar(&f.Mix.Aim, "aim", false, "aim the updates at the labels that are being moved")
	// Checking a sync keeps one core from its lookups for a tenth of a second, which no phone does to another. This is off because
	// those shards' accounts are then never looked up. Turn it on for generators of one core. See journal/a-run-on-a-thousand-machines.md.
	f.IntVar(&f.Mix.SyncShards, "sync-shards", 0, "have the last `N` shards make all the syncs, and no lookups")
	f.Float64Var(&f.CheckShare, "check-share", 1, "the share of unwritten labels that is checked after a move, or after the log has grown")
	f.DurationVar(&f.setting.WarmUp, "warm", 2*time.Second, "how long the load climbs from nothing before time zero (20s with --spec)")
	f.StringVar(&f.spec, "spec", "", "drive the cluster that this `file` spreads over machines; it sets the accounts and the scale")
	f.BoolVar(&f.handIn, "hand-in", false, "with --spec: send this shard's progress to the barrier, for the command 'progress' to sum")
	f.StringVar(&f.model, "model", "", "own cluster: the one in this spec `file`, with its memory and processor time divided down to the scale")
	probe := f.Bool("probe", false, "add phones that each ask one replica for the labels that are moving")
	if d.seals {
		// This shortens a run by that share of its move. It is off because that part is then not under load.
		// Turn it on when only the end of the move or the wave matters. See journal/a-model-that-runs-short-of-memory.md.
		f.Float64Var(&f.setting.HurryTo, "hurry-to", 0, "with --model: move this `percentage` of the labels as fast as can be, before the load and the limits begin")
	}
	shardFlags(f.FlagSet, f.setting)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := f.complete(); err != nil {
			return err
		}
		f.setting.Shape.ClosingAuditor = f.setting.Shape.Audited && d.seals
		if *probe {
			scenario = faulttest.Probed(scenario)
		}
		return a.conclude(drill.Run(cmd.Context(), scenario, *f.setting, f.Config))
	}
	return cmd
}

// complete works out what the command line left unsaid.
func (f *drillFlags) complete() error {
	if err := cmp.Or(population.CheckScale(f.Scale), population.CheckEach(f.People.Each)); err != nil {
		return err
	}
	f.populate()
	if err := f.readSpec(); err != nil {
		return err
	}
	if f.setting.Shard.Count > 1 && f.setting.Dir == "" {
		return errors.New("shards need the --dir of a running cluster")
	}
	if f.Mix.SyncShards < 0 || f.Mix.SyncShards >= max(f.setting.Shard.Count, 1) {
		return errors.New("--sync-shards must leave a shard for the lookups")
	}
	if !(0 <= f.CheckShare && f.CheckShare <= 1) {
		return errors.New("--check-share is from 0 to 1")
	}
	if f.setting.WarmUp < 0 {
		return errors.New("--warm cannot be negative")
	}
	mix := cmp.Or(f.mix, new(load.Usual(f.Scale)))
	f.Mix.Connections = mix.Connections
	fill(f, "lookups", &f.Mix.Lookups, mix.Lookups)
	fill(f, "updates", &f.Mix.Updates, max(f.updates, mix.Updates))
	fill(f, "syncs", &f.Mix.Syncs, mix.Syncs)
	fill(f, "monitors", &f.Mix.Monitors, mix.Monitors)
	fill(f, "move-rate", &f.setting.Pace.Rate, f.moveRate())
	fill(f, "memory", &f.setting.Shape.LookupMemory, lookupMemory(f.Scale))
	fill(f, "history-share", &f.setting.HistoryShare, min(1, wholeHistoryScale/f.Scale))
	if f.adjust != nil {
		f.adjust(f)
	}
	return f.readModel()
}

// populate makes the accounts and the past of the scale.
func (f *drillFlags) populate() {
	f.People.Seed, f.People.Accounts = f.Seed, population.New(f.Seed, f.Scale).Accounts
	fill(f, "heads", &f.Heads, kt.Size(math.Ceil(f.Scale*float64(past.FullHeads))))
}

func (f *drillFlags) readModel() error {
	if f.model == "" {
		f.setting.HurryTo = 0
		return nil
	}
	spec, err := site.ReadSpec(f.model)
	if err != nil {
		return err
	}
	fill(f, "move-rate", &f.setting.Pace.Rate, uint64(math.Ceil(operator.DefaultRate*f.Scale)))
	f.setting.Model, err = spec.Model(f.Scale)
	return err
}

// lookupMemory is enough for a lookup server that holds every record of the old log, after the move and beside
// what it keeps for closing. That is about 50 GiB at scale 1. The rest is for growth and for its reserves.
func lookupMemory(scale float64) int64 { return int64(math.Ceil(2+64*scale)) << 30 }

// wholeHistoryScale is the largest scale at which the history covers every label by default.
const wholeHistoryScale = 0.01

func fill[T any](f *drillFlags, name string, value *T, otherwise T) {
	if !f.Changed(name) {
		*value = otherwise
	}
}

func (f *drillFlags) readSpec() error {
	if f.spec == "" {
		return nil
	}
	if f.setting.Dir == "" {
		return errors.New("--spec needs a --dir in which to keep the cluster's keys")
	}
	spec, err := site.ReadSpec(f.spec)
	if err != nil {
		return err
	}
	f.Scale, f.People, f.Heads, f.PastEnd = spec.Scale, spec.People(), spec.Heads, spec.PastEnd
	fill(f, "memo", &f.setting.Access.MemoEntries, f.memoEntries())
	fill(f, "warm", &f.setting.WarmUp, 20*time.Second)
	fill(f, "stall-limit", &f.setting.StallLimit, 15*time.Minute)
	if f.handIn && len(spec.Generators()) > 0 {
		f.setting.HandIn = handInWindows(spec)
	}
	f.Mirror, f.Rolls = spec.MirrorDir(f.setting.Dir), spec.RollAddresses()
	machine, err := spec.Prepare(f.setting.Dir, site.NoMachine)
	if err == nil {
		machine.Close()
	}
	return err
}

// memoEntries has room for the VRF proofs of a shard's accounts in both logs, within 256 MB a core.
func (f *drillFlags) memoEntries() int {
	const perAccount, perCore = 16, 1 << 22
	accounts := int(f.People.Accounts) / max(f.setting.Shard.Count, 1)
	return min(perCore+perAccount*accounts, perCore*runtime.GOMAXPROCS(0))
}

// moveRate makes a small move last long enough to be measured, and spares a small machine.
func (f *drillFlags) moveRate() uint64 {
	const leastSeconds, perCore = 40, 500
	rate := min(operator.DefaultRate, 1+uint64(f.People.Accounts)/leastSeconds)
	if f.spec == "" {
		rate = min(rate, perCore*uint64(runtime.NumCPU()))
	}
	return rate
}
