package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt"
)

func operatorOf(f *deploy.Folder) operator.Operator {
	return operator.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout}
}

func findLog(f *deploy.Folder, name string) (*layout.Log, error) {
	if log := f.Layout().Log(name); log != nil {
		return log, nil
	}
	return nil, usagef("the cluster has no log called %q", name)
}

// moving returns the named log, or by default the one before the newest.
func moving(f *deploy.Folder, name string) (*layout.Log, error) {
	logs := f.Layout().Logs
	switch {
	case name != "":
		return findLog(f, name)
	case len(logs) < 2:
		return nil, fmt.Errorf("the cluster has only the log %q: add its successor to the cluster file and run init", logs[0].Name)
	}
	return logs[len(logs)-2], nil
}

func (a *app) migrateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "migrate", Short: "Move every label to the new log"}
	from := cmd.PersistentFlags().String("log", "", "the log to move out of (default the one before the newest)")
	step := func(use, short string, run func(context.Context, *deploy.Folder, string) error) *cobra.Command {
		sub := &cobra.Command{Use: use + " --dir D", Short: short, Args: cobra.NoArgs}
		sub.RunE = a.with(operatorsFolder, func(ctx context.Context, f *deploy.Folder, _ []string) error {
			log, err := moving(f, *from)
			if err != nil {
				return err
			}
			if len(log.Cells) == 0 {
				return fmt.Errorf("log %q is retired: to move again, add another log to the cluster file and run init", log.Name)
			}
			return run(ctx, f, log.Name)
		})
		cmd.AddCommand(sub)
		return sub
	}

	var pace operator.Pace
	var dry, appsUpdated bool
	start := step("start", "Start the move, or change its pace", func(ctx context.Context, f *deploy.Folder, log string) error {
		if dry {
			return a.previewMove(ctx, f, log, pace)
		}
		return a.afterStep(ctx, f, log, a.startMove(ctx, f, log, pace, appsUpdated))
	})
	addPaceFlags(start, &pace)
	start.Flags().BoolVar(&dry, "dry-run", false, "change nothing, and show the time, the disk and what cannot be undone")
	addAppsUpdatedFlag(start, &appsUpdated)
	step("pause", "Stop freezing labels, and finish those that are frozen", func(ctx context.Context, f *deploy.Folder, log string) error {
		return a.afterStep(ctx, f, log, operatorOf(f).Pause(ctx, log))
	})
	var off []string
	resume := step("resume", "Carry on after a pause, or without servers that are off", func(ctx context.Context, f *deploy.Folder, log string) error {
		if len(off) > 0 {
			if err := operatorOf(f).DeclareOff(ctx, log, off); err != nil {
				return err
			}
			if p, err := operatorOf(f).Progress(ctx, log); err == nil && !p.Declared {
				return a.print(p, "No move out of the %s log has been started, and none will wait for those servers.", log)
			}
		}
		return a.afterStep(ctx, f, log, resumeMove(ctx, f, log))
	})
	resume.Flags().StringSliceVar(&off, "is-off", nil, "stop waiting for these `servers`, whose machines you know to be off; one that is only frozen could give moved labels' old values")
	step("wait", "Show progress until the move has gone as far as it was told to", a.awaitMove)
	var now bool
	seal := step("seal", "End the old log for good, once every label has moved", func(ctx context.Context, f *deploy.Folder, log string) error {
		if err := f.CheckCurrent(ctx, deploy.MostSequencers); err != nil {
			return err
		}
		if err := a.seal(ctx, operatorOf(f), log, now, f.AddPin); err != nil {
			return err
		}
		keeper := retire.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout, Seals: deploy.SealsFolder(f.Dir)}
		if err := keeper.KeepSeal(ctx, f.Layout().Log(log)); err != nil { // the seal stands, so the command has not failed
			fmt.Fprintf(a.log, "keyferry: the proof of the seal could not be kept, so run this again: %v\n", err)
		}
		return nil
	})
	// This skips the waits for both logs' lookup servers. It is off because the seal sends every phone to them at once. Use
	// it if one of them is down for good, or in a drill. See journal/no-key-on-an-unconfirmed-seal.md.
	seal.Flags().BoolVar(&now, "now", false, "seal even if lookup servers are loading or down")
	return a.dirFlag(cmd)
}

// addPaceFlags leaves a field at zero unless its flag is given.
func addPaceFlags(start *cobra.Command, pace *operator.Pace) {
	start.Long = `Start the move, or change its pace.

On a move that is under way, a flag that is left out changes nothing, and a pause stays.
So a trial goes on to the rest of the labels only with --percent 100.`
	flags := start.Flags()
	flags.Uint64Var(&pace.Rate, "rate", 0, fmt.Sprintf("the most labels to move in a second (at first %d)", operator.DefaultRate))
	flags.Float64Var(&pace.Percent, "percent", 0, "stop after this share of the labels, as a trial (at first 100)")
	start.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("rate") && pace.Rate == 0 || flags.Changed("percent") && !(pace.Percent > 0 && pace.Percent <= 100) {
			return usagef("--rate must be at least 1, and --percent above 0 and at most 100")
		}
		return nil
	}
}

