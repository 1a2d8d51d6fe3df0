package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/status"
)

func describeRegionRisks(risks []string) string {
	if len(risks) == 0 {
		return ""
	}
	return "\nThe cluster depends on single regions:\n  " + strings.Join(risks, "\n  ") + "\n"
}

// writeRegions sums up each region, and names the nodes that a cluster with regions cannot spare now.
func writeRegions(out io.Writer, report *status.Report) {
	if len(report.Regions) == 0 {
		return
	}
	fmt.Fprintln(out)
	for _, r := range report.Regions {
		fmt.Fprintf(out, "Region %s: %d of %d ready", r.Name, r.Ready, r.Nodes)
		if len(r.Leads) > 0 {
			fmt.Fprintf(out, ", with the leader of %s", strings.Join(r.Leads, " and "))
		}
		fmt.Fprintln(out, ".")
	}
	needed := map[string][]string{} // by risk
	for _, n := range report.Nodes {
		if name := cmp.Or(n.Server, n.Name); n.RestartRisk != "" && n.Usage != nil && !slices.Contains(needed[n.RestartRisk], name) {
			needed[n.RestartRisk] = append(needed[n.RestartRisk], name)
		}
	}
	for _, risk := range slices.Sorted(maps.Keys(needed)) {
		fmt.Fprintf(out, "Do not restart %s: %s.\n", strings.Join(needed[risk], " or "), risk)
	}
}

// checkRestart says whether some nodes can be stopped together now. If not, its error is a temporary refusal.
func (a *app) checkRestart(ctx context.Context, f *deploy.Folder, names []string) error {
	for i, name := range names {
		n := f.Node(name)
		if n == nil {
			return usagef("the cluster has no node called %q", name)
		}
		names[i] = n.Process()
	}
	report := collect(ctx, f)
	if outdated := writeRevisions(io.Discard, f, report.Nodes); outdated != nil {
		return outdated
	}
	risk, listed := report.RestartRisks(f.Layout())(names...), strings.Join(names, ", ")
	if risk != "" {
		return api.Errorf(api.Unavailable, "do not restart %s now: %s", listed, risk)
	}
	return a.print(map[string]any{"nodes": names, "safe": true}, "It is safe to restart %s now.", listed)
}
