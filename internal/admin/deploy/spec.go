// Package deploy turns a cluster file into the folders that nodes and operators run from,
// and reads those folders.
//
//	config/        the operator's view of the cluster, and credential
//	public.json    what a phone needs
//	secrets/       every key; needed only to change the deployment
//	nodes/NAME/    one node's folder: its own config/, and data/
package deploy

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Spec is a cluster file. A field left at zero takes its default.
//
// `make reference` copies the comment of each setting to docs/reference.md, so write it for an operator.
type Spec struct {
	// Archive is the URL of a folder on any web server, in which you publish retired logs' archives and recovery notices.
	// Phones learn it from public.json, so set it before the first app ships. The folder may be empty until you need it.
	Archive string `toml:"archive,omitempty"`
	// Origins lists the web pages that may call the nodes from a browser, such as ["https://chat.example"].
	Origins []string `toml:"origins,omitempty"`
	// Edges lists the addresses of edges. Phones are sent there for each log that has no `urls` of its own.
	Edges []*EdgeSpec `toml:"edges,inline,multiline,omitempty"`
	// Lookups lists the nodes that are lookup servers for every log. They answer phones, so that the replicas need not.
	Lookups []*NodeSpec `toml:"lookups,inline,multiline,omitempty"`
	// Tokens is the table that says which tokens phones may present.
	Tokens TokenSpec `toml:"tokens,omitempty"`
	// Registrar is the node that collects devices' statements that they have closed a log, for the receipt that lets the log retire.
	Registrar *NodeSpec `toml:"registrar,omitempty"`
	// Logs has one table for each log, oldest first. Each log is the successor of the one before it.
	Logs []*LogSpec `toml:"log"`

	source *source // nil unless it was read from a file

	trial bool // see AsTrial
}

// AsTrial returns the spec as that of a deployment which no real phone uses. No cluster file can say that,
// and it counts only in the run that draws the first log's keys.
func (s Spec) AsTrial() *Spec {
	s.trial = true
	return &s
}

// TokenSpec says which tokens phones may present.
type TokenSpec struct {
	// Issuer is the `iss` claim that the account service's tokens must have. It is required with `keys`.
	Issuer string `toml:"issuer,omitempty"`
	// Audience is the `aud` claim that tokens must have.
	Audience string `toml:"audience,omitempty"`
	// Keys is the https URL of the account service's JSON Web Key Set, or its path from the cluster file.
	// Without it, nodes accept only the tokens that `keyferry token` prints.
	Keys string `toml:"keys,omitempty"`
	// Rate is the number of requests a second that one token may make of one server.
	Rate float64 `toml:"rate,omitempty"`
}

