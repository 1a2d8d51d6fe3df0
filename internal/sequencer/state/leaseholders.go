package state

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Clearing records which servers may answer lookups alone, and how far they have all let the fence go.
type Clearing struct {
	// Started is false in a log that a sequencer of release 0.6.1 could still lead. The other fields are then zero.
	Started      bool
	Leaseholders []Leaseholder // sorted by name
	Voters       protocol.VoterSet
	// Processes has the process of each of those voters, in the layout's order. It is empty until the first ChangeVoters.
	Processes []Voter
	// Horizon only rises, and no lease covers a rank below it.
	Horizon epoch.Rank
	// Cleared is at most Horizon. No leaseholder answers for a lower rank without the word of the leader, or of most of Voters.
	// The fence does not advance past it, and no label at or above it gets a tombstone.
	Cleared epoch.Rank
}

// Leaseholder is a server that may hold a lease.
type Leaseholder struct {
	Name    string
	Process uint64  // the last to enrol, or zero if that is not known
	Since   kt.Size // of the log, when that process enrolled
}

// Voter is the latest process of a voting replica.
type Voter struct {
	Incarnation incarnation.ID
	Since       uint64 // the serial number of the first VoterSet that had this process and this layout
}

// Code implements wire.Message.
func (g *Clearing) Code(c *wire.Codec) {
	codeLeaseholders(c, &g.Leaseholders)
	g.Voters.Code(c)
	wire.Slice(c, &g.Processes, func(v *Voter, c *wire.Codec) {
		v.Incarnation.Code(c)
		wire.Uint(c, &v.Since)
	})
	wire.Uint(c, &g.Horizon)
	wire.Uint(c, &g.Cleared)
	c.Require(g.Cleared <= g.Horizon)
}

func codeLeaseholders(c *wire.Codec, leaseholders *[]Leaseholder) {
	wire.Slice(c, leaseholders, func(l *Leaseholder, c *wire.Codec) {
		wire.String(c, &l.Name)
		wire.Uint(c, &l.Process)
		wire.Uint(c, &l.Since)
	})
}

func (g *Clearing) find(name string) (int, bool) {
	return slices.BinarySearchFunc(g.Leaseholders, name, func(l Leaseholder, name string) int { return cmp.Compare(l.Name, name) })
}

// Has reports whether a server is enrolled. If its Process is not zero, that very process must be.
func (g *Clearing) Has(server Leaseholder) bool {
	i, found := g.find(server.Name)
	return found && (server.Process == 0 || server.Process == g.Leaseholders[i].Process)
}

// ProcessOf returns the process that is enrolled under a name, or zero.
func (g *Clearing) ProcessOf(name string) uint64 {
	if i, found := g.find(name); found {
		return g.Leaseholders[i].Process
	}
	return 0
}

// allows reports whether the leaseholders let a label of some rank leave the log.
func (g *Clearing) allows(rank epoch.Rank) bool { return !g.Started || rank < g.Cleared }

// Listed returns every server that a log's layout lists.
func Listed(log *layout.Log) []Leaseholder { return named(log.Servers()) }

func named(names []string) (servers []Leaseholder) {
	for _, name := range names {
		servers = append(servers, Leaseholder{Name: name})
	}
	return servers
}

// Unlisted names the leaseholders that a log's layout does not list.
func (g *Clearing) Unlisted(log *layout.Log) (names []string) {
	listed := map[string]bool{}
	for _, server := range Listed(log) {
		listed[server.Name] = true
	}
	for _, l := range g.Leaseholders {
		if !listed[l.Name] {
			names = append(names, l.Name)
		}
	}
	return names
}

// Released names the former servers in a log's layout that are known to hold no lease.
func (g *Clearing) Released(log *layout.Log) []string {
	return slices.DeleteFunc(slices.Clone(log.FormerServers), func(name string) bool { return !g.Started || g.Has(Leaseholder{Name: name}) })
}

func (s *Snapshot) enrol(servers []Leaseholder) {
	g := &s.Clearing
	g.Leaseholders = slices.Clone(g.Leaseholders)
	for _, server := range servers {
		server.Since = s.Frontier.Size
		if i, found := g.find(server.Name); !found {
			g.Leaseholders = slices.Insert(g.Leaseholders, i, server)
		} else if !g.Has(server) {
			g.Leaseholders[i] = server
		}
	}
}

// StartClearing enrols the servers that may have had a lease so far. Release 0.6.1 cannot read it, and so cannot lead after it.
type StartClearing struct {
	Servers []Leaseholder
	Voters  uint64 // a digest
}

// Code implements wire.Message.
func (m *StartClearing) Code(c *wire.Codec) {
	codeLeaseholders(c, &m.Servers)
	wire.Uint(c, &m.Voters)
}

