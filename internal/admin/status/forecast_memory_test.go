package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// machineInAMove is one shared lookup server, before any label has moved.
type machineInAMove struct {
	usage    deploy.Usage
	labels   int64 // each with five versions
	percent  float64
	limit    uint64
	searches uint64 // a second
}

func (m machineInAMove) forecast() Forecast {
	from, to, server := logOfOneCell("old", "old"), logOfOneCell("new", "new"), &layout.Node{Identity: layout.Identity{Name: "lookup"}}
	from.Lookups, to.Lookups = []*layout.Node{server.Instance(from)}, []*layout.Node{server.Instance(to)}
	empty := protocol.Room{Budget: 1 << 40, Share: 32, Partitions: 256}
	full, busy := empty, m.usage
	full.Leaves, full.Records, full.RecordBytes, busy.Traffic.Searches = 5*m.labels, m.labels/8, m.labels/8*550, 60*m.searches
	report := &Report{Time: m.usage.Started.Add(time.Minute), Nodes: []*Node{
		{Name: "old"}, {Name: "new"}, {Name: "lookup.old", Usage: &busy, Memory: &full}, {Name: "lookup.new", Usage: &m.usage, Memory: &empty},
	}}
	return report.Forecast(from, to, operator.Progress{Total: uint64(m.labels), Until: m.percent, Limit: m.limit})
}

// The first case is a server of 0.6.1 at full size, which ran short of memory at 84% and then refused a quarter of its lookups.
func TestAMoveMustFitTheLookupServersMemory(t *testing.T) {
	type machine = machineInAMove
	for name, c := range map[string]struct {
		change func(*machine)
		fits   bool
	}{
		"as it was":                {func(*machine) {}, false},
		"with no load yet":         {func(m *machine) { m.searches = 0 }, false},
		"half of the labels":       {func(m *machine) { m.percent = 50 }, true},
		"a quarter more memory":    {func(m *machine) { m.usage.UsableMemory = 41e9 }, true},
		"slowly and quietly":       {func(m *machine) { m.limit, m.searches = 5000, 500 }, true},
		"slowly and busily":        {func(m *machine) { m.limit = 5000 }, false},
		"a mirror on disk":         {func(m *machine) { m.usage.MirrorInMemory, m.usage.UsableMemory = false, 24e9 }, false},
		"already searching a disk": {func(m *machine) { m.usage.MirrorInMemory, m.usage.UsableMemory = false, 16e9 }, true},
		"only just short already":  {func(m *machine) { m.usage.MirrorInMemory, m.usage.UsableMemory = false, 21.5e9 }, false},
		"no room for tmpfs":        {func(m *machine) { m.usage.UsableMemory, m.limit, m.searches = 20e9, 1, 0 }, false},
		"it does not say":          {func(m *machine) { m.usage.UsableMemory = 0 }, true},
		"a trial, on a machine with less than its setting": {func(m *machine) {
			m.labels, m.usage = 50_000, deploy.Usage{UsableMemory: 512 << 20, Heap: 60 << 20, MostHeap: 1500 << 20}
		}, true},
	} {
		m := machine{
			usage:  deploy.Usage{UsableMemory: 33e9, Heap: 3e9, MostHeap: 7e9, HasMirrorData: true, MirrorInMemory: true},
			labels: 40e6, percent: 100, limit: operator.DefaultRate, searches: 12_500,
		}
		c.change(&m)
		f := m.forecast()
		if err := f.Err(); (err == nil) != c.fits {
			t.Errorf("%s: got %v, from %+v", name, err, f.Memory)
		} else if name == "as it was" && !strings.Contains(err.Error(), "lookup would lack 2.18 GB of memory") {
			t.Errorf("the refusal is %q", err)
		}
	}
}

// The machines have a third of the memory in which a mirror of this log ran short.
func TestAWiderLookupCellFitsAMoveThatANarrowOneDoesNot(t *testing.T) {
	for width, fits := range map[int]bool{4: false, 8: true} {
		var names []string
		report := &Report{Time: time.Unix(60, 0), Nodes: []*Node{{Name: "new"}}}
		for i := range width {
			names = append(names, fmt.Sprint("d-", i))
			report.Nodes = append(report.Nodes, &Node{
				Name: names[i], Replica: &protocol.ReplicaState{Census: epoch.Census{Labels: 40e6, Live: 40e6, Versions: 200e6}},
				Usage: &deploy.Usage{Started: time.Unix(0, 0), DiskFree: 1 << 40, UsableMemory: 11.6e9, Heap: 1e9, MostHeap: 4e9},
			})
		}
		from := logOfOneCell("old", names...)
		from.Cells[0].Lookups = true
		for _, n := range from.Replicas() {
			n.Role = layout.Replica
		}
		f := report.Forecast(from, logOfOneCell("new", "new"), operator.Progress{Total: 40e6, Until: 100, Limit: 2 * operator.DefaultRate})
		if err := f.Err(); len(f.Memory) != width || (err == nil) != fits || !fits && !strings.Contains(err.Error(), "add replicas to its cell") {
			t.Errorf("with %d replicas: got %v, from %+v", width, err, f.Memory)
		}
	}
}
