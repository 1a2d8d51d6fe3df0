package main

import (
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
)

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
