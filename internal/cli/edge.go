package cli

import (
	"context"
	"log/slog"
	"math"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/edge"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/node"
)

func (a *app) edgeCommand() *cobra.Command {
	var (
		o     node.EdgeOptions
		level slog.Level
	)
	cmd := &cobra.Command{
		Use: "edge --dir EDGE --listen HOST:PORT", Short: "Run an edge, which relays phones' requests to the right servers", Args: cobra.NoArgs,
		Long: `Run an edge. It takes phones' requests at /LOG/v1/OPERATION over HTTP/1.1, HTTP/2 and pipelines, checks
their tokens, and relays each to a server that holds the label. It learns the logs and servers from the cluster.

Make EDGE with "edge init". The edge takes up a new token or certificate as it is written. On SIGTERM
or SIGINT it answers the requests that it has, and stops. It logs to standard error, as JSON with --json.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Cleartext && o.Certificate+o.Key != "" {
				return usagef("--cleartext uses no certificate: give one or the other")
			}
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // as a node does
			a.log = newSpool(a.log)
			o.Logger = a.logger(level)
			if err := node.RunEdge(cmd.Context(), a.dir, o); err != nil {
				return err
			}
			return a.print(map[string]bool{"stopped": true}, "Stopped.")
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&a.dir, "dir", "", "the edge's `folder`, made by edge init")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	flags.StringVar(&o.Listen, "listen", "", "the `address` for phones, such as :8443")
	flags.StringVar(&o.Metrics, "metrics", "", "the `address` for /metrics, /healthz and /readyz, which have no authentication")
	flags.StringVar(&o.Certificate, "certificate", "", "the PEM `file` with the certificate for phones (default EDGE/web.pem)")
	flags.StringVar(&o.Key, "key", "", "the PEM `file` with that certificate's key (default the certificate's own file)")
	flags.BoolVar(&o.Cleartext, "cleartext", false, "serve without TLS, behind a proxy that ends it")
	flags.StringVar(&o.Data, "data", "", "the `folder` in which the edge keeps what it learns of the cluster (default EDGE/data)")
	flags.TextVar((*deploy.Bytes)(&o.Memory), "memory", deploy.Bytes(edge.DefaultMemory), "the most `memory` to use, such as 512MiB or 8GiB")
	flags.DurationVar(&o.Linger, "linger", 0, "how long to go on serving after /readyz starts to fail, for a load balancer")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	cmd.AddCommand(a.edgeInitCommand())
	return cmd
}

func (a *app) edgeInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init --dir D EDGE", Short: "Make an edge's folder, or renew its token", Args: cobra.ExactArgs(1),
		Long: `Write EDGE/edge.json, with some servers' addresses, the authorities and a new token. It needs no secrets/,
and changes nothing in the cluster. Any number of edges can run from copies of the folder.
If the file exists, its listen and metrics are kept, and so is its region unless you give --region.

The token can look up any label, so keep the file as private as a node's folder.`,
	}
	life := cmd.Flags().Duration("life", deploy.EdgeLife, "how long the token is good for")
	rate := cmd.Flags().Float64("rate", deploy.EdgeRate, "the lookups a second that the edges with this token may make of each server")
	region := cmd.Flags().String("region", "", "the `name` of the region whose servers the edge prefers, if the cluster has regions")
	cmd.RunE = a.with(a.currentFolder(deploy.AnyNodes), func(_ context.Context, f *deploy.Folder, args []string) error {
		if *life <= 0 || !(*rate > 0) || math.IsInf(*rate, 0) {
			return usagef("--life and --rate must be positive")
		}
		if deploy.Exists(args[0]) {
			return usagef("%s is an operator's folder or a node's folder: give the edge a folder of its own", args[0])
		}
		file := f.NewEdge(*life, *rate)
		if err := file.KeepSettings(args[0]); err != nil {
			return err
		}
		if cmd.Flags().Changed("region") {
			file.Region = *region
		}
		if err := f.CheckEdgeRegion(file.Region); err != nil {
			return usagef("%v", err)
		}
		if err := file.Save(args[0]); err != nil {
			return err
		}
		expires := time.Now().Add(*life)
		return a.print(map[string]any{"folder": args[0], "expires": expires.Unix()},
			"The token is good until %s. Put a certificate and its key in %[2]s/web.pem, and run:\n  keyferry edge --dir %[2]s --listen :8443",
			expires.Format(time.DateOnly), args[0])
	})
	return a.dirFlag(cmd)
}
