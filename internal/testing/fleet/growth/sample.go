package growth

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// group is the servers of one role.
type group struct {
	role    layout.Role
	nodes   []*layout.Node
	units   int     // cells or lookup servers, for each of which the cost is given
	values  float64 // the share of all values that one of those keeps
	samples []sample
}

// sample is what a group's nodes had, together, when the log had some number of versions. The rest are bytes.
type sample struct{ versions, heap, disk, written float64 }

// meanShare returns the share of a log's labels that one of its lookup servers holds on average.
func meanShare(log *layout.Log) float64 {
	held := 0
	for _, holders := range log.LookupHolders() {
		held += len(holders)
	}
	return float64(held) / float64(len(log.Lookups)*log.PartitionBits.All().Len())
}

// sample adds one, and notes the paths of the nodes' hot files.
func (g *group) sample(ctx context.Context, s *site.Site, versions uint64, hot map[string]bool) error {
	total := sample{versions: float64(versions)}
	for _, n := range g.nodes {
		heap, err := liveHeap(ctx, s, s.Node(n.Process()))
		if err != nil {
			return fmt.Errorf("the heap of %s: %w", n.Name, err)
		}
		written, err := bytesWritten(s.PID(n.Process()))
		if err != nil {
			return fmt.Errorf("the writes of %s: %w", n.Name, err)
		}
		total.heap += float64(heap)
		total.written += float64(written)
		total.disk += float64(treeBytes(s.Data(n.Name), hot))
	}
	g.samples = append(g.samples, total)
	return nil
}

// liveHeap has a process collect its garbage, and returns what is left.
func liveHeap(ctx context.Context, s *site.Site, process *layout.Node) (int64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+process.Metrics+"/debug/pprof/heap?gc=1", nil)
	if err != nil {
		return 0, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	if _, err := io.Copy(io.Discard, reply.Body); err != nil {
		return 0, err
	}
	usage, err := deploy.Vitals.Call(ctx, s.Net(), process.Name, &rpc.None{}, time.Minute)
	if err != nil {
		return 0, err
	}
	return usage.Heap, nil
}

// bytesWritten counts the pages that a process has made dirty. Linux counts none on tmpfs.
func bytesWritten(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	counts, err := process.IO()
	return counts.WriteBytes, err
}

// treeBytes returns the length of the partitions' files in a folder. It leaves out the tails, which are copies of the heap, and so bounded.
func treeBytes(folder string, hot map[string]bool) (total int64) {
	paths, _ := filepath.Glob(filepath.Join(folder, "tree-*")) // fails only for a bad pattern
	for _, path := range paths {
		kind := filepath.Ext(path)
		info, err := os.Stat(path)
		if err != nil || kind == ".tail" || kind == ".tmp" { // a sweep may have just removed it
			continue
		}
		if total += info.Size(); kind == ".hot" {
			hot[path] = true
		}
	}
	return total
}

func (g *group) added() uint64 {
	return uint64(g.samples[len(g.samples)-1].versions - g.samples[0].versions)
}

// cost fits lines to the samples from one on.
func (g *group) cost(first int) (c measure.Cost) {
	samples, units := g.samples[first:], float64(g.units)
	c.Memory, c.MemoryError = slope(samples, func(s sample) float64 { return s.heap / units })
	c.Disk, _ = slope(samples, func(s sample) float64 { return s.disk/units - s.versions*g.values*population.MeanValueSize })
	c.Written, _ = slope(samples, func(s sample) float64 { return s.written / units })
	return c
}

// slope returns by how much a figure rises with each version, by least squares, and the standard error of that.
func slope(samples []sample, figure func(sample) float64) (slope, standardError float64) {
	var meanX, meanY, xx, xy, yy float64
	count := float64(len(samples))
	for _, s := range samples {
		meanX, meanY = meanX+s.versions/count, meanY+figure(s)/count
	}
	for _, s := range samples {
		x, y := s.versions-meanX, figure(s)-meanY
		xx, xy, yy = xx+x*x, xy+x*y, yy+y*y
	}
	if xx == 0 {
		return 0, 0
	}
	return xy / xx, math.Sqrt(max(yy-xy*xy/xx, 0) / max(count-2, 1) / xx)
}
