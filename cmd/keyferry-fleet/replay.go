package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
)

func (a *app) replayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "replay TRACE", Short: "Play a recorded trace, and check the promises", Args: cobra.ExactArgs(1)}
	setting := a.settingFlags(cmd.Flags())
	speed := cmd.Flags().Float64("speed", 1, "how many times faster to play it")
	seed := cmd.Flags().Uint64("seed", 1, "the seed that chooses the nodes for faults")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		trace, err := drill.ReadTrace(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return a.conclude(drill.Replay(cmd.Context(), trace, *speed, *seed, *setting))
	}
	return cmd
}
