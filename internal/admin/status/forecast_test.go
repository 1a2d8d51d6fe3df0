package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func logOfOneCell(name string, replicas ...string) *layout.Log {
	log := &layout.Log{Name: name, PartitionBits: 8, IdleLease: 3 * time.Second, Cells: []*layout.Cell{{}}}
	for i, replica := range replicas {
		node := &layout.Node{Identity: layout.Identity{Name: replica}, Partitions: log.PartitionBits.All().Cut(i, len(replicas))}
		log.Cells[0].Replicas = append(log.Cells[0].Replicas, node)
	}
	return log
}

// The sizes are those of a real move of 300,000 labels with values of 100 bytes.
func TestForecastCoversARealMove(t *testing.T) {
	const labels, before, tombstones, copies = 300_000, 156_408_854, 139_008_098, 156_342_765
	state := &protocol.ReplicaState{DiskBytes: before, Census: epoch.Census{Labels: labels, Live: labels, Versions: labels}}
	report := &Report{Nodes: []*Node{
		{Name: "old", State: "ready", Replica: state, Usage: &deploy.Usage{DiskFree: 1 << 30}},
		{Name: "new-1", Usage: &deploy.Usage{DiskFree: 1 << 20}}, {Name: "new-2"},
	}}
	from, to := logOfOneCell("old", "old"), logOfOneCell("new", "new-1", "new-2")
	f := report.Forecast(from, to, operator.Progress{Total: labels, Until: 100, Limit: 10_000})
	if f.Labels != labels || f.Least != 33*time.Second || !slices.Equal(f.Silent, []string{"new-2"}) || f.Disks[0].Spare() < 0 || f.Disks[1].Spare() >= 0 {
		t.Errorf("got %+v", f)
	}
	for i, measured := range []uint64{tombstones, copies / 2} {
		if got := f.Disks[i].Growth; got < measured || got > measured*13/10 {
			t.Errorf("%s: %d bytes foreseen, and %d measured", f.Disks[i].Node, got, measured)
		}
	}
	for until, want := range map[float64]time.Duration{5: 0, 50: 12 * time.Second} {
		p := operator.Progress{Total: labels, Moved: labels / 10, Fenced: 10, Until: until, Limit: 10_000}
		if f := report.Forecast(from, to, p); f.Least != want {
			t.Errorf("from 10%% to %v%%: %+v", until, f)
		}
	}
}

func TestAMoveIsRefusedIfALookupServerCouldNotKeepItsPast(t *testing.T) {
	from, to := logOfOneCell("old", "old"), logOfOneCell("new", "new")
	to.Lookups = []*layout.Node{{Identity: layout.Identity{Name: "lookup"}}}
	for why, lack := range map[string]func(*Node){
		"":                   func(*Node) {},
		"no space left":      func(n *Node) { n.Memory.BackfillFailure = "no space left" },
		"the disk of lookup": func(n *Node) { n.Memory.Held = 30 << 20 },
	} {
		server := &Node{Name: "lookup", Usage: &deploy.Usage{DiskFree: 1 << 30}, Memory: &protocol.Room{Budget: 40 << 20, Partitions: 1}}
		lack(server)
		report := &Report{Nodes: []*Node{{Name: "old"}, {Name: "new"}, server}}
		f := report.Forecast(from, to, operator.Progress{Total: 100_000, Until: 100, Limit: 10_000})
		if err := f.Err(); (err == nil) != (why == "") || err != nil && !strings.Contains(err.Error(), why) {
			t.Errorf("wanted %q, and got %v", why, err)
		}
	}
}

func TestLateInAMoveTheForecastGoesByTheRecordsThatHaveMoved(t *testing.T) {
	const labels, moved, tombstone, value = 100_000, 80_000, 500, 4000
	from, to := logOfOneCell("old", "old"), logOfOneCell("new", "new")
	from.Lookups, to.Lookups = []*layout.Node{{Identity: layout.Identity{Name: "before"}}}, []*layout.Node{{Identity: layout.Identity{Name: "after"}}}
	report := &Report{Nodes: []*Node{
		{Name: "old"}, {Name: "new"},
		{Name: "before", Memory: &protocol.Room{Records: labels, RecordBytes: moved*tombstone + (labels-moved)*value, Share: 1, Partitions: 1}},
		{Name: "after", Memory: &protocol.Room{Records: moved, RecordBytes: moved * value, Share: 1, Partitions: 1}},
	}}
	if f := report.Forecast(from, to, operator.Progress{Total: labels, Moved: moved, Until: 100, Limit: 1}); f.Disks[1].Growth < (labels-moved)*value {
		t.Errorf("the values alone will take %d bytes, and it foresaw %d", (labels-moved)*value, f.Disks[1].Growth)
	}
}

