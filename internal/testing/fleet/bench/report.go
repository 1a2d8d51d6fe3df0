package bench

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"keyferry.example/keyferry/kt"
)

// Report is the result of a run. Its top level repeats the first case.
type Report struct {
	Cost
	Suite     kt.Suite `json:"suite"`
	Labels    int      `json:"labels"`
	Versions  int      `json:"versions"`
	TreeSize  kt.Size  `json:"tree_size"`
	DiskBytes int64    `json:"disk_bytes"`
	PeakRSS   int64    `json:"replica_peak_rss"`
	Cases     []Cost   `json:"cases"`
}

// Cost is that of one operation, on average.
type Cost struct {
	Name  string `json:"case"`
	Count int    `json:"count"`
	// Repeated says that there were too few labels to ask for each only once.
	Repeated bool `json:"repeated,omitempty"`
	// CPU is that of all the nodes, and FloorCPU that of a bare handler which sends as many bytes.
	CPU      float64 `json:"cpu_us"`
	FloorCPU float64 `json:"floor_cpu_us,omitempty"`
	// ClientCPU is that of verifying a lookup, and of the whole call for the other operations.
	ClientCPU float64 `json:"client_cpu_us,omitempty"`
	Bytes     int     `json:"bytes,omitempty"`
}

func micros(total time.Duration, n int) float64 {
	return math.Round(float64(total)/float64(n)/100) / 10
}

// String returns the report as a table.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v, %d labels, %d versions, %d heads; %d MB on disk, replica's peak RSS %d MB\n",
		r.Suite, r.Labels, r.Versions, r.TreeSize, r.DiskBytes/1e6, r.PeakRSS/1e6)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\tcount\tserver µs\tfloor µs\tratio\tclient µs\tbytes")
	for _, c := range r.Cases {
		name, floor := c.Name, "\t"
		if c.Repeated {
			name += " (labels repeated)"
		}
		if c.FloorCPU > 0 {
			floor = fmt.Sprintf("%.1f\t%.2f", c.FloorCPU, c.CPU/c.FloorCPU)
		}
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%s\t%.0f\t%d\n", name, c.Count, c.CPU, floor, c.ClientCPU, c.Bytes)
	}
	table.Flush()
	return b.String()
}
