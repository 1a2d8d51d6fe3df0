package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/faulttest"
	"keyferry.example/keyferry/internal/testing/fleet/past"
)

// fullPastScale is the least scale at which a wave has one head a second unless told otherwise.
const fullPastScale = 0.01

func (a *app) moveCommand() *cobra.Command {
	var percent float64
	cmd := a.drillCommand(drill.Move, "Move every label under load, then check each one", defaults{
		calm: 10 * time.Second, adjust: func(f *drillFlags) { f.setting.Pace.Percent = percent },
	})
	cmd.Flags().Float64Var(&percent, "move-to", 100, "end the drill once this `percentage` of the labels has moved")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !(0 < percent && percent <= 100) {
			return errors.New("--move-to is above 0, and at most 100")
		}
		return nil
	}
	return cmd
}

func (a *app) waveCommand() *cobra.Command {
	o := new(drill.WaveOptions)
	cmd := a.drillCommand(drill.Wave(o), "Move and seal under load, then bring back phones that slept for months", defaults{calm: 5 * time.Second, seals: true})
	flags := cmd.Flags()
	flags.UintVar(&o.Sleepers, "sleepers", 0, "phones that return, in all shards together (default 2 million times the scale)")
	flags.UintVar(&o.InFlight, "in-flight", 0, "sleepers that this shard serves at a time; the others' waits run meanwhile (default one in 120, and at least 32 for each core)")
	flags.DurationVar(&o.Patience, "patience", 15*time.Minute, "how long a sleeper tries to close before it counts as stranded")
	flags.Lookup("audited").Usage = "own cluster: put the new log in auditing mode, and have the sleepers close the old one on an auditor's word"
	flags.Lookup("heads").Usage = "own cluster: heads in the old log's past, at 49 bytes each on every replica (default all 47.3 million from scale 0.01 up, and fewer below)"
	cmd.PreRunE = func(*cobra.Command, []string) error {
		scale, err := flags.GetFloat64("scale")
		if err != nil || scale < fullPastScale || flags.Changed("heads") || flags.Changed("model") { // a model scales its log tree too, which takes its share of the cache
			return err
		}
		return flags.Set("heads", fmt.Sprint(past.FullHeads))
	}
	return cmd
}

func (a *app) ownersCommand() *cobra.Command {
	crowd := new(drill.Crowd)
	cmd := a.drillCommand(drill.Owners(crowd), "During a move, bring back a crowd of owners who update and then monitor", defaults{calm: 5 * time.Second})
	rate := cmd.Flags().Uint("owners", 1000, "owners who return each second, in all shards together, whatever the scale")
	seconds := cmd.Flags().Uint("owners-seconds", 10, "for how many seconds they keep coming")
	cmd.PreRun = func(*cobra.Command, []string) {
		*crowd = drill.Crowd{Rate: float64(*rate), Length: time.Duration(*seconds) * time.Second}
	}
	return cmd
}

func (a *app) faultsCommand() *cobra.Command {
	o := new(faulttest.Options)
	cmd := a.drillCommand(faulttest.Scenario(o), "Strike with every fault that one machine allows: through a move, a seal, erasures and a retirement", defaults{calm: 3 * time.Second, updates: 40, seals: true})
	cmd.Flags().StringSliceVar(&o.Faults, "faults", faulttest.Names(), "the `names` of the faults; the seed orders them, and chooses which strike during the move")
	cmd.Flags().StringVar(&o.AtSeal, "at-seal", "", "the `name` of the fault that strikes as the log is sealed (default: chosen by the seed)")
	cmd.Flags().BoolVar(&o.Outside, "outside", false, "make no fault, since they come from outside; wait as long as --calm after the seal too")
	cmd.PreRunE = func(*cobra.Command, []string) error { return o.Check() }
	return cmd
}

func (a *app) recoveryCommand() *cobra.Command {
	cmd := a.drillCommand(faulttest.Recovery(), "Lose the old log during its move, and recover from a cell that lacks its last heads", defaults{calm: 10 * time.Second, updates: 40})
	cobra.CheckErr(cmd.Flags().Set("monitors", "0")) // the load's devices have no recovery keys, and would wait for the old log
	return cmd
}
