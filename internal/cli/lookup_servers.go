package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
)

// stopPatience lets an instance finish what it is writing.
const stopPatience = 30 * time.Second

func (a *app) lookupServersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "lookup-servers", Short: "Stop or start one log on the shared lookup servers",
		Long: `Stop or start one log's instance on the named shared lookup servers, or on all of them. They go on serving the other logs.

An instance stays stopped until it is started again, even if its server restarts. It keeps its files.`,
	}
	for verb, short := range map[string]string{"stop": "Stop serving a log, as before a recovery", "start": "Serve a log again"} {
		cmd.AddCommand(&cobra.Command{
			Use: verb + " --dir D LOG [SERVER...]", Short: short, Args: cobra.MinimumNArgs(1),
			RunE: a.with(a.currentFolder(deploy.RunningNodes), func(ctx context.Context, f *deploy.Folder, args []string) error {
				return a.stopInstances(ctx, f, node.Stop{Log: args[0], Stopped: verb == "stop"}, args[1:])
			}),
		})
	}
	return a.dirFlag(cmd)
}

func (a *app) stopInstances(ctx context.Context, f *deploy.Folder, q node.Stop, servers []string) error {
	if _, err := findLog(f, q.Log); err != nil {
		return err
	}
	all := layout.Names(f.Layout().Lookups)
	if i := slices.IndexFunc(servers, func(name string) bool { return !slices.Contains(all, name) }); i >= 0 {
		return usagef("there is no shared lookup server called %q", servers[i])
	} else if len(all) == 0 {
		return usagef("the cluster has no shared lookup server")
	} else if len(servers) == 0 {
		servers = all
	}
	failures := make([]error, len(servers))
	_ = host.Each(host.OS{}, len(servers), len(servers), func(i int) error { // one that is silent must not hold up the others
		if _, err := node.StopInstance.Call(ctx, f.Net(), servers[i], &q, stopPatience); err != nil {
			failures[i] = fmt.Errorf("%s: %w", servers[i], err)
		}
		return nil
	})
	if err := errors.Join(failures...); err != nil {
		return api.Errorf(api.Unavailable, "some servers did not confirm, so run this again when they are back:\n%v", err)
	}
	state := map[bool]string{true: "has stopped", false: "is starting"}[q.Stopped]
	return a.print(map[string]any{"log": q.Log, "stopped": q.Stopped, "servers": servers}, "Log %s %s on %s.", q.Log, state, strings.Join(servers, ", "))
}
