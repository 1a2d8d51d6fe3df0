package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func (a *app) reserveCommand() *cobra.Command {
	return a.dirFlag(&cobra.Command{
		Use: "reserve --dir D LOG", Short: "Have an upgraded log ask its witnesses before it signs", Args: cobra.ExactArgs(1),
		Long: `Finish the upgrade of a log that was made by release 0.5.0 or earlier. A newer log needs no such step.

From then on most of its witnesses store each head before it is signed. The log can restart without
"keyferry vouch" while they keep running, and it takes no update while most of them are down, so give
it three first. Every sequencer, witness and voting replica must be up and run this release,
and none can go back afterwards.`,
		RunE: a.with(a.heardFolder, a.reserve),
	})
}

func (a *app) reserve(ctx context.Context, f *deploy.Folder, args []string) error {
	log := f.Layout().Log(args[0])
	if log == nil {
		return usagef("there is no log called %q", args[0])
	}
	_, err := protocol.StartReserving.CallAny(ctx, f.Net(), new(rpc.Rotation), layout.Names(log.Sequencers), &rpc.None{}, 10*time.Second)
	if api.Is(err, api.Unavailable) || api.Is(err, api.NotLeader) { // which is all that a leader of 0.5.0 and its followers can say
		return fmt.Errorf("every sequencer of log %s must be up and run this release, and `keyferry status` names those that do not: %w", log.Name, err)
	} else if err != nil {
		return err
	}
	if err := awaitSeats(ctx, f, log); err != nil {
		return err
	}
	return a.print(map[string]any{"log": log.Name, "witnesses": len(log.Witnesses)},
		"Log %s now asks its witnesses before it signs. It has %d.", log.Name, len(log.Witnesses))
}

// seatingPatience outlasts an election and a few of the longest periods.
const seatingPatience = time.Minute

// awaitSeats returns once most of a log's witnesses count. Until then a cold start would need the operator's word.
func awaitSeats(ctx context.Context, f *deploy.Folder, log *layout.Log) error {
	policy := retry.Policy{Pause: 100 * time.Millisecond, Patience: seatingPatience + log.Period, If: retry.Passing}
	return retry.Run(ctx, host.OS{}, policy, func(int) error {
		state, err := operator(f).Leader(ctx, log)
		if err != nil || state.Sealed || len(log.Witnesses) == 0 {
			return err
		}
		seated := slices.DeleteFunc(state.Witnesses, func(w protocol.WitnessStanding) bool { return w.Standing != protocol.Seated })
		if 2*len(seated) > len(log.Witnesses) {
			return nil
		}
		return api.Errorf(api.Unavailable, "log %s now asks its witnesses, but too few of them count yet: `keyferry status` says why", log.Name)
	})
}
