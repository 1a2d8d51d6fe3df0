package main

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/overload"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

func (a *app) overloadDrillCommand() *cobra.Command {
	o := new(overload.Options)
	mix := overload.Mix()
	cmd := a.drillCommand(overload.Scenario(o), "Strike a busy cluster with backlogs, floods and slow nodes: before a move, in it and after the seal",
		defaults{calm: 3 * time.Second, mix: &mix, adjust: func(f *drillFlags) { fitOverload(f, o) }})
	flags := cmd.Flags()
	flags.StringSliceVar(&o.Phases, "phases", overload.Phases(), "the `names` of the phases in which to strike")
	flags.StringSliceVar(&o.Triggers, "triggers", overload.Triggers(), "the `names` of each phase's strikes; join two with + to strike with both at once")
	flags.UintVar(&o.Pairs, "pairs", 3, "further strikes in each phase, of two triggers that the seed draws (none with --triggers)")
	flags.StringVar(&o.Log, "log", "", "the `name` of the log whose nodes are struck (default: old before the move, new after the seal, and by the seed between)")
	flags.DurationVar(&o.Length, "length", 15*time.Second, "how long a trigger lasts")
	flags.DurationVar(&o.Patience, "patience", 75*time.Second, "how long to wait for the cluster to recover, before its shares are lifted to help it")
	flags.Float64Var(&o.Squeeze, "squeeze", 1, "a lookup server gets its gauged share divided by this")
	flags.BoolVar(&o.AtLimit, "at-the-limit", false, "make the other mode's strikes, in a move and under fixed shares: "+strings.Join(overload.LimitTriggers(), ", "))
	flags.Float64Var(&o.Share, "share", overload.LimitShare, "with --at-the-limit: the `cores` of each lookup server")
	flags.Float64Var(&o.VoterShare, "voter-share", overload.LimitVoterShare, "with --at-the-limit: the `cores` of each machine that has a voter of each log")
	for name, value := range map[string]string{"cores": "1", "monitor-turn": "30s", "shared-budget": "true"} {
		flags.Lookup(name).DefValue = value
		cobra.CheckErr(flags.Set(name, value))
	}
	flags.Lookup("scale").Usage = "the accounts, as a fraction of 40 million; unless it is given, it grows until the move outlasts its strikes"
	for name, what := range map[string]string{"lookups": "2,000", "updates": "100", "syncs": "0.2", "monitors": "42"} {
		flags.Lookup(name).Usage = name + " a second in the base load (default " + what + ", and less on under 6 cores)"
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if o.AtLimit {
			if err := setUnlessGiven(flags, limitDefaults); err != nil {
				return err
			}
		}
		if flags.Changed("triggers") && !flags.Changed("pairs") {
			o.Pairs = 0
		}
		return cmp.Or(cobra.NoArgs(cmd, args), o.Check())
	}
	return cmd
}

// fitOverload sizes the cluster for the strikes.
func fitOverload(f *drillFlags, o *overload.Options) {
	if o.AtLimit {
		fitLimit(f)
		return
	}
	seconds := o.MoveLength(f.Seed).Seconds()
	fill(f, "scale", &f.Scale, max(f.Scale, overload.MoveRate()*seconds/float64(population.New(f.Seed, 1).Accounts)))
	f.populate()
	f.People.Veterans = overload.Veterans
	fill(f, "move-rate", &f.setting.Pace.Rate, uint64(math.Ceil(min(overload.MoveRate(), float64(f.People.Accounts)/seconds))))
	fill(f, "memory", &f.setting.Shape.Memory, overload.Memory(f.Scale))
	fill(f, "history-share", &f.setting.HistoryShare, 0.05)
	shape := &f.setting.Shape
	shape.LookupMemory, shape.Reserves = 0, overload.Reserves
	if !shape.Unshared { // each log gets half
		shape.LookupMemory = 2 * shape.Memory
	}
}

// limitDefaults make the cluster of deploy/fleet/quarter.toml, with a twentieth of its accounts, load and pace.
var limitDefaults = map[string]string{
	"triggers": strings.Join(overload.LimitTriggers(), ","), "length": "30s", "patience": "60s", "calm": "15s",
	"scale": "0.0125", "lookup-servers": "7", "replicas": "1", "partition-bits": "6", "idle-lease": "30s",
	"edges": "16", "shared-budget": "false", "move-rate": "300", "history-share": "0.02", "check-share": "0.02",
}

func setUnlessGiven(flags *pflag.FlagSet, values map[string]string) error {
	for name, value := range values {
		if flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

// fitLimit gives each lookup as much other traffic as it has at full size, whatever the directory's size.
func fitLimit(f *drillFlags) {
	const lookups = 2500
	fill(f, "lookups", &f.Mix.Lookups, lookups)
	mix := load.Usual(f.Mix.Lookups / load.Usual(1).Lookups)
	fill(f, "updates", &f.Mix.Updates, mix.Updates)
	fill(f, "syncs", &f.Mix.Syncs, mix.Syncs)
	fill(f, "monitors", &f.Mix.Monitors, mix.Monitors)
	f.Mix.Connections, f.setting.Mirrors = 0, true
}