func (m *StartClearing) apply(s *State) Outcome {
	if !s.Clearing.Started {
		s.startClearing(m, s.Last().Marks.Announced, s.Last().Marks.Fenced)
	}
	return Outcome{}
}

func (s *Snapshot) startClearing(m *StartClearing, horizon, cleared epoch.Rank) {
	// The first serial number leaves room for every change so far, so that serial numbers go on rising after a reseed.
	voters := protocol.VoterSet{Serial: uint64(s.Open()+1) << 24, Digest: m.Voters}
	s.Clearing = Clearing{Started: true, Voters: voters, Horizon: horizon, Cleared: cleared}
	s.enrol(m.Servers)
}

// Enrol adds leaseholders, or records a new process of one. It is proposed only once clearing has started.
type Enrol struct{ Servers []Leaseholder }

// Code implements wire.Message.
func (m *Enrol) Code(c *wire.Codec) { codeLeaseholders(c, &m.Servers) }

func (m *Enrol) apply(s *State) Outcome {
	s.enrol(m.Servers)
	return Outcome{}
}

// Release removes a leaseholder, unless another process than Process has enrolled under its name, or it enrolled at the
// size Before or later. So a process cannot release the one that was started after it. A Process of zero stands for any.
type Release struct {
	Name    string
	Process uint64
	Before  kt.Size
}

// Code implements wire.Message.
func (m *Release) Code(c *wire.Codec) {
	wire.String(c, &m.Name)
	wire.Uint(c, &m.Process)
	wire.Uint(c, &m.Before)
}

// Changes reports whether the command would change s.
func (m *Release) Changes(s *Snapshot) bool {
	i, found := s.Clearing.find(m.Name)
	if !found {
		return false
	}
	leaseholder := s.Clearing.Leaseholders[i]
	return leaseholder.Since < m.Before && (m.Process == 0 || leaseholder.Process == 0 || leaseholder.Process == m.Process)
}

func (m *Release) apply(s *State) Outcome {
	if m.Changes(&s.Snapshot) {
		s.Clearing.Leaseholders = slices.DeleteFunc(slices.Clone(s.Clearing.Leaseholders), func(l Leaseholder) bool { return l.Name == m.Name })
	}
	return Outcome{}
}

// ChangeVoters must precede the first head for which other replicas, or other processes of them, have voted. Most of the former voters know the
// fence of the latest head, and may never hear of a later one. So the ranks above it must be cleared again, which for
// those below Leases.Forewarned needs no acknowledgement.
type ChangeVoters struct {
	Digest       uint64
	Incarnations []incarnation.ID // of the voting replicas, in the layout's order
}

// Code implements wire.Message.
func (m *ChangeVoters) Code(c *wire.Codec) {
	wire.Uint(c, &m.Digest)
	wire.Slice(c, &m.Incarnations, (*incarnation.ID).Code)
}

// Changes reports whether the command names other voters than g has.
func (m *ChangeVoters) Changes(g *Clearing) bool {
	return m.Digest != g.Voters.Digest ||
		!slices.EqualFunc(g.Processes, m.Incarnations, func(v Voter, id incarnation.ID) bool { return v.Incarnation == id })
}

func (m *ChangeVoters) apply(s *State) Outcome {
	g, before := &s.Clearing, s.Clearing
	g.Voters, g.Processes = protocol.VoterSet{Serial: g.Voters.Serial + 1, Digest: m.Digest}, nil
	for i, id := range m.Incarnations {
		voter := Voter{id, g.Voters.Serial}
		if m.Digest == before.Voters.Digest && i < len(before.Processes) && before.Processes[i].Incarnation == id {
			voter = before.Processes[i]
		}
		g.Processes = append(g.Processes, voter)
	}
	g.Cleared = min(g.Cleared, s.Move().Marks.Fenced)
	return Outcome{}
}

// Clear raises the horizon, and the rank that every leaseholder has acknowledged for the voters with some serial number.
type Clear struct {
	Horizon, Cleared epoch.Rank
	Voters           uint64
}

// Code implements wire.Message.
func (m *Clear) Code(c *wire.Codec) {
	wire.Uint(c, &m.Horizon)
	wire.Uint(c, &m.Cleared)
	wire.Uint(c, &m.Voters)
}

func (m *Clear) apply(s *State) Outcome {
	g := &s.Clearing
	// A reseed finds out from the latest head whether there may have been a horizon.
	if !g.Started || m.Voters != g.Voters.Serial || s.Move().Marks.Successor == (kt.Hash{}) {
		return refuse(api.Invalid, "no rank can be cleared for those voters now")
	}
	g.Cleared = max(g.Cleared, min(m.Cleared, g.Horizon))
	g.Horizon = max(g.Horizon, m.Horizon)
	return Outcome{}
}
