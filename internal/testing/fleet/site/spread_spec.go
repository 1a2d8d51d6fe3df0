package site

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// A spec lays a test cluster over many machines that share nothing but one small file.
// Every key follows from the file's seed, so such a cluster must never hold real accounts.

// Spec is the file.
type Spec struct {
	Seed     uint64    `toml:"seed"`
	Scale    float64   `toml:"scale"`
	Suite    kt.Suite  `toml:"suite"` // of the old log
	NewSuite kt.Suite  `toml:"new_suite"`
	Heads    kt.Size   `toml:"heads"`
	PastEnd  time.Time `toml:"past_end"`
	Grown    bool      `toml:"grown"` // see population.Population

	// Host is a machine's name, with {} in place of its index.
	Host          string          `toml:"host"`
	FirstPort     int             `toml:"first_port"`
	PartitionBits epoch.Bits      `toml:"partition_bits"`
	IdleLease     deploy.Duration `toml:"idle_lease"`

	Old LogSpec `toml:"old"`
	New LogSpec `toml:"new"`
	// Lookups are the lookup servers that serve both logs.
	Lookups Group `toml:"lookups"`
	// Mirror, if it has a count, is the replicas of a second deployment with the same keys and the same past, on
	// machines of its own. They build that past, and devices are made in it. No measured node knows of them.
	Mirror Group `toml:"mirror"`
	// Load is the first and the last of the machines that make the load, if there is no mirror whose machines would.
	Load [2]int `toml:"load"`
}

// LogSpec places one log's nodes.
type LogSpec struct {
	// Cells vote, and Followers follow them. Each has Replicas.Count replicas.
	Cells      int   `toml:"cells"`
	Followers  int   `toml:"followers"`
	Sequencers Group `toml:"sequencers"`
	Replicas   Group `toml:"replicas"`
	Added      Group `toml:"added"`   // replicas that have joined the first cell since the log was built
	Lookups    Group `toml:"lookups"` // that serve only this log
	// LookupCells, unless it is 0, makes Lookups the replicas of so many lookup cells.
	LookupCells int   `toml:"lookup_cells"`
	Movers      Group `toml:"movers"`
	Witnesses   Group `toml:"witnesses"`
	// Auditor, if it has a count, is the old log's closing auditor, or puts the new log in auditing mode.
	Auditor Group `toml:"auditor"`
}

// Group is the nodes of one role, spread evenly and in order over a run of machines.
type Group struct {
	Count      int          `toml:"count"`
	Machines   [2]int       `toml:"machines"` // the first and the last
	Memory     deploy.Bytes `toml:"memory"`
	Cores      int          `toml:"cores"`
	MirrorData string       `toml:"mirror_data"` // see deploy.NodeSpec
	Overflow   string       `toml:"overflow"`    // on a second volume. Each replica gets its own folder there
}

const (
	maxNodes    = 100_000
	maxMachines = 100_000
)

// ReadSpec reads and checks a file, and fills in its defaults.
func ReadSpec(path string) (*Spec, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func parse(text []byte) (*Spec, error) {
	s := &Spec{Heads: past.FullHeads, FirstPort: 7000, IdleLease: deploy.Duration(6 * time.Second)}
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = &unknown.Errors[0]
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return nil, fmt.Errorf("line %d: %w", line, bad)
	}
	if err := deploy.RefuseRepeats(text); err != nil {
		return nil, fmt.Errorf("line %w", err)
	}
	return s, cmp.Or(err, s.check())
}

func (s *Spec) check() error {
	switch {
	case s.Host == "":
		return errors.New(`it needs a host, such as "machine{}"`)
	case s.Mirror.Count > 0 && s.Load != [2]int{}:
		return errors.New("the mirror's machines make the load, so it cannot have a load too")
	case s.PastEnd.IsZero():
		return errors.New("it needs a past_end, such as 2027-01-04T12:00:00Z, so that all machines build the same past")
	}
	return cmp.Or(population.CheckScale(s.Scale), s.Old.check("old"), s.New.check("new"), (&LogSpec{Cells: 1, Replicas: s.Mirror}).check("mirror"),
		(&LogSpec{Lookups: s.Lookups}).check("lookups"), (&LogSpec{Replicas: Group{Machines: s.Load}}).check("load"))
}

func (l *LogSpec) check(name string) error {
	cells := l.Cells + l.Followers
	for _, n := range []int{l.Cells, l.Followers, l.Replicas.Count, cells * l.Replicas.Count, l.Added.Count, l.Sequencers.Count, l.Lookups.Count, l.LookupCells, l.Movers.Count, l.Witnesses.Count} {
		if n < 0 || n > maxNodes {
			return fmt.Errorf("%s: a count must be between 0 and %d", name, maxNodes)
		}
	}
	for _, g := range []Group{l.Sequencers, l.Replicas, l.Added, l.Lookups, l.Movers, l.Witnesses, l.Auditor} {
		if first, last := g.Machines[0], g.Machines[1]; first < 0 || last < first || last > maxMachines {
			return fmt.Errorf("%s: machines is [first, last], not %v", name, g.Machines)
		}
	}
	return nil
}

// People returns the accounts that the old log starts with.
func (s *Spec) People() population.Population {
	people := population.New(s.Seed, s.Scale)
	people.Grown = s.Grown
	return people
}

// placement is a cluster file, and the machine of each of its nodes.
type placement struct {
	*deploy.Spec
	machines map[string]int // by node
	ports    map[string]int // taken so far, by host
}

