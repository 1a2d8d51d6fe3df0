package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
)

func (a *app) regionsCommand() *cobra.Command {
	o := &drill.RegionsOptions{WaveOptions: drill.WaveOptions{Patience: 5 * time.Minute}}
	var trip time.Duration
	cmd := a.drillCommand(drill.Regions(o), "Move, seal and wake across three distant regions, and lose one in the move and another in the wave",
		defaults{calm: 15 * time.Second, updates: 10, seals: true, adjust: func(f *drillFlags) {
			shape := &f.setting.Shape
			shape.Regions, shape.RegionTrip, f.setting.Access.RegionTrip = []string{"east", "north", "west"}, trip, trip
			shape.Witnesses = len(shape.Regions)
			fill(f, "move-rate", &f.setting.Pace.Rate, uint64(float64(f.People.Accounts)/(3*o.Outage.Seconds()))+1) // so the move outlasts the outage
		}})
	flags := cmd.Flags()
	flags.DurationVar(&trip, "round-trip", 70*time.Millisecond, "between any two regions")
	flags.DurationVar(&o.Outage, "outage", 20*time.Second, "how long each lost region stays away")
	flags.UintVar(&o.Sleepers, "sleepers", 0, "phones that return after the seal (default 2 million times the scale)")
	// A deployment has longer leases, which a move would have to wait out. Shorter ones would lapse between their renewals from another region.
	for name, value := range map[string]string{"lookup-servers": "9", "replicas": "1", "movers": "3", "cores": "1", "probe": "true", "idle-lease": "6s"} {
		flags.Lookup(name).DefValue = value
		cobra.CheckErr(flags.Set(name, value))
	}
	cmd.Args = func(cmd *cobra.Command, args []string) (err error) {
		if trip <= 0 || o.Outage <= 0 || flags.Changed("program") {
			err = errors.New("--round-trip and --outage must be positive, and the nodes of another --program cannot be set apart")
		}
		return cmp.Or(cobra.NoArgs(cmd, args), err)
	}
	return cmd
}
