// Command keyferry-fleet simulates phones, injects faults, and checks Keyferry's promises.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/fleet/bench"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// The exit codes, which mean what keyferry's do.
const (
	exitError    = 1
	exitUsage    = 2
	exitViolated = 4
)

// gcPercent trades the generator's memory for its processor time.
const gcPercent = 300

var errViolated = errors.New("a promise was broken")

func main() {
	local.RunIfNode()
	bench.RunIfFloor()
	signal.Ignore(syscall.SIGHUP) // a long run outlives the shell that started it
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	drill.RunIfSleepers()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// app is one run of the program.
type app struct {
	json     bool
	out, log io.Writer
	started  bool // the command line was understood
	printed  bool
}

func run(ctx context.Context, args []string, out, log io.Writer) int {
	a := &app{out: out, log: log}
	root := a.rootCommand()
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if ctx.Err() != nil && !errors.Is(err, errViolated) {
		err = errors.New("interrupted")
	}
	fmt.Fprintln(log, "keyferry-fleet:", err)
	a.json = a.json || slices.Contains(args, "--json")
	if a.json && !a.printed {
		_ = a.print(map[string]string{"error": err.Error()}) // the code tells even if this fails
	}
	switch {
	case errors.Is(err, errViolated):
		return exitViolated
	case a.started:
		return exitError
	}
	fmt.Fprintf(log, "See '%s --help'.\n", cmd.CommandPath())
	return exitUsage
}

func (a *app) rootCommand() *cobra.Command {
	root := group("keyferry-fleet", "Simulated phones, faults and checks for Keyferry",
		a.drillCommands(), a.replayCommand(), a.benchCommands(), a.machineCommands(), a.barrierCommands(), a.progressCommand(), a.bareCommand(), a.mergeCommand(), a.checkCommand())
	root.Long = root.Short + "\n\nExit codes: 0 done, 1 error, 2 usage, 4 a promise was broken."
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print one JSON object and nothing else")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmd.ValidateRequiredFlags()
		a.started = err == nil && !cmd.HasSubCommands()
		return err
	}
	return root
}

// group returns a command that needs one of the given ones after it.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return errors.New("choose a command:\n" + cmd.UsageString())
	}}
	cmd.AddCommand(commands...)
	return cmd
}

func (a *app) print(v any) error {
	a.printed = true
	if a.json {
		return json.NewEncoder(a.out).Encode(v)
	}
	_, err := fmt.Fprint(a.out, v)
	return err
}

// conclude prints the report of a run, if it got as far as having one.
func (a *app) conclude(report *measure.Report, err error) error {
	if report == nil {
		return err
	}
	if err != nil {
		report.Fail(err)
	}
	if report.Overload != nil && report.StrikesFailed > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d strikes failed", report.StrikesFailed, len(report.Strikes)))
	}
	if report.Violations > 0 {
		err = errors.Join(errViolated, err)
	}
	return errors.Join(err, a.print(report))
}
