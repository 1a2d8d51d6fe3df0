package operator

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// SurveyorsAtOnce is how many servers are asked at a time.
	SurveyorsAtOnce = 256
	// mostLag is how far a lookup server may be behind the voters and still count as answering.
	mostLag = 10 * time.Second

	// A version is taken to cost a lookup server twice what its own have, with priorVersions of priorCost
	// among them. Too high a guess only slows the last steps before it is full, since each is measured afresh.
	priorVersions, priorCost = 4096, 1024
	// A server with room for fewer than leastRoom versions is full.
	leastRoom = 128
)

// Survey has what servers said of themselves, by name.
type Survey map[string]Server

// Server is one replica or lookup server. What it did not tell is nil.
type Server struct {
	State *protocol.ReplicaState
	Room  *protocol.Room
}

// Survey asks the voting replicas and lookup servers of some logs.
func (o Operator) Survey(ctx context.Context, logs ...*layout.Log) Survey {
	var nodes []*layout.Node
	for _, log := range logs {
		nodes = append(nodes, Surveyed(log)...)
	}
	return o.SurveyNodes(ctx, nodes)
}

// SurveyNodes asks some replicas and lookup servers.
func (o Operator) SurveyNodes(ctx context.Context, nodes []*layout.Node) Survey {
	servers := make([]Server, len(nodes))
	_ = host.Each(o.Host, len(nodes), SurveyorsAtOnce, func(i int) error { // silence is an answer
		servers[i] = AskServer(ctx, o.Net, nodes[i])
		return nil
	})
	s := Survey{}
	for i, n := range nodes {
		s[n.Name] = servers[i]
	}
	return s
}

// AskServer asks one replica or lookup server.
func AskServer(ctx context.Context, net rpc.Network, n *layout.Node) (s Server) {
	s.State, _ = protocol.ReplicaStatus.Call(ctx, net, n.Name, &rpc.None{}, ReadLimit)
	if s.State != nil && n.Role == layout.Lookup {
		s.Room, _ = protocol.ReadRoom.Call(ctx, net, n.Name, &rpc.None{}, ReadLimit)
	}
	return s
}

// Room returns how many more labels can safely move from one log to the next. If none can, it says why.
func (s Survey) Room(from, to *layout.Log) (labels uint64, obstacle string) {
	if obstacle := s.Outage(to); obstacle != "" {
		return 0, InLog(to, obstacle)
	}
	return s.LookupRoom(from, to)
}

// InLog puts a log's name before the description of a trouble.
func InLog(log *layout.Log, trouble string) string { return "log " + log.Name + ": " + trouble }

// Surveyed returns the nodes of a log that a Survey asks: its voters and its read tier.
func Surveyed(log *layout.Log) []*layout.Node {
	return slices.Concat(layout.ReplicasOf(log.VotingCells()), log.ReadTier())
}

// Answers reports whether the server is running and has loaded its data.
func (s Server) Answers() bool {
	return s.State != nil && s.State.Phase == protocol.Serving && !s.State.Unaudited
}

// Ready reports whether the server says that phones should be sent to it.
func (s Server) Ready() bool { return s.Answers() && !s.State.Unready }

// LookupRoom returns how many more versions fit in every lookup server of some logs. If none does, it says where.
func (s Survey) LookupRoom(logs ...*layout.Log) (versions uint64, obstacle string) {
	versions = math.MaxUint32
	for _, log := range logs {
		for _, n := range log.Lookups {
			r := s[n.Name].Room
			if r == nil {
				continue
			}
			cost := 2 * (r.Held + priorVersions*priorCost) / (r.Leaves + priorVersions)
			room := (r.Usable() - r.Held) / max(cost, 1)
			if r.Full || room < leastRoom {
				return 0, fmt.Sprintf("the disk of %s is full, or nearly: add room, or add lookup servers", n.Name)
			}
			versions = min(versions, uint64(room))
		}
	}
	return versions, ""
}
