package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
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
	return a.print(map[string]any{"log": log.Name, "witnesses": len(log.Witnesses)},
		"Log %s now asks its witnesses before it signs. It has %d.", log.Name, len(log.Witnesses))
}
