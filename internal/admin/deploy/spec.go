// Package deploy turns a cluster file into the folders that nodes and operators run from,
// and reads those folders.
//
//	config/        the operator's view of the cluster, and credential
//	public.json    what a phone needs
//	secrets/       every key; needed only to change the deployment
//	nodes/NAME/    one node's bundle: its own config/, and data/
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
type Spec struct {
	Archive string   `toml:"archive,omitempty"` // the URL under which retired logs' archives will be published
	Origins []string `toml:"origins,omitempty"` // whose web pages may call the nodes
	// Edges are where phones reach each log that has no URLs of its own.
	Edges []*EdgeSpec `toml:"edges,inline,multiline,omitempty"`
	// Lookups are the lookup servers that serve every log.
	Lookups   []*NodeSpec `toml:"lookups,inline,multiline,omitempty"`
	Tokens    TokenSpec   `toml:"tokens,omitempty"`
	Registrar *NodeSpec   `toml:"registrar,omitempty"`
	Logs      []*LogSpec  `toml:"log"` // each is the successor of the one before

	source *source // nil unless it was read from a file
}

// TokenSpec says which tokens phones may present.
type TokenSpec struct {
	Issuer   string  `toml:"issuer,omitempty"`
	Audience string  `toml:"audience,omitempty"`
	Keys     string  `toml:"keys,omitempty"` // path or https URL of the account service's JSON Web Key Set
	Rate     float64 `toml:"rate,omitempty"`
}

// LogSpec describes one log.
type LogSpec struct {
	Name          string     `toml:"name"`
	Suite         kt.Suite   `toml:"suite,omitempty"`
	PartitionBits epoch.Bits `toml:"partition_bits,omitempty"`
	Period        Duration   `toml:"period,omitempty"`
	IdleLease     Duration   `toml:"idle_lease,omitempty"`
	MoveLease     Duration   `toml:"move_lease,omitempty"` // see layout.Log.MoveLease
	Window        Duration   `toml:"window,omitempty"`
	MaxAhead      Duration   `toml:"max_ahead,omitempty"`
	MaxBehind     Duration   `toml:"max_behind,omitempty"`
	// Signer is the path of the Unix socket at which each machine reaches the key service that holds the log's keys.
	// No file then holds them, and a head takes some milliseconds longer. It is off because it needs such a service,
	// and is fixed for the log's life. Set it if you have one. See journal/keys-in-a-service.md.
	Signer string `toml:"signer,omitempty"`
	// URLs are what phones are given, such as a load balancer's, in place of the nodes' public addresses.
	URLs []string `toml:"urls,omitempty"`
	// Sealed lets the log do without sequencers, and without cells once it is retired.
	// That frees their machines, a gain that was not measured. It is off because a live log needs them, so set it
	// only after the seal. See journal/erasure-after-the-seal.md.
	Sealed bool `toml:"sealed,omitempty"`

	// AuditorKey puts the log in third-party auditing mode. It is the auditor's public key, in hexadecimal.
	// Phones then accept only heads that an outsider has checked, for 17 µs a leaf at the replicas. It is off because
	// it needs another organisation, and is fixed for the log's life. Set it if you have one. See journal/auditor.md.
	AuditorKey string `toml:"auditor_key,omitempty"`
	// ClosingAuditorKey instead names an auditor that replays the log, for phones to close it on its word.
	// In one small run that took a sleeper from 3.4 to 1.9 ms of the servers' time, and from 91 to 48 kB. It is off because
	// phones must then trust that auditor. Set it if they can, and the wave is too costly. See journal/closing-on-an-auditors-word.md.
	ClosingAuditorKey string    `toml:"closing_auditor_key,omitempty"`
	MaxAuditorLag     Duration  `toml:"max_auditor_lag,omitempty"`
	Auditor           *NodeSpec `toml:"auditor,inline,omitempty"`

	Sequencers []*NodeSpec `toml:"sequencers,inline,multiline,omitempty"`
	Movers     []*NodeSpec `toml:"movers,inline,multiline,omitempty"`
	Witnesses  []*NodeSpec `toml:"witnesses,inline,multiline,omitempty"`
	Lookups    []*NodeSpec `toml:"lookups,inline,multiline,omitempty"` // that serve only this log
	Cells      []*CellSpec `toml:"cell,omitempty"`
}

// CellSpec describes one cell. The partitions are cut evenly over its replicas, in order.
type CellSpec struct {
	Name     string `toml:"name"`
	Upstream string `toml:"upstream,omitempty"`
	// Lookups sends phones to this follower and its like, in place of lookup servers, so that no server holds every leaf.
	// It is off because a log whose leaves fit one machine does without the calls for trails. Set it once they do not. See journal/lookup-cells.md.
	Lookups  bool        `toml:"lookups,omitempty"`
	Replicas []*NodeSpec `toml:"replicas,inline,multiline"`
}

// NodeSpec describes one process.
type NodeSpec struct {
	Name    string `toml:"name"`
	Region  string `toml:"region,omitempty"`
	Address string `toml:"address"`
	Public  string `toml:"public,omitempty"`
	URL     string `toml:"url,omitempty"` // the registrar's; see LogSpec.URLs
	Metrics string `toml:"metrics,omitempty"`
	Memory  Bytes  `toml:"memory,omitempty"`
	Cores   int    `toml:"cores,omitempty"`
	// Reserves multiplies the caps on the memory that the node keeps for requests, garbage and caches. Zero means 1.
	Reserves float64 `toml:"reserves,omitempty"`
	// MirrorData is a second folder on a lookup server's machine, for the pages that it mirrors.
	MirrorData string `toml:"mirror_data,omitempty"`
	// Overflow is a replica's own folder on a second volume, for some of its shards.
	Overflow string `toml:"overflow,omitempty"`
}

const (
	defaultAudience = "keyferry"
	defaultRate     = 1000
	defaultMemory   = 2 << 30
)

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