// LogSpec describes one log.
type LogSpec struct {
	// Name is the log's name in commands and URLs. It is required, and fixed.
	Name string `toml:"name"`
	// Suite is the cipher suite: "ed25519", "p256", or "ed25519-mldsa44", whose signatures also resist quantum computers. It is fixed.
	Suite kt.Suite `toml:"suite,omitempty"`
	// PartitionBits cuts the log into 2 to this power of partitions, and is from 1 to 12. The log can have at most
	// one mover for each partition, and a cell at most one replica for each. It is fixed.
	PartitionBits epoch.Bits `toml:"partition_bits,omitempty"`
	// Period is the time between heads, from 10 ms to 4 s. An update is confirmed by the next head.
	Period Duration `toml:"period,omitempty"`
	// IdleLease is how long servers go on answering while the log has no leader. A move may have to wait that long for
	// a server that is down. It is fixed.
	IdleLease Duration `toml:"idle_lease,omitempty"`
	// MoveLease is the length of a lease during a move, for sequencers of release 0.6.1, and is 6 s unless set. Later releases ignore it.
	MoveLease Duration `toml:"move_lease,omitempty"`
	// Window is the protocol's reasonable monitoring window: how often a phone is expected to monitor its labels. It is fixed.
	Window Duration `toml:"window,omitempty"`
	// MaxAhead is how far a head's time may be ahead of a phone's clock before the phone rejects the head. It is fixed.
	MaxAhead Duration `toml:"max_ahead,omitempty"`
	// MaxBehind is how old a head may be, by a phone's clock, before the phone rejects it. It must be at least two periods, and is fixed.
	MaxBehind Duration `toml:"max_behind,omitempty"`
	// Signer is the path of the Unix socket at which each machine reaches the key service that holds the log's keys.
	// No file then holds them, and a head takes some milliseconds longer. It is off because it needs such a service,
	// and is fixed for the log's life. Set it if you have one. See journal/keys-in-a-service.md.
	Signer string `toml:"signer,omitempty"`
	// URLs lists the URLs that phones are given, such as a load balancer's. Without it, phones are given the edges,
	// or else the servers' `public` addresses.
	URLs []string `toml:"urls,omitempty"`
	// Sealed lets the file leave out the log's sequencers, and its cells once the log is retired. It does not seal the log.
	// That frees their machines, a gain that was not measured. It is off because a live log needs them, so set it
	// only after the seal. See journal/erasure-after-the-seal.md.
	Sealed bool `toml:"sealed,omitempty"`

	// AuditorKey puts the log in third-party auditing mode. It is the auditor's public key, in hexadecimal.
	// Phones then accept only heads that an outsider has checked, for 17 µs a leaf at the replicas. It is off because
	// it needs another organisation, and is fixed for the log's life. Set it if you have one. See journal/auditor.md.
	AuditorKey string `toml:"auditor_key,omitempty"`
	// ClosingAuditorKey is the public key of an auditor that replays the log, so that phones can close the sealed log with one proof.
	// In one small run that cut a returning phone's cost from 3.4 to 1.9 ms of the servers' time, and from 91 to 48 kB. It is off because
	// phones must then trust that auditor. Set it if they can, and closing costs too much. See journal/closing-on-an-auditors-word.md.
	ClosingAuditorKey string `toml:"closing_auditor_key,omitempty"`
	// MaxAuditorLag is how far the auditor of `auditor_key` may fall behind. Past that, the log refuses every phone. It is fixed.
	MaxAuditorLag Duration `toml:"max_auditor_lag,omitempty"`
	// Auditor is the node of the auditor that `auditor_key` or `closing_auditor_key` names.
	Auditor *NodeSpec `toml:"auditor,inline,omitempty"`

	// Sequencers lists the nodes that order updates and sign heads: five in production, or three, or one for a trial.
	// Give them all the same cores. Their names and order are fixed.
	Sequencers []*NodeSpec `toml:"sequencers,inline,multiline,omitempty"`
	// Movers lists the nodes that copy labels out of this log into its successor. Together they need a core for every
	// 20,000 labels a second with AVX-512, or for every 8,000 without.
	Movers []*NodeSpec `toml:"movers,inline,multiline,omitempty"`
	// Witnesses lists the nodes that remember the log's heads, so that a cluster restored from a backup stops instead of forking.
	// Give each log three, apart from the cluster and its backups.
	Witnesses []*NodeSpec `toml:"witnesses,inline,multiline,omitempty"`
	// Lookups lists lookup servers that serve only this log. Prefer those at the top level, which serve every log.
	Lookups []*NodeSpec `toml:"lookups,inline,multiline,omitempty"`
	// Cells has one table for each cell, which is one whole copy of the log. Three or five cells should vote.
	Cells []*CellSpec `toml:"cell,omitempty"`
}

// CellSpec describes one cell.
type CellSpec struct {
	// Name is the cell's name within its log. It is required.
	Name string `toml:"name"`
	// Upstream names another cell, and makes this cell a follower of it. A follower does not vote on heads. A cell without it votes.
	Upstream string `toml:"upstream,omitempty"`
	// Lookups makes this follower a lookup cell. Phones are sent to such cells in place of lookup servers, so no server need hold every leaf.
	// It is off because a lookup then takes calls between replicas. Set it once the log's leaves outgrow one machine. See journal/lookup-cells.md.
	Lookups bool `toml:"lookups,omitempty"`
	// Replicas lists the cell's nodes. The log's partitions are cut evenly over them, in order.
	Replicas []*NodeSpec `toml:"replicas,inline,multiline"`
}

// NodeSpec describes one process.
type NodeSpec struct {
	// Name is the node's name, and that of its folder under nodes/. It is required, and must be unique in the file.
	Name string `toml:"name"`
	// Region names the region in which the node runs. Give every node one, or none.
	Region string `toml:"region,omitempty"`
	// Address is the `HOST:PORT` at which other nodes and operators reach the node. It is required.
	// With a host name, the node listens on every interface.
	Address string `toml:"address"`
	// Public is the `HOST:PORT` at which phones and edges reach the node. Replicas, lookup servers and the registrar require it, and no others may have it.
	Public string `toml:"public,omitempty"`
	// URL is only for the registrar. Phones are given it in place of the `public` address, as when a load balancer stands in front.
	URL string `toml:"url,omitempty"`
	// Metrics is the `HOST:PORT` for /metrics, /healthz and /readyz. They have no authentication, so keep the address private. A host's name stands for every interface.
	Metrics string `toml:"metrics,omitempty"`
	// Memory is the most memory that the process may use, and is at least 64 MiB. The operating system's page cache is extra.
	Memory Bytes `toml:"memory,omitempty"`
	// Cores is the number of cores that the node may use. Without it, the node uses all of them.
	Cores int `toml:"cores,omitempty"`
	// Reserves is only for scale models. It multiplies the memory that the node sets aside for requests, garbage and caches,
	// by a factor from 0.001 to 1.
	Reserves float64 `toml:"reserves,omitempty"`
	// MirrorData is the absolute path of a second folder on a lookup server's machine, for its copy of the replicas' pages.
	MirrorData string `toml:"mirror_data,omitempty"`
	// Overflow is the absolute path of an empty folder on a second volume, for a replica whose files outgrow the first.
	// Once the folder is in use, the replica does not start without it.
	Overflow string `toml:"overflow,omitempty"`
}

