package cli

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/sideport"
)

func (a *app) dashboardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "dashboard --dir D", Short: "Serve the status page on this machine, until interrupted", Args: cobra.NoArgs,
		Long: `Serve the status page on this machine, until interrupted.

D may be the operator's folder, or a copy of the read-only viewer folder inside it. The page is served
only on 127.0.0.1, and its address holds a secret that is new on every run. From elsewhere, forward the
port with ssh -L.`,
	}
	port := cmd.Flags().Uint16("port", 0, "the port to listen on (default any free one)")
	direct := cmd.Flags().Bool("direct", false, directUsage)
	cmd.RunE = a.with(viewersFolder, func(ctx context.Context, f *deploy.Folder, _ []string) error {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		defer listener.Close()
		prober, release, err := newProber(f, *direct)
		if err != nil {
			return err
		}
		defer release()
		page := status.NewPage(f.Net(), f.Layout)
		page.Probe = func(ctx context.Context, r *status.Report) {
			if r.NoteFolder(f); !*direct {
				r.ProbeURLs(ctx, f)
			}
			r.NoteWaits(prober)
		}
		url := "http://" + listener.Addr().String() + page.Path()
		if err := a.print(map[string]string{"url": url}, "The status page is at %s", url); err != nil {
			return err
		}
		err = host.All(ctx, host.OS{}, page.Run, prober.Run, serve(listener, page), func(ctx context.Context) error { return a.followChanges(ctx, f) })
		if ctx.Err() != nil {
			return nil
		}
		return err
	})
	return a.dirFlag(cmd)
}

// serve returns the task that answers HTTP until its context ends.
func serve(listener net.Listener, handler http.Handler) func(context.Context) error {
	return func(ctx context.Context) error { return sideport.Serve(ctx, listener, handler) }
}

// followChanges keeps a folder up to date with what `init` writes there, until ctx ends.
func (a *app) followChanges(ctx context.Context, f *deploy.Folder) error {
	for host.Sleep(ctx, host.OS{}, time.Second) == nil {
		if _, err := f.Reload(); err != nil {
			fmt.Fprintln(a.log, "keyferry: still using the earlier layout:", err)
		}
	}
	return nil
}
