package deploy

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/layout"
)

// Preview is what Init would change.
type Preview struct {
	From     uint64   `json:"from_revision"` // zero for a new deployment
	Revision uint64   `json:"revision"`
	Changes  []Change `json:"changes"`
	// RegionRisks lists the risks of the cluster's regions as they will be after the change.
	RegionRisks []string `json:"region_risks,omitempty"`
}

// Change is one setting's old and new value. Either is empty if the setting is not there.
type Change struct {
	Of      string `json:"of"`                // "cluster", or "log" or "node" and a name
	Setting string `json:"setting,omitempty"` // empty if the whole log or node comes or goes
	From    string `json:"from,omitempty"`
	To      string `json:"to,omitempty"`
	// Restart says that the node takes the change up only when it restarts. For a log, its replicas and lookup servers do.
	Restart bool `json:"restart,omitempty"`
}

// DryRun makes every check that Init makes, and writes nothing.
func DryRun(dir string, spec *Spec, o Options) (*Preview, error) {
	o.preview = new(Preview)
	return o.preview, Init(dir, spec, o)
}

// subject is the cluster, a log or a node, as an operator would describe it.
type subject struct {
	name, summary string
	settings      map[string]string
}

// changes lists the differences between two manifests, in the cluster file's order.
func changes(before, after *manifest) []Change {
	all, was, is := []Change{}, before.subjects(), after.subjects()
	named := func(name string) func(subject) bool { return func(s subject) bool { return s.name == name } }
	for _, s := range is {
		i := slices.IndexFunc(was, named(s.name))
		if i < 0 {
			all = append(all, Change{Of: s.name, To: s.summary})
			continue
		}
		for _, setting := range slices.Sorted(maps.Keys(s.settings)) {
			if from, to := was[i].settings[setting], s.settings[setting]; from != to {
				all = append(all, Change{s.name, setting, from, to, slices.Contains(restartSettings, setting)})
			}
		}
	}
	for _, s := range was {
		if !slices.ContainsFunc(is, named(s.name)) {
			all = append(all, Change{Of: s.name, From: s.summary})
		}
	}
	return all
}

// restartSettings are those that take their whole effect only at a node's start.
var restartSettings = []string{"address", "public", "metrics", "memory", "cores", "reserves", "mirror_data", "overflow", "closing_auditor_key"}

func (m *manifest) subjects() []subject {
	cluster := cmp.Or(m.Layout, new(layout.Cluster))
	var keys []string
	for _, key := range m.Accounts.Keys.Keys {
		text, _ := json.Marshal(key) // plain fields always encode
		keys = append(keys, fingerprint(text)[:8])
	}
	all := []subject{{name: "cluster", settings: map[string]string{
		"archive": m.Archive, "origins": strings.Join(m.Origins, " "), "registrar url": cluster.RegistrarURL(),
		"token issuer": m.Accounts.Issuer, "token audience": m.Accounts.Audience, "token rate": unlessZero(m.Accounts.Rate),
		"token keys": cmp.Or(m.Accounts.KeysURL, strings.Join(keys, " ")),
	}}}
	for _, l := range cluster.Logs {
		all = append(all, logSubject(l, m.Signers[l.Name]))
	}
	for _, n := range cluster.Nodes() {
		all = append(all, m.nodeSubject(n))
	}
	return all
}

func logSubject(l *layout.Log, signer string) subject {
	var voting, following, answering []string
	for _, cell := range l.Cells {
		if cell.Lookups {
			answering = append(answering, cell.Name)
		}
		if cell.Upstream == "" {
			voting = append(voting, cell.Name)
		} else {
			following = append(following, cell.Name+" follows "+cell.Upstream)
		}
	}
	urls := strings.Join(l.PhoneURLs(), " ")
	return subject{"log " + l.Name, fmt.Sprintf("%v, %d partitions, at %s", l.Config().Suite, l.PartitionBits.All().Len(), urls), map[string]string{
		"period": l.Period.String(), "signer": signer, "URLs for phones": urls, "closing_auditor_key": hex.EncodeToString(l.ClosingAuditor),
		"voting cells": strings.Join(voting, " "), "other cells": strings.Join(following, ", "), "lookup cells": strings.Join(answering, " "),
	}}
}

func (m *manifest) nodeSubject(n *layout.Node) subject {
	r := m.Resources[n.Name]
	memory, _ := Bytes(r.Memory).MarshalText() // never fails
	s := subject{"node " + n.Name, fmt.Sprintf("%s at %s", n.Role, n.Address), map[string]string{
		"address": n.Address, "public": n.Public, "metrics": n.Metrics, "region": n.Region,
		"memory": string(memory), "cores": unlessZero(r.Cores), "reserves": unlessZero(r.Reserves), "mirror_data": r.MirrorData, "overflow": r.Overflow,
	}}
	if n.Role == layout.Replica {
		s.settings["partitions"] = fmt.Sprintf("%d-%d of cell %s", n.Partitions.First, int(n.Partitions.End)-1, m.Layout.Log(n.Log).CellOf(n.Name).Name)
	}
	for _, instance := range m.Layout.Instances(n.Name) {
		s.settings["logs whose files it keeps"] = strings.TrimSpace(s.settings["logs whose files it keeps"] + " " + instance.Log)
	}
	return s
}

func unlessZero[T int | float64](number T) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprint(number)
}
