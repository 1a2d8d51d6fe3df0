package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
)

const directUsage = "ask only the nodes, as on a machine that cannot reach the URLs that phones are given"

func (a *app) statusCommand() *cobra.Command {
	var (
		direct, wait bool
		timeout      time.Duration
		restart      []string
	)
	cmd := &cobra.Command{
		Use: "status --dir D", Short: "Show what phones meet, the nodes, the heads and the move's progress", Args: cobra.NoArgs,
		Long: `Show what phones meet, the nodes, the heads and the move's progress.

It exits with 0 if every log can answer lookups and save updates, even with some nodes down, and answers at a URL that phones are given.
It exits with 3 if one cannot for now, or if the folder is too old to tell, and with 1 if one has halted.

With --can-restart it says only whether those nodes can be stopped together now, and exits with 0 if so and 3 if not.

With --wait it first waits until every log works, and every node is ready on the folder's revision, or else until the restart is safe.
It exits with 3 if that takes longer than --timeout.`,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("timeout") && !wait {
				return usagef("--timeout goes with --wait")
			} else if !wait {
				timeout = 0
			}
			return nil
		},
		RunE: a.with(viewersFolder, func(ctx context.Context, f *deploy.Folder, _ []string) error {
			if len(restart) > 0 {
				return a.repeat(ctx, timeout, func() error { return a.checkRestart(ctx, f, restart) })
			}
			var report *status.Report
			unready := a.repeat(ctx, timeout, func() (err error) {
				if report, err = examine(ctx, f, direct); err != nil || !wait {
					return err
				}
				return unsettled(f, report)
			})
			if report == nil {
				return unready
			}
			text := new(strings.Builder)
			writeNodes(text, report.Nodes)
			writeRegions(text, report)
			outdated := writeRevisions(text, f, report.Nodes)
			for _, l := range report.Logs {
				if log := f.Layout().Log(l.Name); len(log.Cells) == 0 && !l.Unended {
					fmt.Fprintf(text, "\nLog %s: retired, with no replicas.\n", l.Name)
				} else {
					writeLog(text, l)
				}
			}
			if figures := report.Phones.Describe(); figures != "" {
				fmt.Fprintf(text, "\nPhones, in the last few seconds:\n%s", figures)
			}
			writeTroubles(text, report.Troubles)
			missing, err := checklist(f)
			seals := examineSeals(ctx, f, report)
			risks := deploy.RegionRisks(f.Layout(), f.Edges())
			text.WriteString(seals.describe(f) + describeRegionRisks(risks))
			shown := struct {
				*status.Report
				Missing     []string     `json:"missing"`
				Unconfirmed []deploy.Pin `json:"unconfirmed_seals,omitempty"`
				RegionRisks []string     `json:"region_risks,omitempty"`
			}{report, missing, seals.unconfirmed(), risks}
			return errors.Join(err, a.print(shown, "%s%s", report.Runnable(text.String()), describeMissing(missing)), cmp.Or(report.Err(), outdated, unready))
		}),
	}
	cmd.Flags().BoolVar(&direct, "direct", false, directUsage)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until every node is ready")
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long --wait waits at most")
	cmd.Flags().Func("can-restart", "say whether the nodes with these `names`, between commas, can be restarted together now", func(names string) error {
		restart = append(restart, strings.Split(names, ",")...) // so an empty list is an unknown name, and no consent
		return nil
	})
	return a.dirFlag(cmd)
}

// checklist returns what a deployment lacks for its first app. A cluster made by `up` is for no app.
func checklist(f *deploy.Folder) ([]string, error) {
	if local.Is(f.Dir) {
		return []string{}, nil
	}
	return f.Missing()
}

func describeMissing(missing []string) string {
	if len(missing) == 0 {
		return ""
	}
	return "\nStill missing, before the first app ships:\n  " + strings.Join(missing, "\n  ")
}

// collect asks the nodes. For those on this machine that do not answer, it still finds the process and the data.
func collect(ctx context.Context, f *deploy.Folder) *status.Report {
	report := status.Collect(ctx, f.Net(), f.Layout())
	if c := (local.Cluster{Folder: f}); local.Is(f.Dir) {
		for _, n := range report.Nodes {
			n.PID, n.Data = cmp.Or(n.PID, c.PID(n.Name)), cmp.Or(n.Data, c.Data(n.Name))
		}
	}
	return report
}