func TestAMoverThatLacksTheNewLogIsAnObstacle(t *testing.T) {
	from, to := logOfOneCell("old", "old"), logOfOneCell("new", "new")
	for want, known := range map[bool][]string{true: {"old"}, false: {"old", "new"}} {
		report := &Report{Logs: []*Log{{Name: "old"}, {Name: "new"}}, Nodes: []*Node{
			{Name: "new", Replica: &protocol.ReplicaState{Phase: protocol.Serving}},
			{Name: "ferry", Role: layout.Mover, Log: "old", Usage: &deploy.Usage{Logs: known}},
		}}
		if got := report.Obstacle(from, to); strings.Contains(got, "ferry does not know") != want || !want && got != "" {
			t.Errorf("with a mover that knows %v, the obstacle is %q", known, got)
		}
	}
}

func TestASharedLookupServerNeedsRoomForBothLogs(t *testing.T) {
	from, to, server := logOfOneCell("old", "old"), logOfOneCell("new", "new"), &layout.Node{Identity: layout.Identity{Name: "lookup"}}
	from.Lookups, to.Lookups = []*layout.Node{server.Instance(from)}, []*layout.Node{server.Instance(to)}
	for free, fits := range map[int64]bool{30 << 20: false, 40 << 20: true} {
		room := &protocol.Room{Budget: free, Partitions: 1}
		report := &Report{Nodes: []*Node{{Name: "old"}, {Name: "new"}, {Name: "lookup.old", Memory: room}, {Name: "lookup.new", Memory: room}}}
		if f := report.Forecast(from, to, operator.Progress{Total: 100_000, Until: 100, Limit: 1}); (f.Err() == nil) != fits {
			t.Errorf("with %d bytes free, the move gets %v", free, f.Err())
		}
	}
}

func TestAMoveIsHeldUpThoughItsLogDidNotTellItsProgress(t *testing.T) {
	report := &Report{Logs: []*Log{{Name: "old"}, {Name: "new"}}, Nodes: []*Node{{Name: "ferry", Role: layout.Mover, Log: "old"}}}
	if got := report.HoldUp(logOfOneCell("old", "old"), logOfOneCell("new", "new")); !strings.Contains(got, "no mover") {
		t.Errorf("got %q", got)
	}
}

func TestTheForecastGoesByAServersFolders(t *testing.T) {
	from, to := logOfOneCell("old", "old"), logOfOneCell("new", "new")
	from.Lookups = []*layout.Node{{Identity: layout.Identity{Name: "lookup.old"}, Server: "lookup"}}
	to.Lookups = []*layout.Node{{Identity: layout.Identity{Name: "lookup.new"}, Server: "lookup"}}
	room := &protocol.Room{Records: 1, RecordBytes: 500, Share: 1, Partitions: 10}
	for name, c := range map[string]struct {
		old, new deploy.Usage
		perLabel uint64 // on the new log's disk
	}{
		"one volume":  {deploy.Usage{Volume: 1}, deploy.Usage{Volume: 1}, 2*190 + 50},
		"two volumes": {deploy.Usage{Volume: 1}, deploy.Usage{Volume: 2}, 190 + 50},
		"mirror_data": {deploy.Usage{Volume: 1, HasMirrorData: true}, deploy.Usage{Volume: 2, HasMirrorData: true}, 2*(90+10) + 50},
	} {
		report := &Report{Nodes: []*Node{
			{Name: "old", Usage: &deploy.Usage{DiskFree: 1, OverflowFree: 2}}, {Name: "new"},
			{Name: "lookup.old", Usage: &c.old, Memory: room}, {Name: "lookup.new", Usage: &c.new, Memory: room},
		}}
		disks := report.Forecast(from, to, operator.Progress{Total: 1000, Until: 100}).Disks
		if disks[0].Free != 3 || disks[2].Growth != 1000*c.perLabel {
			t.Errorf("%s: got %+v", name, disks)
		}
	}
}
