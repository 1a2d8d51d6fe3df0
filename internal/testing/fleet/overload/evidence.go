package overload

import (
	"context"
	"os"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// evidence is what the nodes themselves have counted so far. It explains a failure, and decides none.
// So a node that does not answer is left out.
type evidence []testimony

type testimony struct {
	node               *layout.Node
	pid                int
	refusals, warnings map[string]uint64
	term               uint64 // of a sequencer
}

var (
	refusalMetric = regexp.MustCompile(`(?m)^keyferry_(\w*(?:refus|evict|repeated|voter_read)\w*)_total(\S*) (\S+)$`)
	warningLine   = regexp.MustCompile(`level=(?:WARN|ERROR) msg=("[^"]*"|\S+)`)
)

func (n *nodes) evidence(ctx context.Context) evidence {
	const askLimit = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	all := n.site.Layout().Nodes()
	e := make(evidence, len(all))
	var asking sync.WaitGroup
	for i, node := range all {
		asking.Go(func() {
			log, _ := os.ReadFile(n.site.LogFile(node.Name))
			e[i] = testimony{node: node, pid: n.site.PID(node.Name), warnings: warnings(log)}
			if node.Public != "" {
				e[i].refusals = refusals(site.Metrics(ctx, node))
			}
			if node.Role == layout.Sequencer {
				if state, err := protocol.SequencerStatus.Call(ctx, n.site.Net(), node.Name, &rpc.None{}, askLimit); err == nil {
					e[i].term = state.Term
				}
			}
		})
	}
	asking.Wait()
	return e
}

// diskWait returns for how long, since the machine started, some task has waited for a disk. It is zero if the kernel does not say.
func diskWait() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	pressure, err := proc.PSIStatsForResource("io")
	if err != nil || pressure.Some == nil {
		return 0
	}
	return time.Duration(pressure.Some.Total) * time.Microsecond
}

// refusals returns the counters of refusals, evictions, repeated calls and reads passed on to voters. It is nil if there are no metrics.
func refusals(metrics []byte) map[string]uint64 {
	if len(metrics) == 0 {
		return nil
	}
	counts := map[string]uint64{}
	for _, m := range refusalMetric.FindAllStringSubmatch(string(metrics), -1) {
		count, _ := strconv.ParseFloat(m[3], 64)
		counts[m[1]+m[2]] = uint64(count)
	}
	return counts
}

// warnings counts those in a node's log, by message.
func warnings(log []byte) map[string]uint64 {
	counts := map[string]uint64{}
	for _, m := range warningLine.FindAllSubmatch(log, -1) {
		counts[string(m[1])]++
	}
	return counts
}

// since enters in a row what has been counted since earlier evidence.
func (e evidence) since(earlier evidence, row *measure.Strike) {
	row.Refusals, row.Warnings = map[string]uint64{}, map[string]uint64{}
	elections := map[string]uint64{} // by log
	for i, now := range e {
		add := func(sum, now, before map[string]uint64) {
			for name, count := range now {
				if before != nil && count > before[name] {
					sum[kind(e[i].node)+" "+name] += count - before[name]
				}
			}
		}
		before := earlier[i]
		if before.pid != now.pid {
			before.refusals = map[string]uint64{}
		}
		add(row.Refusals, now.refusals, before.refusals)
		add(row.Warnings, now.warnings, before.warnings)
		if 0 < before.term && before.term < now.term {
			elections[now.node.Log] = max(elections[now.node.Log], now.term-before.term)
		}
	}
	for _, count := range elections {
		row.Elections += count
	}
}