func writeNodes(out io.Writer, nodes []*status.Node) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	named := func(name, _ string) string { return name }
	if slices.ContainsFunc(nodes, func(n *status.Node) bool { return n.Region != "" }) {
		named = func(name, region string) string { return name + "\t" + cmp.Or(region, "-") }
	}
	fmt.Fprintln(table, named("NODE", "REGION")+"\tROLE\tLOG\tSTATE\tPID\tREVISION\tADDRESS\tDISK FREE\tFULL IN\tMEMORY\tDATA")
	for _, n := range nodes {
		state, pid, revision, free, fullIn := n.State, "-", "-", "-", "-"
		if n.Leader {
			state += ", leader"
		}
		if n.Memory != nil && n.Memory.Full {
			state += ", disk full"
		}
		if n.Lag > 1 { // one may have been signed while the nodes were being asked
			state += fmt.Sprintf(", %d heads behind", n.Lag)
		}
		if n.PID != 0 {
			pid = fmt.Sprint(n.PID)
		}
		if n.Usage != nil {
			revision, free, fullIn = fmt.Sprint(n.Usage.Revision), status.DescribeBytes(n.Usage.DiskFree), status.DescribeDays(n.Usage.DiskDays)
		}
		fmt.Fprintln(table, strings.Join([]string{named(n.Name, n.Region), string(n.Role), cmp.Or(n.Log, "-"), state, pid, revision, n.Address, free, fullIn, n.DescribeMemory(), cmp.Or(n.Data, "-")}, "\t"))
	}
	_ = table.Flush() // as with the other writes, the caller sees out fail
}

func writeTroubles(out io.Writer, troubles []status.Trouble) {
	if len(troubles) > 0 {
		fmt.Fprintln(out, "\nNeeds attention:")
	}
	for _, trouble := range troubles {
		fmt.Fprintf(out, "  %s\n", strings.Map(harmless, fmt.Sprintf("[%s] %s\n    Cost to phones: %s\n    What to do: %s", trouble.Harm.Heading(), trouble.Text, trouble.Cost, trouble.Remedy)))
	}
}

// writeRevisions names the nodes that do not run on the folder's revision. It fails if any has one that the folder
// lacks, since there may then be logs and servers that were not asked.
func writeRevisions(out io.Writer, f *deploy.Folder, nodes []*status.Node) (outdated error) {
	var behind []string
	seen := map[string]bool{}
	for _, n := range nodes {
		name := cmp.Or(n.Server, n.Name) // of the node folder
		if n.Usage == nil || seen[name] {
			continue
		}
		seen[name] = true
		if err := f.CheckNode(name, n.Usage); err != nil {
			fmt.Fprintf(out, "\n%s runs on a revision %d that this folder does not know.\n", name, n.Usage.Revision)
			outdated = cmp.Or(outdated, error(api.Errorf(api.Unfinished, "%v", err)))
		} else if n.Usage.Revision < f.Revision() {
			behind = append(behind, name)
		}
		if n.Usage.Trouble != "" {
			fmt.Fprintf(out, "\n%s cannot take up its config/: %s.\n", name, strings.Map(harmless, n.Usage.Trouble))
		}
	}
	if len(behind) > 0 {
		fmt.Fprintf(out, "\nThese have yet to take up revision %d: %s.\n", f.Revision(), strings.Join(behind, ", "))
	}
	return outdated
}

func writeLog(out io.Writer, l *status.Log) {
	if l.TreeSize == 0 {
		fmt.Fprintf(out, "\nLog %s: no node reports a head.\n", l.Name)
	} else {
		fmt.Fprintf(out, "\nLog %s: head %d, signed %v ago; %d labels, %d versions.\n  Root: %s\n",
			l.Name, l.TreeSize, age(l.Timestamp), l.Census.Labels, l.Census.Versions, l.Root)
	}
	if l.Room != nil && l.Room.Days != nil {
		fmt.Fprintf(out, "  Room: %d more versions, which at the recent rate last %s.\n", l.Room.Versions, status.DescribeDays(l.Room.Days))
	} else if l.Room != nil {
		fmt.Fprintf(out, "  Room: %d more versions.\n", l.Room.Versions)
	}
	if l.Move != nil {
		fmt.Fprintf(out, "  Move: %s.\n", status.DescribeMove(*l.Move))
		fmt.Fprintf(out, "  Next: %s\n", strings.Map(harmless, l.Next))
	}
	for _, note := range l.Notes() {
		fmt.Fprintf(out, "  %s\n", strings.Map(harmless, note))
	}
}