const (
	defaultAudience = "keyferry"
	defaultRate     = 1000
	defaultMemory   = 2 << 30
)

// Defaults returns the value that each setting takes when a cluster file leaves it out.
func Defaults() (TokenSpec, LogSpec, NodeSpec) {
	audited := LogSpec{AuditorKey: "any"}.withDefaults()
	audited.AuditorKey = ""
	return TokenSpec{Audience: defaultAudience, Rate: defaultRate}, *audited, NodeSpec{Memory: defaultMemory, Reserves: 1}
}

func (l LogSpec) withDefaults() *LogSpec {
	l.Suite = cmp.Or(l.Suite, kt.Ed25519)
	l.PartitionBits = cmp.Or(l.PartitionBits, 8)
	l.Period = cmp.Or(l.Period, Duration(time.Second))
	l.IdleLease = cmp.Or(l.IdleLease, Duration(2*time.Minute))
	l.Window = cmp.Or(l.Window, Duration(7*24*time.Hour))
	l.MaxAhead = cmp.Or(l.MaxAhead, Duration(5*time.Minute))
	l.MaxBehind = cmp.Or(l.MaxBehind, Duration(time.Hour))
	if l.AuditorKey != "" {
		l.MaxAuditorLag = cmp.Or(l.MaxAuditorLag, Duration(24*time.Hour))
	}
	return &l
}

// Member is a node with the part that it plays.
type Member struct {
	*NodeSpec
	Role layout.Role
	at   place
}

// ServesPhones reports whether the node needs a public address.
func (m Member) ServesPhones() bool {
	return m.Role == layout.Replica || m.Role == layout.Lookup || m.Role == layout.Registrar
}

// Members returns every node.
func (s *Spec) Members() []Member {
	var members []Member
	add := func(role layout.Role, at place, nodes []*NodeSpec) {
		for i, n := range nodes {
			members = append(members, Member{n, role, at.in(i)})
		}
	}
	for i, l := range s.Logs {
		at := logPlace(i)
		add(layout.Sequencer, at.in("sequencers"), l.Sequencers)
		add(layout.Mover, at.in("movers"), l.Movers)
		add(layout.Witness, at.in("witnesses"), l.Witnesses)
		add(layout.Lookup, at.in("lookups"), l.Lookups)
		if l.Auditor != nil {
			members = append(members, Member{l.Auditor, layout.Auditor, at.in("auditor")})
		}
		for j, cell := range l.Cells {
			add(layout.Replica, at.in("cell").in(j).in("replicas"), cell.Replicas)
		}
	}
	add(layout.Lookup, "lookups", s.Lookups)
	if s.Registrar != nil {
		members = append(members, Member{s.Registrar, layout.Registrar, "registrar"})
	}
	return members
}

// place is the path to a value in a cluster file, such as log.0.cell.2.name.
type place string

func (p place) in(step any) place {
	if p == "" {
		return place(fmt.Sprint(step))
	}
	return place(fmt.Sprintf("%s.%v", p, step))
}

func logPlace(i int) place { return place("log").in(i) }

// Duration is a length of time, written as in "500ms" or "168h".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < time.Millisecond {
		return fmt.Errorf(`%q is not a duration such as "500ms", "2m" or "168h"`, text)
	}
	*d = Duration(parsed)
	return nil
}

// Bytes is an amount of memory, written as in "512MiB" or "3.5GiB".
type Bytes int64

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) {
	return append(strconv.AppendFloat(nil, float64(b)/(1<<20), 'f', -1, 64), "MiB"...), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	for unit, size := range map[string]float64{"MiB": 1 << 20, "GiB": 1 << 30} {
		number, found := strings.CutSuffix(string(text), unit)
		if n, err := strconv.ParseFloat(strings.TrimSpace(number), 64); found && err == nil && n > 0 && n < 1<<30 {
			*b = Bytes(n * size)
			return nil
		}
	}
	return fmt.Errorf(`%q is not an amount of memory such as "512MiB" or "3.5GiB"`, text)
}
