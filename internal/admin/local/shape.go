package local

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Shape is a cluster in a few numbers, the same for each log. A field left at zero takes its default.
type Shape struct {
	Logs       int // 2: "old", "new", then "log3" and so on
	Sequencers int // 3
	Cells      int // 3, all voting
	Followers  int // 0 more cells, which follow those
	Replicas   int // 1 in each cell
	Lookups    int // 0 lookup servers, which serve every log
	Movers     int // 1 for each log that has a successor
	Witnesses  int // 1
	Edges      int // 0, in all
	// LookupCells, unless it is 0, gives each log that many lookup cells. They have Lookups replicas between them, and there is no lookup server.
	LookupCells int
	// Unshared gives each log that many lookup servers of its own. A crash then costs only one log a server.
	// It is off because each log's processors idle while the other has the load. Set it to run that release. See journal/shared-lookup-servers.md.
	Unshared bool
	// Unwitnessed leaves the witnesses out, so that each restart needs Vouch. It saves a process a log, which was
	// not measured. It is off because a restored log could then fork, so set it only to test that. See journal/cold-start.md.
	Unwitnessed bool
	// Audited puts each log after the first in third-party auditing mode, with an auditor on this machine.
	// It is off because an auditor beside its log adds no trust. Set it to try the mode. See deploy.LogSpec and journal/auditor.md.
	Audited       bool
	MaxAuditorLag time.Duration
	// ClosingAuditor has an auditor replay the first log, so that phones can close it on its word.
	// It is off for the same reason, and its figures are at deploy.LogSpec. See journal/closing-on-an-auditors-word.md.
	ClosingAuditor bool

	// NewSigner is the deploy.LogSpec.Signer of each log after the first.
	NewSigner string

	Suite          kt.Suite // of the first log: P-256
	NewSuite       kt.Suite // of the later ones: Ed25519
	PartitionBits  epoch.Bits
	Period, Window time.Duration
	IdleLease      time.Duration // 3 s, so that a move starts promptly
	Memory         int64         // of each node
	LookupMemory   int64         // of each lookup server, if that is to be more
	Cores          int           // likewise
	Reserves       float64       // of each node; see deploy.NodeSpec
	TokenRate      float64

	// Regions get each role's nodes in turn. RegionTrip is the round trip that a drill puts between them.
	Regions    []string
	RegionTrip time.Duration

	// Cluster, if set, is the whole cluster with no addresses, in place of the fields above.
	Cluster *deploy.Spec
	// Program, if set, is the keyferry that the nodes run, in place of this program.
	Program string
	// Detach lets the nodes outlive the process that starts them.
	Detach bool
	// Vouch is the operator's word that no log which lacks a witness was restored from a backup.
	// It lets such a log start, and is off because a false word forks it. Give it when `up` asks. See journal/cold-start.md.
	Vouch bool
}

const (
	shortLease = 3 * time.Second
	// fanOut is how many cells follow one, so that no cell's load grows with the cluster.
	fanOut = 4
)

// Spec returns the cluster with no addresses.
func (s Shape) Spec() *deploy.Spec {
	if s.Cluster != nil {
		return s.Cluster
	}
	spec := &deploy.Spec{Tokens: deploy.TokenSpec{Rate: s.TokenRate}, Registrar: s.node("registrar")}
	for i, logs := 0, cmp.Or(s.Logs, 2); i < logs; i++ {
		l := s.log(i)
		if i+1 < logs {
			l.Movers = s.nodes(l.Name+"-mover", cmp.Or(s.Movers, 1))
		}
		if i > 0 {
			l.Signer = s.NewSigner
		}
		if s.ClosingAuditor && i == 0 {
			l.Auditor = s.node(l.Name + "-auditor")
		}
		if s.Audited && i > 0 {
			l.Auditor, l.MaxAuditorLag = s.node(l.Name+"-auditor"), deploy.Duration(s.MaxAuditorLag)
		}
		if s.LookupCells > 0 {
			l.Cells = append(l.Cells, s.lookupCells(l)...)
		} else if s.Unshared {
			l.Lookups = s.lookups(l.Name + "-lookup")
		}
		spec.Logs = append(spec.Logs, l)
	}
	for range s.Edges {
		spec.Edges = append(spec.Edges, new(deploy.EdgeSpec))
	}
	if !s.Unshared && s.LookupCells == 0 {
		spec.Lookups = s.lookups("lookup")
	}
	if len(s.Regions) > 0 {
		dealRegions(spec, s.Regions)
	}
	return spec
}

func (s Shape) log(index int) *deploy.LogSpec {
	name, suite := fmt.Sprint("log", index+1), cmp.Or(s.NewSuite, kt.Ed25519)
	switch index {
	case 0:
		name, suite = "old", cmp.Or(s.Suite, kt.P256)
	case 1:
		name = "new"
	}
	return &deploy.LogSpec{
		Name: name, Suite: suite, PartitionBits: s.PartitionBits, Period: deploy.Duration(s.Period), Window: deploy.Duration(s.Window),
		IdleLease:  deploy.Duration(cmp.Or(s.IdleLease, shortLease)),
		Sequencers: s.nodes(name+"-seq", cmp.Or(s.Sequencers, 3)), Witnesses: s.witnesses(name), Cells: s.cells(name),
	}
}

func (s Shape) lookups(prefix string) []*deploy.NodeSpec {
	s.Memory = max(s.Memory, s.LookupMemory)
	return s.nodes(prefix, s.Lookups)
}

// lookupCells returns cells that follow a log's voting cells in turn.
func (s Shape) lookupCells(l *deploy.LogSpec) (cells []*deploy.CellSpec) {
	replicas := s.lookups(l.Name + "-lookup")
	for i := range s.LookupCells {
		cells = append(cells, &deploy.CellSpec{
			Name: cellName(len(l.Cells) + i), Upstream: cellName(i % cmp.Or(s.Cells, 3)), Lookups: true,
			Replicas: slices.Clip(replicas[i*len(replicas)/s.LookupCells : (i+1)*len(replicas)/s.LookupCells]),
		})
	}
	return cells
}

func (s Shape) witnesses(log string) []*deploy.NodeSpec {
	if s.Unwitnessed {
		return nil
	}
	return s.nodes(log+"-witness", cmp.Or(s.Witnesses, 1))
}

func (s Shape) cells(log string) (cells []*deploy.CellSpec) {
	voting := cmp.Or(s.Cells, 3)
	for i := range voting + s.Followers {
		cell := &deploy.CellSpec{Name: cellName(i), Replicas: s.nodes(log+"-"+cellName(i), cmp.Or(s.Replicas, 1))}
		switch follower := i - voting; {
		case follower >= voting*fanOut:
			cell.Upstream = cellName(follower / fanOut)
		case follower >= 0:
			cell.Upstream = cellName(follower % voting)
		}
		cells = append(cells, cell)
	}
	return cells
}

// cellName counts a to z, then aa, ab and so on.
func cellName(i int) string {
	letter := string(rune('a' + i%26))
	if i < 26 {
		return letter
	}
	return cellName(i/26-1) + letter
}

func (s Shape) nodes(prefix string, n int) (nodes []*deploy.NodeSpec) {
	for i := range n {
		nodes = append(nodes, s.node(fmt.Sprintf("%s-%d", prefix, i+1)))
	}
	return nodes
}

func (s Shape) node(name string) *deploy.NodeSpec {
	return &deploy.NodeSpec{Name: name, Memory: deploy.Bytes(s.Memory), Cores: s.Cores, Reserves: s.Reserves}
}
