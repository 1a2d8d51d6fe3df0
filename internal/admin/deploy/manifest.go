package deploy

import (
	"cmp"
	"net/url"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/internal/transport/token"
)

// manifest is what every node and operator knows of the cluster. It holds no secret.
type manifest struct {
	summed
	// Revision rises with every change, so that a node can refuse to go back.
	Revision  uint64               `json:"revision"`
	Layout    *layout.Cluster      `json:"layout"`
	Resources map[string]Resources `json:"resources"`         // by node
	Archive   string               `json:"archive,omitempty"` // see Spec
	Origins   []string             `json:"origins,omitempty"` // see Spec
	Edges     []*EdgeSpec          `json:"edges,omitempty"`   // see Spec
	// Signers has LogSpec.Signer, by log.
	Signers map[string]string `json:"signers,omitempty"`
	// Withdrawn has, by log, the URLs that phones were once given and are no longer.
	Withdrawn map[string][]string `json:"withdrawn_urls,omitempty"`
	// FormerFolders has, by node, its earlier settings of overflow or mirror_data. Those folders may still hold values.
	FormerFolders map[string][]string `json:"former_folders,omitempty"`
	// Accounts has the account service's keys, and OperatorKeys those of `keyferry token`.
	Accounts     token.Policy `json:"accounts"`
	OperatorKeys []token.Key  `json:"operator_keys"`
	Recovery     *Recovery    `json:"recovery,omitempty"`
	// Authorities has a fingerprint of each key in the authoritiesFile, the one that signs first.
	Authorities []string `json:"authorities,omitempty"`
	// Listed is the revision that last changed what the AddressesFile says, if that is known.
	Listed uint64 `json:"listed,omitempty"`
	// Earlier has the digests of each revision that this one was made from, by number, back to the last of release 0.4.0.
	Earlier map[uint64]string `json:"earlier,omitempty"`
}

// The second format has shared lookup servers or regions. Release 0.5.0 would misread the instances of the one, and misplace
// records among the other, and so must refuse the file. The third has what 0.6.1 would misread, or drop when it rewrites the file:
// lookup cells, signers, and the former witnesses and servers. The fourth has a staggered cell, which 0.7.0 would take for damage.
const (
	manifestFormat, sharingManifestFormat        = "keyferry cluster 1", "keyferry cluster 2"
	cellsManifestFormat, staggeredManifestFormat = "keyferry cluster 3", "keyferry cluster 4"
)

func (m *manifest) format() string {
	switch {
	case m.Layout == nil:
	case slices.ContainsFunc(m.Layout.Logs, needsFourthFormat):
		return staggeredManifestFormat
	case len(m.Signers) > 0, slices.ContainsFunc(m.Layout.Logs, needsThirdFormat):
		return cellsManifestFormat
	case needsSecondFormat(m.Layout):
		return sharingManifestFormat
	}
	return manifestFormat
}

func needsSecondFormat(c *layout.Cluster) bool { return len(c.Lookups) > 0 || len(c.Regions()) > 0 }

func needsThirdFormat(l *layout.Log) bool {
	return l != nil && len(l.LookupCells())+len(l.FormerWitnesses)+len(l.FormerServers) > 0
}

func needsFourthFormat(l *layout.Log) bool {
	return l != nil && slices.ContainsFunc(l.Cells, func(c *layout.Cell) bool { return !l.IsEven(c) })
}

func (*manifest) formats() []string {
	return []string{manifestFormat, sharingManifestFormat, cellsManifestFormat, staggeredManifestFormat}
}

func (m *manifest) tokens() token.Policy {
	policy := m.Accounts
	policy.Keys.Keys = slices.Concat(policy.Keys.Keys, m.OperatorKeys)
	policy.Own = token.Policy{Keys: token.KeySet{Keys: m.OperatorKeys}}.KeysAt(0).Keys
	return policy
}

// Resources is what one node may use.
type Resources struct {
	Memory     int64   `json:"memory"`
	Cores      int     `json:"cores,omitempty"`       // all, if zero
	Reserves   float64 `json:"reserves,omitempty"`    // see NodeSpec
	MirrorData string  `json:"mirror_data,omitempty"` // likewise
	Overflow   string  `json:"overflow,omitempty"`    // likewise
}