func (s *Spec) place() *placement {
	p := &placement{s.cluster(), map[string]int{}, map[string]int{}}
	for i, l := range []*LogSpec{&s.Old, &s.New} {
		replicas, _ := serversOf(p.Logs[i])
		p.deal(s, replicas, l.Replicas, true)
		p.deal(s, p.Logs[i].Sequencers, l.Sequencers, false)
		p.deal(s, p.Logs[i].Movers, l.Movers, false)
		p.deal(s, p.Logs[i].Witnesses, l.Witnesses, false)
	}
	p.deal(s, []*deploy.NodeSpec{p.Registrar}, s.Old.Movers, true)
	// These take their ports last, so that they can be added to a cluster without moving other nodes.
	for i, l := range []*LogSpec{&s.Old, &s.New} {
		_, readTier := serversOf(p.Logs[i])
		p.deal(s, readTier, l.Lookups, true)
	}
	p.deal(s, p.Lookups, s.Lookups, true)
	for i, l := range []*LogSpec{&s.Old, &s.New} {
		if auditor := p.Logs[i].Auditor; auditor != nil {
			p.deal(s, []*deploy.NodeSpec{auditor}, l.Auditor, false)
		}
	}
	p.widen(s, p.Logs[0], s.Old.Added)
	p.widen(s, p.Logs[1], s.New.Added)
	return p
}

// serversOf returns the nodes of a log's groups Replicas and Lookups.
func serversOf(log *deploy.LogSpec) (replicas, readTier []*deploy.NodeSpec) {
	readTier = slices.Clone(log.Lookups)
	for _, cell := range log.Cells {
		if cell.Lookups {
			readTier = append(readTier, cell.Replicas...)
		} else {
			replicas = append(replicas, cell.Replicas...)
		}
	}
	return replicas, readTier
}

// widen adds replicas to a log's first cell. It spreads them evenly among the others, so that few partitions change hands.
func (p *placement) widen(s *Spec, log *deploy.LogSpec, g Group) {
	cell, added := log.Cells[0], make([]*deploy.NodeSpec, g.Count)
	before := len(cell.Replicas)
	for i := range added {
		added[i] = &deploy.NodeSpec{Name: fmt.Sprintf("%s-%s-%d", log.Name, cell.Name, before+i+1)}
		cell.Replicas = slices.Insert(cell.Replicas, i+(before*(2*i+1)+g.Count)/(2*g.Count), added[i])
	}
	p.deal(s, added, g, true)
}

// placeMirror returns one cell of the old log, with a sequencer and a witness. Its new log is never started.
func (s *Spec) placeMirror() *placement {
	first := Group{Count: 1, Machines: [2]int{s.Mirror.Machines[0], s.Mirror.Machines[0]}}
	mirror := *s
	mirror.Old = LogSpec{Cells: 1, Replicas: s.Mirror, Sequencers: first, Movers: first, Witnesses: first}
	mirror.New = LogSpec{Cells: 1, Replicas: first, Sequencers: first, Witnesses: first}
	p := mirror.place()
	machines, old := map[string]int{}, p.Logs[0]
	for _, n := range slices.Concat(old.Sequencers, old.Witnesses, old.Cells[0].Replicas) {
		machines[mirrorPrefix+n.Name] = p.machines[n.Name]
		n.Name = mirrorPrefix + n.Name
	}
	p.machines = machines
	return p
}

const mirrorPrefix = "mirror-"

// on returns the nodes of a machine.
func (p *placement) on(machine int) []string {
	nodes := []string{}
	for _, member := range p.Members() {
		if placed, runs := p.machines[member.Name]; runs && placed == machine {
			nodes = append(nodes, member.Name)
		}
	}
	return nodes
}

// cluster returns the spec's nodes, with no addresses and no resources.
func (s *Spec) cluster() *deploy.Spec {
	spec := s.shape(&s.Old).Spec()
	spec.Logs[1], spec.Lookups = s.shape(&s.New).Spec().Logs[1], local.Shape{Lookups: s.Lookups.Count}.Spec().Lookups
	return spec
}

func (s *Spec) shape(l *LogSpec) local.Shape {
	return local.Shape{
		Sequencers: l.Sequencers.Count, Cells: l.Cells, Followers: l.Followers, Replicas: l.Replicas.Count,
		Lookups: l.Lookups.Count, LookupCells: l.LookupCells, Unshared: true, Movers: l.Movers.Count, Witnesses: l.Witnesses.Count,
		ClosingAuditor: s.Old.Auditor.Count > 0, Audited: s.New.Auditor.Count > 0,
		Suite: s.Suite, NewSuite: s.NewSuite, PartitionBits: s.PartitionBits, IdleLease: time.Duration(s.IdleLease),
	}
}

func (p *placement) deal(s *Spec, nodes []*deploy.NodeSpec, g Group, public bool) {
	for i, n := range nodes {
		machine := g.Machines[0] + i*(g.Machines[1]-g.Machines[0]+1)/len(nodes)
		host := s.host(machine)
		address := func() string {
			p.ports[host]++
			return net.JoinHostPort(host, strconv.Itoa(s.FirstPort+p.ports[host]-1))
		}
		p.machines[n.Name] = machine
		n.Address, n.Metrics, n.Memory, n.Cores, n.MirrorData = address(), address(), g.Memory, g.Cores, g.MirrorData
		if g.Overflow != "" {
			n.Overflow = filepath.Join(g.Overflow, n.Name)
		}
		if public {
			n.Public = address()
		}
	}
}
