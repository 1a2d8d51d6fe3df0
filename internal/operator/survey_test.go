package operator

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func surveyedLog(name string, s Survey) *layout.Log {
	log := &layout.Log{Name: name, PartitionBits: 10, Period: time.Second, Sequencers: make([]*layout.Node, 3)}
	node := func(suffix string) *layout.Node {
		s[name+suffix] = Server{State: &protocol.ReplicaState{Phase: protocol.Serving, Timestamp: 1e6}}
		s[name+suffix].State.Head.Size = 1000
		return &layout.Node{Identity: layout.Identity{Name: name + suffix}, Partitions: log.PartitionBits.All()}
	}
	for _, cell := range []string{"-a", "-b", "-c"} {
		log.Cells = append(log.Cells, &layout.Cell{Name: cell, Replicas: []*layout.Node{node(cell)}})
	}
	log.Lookups = []*layout.Node{node("-1"), node("-2")}
	return log
}

func TestRoomForAMove(t *testing.T) {
	holds := func(server string, room protocol.Room) func(Survey) {
		room.Budget = 30e9
		return func(s Survey) { s[server] = Server{s[server].State, &room} }
	}
	for name, c := range map[string]struct {
		change   func(Survey)
		room     uint64
		obstacle string
	}{
		"faults that it bears":  {func(s Survey) { s["new-a"], s["new-1"], s["old-1"] = Server{}, Server{}, Server{} }, 1<<32 - 1, ""},
		"two cells down":        {func(s Survey) { s["new-a"], s["new-b"].State.Phase = Server{}, protocol.Copying }, 0, "log new: too few of its voting cells"},
		"no auditor's head":     {func(s Survey) { s["new-1"].State.Unaudited, s["new-2"].State.Unaudited = true, true }, 0, "none of its lookup servers"},
		"lookup servers behind": {func(s Survey) { s["new-1"], s["new-2"].State.Timestamp = Server{}, 9e5 }, 0, "none of its lookup servers"},
		"a full log":            {func(s Survey) { s["new-c"].State.Census.Versions = protocol.MostVersions << 10 }, 1<<32 - 1, ""},
		"an empty server":       {holds("new-2", protocol.Room{}), 29_700_000_000 / 2048, ""},
		"96% full":              {holds("old-2", protocol.Room{Held: 28.8e9, Leaves: 240e6}), 900e6 / 240, ""},
		"99% full":              {holds("new-1", protocol.Room{Held: 29.7e9, Leaves: 240e6}), 0, "disk of new-1"},
		"passing requests on":   {holds("old-1", protocol.Room{Full: true}), 0, "disk of old-1"},
	} {
		s := Survey{}
		from, to := surveyedLog("old", s), surveyedLog("new", s)
		c.change(s)
		room, obstacle := s.Room(from, to)
		if room != c.room || !strings.Contains(obstacle, c.obstacle) || (obstacle == "") != (room > 0) {
			t.Errorf("%s: got %d, %q", name, room, obstacle)
		}
	}
}

func TestWhichServersSlowAMove(t *testing.T) {
	lags := func(heads kt.Size, by kt.Timestamp, servers ...string) func(Survey) {
		return func(s Survey) {
			for _, server := range servers {
				s[server].State.Head.Size -= heads
				s[server].State.Timestamp -= by
			}
		}
	}
	for name, c := range map[string]struct {
		change func(Survey)
		strain string
	}{
		"one lookup server short of processors": {func(s Survey) { s["old-2"].State.Strained = true }, ""},
		"both":                                  {func(s Survey) { s["old-1"].State.Strained, s["old-2"].State.Strained = true, true }, ""},
		"the only one that is up lags":          {func(s Survey) { s["old-1"] = Server{}; lags(9, 9000, "old-2")(s) }, "old-2 cannot keep up"},
		"one that lags":                         {lags(9, 9000, "old-1"), ""},
		"both lag":                              {lags(9, 9000, "old-1", "old-2"), "old-1 cannot keep up"},
		"one cut off":                           {lags(12, 12000, "old-1"), ""},
		"a head on its way":                     {lags(1, 1100, "old-b", "old-c"), ""},
		"a few short epochs":                    {lags(5, 500, "old-b", "old-c"), ""},
		"one voter that lags":                   {lags(2, 2000, "old-b"), ""},
		"two voters that lag":                   {lags(2, 2000, "old-b", "old-c"), "old-b cannot keep up"},
		"one down and one slow":                 {func(s Survey) { s["old-a"], s["old-c"].State.Strained = Server{}, true }, "old-c is short"},
		"none has loaded":                       {func(s Survey) { s["old-1"], s["old-2"].State.Phase = Server{}, protocol.Copying }, "yet to load"},
		"down, and loading":                     {func(s Survey) { s["old-a"] = Server{}; *s["old-1"].State = protocol.ReplicaState{Strained: true} }, ""},
	} {
		s := Survey{}
		log := surveyedLog("old", s)
		c.change(s)
		if strain := s.Strain(log); !strings.Contains(strain, c.strain) || (strain == "") != (c.strain == "") {
			t.Errorf("%s: got %q", name, strain)
		}
	}
}