// manifest describes a spec that has passed check. It leaves the revision and the operator's keys to publish.
func (r *review) manifest(s *secrets) *manifest {
	m := &manifest{Layout: new(layout.Cluster), Resources: map[string]Resources{}, Signers: map[string]string{}, Accounts: r.tokenPolicy(), Archive: r.archiveURL(), Origins: r.origins()}
	for i, l := range r.spec.Logs {
		m.Layout.Logs = append(m.Layout.Logs, l.withDefaults().layout(s.Logs[l.Name].LogKeys))
		if l.Signer != "" {
			m.Signers[l.Name] = l.Signer
		}
		if i > 0 {
			m.Layout.Logs[i].Predecessor = r.spec.Logs[i-1].Name
		}
	}
	for _, n := range r.spec.Lookups {
		server := n.layout(layout.Lookup, "")
		m.Layout.Lookups = append(m.Layout.Lookups, server)
		for _, log := range m.Layout.Logs {
			if len(log.Cells) > 0 {
				log.Lookups = append(log.Lookups, server.Instance(log))
			}
		}
	}
	r.sendPhonesToEdges(m)
	if n := r.spec.Registrar; n != nil {
		m.Layout.Registrar, m.Layout.RegistrarFront = n.layout(layout.Registrar, ""), baseURL(n.URL)
	}
	for _, n := range r.spec.Members() {
		m.Resources[n.Name] = Resources{int64(cmp.Or(n.Memory, defaultMemory)), n.Cores, n.Reserves, n.MirrorData, n.Overflow}
	}
	return m
}

func (r *review) tokenPolicy() token.Policy {
	t := r.spec.Tokens
	policy := token.Policy{Issuer: t.Issuer, Audience: cmp.Or(t.Audience, defaultAudience), Rate: cmp.Or(t.Rate, defaultRate)}
	if t.Keys == "" {
		return policy
	}
	if t.keysAreRemote() {
		u, err := url.Parse(t.Keys)
		valid := err == nil && u.Scheme == "https" && u.Hostname() != "" && u.User == nil && u.Fragment == ""
		r.require(valid, "tokens.keys", `keys must be a file or an https URL with no password, such as "https://login.example/jwks.json"`)
		policy.KeysURL = t.Keys
	} else {
		err := readKeySet(t.Keys, &policy)
		if err == nil {
			_, err = token.NewVerifier(policy)
		}
		if r.require(err == nil, "tokens.keys", "the key set %s: %v", t.Keys, err) {
			r.require(len(policy.Keys.Keys) > 0, "tokens.keys", `%s holds no key: it must be a JSON Web Key Set, {"keys": [...]}`, t.Keys)
		}
	}
	r.require(t.Issuer != "", "tokens.keys", `[tokens] needs an issuer beside its keys, since a provider may sign other tenants' tokens with the same keys: set it to the "iss" of your tokens`)
	return policy
}

func readKeySet(path string, policy *token.Policy) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	if err := textfile.UnmarshalJSON(text, &policy.Keys); err != nil {
		return textfile.Explain(text, "a JSON Web Key Set", err)
	}
	return nil
}

func (l *LogSpec) layout(keys LogKeys) *layout.Log {
	nodes := func(role layout.Role, specs []*NodeSpec) (nodes []*layout.Node) {
		for _, n := range specs {
			nodes = append(nodes, n.layout(role, l.Name))
		}
		return nodes
	}
	log := &layout.Log{
		Name: l.Name, Configuration: keys.configuration(l).Encode(), PartitionBits: l.PartitionBits,
		Period: time.Duration(l.Period), IdleLease: time.Duration(l.IdleLease), MoveLease: min(cmp.Or(time.Duration(l.MoveLease), 6*time.Second), time.Duration(l.IdleLease)),
		Sequencers: nodes(layout.Sequencer, l.Sequencers), Movers: nodes(layout.Mover, l.Movers), Witnesses: nodes(layout.Witness, l.Witnesses),
		Lookups: nodes(layout.Lookup, l.Lookups), URLs: baseURLs(l.URLs),
	}
	for _, n := range log.Lookups {
		n.Partitions = l.PartitionBits.All()
	}
	log.ClosingAuditor = decodeKey(l.ClosingAuditorKey)
	if l.Auditor != nil {
		log.Auditor = l.Auditor.layout(layout.Auditor, l.Name)
	}
	for _, cell := range l.Cells {
		log.Cells = append(log.Cells, &layout.Cell{Name: cell.Name, Upstream: cell.Upstream, Lookups: cell.Lookups, Replicas: nodes(layout.Replica, cell.Replicas)})
	}
	for _, cell := range log.Cells {
		for i, partitions := range log.Cut(cell) {
			cell.Replicas[i].Partitions = partitions
		}
	}
	return log
}

// keepCuts gives each cell whose width has not changed the cut that it had, so that no change elsewhere moves its data.
func keepCuts(before, after *layout.Cluster) {
	if before == nil {
		return
	}
	for _, log := range after.Logs {
		earlier := before.Log(log.Name)
		if earlier == nil || earlier.PartitionBits != log.PartitionBits {
			continue
		}
		for _, cell := range log.Cells {
			if was := earlier.Cell(cell.Name); was != nil && len(was.Replicas) == len(cell.Replicas) {
				for i, n := range cell.Replicas {
					n.Partitions = was.Replicas[i].Partitions
				}
			}
		}
	}
}

func (n *NodeSpec) layout(role layout.Role, log string) *layout.Node {
	return &layout.Node{Identity: layout.Identity{Name: n.Name, Role: role, Log: log}, Address: n.Address, Public: n.Public, Metrics: n.Metrics, Region: n.Region}
}
