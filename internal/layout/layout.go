// Package layout describes a deployment: its logs, their nodes, and what each node holds.
// A layout is never changed in place; a node is handed a new one.
package layout

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Role is the job of a node, or of a person with a credential.
type Role string

// The roles.
const (
	Sequencer Role = "sequencer"
	Replica   Role = "replica"
	Lookup    Role = "lookup"
	Mover     Role = "mover"
	Witness   Role = "witness"
	Auditor   Role = "auditor"
	Registrar Role = "registrar"
	Operator  Role = "operator"
	Viewer    Role = "viewer"    // a person who may only watch
	Publisher Role = "publisher" // an account service, which may only publish values
)

// IsPerson reports whether the role is that of a credential, and not of a node.
func (r Role) IsPerson() bool { return r == Operator || r == Viewer || r == Publisher }

// Identity is what a certificate says of its holder.
type Identity struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Log  string `json:"log,omitempty"`
}

// Node is one process, or else one log's instance in a shared lookup server.
type Node struct {
	Identity
	Address string `json:"address"`           // host:port for other nodes and operators
	Public  string `json:"public,omitempty"`  // host:port for phones: replicas, lookup servers and the registrar
	Metrics string `json:"metrics,omitempty"` // host:port for metrics and health checks
	// Region is where the node runs. It is empty if the cluster file names no regions.
	Region string `json:"region,omitempty"`
	// Partitions is what a replica holds. A lookup server has the leaves of them all.
	Partitions epoch.Range `json:"partitions,omitzero"`
	// VotesSince is the revision that last made a replica a voter. It is zero for a follower, and for one that has voted since the log began.
	VotesSince uint64 `json:"votes_since,omitempty"`
	// Server is set for an instance. It names the shared lookup server whose process and addresses the instance uses.
	Server string `json:"server,omitempty"`
}

// URL returns the node's own address for phones.
func (n *Node) URL() string {
	if n.Server != "" {
		return "https://" + n.Public + PathOf(n.Log)
	}
	return "https://" + n.Public
}

// Cell is the replicas that together hold one whole copy of a log.
type Cell struct {
	Name string `json:"name"`
	// Upstream is the cell that this one follows. A cell with none pulls from the sequencers
	// and reports its roots to them.
	Upstream string `json:"upstream,omitempty"`
	// Lookups makes a follower a lookup cell. See Log.ReadTier.
	Lookups bool `json:"lookups,omitempty"`
	// Replicas are in order of partition, with no gap and no overlap.
	Replicas []*Node `json:"replicas"`
}

// Log is one transparency log.
type Log struct {
	Name        string `json:"name"`
	Predecessor string `json:"predecessor,omitempty"`
	// Configuration is the log's public configuration in the draft's encoding.
	Configuration []byte     `json:"configuration"`
	PartitionBits epoch.Bits `json:"partition_bits"`
	// URLs, if there are any, are what phones are given in place of the nodes' own addresses.
	URLs []string `json:"urls,omitempty"`

	// ClosingAuditor is the public key of an auditor that replays a log in contact-monitoring mode, if any does.
	ClosingAuditor []byte `json:"closing_auditor,omitempty"`

	Period    time.Duration `json:"period"`     // between epochs
	IdleLease time.Duration `json:"idle_lease"` // how long a lease lasts
	// MoveLease is read only by sequencers of release 0.6.1, which get these files until they have been upgraded.
	MoveLease time.Duration `json:"move_lease"`

	// Sequencers keep their order for life: a sequencer's Raft identity is its index plus one.
	Sequencers []*Node `json:"sequencers"`
	Cells      []*Cell `json:"cells"`
	Movers     []*Node `json:"movers,omitempty"` // move this log's labels to its successor
	Witnesses  []*Node `json:"witnesses,omitempty"`
	Auditor    *Node   `json:"auditor,omitempty"` // run by another organisation, if the log has one
	Lookups    []*Node `json:"lookups,omitempty"` // its own lookup servers, and its instance in each shared one

	// FormerWitnesses has each list of witnesses that the log had before a change.
	// A sequencer that the change has not reached still signs with most of that list.
	FormerWitnesses [][]string `json:"former_witnesses,omitempty"`
	// FormerServers names the removed replicas and lookup servers that are not known to have resigned, or to have been declared off.
	// They may still answer phones, and sequencers that are reseeded have no other record of them.
	FormerServers []string `json:"former_servers,omitempty"`

	// Retired says that the logs recorded this one's retirement before its cells went, so shared lookup servers may delete it.
	Retired bool `json:"retired,omitempty"`
}

// EnoughWitnesses is the fewest with which a log outlives the loss of one.
const EnoughWitnesses = 3

// ID returns the hash of the log's configuration, which names it in other logs.
func (l *Log) ID() kt.Hash { return sha256.Sum256(l.Configuration) }

// Config returns the log's configuration. A layout is refused when it is read unless each of these parses.
func (l *Log) Config() *kt.Configuration {
	config, err := kt.ParseConfiguration(l.Configuration)
	if err != nil {
		panic(err)
	}
	return config
}

// Suite returns the log's cipher suite, with which its configuration begins.
func (l *Log) Suite() kt.Suite {
	if len(l.Configuration) < 2 {
		return 0
	}
	return kt.Suite(binary.BigEndian.Uint16(l.Configuration))
}

// OpenVRF returns the log's configuration, and its VRF key if the seed is that key's.
func (l *Log) OpenVRF(seed [32]byte) (*kt.Configuration, *kt.VRFKey, error) {
	config := l.Config()
	key := kt.NewVRFKey(config.Suite, seed)
	if !bytes.Equal(key.Public(), config.VRFKey) {
		return nil, nil, fmt.Errorf("this VRF key does not belong to log %q", l.Name)
	}
	return config, key, nil
}

// Cluster is a whole deployment.
type Cluster struct {
	Logs      []*Log `json:"logs"` // oldest first
	Registrar *Node  `json:"registrar,omitempty"`
	// Lookups are the shared lookup servers. Each belongs to no log, and has an instance in every log that has cells.
	Lookups []*Node `json:"lookups,omitempty"`
	// RegistrarFront, if set, is the URL that phones are given in place of the registrar's own address.
	RegistrarFront string `json:"registrar_url,omitempty"`
}

// Source returns the layout now in force.
type Source func() *Cluster
