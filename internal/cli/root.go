// Package cli is the keyferry command line, one file for each command or family of commands.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// app is one run of the program.
type app struct {
	dir       string
	json      bool
	nodesDown bool // see heardFlag

	out, log io.Writer
	started  bool // the command line was understood
	printed  bool // the one JSON object has been written
}

// Main runs a command and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	a := &app{out: os.Stdout, log: os.Stderr}
	defer a.flushLog()
	root := a.rootCommand()
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	if !a.started { // the flags may not all have been read
		a.json, err = a.json || slices.Contains(args, "--json"), usageError{err}
	}
	return a.fail(cmd, err)
}

// Commands returns the tree of commands, from which docs/reference.md is generated.
func Commands() *cobra.Command { return new(app).rootCommand() }

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "keyferry",
		Short: "A key transparency directory that can move to a new log",
		Long: `Keyferry is a key transparency directory that can move to a new log.

New here? Run "keyferry demo".

Without --dir, a command takes the folder that KEYFERRY_DIR names, or else the current one.

Exit codes: 0 done, 1 error, 2 usage, 3 refused for now, 4 the log misbehaved.`,
		SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			err := cmp.Or(defaultDir(cmd), cmd.ValidateRequiredFlags())
			a.started = err == nil
			return err
		},
	}
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print one JSON object and nothing else")
	for _, g := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"On this machine", []*cobra.Command{a.demoCommand(), a.upCommand(), a.downCommand()}},
		{"As a phone", []*cobra.Command{a.lookupCommand(), a.updateCommand(), a.expectCommand(), a.monitorCommand(), a.headsCommand(), a.evidenceCommand()}},
		{"As the operator", []*cobra.Command{
			a.statusCommand(), a.dashboardCommand(), a.importCommand(), a.migrateCommand(), a.cohortCommand(), a.receiptCommand(), a.retireCommand(),
			a.historyCommand(), a.eraseCommand(), a.heardFlag(a.erasuresCommand()), a.heardFlag(a.backupCommand()), a.tokenCommand(),
		}},
		{"As the account service", []*cobra.Command{a.publishCommand(), a.publisherCommand(), a.diffCommand()}},
		{"Deploying", []*cobra.Command{a.planCommand(), a.heardFlag(a.initCommand()), a.kubernetesCommand(), a.nodeCommand(), a.edgeCommand(), a.signerCommand(), a.heardFlag(a.lookupServersCommand()), a.witnessCommand(), a.auditorCommand(), a.heardFlag(a.rotateCommand()), a.fsckCommand(), a.heardFlag(a.reseedCommand()), a.heardFlag(a.recoverCommand()), a.noticeCommand(), a.heardFlag(a.vouchCommand())}},
	} {
		root.AddGroup(&cobra.Group{ID: g.title, Title: g.title + ":"})
		for _, cmd := range g.commands {
			cmd.GroupID = g.title
			root.AddCommand(cmd)
		}
	}
	root.AddCommand(a.versionCommand())
	requireSubcommands(root)
	return root
}

// requireSubcommands makes a missing or mistyped subcommand a usage error. Cobra would print help and succeed.
func requireSubcommands(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		requireSubcommands(sub)
	}
	if cmd.Runnable() {
		return
	}
	if cmd.HasParent() {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cmd.SetOut(cmd.ErrOrStderr())
		return cmp.Or(cmd.Help(), usagef("choose a command"))
	}
}

// dirFlag adds --dir to a command and all below it.
func (a *app) dirFlag(cmd *cobra.Command) *cobra.Command {
	return a.describedDirFlag(cmd, "the operator's `folder`, made by up or init")
}

func (a *app) describedDirFlag(cmd *cobra.Command, usage string) *cobra.Command {
	cmd.PersistentFlags().StringVar(&a.dir, "dir", "", usage)
	cobra.CheckErr(cmd.MarkPersistentFlagRequired("dir"))
	return cmd
}

// dirVariable names the environment variable that stands in for --dir.
const dirVariable = "KEYFERRY_DIR"

// defaultDir gives a command that needs --dir the folder that dirVariable names, or else the current one if that is a deployment's.
func defaultDir(cmd *cobra.Command) error {
	flag := cmd.Flags().Lookup("dir")
	if flag == nil || flag.Changed || flag.Annotations[cobra.BashCompOneRequiredFlag] == nil {
		return nil
	}
	dir := os.Getenv(dirVariable)
	if dir == "" && (deploy.Exists(".") || deploy.IsEdge(".")) {
		dir = "."
	}
	if dir == "" {
		return fmt.Errorf(`required flag "dir" not set: give --dir, set %s, or run this inside the folder`, dirVariable)
	}
	return cmd.Flags().Set("dir", dir)
}

// A need refuses a folder that a command cannot run from.
type need func(context.Context, *deploy.Folder) error

func anyFolder(context.Context, *deploy.Folder) error { return nil }

func operatorsFolder(_ context.Context, f *deploy.Folder) error {
	_, err := f.OperatorKey()
	return err
}

// currentFolder requires an operator's folder that is up to date, as every command with a lasting effect must.
func (a *app) currentFolder(needed deploy.Attendance) func(context.Context, *deploy.Folder) error {
	return func(ctx context.Context, f *deploy.Folder) error {
		if err := operatorsFolder(ctx, f); err != nil {
			return err
		}
		return a.checkCurrent(ctx, f, needed)
	}
}

// checkCurrent takes the nodes' silence for consent only by the operator's word, and only for a step that may be a way out of a disaster.
func (a *app) checkCurrent(ctx context.Context, f *deploy.Folder, needed deploy.Attendance) error {
	switch {
	case a.nodesDown && needed != deploy.MostSequencers:
		needed = deploy.AnyNodes
	case needed == deploy.MostNodes && local.Is(f.Dir): // a trial's nodes run from the node folders in its folder
		needed = deploy.RunningNodes
	}
	return f.CheckCurrent(ctx, needed)
}

// heardFlag adds the flag that gives that word to a command and all below it.
func (a *app) heardFlag(cmd *cobra.Command) *cobra.Command {
	cmd.PersistentFlags().BoolVar(&a.nodesDown, "nodes-down", false, "confirm that the nodes which do not answer are down or lost, and that no other operator has a later config/")
	return cmd
}

// viewersFolder requires the viewer's folder or the operator's, for a command that only watches.
func viewersFolder(_ context.Context, f *deploy.Folder) error {
	if !f.Credentials().Identity.Role.IsPerson() {
		return fmt.Errorf("%s is a node's folder, not the operator's folder or the viewer's", f.Dir)
	}
	return nil
}

// headKeepers are the commands that tell the operator of a head or of a saved write. The folder then remembers each log's head, for `vouch`.
var headKeepers = []string{"status", "import", "publish", "backup", "seal"}

// with runs a command on the folder that --dir names.
func (a *app) with(check need, run func(ctx context.Context, f *deploy.Folder, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		f, err := deploy.Open(a.dir)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := check(cmd.Context(), f); err != nil {
			return err
		}
		defer a.startNewLogs(cmd.Context(), f, f.Layout().Logs...)()
		if slices.Contains(headKeepers, cmd.Name()) {
			defer f.NoteHeads(cmd.Context())
		}
		err = run(cmd.Context(), f, args)
		if role := f.Credentials().Identity.Role; rpc.Answered(err) && api.Is(err, api.Unavailable) && (role == layout.Viewer || role == layout.Publisher) {
			return errors.Join(err, f.CheckAuthority()) // to a dropped certificate, every node seems down
		}
		return err
	}
}
