package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/past"
)

// fullPastScale is the least scale at which a wave has one head a second unless told otherwise.
const fullPastScale = 0.01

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
		if err != nil || scale < fullPastScale || flags.Changed("heads") {
			return err
		}
		return flags.Set("heads", fmt.Sprint(past.FullHeads))
	}
	return cmd
}
