package local_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

func (r *rig) awaitEdgesRevision() {
	r.Helper()
	r.eventually("the edge has the revision", func() bool { return r.edgeMetric("keyferry_edge_revision") == float64(r.Revision()) })
}

func TestAnEdgeLearnsOfALogThatIsAddedAfterItsOnlyLogDied(t *testing.T) {
	for guide, lookups := range map[string]int{"lookup server": 1, "registrar": 0, "edge.json": 0} {
		t.Run(guide, func(t *testing.T) {
			r, ctx := up(t, local.Shape{Cells: 1, Lookups: lookups, Edges: 1}), t.Context()
			old := r.Layout().Logs[0]
			r.must(r.Stop(ctx, layout.Names(slices.Concat(old.Replicas(), old.Lookups))...))
			if guide != "registrar" {
				r.must(r.Stop(ctx, "registrar"))
			}
			r.must(r.Change(func(s *deploy.Spec) {
				s.Logs = append(s.Logs, local.Shape{Sequencers: 1, Cells: 1, Cores: 2, PartitionBits: 2}.Spec().Logs[1])
			}))
			if guide == "edge.json" {
				r.must(r.Start(ctx, layout.Names(r.Layout().Logs[1].Replicas())...))
				r.must(r.NewEdge(deploy.EdgeLife, deploy.EdgeRate).Save(filepath.Join(r.Dir, firstEdge)))
			}
			r.awaitEdgesRevision()
		})
	}
}

func TestAnEdgeFollowsAChangeOfIssuerAndAudience(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Edges: 1})
	r.must(r.Change(func(s *deploy.Spec) { s.Tokens.Issuer, s.Tokens.Audience = "https://login.example/", "keys" }))
	r.awaitEdgesRevision()
}

func TestAnEdgeWithADamagedFileTakesUpARenewedCertificate(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Edges: 1})
	folder, spec := filepath.Join(r.Dir, firstEdge), r.LocalEdges()[firstEdge]
	path := filepath.Join(folder, deploy.EdgeCertificateFile)
	r.must(os.WriteFile(filepath.Join(folder, deploy.EdgeFile), []byte("{"), 0o600))
	r.must(os.Remove(path))
	r.must(r.CertifyEdge(folder, spec))
	renewed := must(tls.LoadX509KeyPair(path, path))
	r.eventually("the edge shows the renewed certificate", func() bool {
		conn, err := tls.Dial("tcp", spec.Public, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			return false
		}
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Equal(renewed.Leaf)
	})
}

// To the edge, a second cluster is what its own is once a thief of the authority has had its ear: it has other
// authorities and keys, and no later revision.
func TestAReadyEdgeTakesUpOtherAuthoritiesFromItsFile(t *testing.T) {
	thief, own := up(t, local.Shape{Cells: 1, Edges: 1}), upAnother(t, local.Shape{Cells: 1})
	search := func(r *rig) error {
		_, err := thief.askEdge("/old", api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("bea")}.Encode(), Token: r.Minter().Lookup(time.Hour, 0)})
		return err
	}
	thief.must(search(thief))
	own.must(own.NewEdge(time.Hour, 1000).Save(filepath.Join(thief.Dir, firstEdge)))
	own.eventually("the edge serves the cluster that its file names", func() bool { return search(own) == nil })
	if err := search(thief); !api.Is(err, api.Unauthenticated) {
		t.Errorf("a token of the earlier cluster got %v", err)
	}
}
