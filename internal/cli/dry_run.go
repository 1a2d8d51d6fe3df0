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
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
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

func (a *app) previewMove(ctx context.Context, o move.Operator, log string, pace move.Pace) error {
	p, err := o.Preview(ctx, log, pace)
	if err != nil {
		return err
	}
	cluster := o.Layout()
	from, to := cluster.Log(log), cluster.Successor(log)
	run := dryRun{DryRun: true, From: log, To: to.Name, Until: p.Until, Limit: p.Limit, Paused: p.Paused}
	run.Forecast = status.Collect(ctx, o.Net, cluster).Forecast(from, to, p)
	run.Irreversible = irreversible(from, to, p)
	text := new(strings.Builder)
	run.write(text)
	return cmp.Or(a.print(run, "%s", text), run.checkRoom())
}

func irreversible(from, to *layout.Log, p move.Progress) (facts []string) {
	if !p.Declared {
		facts = append(facts, fmt.Sprintf("The %s log names the %s log as its successor, with its keys and fixed settings, and can never name another.", from.Name, to.Name))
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
	fmt.Fprintln(out, "Disk, for the replica of each log that would have least to spare:")
	disks := slices.SortedStableFunc(slices.Values(r.Disks), func(a, b status.Disk) int { return cmp.Compare(a.Spare(), b.Spare()) })
	for _, log := range []string{r.From, r.To} {
		i := slices.IndexFunc(disks, func(d status.Disk) bool { return d.Log == log })
		if i >= 0 {
			fmt.Fprintf(out, "  %s would grow by about %s, and has %s free.\n", disks[i].Node, gigabytes(disks[i].Growth), gigabytes(disks[i].Free))
		}
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(out, "  These did not answer: %s.\n", strings.Join(r.Silent, ", "))
	}
	fmt.Fprintf(out, "What cannot be undone:\n  %s\n", strings.Join(r.Irreversible, "\n  "))
}

func (r dryRun) checkRoom() error {
	for _, d := range r.Disks {
		if d.Spare() < 0 {
			return api.Errorf(api.Unfinished, "the disk of %s would fill: add room or replicas, or move a smaller share", d.Node)
		}
	}
	return nil
}

func gigabytes(n uint64) string { return fmt.Sprintf("%.2f GB", float64(n)/1e9) }
