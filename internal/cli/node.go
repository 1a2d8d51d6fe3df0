package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/kt"
)

const nodeFolderUsage = "the node's `folder`: one of those that init made under nodes/"

func (a *app) nodeCommand() *cobra.Command {
	var (
		o     node.Options
		level slog.Level
	)
	cmd := &cobra.Command{
		Use: "node --dir NODE-FOLDER", Short: "Run one node, in whichever role its folder has", Args: cobra.NoArgs,
		Long: `Run one node, in whichever role its folder has. It logs to standard error, as JSON with --json.

It takes up changes to NODE-FOLDER/config as they are made. On SIGTERM or SIGINT it answers the requests
that it has, and stops. It ignores SIGHUP, and drops what it logs while nobody reads that.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// A certificate's hook may send the first, and the second comes when the log's reader has gone.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			a.log = newSpool(a.log)
			o.Logger, o.Release, o.Witnessed = a.logger(level), release, local.RaiseMark
			go a.startLogInPlace(cmd.Context())
			if err := stopWithin(cmd.Context(), o.Linger+stopLimit, o.Logger, func() error { return node.Run(cmd.Context(), a.dir, o) }); err != nil {
				return err
			}
			return a.print(map[string]bool{"stopped": true}, "Stopped.")
		},
	}
	cmd.Flags().StringVar(&o.Data, "data", "", "the data `folder` (default NODE-FOLDER/data)")
	cmd.Flags().DurationVar(&o.Linger, "linger", 0, "how long to go on serving after /readyz starts to fail, for a load balancer")
	cmd.Flags().Int64Var(&o.MemoryLimit, "memory-limit", 0, "the limit, in `bytes`, of a container that the node has to itself; it replaces the cluster file's memory")
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	return a.describedDirFlag(cmd, nodeFolderUsage)
}

func (a *app) logger(level slog.Level) *slog.Logger {
	o := &slog.HandlerOptions{Level: level}
	if a.json {
		return slog.New(slog.NewJSONHandler(a.log, o))
	}
	return slog.New(slog.NewTextHandler(a.log, o))
}

func (a *app) witnessCommand() *cobra.Command {
	cmd := a.nodeCommand()
	cmd.Use, cmd.Short = "witness --dir NODE-FOLDER", "Run a witness, which remembers a log's heads elsewhere"
	cmd.Long = `Run a witness: a small node, kept apart from the cluster and its backups, that remembers a log's heads.

Most of a log's witnesses store each head before it is signed, so a cluster that is restored from a
backup stops instead of forking. A witness also keeps the evidence of any fork that it is shown.
List three for each log under "witnesses" in the cluster file.`
	cmd.PreRunE = a.requireRole(layout.Witness, "a witness")
	return cmd
}

func (a *app) requireRole(role layout.Role, called string) func(*cobra.Command, []string) error {
	return a.with(anyFolder, func(_ context.Context, f *deploy.Folder, _ []string) error {
		if id := f.Credentials().Identity; id.Role != role {
			return fmt.Errorf("%s is the folder of the %s %q, not of %s", a.dir, id.Role, id.Name, called)
		}
		return nil
	})
}

func (a *app) auditorCommand() *cobra.Command {
	cmd := a.nodeCommand()
	cmd.Use, cmd.Short = "auditor --dir NODE-FOLDER", "Run a log's third-party auditor"
	cmd.Long = `Run a log's third-party auditor. It checks that each entry only adds to the log, and signs the heads.
It sees no label and no value.

NODE-FOLDER holds the auditor's own key, which "auditor keygen" makes, and the config folder that the
log's operator sends in return for the public key.`
	cmd.PreRunE = a.requireRole(layout.Auditor, "an auditor")
	cmd.AddCommand(a.keygenCommand())
	return cmd
}

func (a *app) keygenCommand() *cobra.Command {
	var suite kt.Suite
	cmd := &cobra.Command{
		Use: "keygen --dir NODE-FOLDER", Short: "Make an auditor's key, and print its public half", Args: cobra.NoArgs,
		Long: "Make an auditor's key in NODE-FOLDER/auditor.key, and print its public half for the log's operator.\nA key that is there already is printed again, and never replaced.",
		RunE: func(*cobra.Command, []string) error {
			key, err := deploy.MakeAuditorKey(a.dir, suite, deploy.Options{})
			if err != nil {
				return err
			}
			return a.print(map[string]string{"auditor_key": key}, "auditor_key = %q", key)
		},
	}
	cmd.Flags().TextVar(&suite, "suite", kt.Ed25519, "the log's `suite`: "+kt.SuiteNames)
	return a.describedDirFlag(cmd, "the auditor's `folder`, which is made if need be")
}