// startMove rehearses a step that would send more labels. Nothing keeps an operator from slowing a move.
func (a *app) startMove(ctx context.Context, f *deploy.Folder, log string, pace operator.Pace, appsUpdated bool) error {
	const rounding = 1e-6 // of a share to a rank
	p, err := operatorOf(f).Progress(ctx, log)
	if err == nil && !p.Declared && !appsUpdated {
		if err := a.askAboutApps(f, strandedApps(f.Layout().Log(log), f.Layout().Successor(log))); err != nil {
			return err
		}
	}
	if err == nil && (!p.Declared || pace.Percent > p.Until+rounding) {
		_, err = rehearse(ctx, f, log, pace)
	}
	if err != nil {
		return err
	}
	if !p.Declared {
		return operatorOf(f).ClaimAndStart(ctx, log, pace, f.Revision())
	}
	return operatorOf(f).Start(ctx, log, pace)
}

func resumeMove(ctx context.Context, f *deploy.Folder, log string) error {
	p, err := operatorOf(f).Progress(ctx, log)
	if err == nil && p.Paused {
		_, err = rehearse(ctx, f, log, operator.Pace{})
	}
	if err != nil {
		return err
	}
	return operatorOf(f).Resume(ctx, log)
}

// obstacle returns what keeps the move out of a log from going on, if anything does.
func obstacle(ctx context.Context, f *deploy.Folder, log string) string {
	report := status.Confirm(ctx, func() *status.Report { return status.Collect(ctx, f.Net(), f.Layout()) })
	return report.HoldUp(f.Layout().Log(log), f.Layout().Successor(log))
}

// afterStep prints the move's state, unless the step failed.
func (a *app) afterStep(ctx context.Context, f *deploy.Folder, log string, err error) error {
	if err != nil {
		return err
	}
	p, err := operatorOf(f).Progress(ctx, log)
	if err != nil {
		return err
	}
	p.Obstacle = obstacle(ctx, f, log)
	shown, note := p, ""
	shown.Left, shown.Rate = 0, 0 // the rate so far says nothing of the new pace
	switch {
	case p.Done:
	case p.Paused:
		note = "\nIt goes on after \"keyferry migrate resume\"."
	case p.Resting:
		note = "\nTo move the rest, run \"keyferry migrate start --percent 100\"."
	case p.Rate == 0:
		note = fmt.Sprintf("\nThe first labels wait for leases to end, which takes up to %v. Follow the move with \"keyferry migrate wait\".", f.Layout().Log(log).IdleLease)
	}
	return a.print(p, "The move out of the %s log: %s.%s", log, status.DescribeMove(shown), note)
}

// stallTime is how long `migrate wait` lets a move stand still before it asks the nodes why.
const stallTime = 3 * time.Second

func (a *app) awaitMove(ctx context.Context, f *deploy.Folder, log string) error {
	m := a.progress("moving")
	defer m.Done()
	var last operator.Progress
	since := time.Now()
	p, err := operatorOf(f).Await(ctx, log, func(p operator.Progress) {
		switch {
		case p.Moved != last.Moved:
			since = time.Now()
		case time.Since(since) > stallTime:
			p.Obstacle, since = obstacle(ctx, f, log), time.Now()
		default:
			p.Obstacle = last.Obstacle
		}
		last = p
		m.Say(status.DescribeMove(p))
	})
	m.Done()
	if err != nil {
		return err
	}
	p.Obstacle = obstacle(ctx, f, log)
	if err := a.print(p, "The move out of the %s log: %s.", log, status.DescribeMove(p)); err != nil {
		return err
	}
	return awaitReport(ctx, f, func(report *status.Report) error {
		if next := report.Log(f.Layout().Successor(log).Name); next.Outage != "" {
			return api.Errorf(api.Unavailable, "the labels that have moved depend on log %s, and %s", next.Name, next.Outage)
		}
		return nil
	})
}

func (a *app) seal(ctx context.Context, o operator.Operator, log string, now bool, pin func(deploy.Pin) error) error {
	seal := o.Seal
	if now {
		seal = o.SealNow
	}
	if err := a.awaitLoading(ctx, o, log, now); err != nil {
		return err
	}
	var final kt.SignedRoot
	err := a.during("sealing", func() (err error) { final, err = seal(ctx, log); return err })
	if err != nil {
		return err
	}
	pinned := "The folder's " + deploy.PublicFile + " now has that pin, so ship it with the next app"
	if err := pin(deploy.PinOf(o.Layout().Log(log), final)); err != nil { // the seal stands, so the command has not failed
		fmt.Fprintf(a.log, "keyferry: the final head could not be pinned: %v\n", err)
		pinned = `To pin this head, run "keyferry init" again`
	}
	id, root := fmt.Sprintf("%x", o.Layout().Log(log).ID()), fmt.Sprintf("%x", final.Root)
	return a.print(map[string]any{"log": log, "log_id": id, "sealed": true, "tree_size": final.Size, "root": root},
		"The %s log is sealed. Its final head has size %d and root %s.\nAn app that pins this head names the log %s.\n%s.", log, final.Size, root, id, pinned)
}

// awaitLoading delays only a seal that would be made: not a refusal, nor the end of one that was interrupted.
func (a *app) awaitLoading(ctx context.Context, o operator.Operator, log string, now bool) error {
	if p, err := o.Progress(ctx, log); err != nil || !p.Done || p.Sealed {
		return err
	}
	if now {
		return o.CheckLookupDisks(ctx, log)
	}
	m := a.progress("preparing")
	defer m.Done()
	return o.AwaitLoading(ctx, log, func(servers []string) {
		m.Say("waiting for " + strings.Join(servers, ", ") + " to finish loading; their logs say why, and --now does not wait")
	})
}
