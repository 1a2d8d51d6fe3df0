package node

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func (n *node) vitals(context.Context, *rpc.None) (*deploy.Usage, error) {
	return n.usage(n.Data, n.ownTraffic(), &n.record)
}

// usage describes the process, with the folder and the traffic of the whole or of one instance.
func (n *node) usage(data string, traffic prometheus.Gatherer, record *loadRecord) (*deploy.Usage, error) {
	load, used, err := n.load(traffic)
	if err != nil {
		return nil, err
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	u := &deploy.Usage{
		PID: os.Getpid(), Release: n.Release, Started: n.started, Clock: time.Now(), Ready: n.ready(), Data: data, DiskFree: diskFree(data), Revision: n.folder.Revision(),
		Digest: n.folder.Digest(), Bare: n.folder.BareDigest(), Trouble: n.folder.Trouble(), KnowsSharing: true,
		DiskDays: n.latestForecast().disk[data], LogRoom: n.logRoom(),
		Load: load, Earlier: record.earlier(), Cores: runtime.GOMAXPROCS(0),
		Heap: int64(heap[0].Value.Uint64()), Goroutines: runtime.NumGoroutine(),
		LiveHeap: int64(heap[1].Value.Uint64()), Memory: n.folder.Resources(n.self.Name).Memory,
		MajorFaults: used.Majflt, DiskRead: used.Inblock * rusageBlock,
	}
	u.LacksTokenKeys = n.tokens != nil && n.tokens.LacksKeys()
	u.LacksSigner = n.service.lacksSigner.Load()
	u.Volume = volumeOf(data)
	u.OverflowFree, u.HasMirrorData = diskFree(filepath.Join(data, store.OverflowFolder)), n.mirror != ""
	switch n.self.Role {
	case layout.Lookup:
		u.MirrorInMemory, u.UsableMemory = u.HasMirrorData && host.Dir(n.mirror).InMemory(), host.UsableMemory()
		u.MostHeap = memoryPlan(n.folder.Resources(n.self.Name)).mostLookupHeap(memoryShares(n.folder.Layout(), n.self.Name))
	case layout.Replica:
		u.UsableMemory, u.MostHeap = host.UsableMemory(), memoryPlan(n.folder.Resources(n.self.Name)).heapLimit()
	}
	for _, log := range n.folder.Layout().Logs {
		u.Logs = append(u.Logs, log.Name)
	}
	if self, err := procfs.Self(); err == nil { // Linux only
		status, _ := self.NewStatus()
		u.RSS, u.PeakRSS = int64(status.VmRSS), int64(status.VmHWM)
	}
	return u, nil
}

// rusageBlock is the unit of a process's count of blocks read.
const rusageBlock = 512

func addTraffic(t *deploy.Traffic, name string, metric *dto.Metric) {
	switch name {
	case gateway.Refusals:
		count := uint64(metric.GetCounter().GetValue())
		t.Refused += count
		if hasLabel(metric, "code", string(api.Unauthenticated)) {
			t.BadTokens += count
		}
		if hasLabel(metric, "code", string(api.Overloaded)) && (hasLabel(metric, "op", string(api.OpSearch)) || hasLabel(metric, "op", string(api.OpUpdate))) {
			t.Shed += count
		}
	case edgesShed:
		t.EdgesShed += uint64(metric.GetCounter().GetValue())
	case route.Lookups:
		t.Lookups += uint64(metric.GetCounter().GetValue())
	case gateway.SentBytes:
		t.BytesSent += uint64(metric.GetCounter().GetValue())
	case route.Updates:
		t.Updates += uint64(metric.GetCounter().GetValue())
	case route.Questions:
		t.Questions += uint64(metric.GetCounter().GetValue())
	case "keyferry_voter_read_calls_total":
		t.VoterReads += uint64(metric.GetCounter().GetValue())
	case route.Searches:
		count := uint64(metric.GetCounter().GetValue())
		t.Searches += count
		if hasLabel(metric, "local", "true") {
			t.SearchesLocal += count
		}
	case gateway.AnswerSeconds:
		t.Answered += metric.GetHistogram().GetSampleCount()
		if hasLabel(metric, "op", string(api.OpSearch)) {
			t.Waits, t.WaitBounds = addWaits(t.Waits, metric.GetHistogram())
		} else if hasLabel(metric, "op", string(api.OpUpdate)) {
			t.UpdateWaits, _ = addWaits(t.UpdateWaits, metric.GetHistogram())
		}
	case gateway.MonitorSeconds:
		t.MonitorWaits, _ = addWaits(t.MonitorWaits, metric.GetHistogram())
	}
}

func hasLabel(metric *dto.Metric, name, value string) bool {
	return slices.ContainsFunc(metric.GetLabel(), func(l *dto.LabelPair) bool { return l.GetName() == name && l.GetValue() == value })
}

// addWaits returns the sum of earlier counts and a histogram's, which has the same bounds.
func addWaits(earlier []uint64, h *dto.Histogram) (counts []uint64, bounds []time.Duration) {
	var below uint64
	for _, bucket := range h.GetBucket() {
		counts = append(counts, bucket.GetCumulativeCount()-below)
		bounds = append(bounds, time.Duration(bucket.GetUpperBound()*float64(time.Second)))
		below = bucket.GetCumulativeCount()
	}
	counts = append(counts, h.GetSampleCount()-below)
	for i, count := range earlier {
		counts[i] += count
	}
	return counts, bounds
}
