package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/retry"
)

// dryRun is what `migrate start` would do.
type dryRun struct {
	DryRun bool    `json:"dry_run"`
	From   string  `json:"log"`
	To     string  `json:"successor"`
	Until  float64 `json:"until_percent"`
	Limit  uint64  `json:"limit"`
	Paused bool    `json:"paused"`
	status.Forecast
	Irreversible []string `json:"irreversible"`
}

// checkPatience lets nodes that have only just started get ready.
const checkPatience = 5 * time.Second

// rehearse returns what a pace would do, and a refusal if labels must not move now. With any other error, the run is nil.
func rehearse(ctx context.Context, f *deploy.Folder, log string, pace operator.Pace) (*dryRun, error) {
	if err := f.CheckCurrent(ctx, deploy.MostSequencers); err != nil {
		return nil, err
	}
	p, err := operatorOf(f).Preview(ctx, log, pace)
	if err != nil {
		return nil, err
	}
	cluster := f.Layout()
	from, to := cluster.Log(log), cluster.Successor(log)
	run := &dryRun{DryRun: true, From: log, To: to.Name, Until: p.Until, Limit: p.Limit, Paused: p.Paused, Irreversible: irreversible(from, to, p)}
	if p.Done {
		return run, nil
	}
	if err := checkApplied(ctx, f); err != nil { // or the move would copy erased values
		return nil, err
	}
	err = awaitReport(ctx, f, func(report *status.Report) error {
		run.Forecast = report.Forecast(from, to, p)
		if err := run.Err(); err != nil {
			return err
		}
		if obstacle := report.Obstacle(from, to); obstacle != "" {
			return api.Errorf(api.Unavailable, "no label can move now: %s", obstacle)
		}
		return nil
	})
	if err == nil && !p.Declared {
		err = operatorOf(f).PreviewClaim(ctx, to, f.Revision(), operatorOf(f).KeepersOfClaims(to)...)
	}
	if err != nil {
		return run, err
	}
	return run, f.TryAsPhone(ctx, to)
}

// awaitReport collects reports until one passes a check, or checkPatience ends.
func awaitReport(ctx context.Context, f *deploy.Folder, check func(*status.Report) error) error {
	policy := retry.Policy{Pause: checkPatience / 20, Patience: checkPatience, If: retry.Passing}
	return retry.Run(ctx, host.OS{}, policy, func(int) error { return check(status.Collect(ctx, f.Net(), f.Layout())) })
}

func (a *app) previewMove(ctx context.Context, f *deploy.Folder, log string, pace operator.Pace) error {
	run, err := rehearse(ctx, f, log, pace)
	if run == nil {
		return err
	}
	text := new(strings.Builder)
	run.write(text)
	return cmp.Or(a.print(run, "%s", text), err)
}

func irreversible(from, to *layout.Log, p operator.Progress) (facts []string) {
	if !p.Declared {
		facts = append(facts, fmt.Sprintf("The %s log names the %s log as its successor, with its keys and fixed settings, and can never name another.", from.Name, to.Name))
		if risk := strandedApps(from, to); risk != "" {
			facts = append(facts, risk)
		}
	}
	return append(facts,
		fmt.Sprintf("A label that has moved never moves back. Its lookups and updates are refused whenever the %s log is down.", to.Name),
		"A pause or a lower share stops the move where it is, and returns nothing.")
}

func (r dryRun) write(out io.Writer) {
	fmt.Fprintf(out, "This is a dry run, and nothing was changed.\n\nAbout %d labels would move from the %s log to the %s log, up to %.4g%% of all.\n", r.Labels, r.From, r.To, r.Until)
	fmt.Fprintf(out, "Time: at least %v, with the wait for leases and a limit of %d a second. Busy replicas make it longer.\n", r.Least.Round(time.Second), r.Limit)
	if r.Paused {
		fmt.Fprintln(out, `The move is paused, and would stay so until "keyferry migrate resume".`)
	}
	fmt.Fprintln(out, "Disk, for the server of each log that would have least to spare:")
	for _, d := range tightest(r.Disks) {
		fmt.Fprintf(out, "  %s would grow by about %s, and has %s free.\n", d.Node, status.Gigabytes(d.Growth), status.Gigabytes(d.Free))
	}
	if len(r.Memory) > 0 {
		m := slices.MaxFunc(r.Memory, func(a, b status.Memory) int { return cmp.Compare(a.Lacks(), b.Lacks()) })
		fmt.Fprintf(out, "Memory, for the lookup server that would have least to spare:\n  %s would need about %s to search without its disk, and has %s.\n",
			m.Node, status.Gigabytes(m.Needs()), status.Gigabytes(m.Has))
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(out, "These did not answer: %s.\n", strings.Join(r.Silent, ", "))
	}
	fmt.Fprintf(out, "What cannot be undone:\n  %s\n", strings.Join(r.Irreversible, "\n  "))
}

// tightest returns the node of each log that has least to spare. A log's nodes must be neighbours.
func tightest(nodes []status.Disk) (least []status.Disk) {
	for _, n := range nodes {
		if last := len(least) - 1; last < 0 || least[last].Log != n.Log {
			least = append(least, n)
		} else if n.Spare() < least[last].Spare() {
			least[last] = n
		}
	}
	return least
}
