package edge

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"testing"

	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/relay"
)

func TestNoFlippedBitGivesAnEdgeOtherAuthorities(t *testing.T) {
	given, added := authority(t, 1), authority(t, 2)
	e := &Edge{options: Options{Servers: []string{"https://given"}, Authorities: []byte(given), Data: t.TempDir()}}
	if err := e.remember(&relay.Cluster{Authorities: given + added}); err != nil || e.recall().Authorities != given+added {
		t.Fatalf("a sound file was not recalled: %v", err)
	}
	sound, _ := e.load(learnedFile)
	for i := range sound {
		damaged := slices.Clone(sound)
		damaged[i] ^= 1 << (i % 8)
		if err := os.WriteFile(filepath.Join(e.options.Data, learnedFile), damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := poolOf(e.recall().Authorities); !got.Equal(poolOf(given)) && !got.Equal(poolOf(given+added)) {
			t.Fatalf("damage to byte %d was taken up", i)
		}
	}
}

func poolOf(authorities string) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(authorities))
	return pool
}

func authority(t *testing.T, seed byte) string {
	pair, _ := pki.NewAuthority([32]byte{seed})
	a, err := pki.ParseAuthority(pair)
	if err != nil {
		t.Fatal(err)
	}
	return string(a.Certificate())
}

func TestWhatAnEdgeLearnsAfterAReloadOutlastsARestart(t *testing.T) {
	given, reloaded := authority(t, 1), []string{"https://given", "https://added"}
	e := &Edge{options: Options{Servers: reloaded[:1], Authorities: []byte(given), Data: t.TempDir()}}
	e.given.Store(new(e.initial()))
	if err := errors.Join(e.SetServers(reloaded, []byte(given)), e.remember(&relay.Cluster{Authorities: given, Registrar: "https://learned"})); err != nil {
		t.Fatal(err)
	}
	if e.options.Servers = reloaded; !slices.Contains(e.recall().Servers, "https://learned") {
		t.Errorf("the edge recalls only %v", e.recall().Servers)
	}
}
