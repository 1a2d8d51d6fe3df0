package plan

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"

	"keyferry.example/keyferry/internal/admin/status"
)

// String describes the plan to an operator.
func (p *Plan) String() string {
	out, l := new(strings.Builder), p.Load
	fmt.Fprintf(out, "The log has %s versions of %s accounts.\n", status.Count(l.Versions), status.Count(l.Accounts))
	switch {
	case p.Mirror:
		fmt.Fprintln(out, "Lookup servers answer the lookups, since the log's leaves fit in the memory of each.")
	case p.MirrorFits:
		fmt.Fprintln(out, "The replicas answer the lookups, since that takes fewer machines than adding lookup servers.")
	default:
		fmt.Fprintln(out, "The replicas answer the lookups, since such a machine is too small to be a lookup server of this log.")
	}
	fmt.Fprintln(out)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tMACHINES\tCORES EACH\tMEMORY EACH\tMEMORY SETTING\tDISK EACH\tFEWER WOULD LACK")
	for _, t := range p.Tiers {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n", t.Role, status.Count(t.Machines), t.Cores,
			status.DescribeBytes(uint64(t.Memory)), status.DescribeBytes(uint64(t.Setting)), gibibytes(t.Disk), t.Limit)
	}
	_ = table.Flush() // a Builder takes everything
	fmt.Fprintf(out, "\nIn all: %s machines, %s cores, %s of memory and %s of SSD. Edges are extra.\n",
		status.Count(p.Machines), status.Count(p.Cores), gibibytes(p.Memory), gibibytes(p.Disk))
	fmt.Fprintf(out, "Make %d cells of %s. Set partition_bits to at least %d, which is fixed for the log's life.\n", cells, status.Count(p.Tiers[0].Machines/cells), p.PartitionBits)
	if l.Move {
		fmt.Fprintf(out, "Each replica's machine runs a replica of each log, and the two divide its setting. Each machine of the old log's sequencers also runs a mover, with half of its setting.\n"+
			"Move with --rate %.0f, which takes about %.0f minutes.\n", p.MoveRate, math.Ceil(float64(l.Accounts)/p.MoveRate/60))
	}
	if len(p.Extrapolated) > 0 {
		fmt.Fprintf(out, "\nThis plan is an extrapolation. It goes beyond the largest run of its kind in having:\n  %s\n", strings.Join(p.Extrapolated, "\n  "))
	}
	if !p.Mirror {
		fmt.Fprintln(out, "\nTake the replicas' cores as a lower bound. Their cost comes from runs that had too few, and in which monitoring never kept up.")
	}
	fmt.Fprintln(out, "\nEvery plan is an estimate, so try it under your own load. See \"Sizing\" in docs/performance.md.")
	return out.String()
}

// gibibytes rounds a size up.
func gibibytes(bytes int64) string { return status.Count((bytes+1<<30-1)>>30) + " GiB" }
