package deploy

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/client"
)

const withArchive = "archive = \"https://static.example/keys\"\n[[log]]"

func bundleIn(dir string) (*client.Bundle, error) {
	return client.ParseBundle(must(os.ReadFile(filepath.Join(dir, PublicFile))))
}

func TestNoAppStartsFromABundleWithoutAnArchive(t *testing.T) {
	_, err := bundleIn(deployed(t))
	wantError(t, err, "names no archive")
	for _, bad := range []string{"static.example/keys", "/srv/archive", "https://static.example/?key=1"} {
		err := initText(t.TempDir(), Options{}, "[[log]]", "archive = \""+bad+"\"\n[[log]]")
		wantError(t, err, "c.toml:1: archive must be the URL")
	}
	if b := must(bundleIn(deployed(t, "[[log]]", withArchive))); len(b.Options.URLs) != 3 || b.Options.Archive == nil {
		t.Errorf("got %+v", b.Options)
	}
}

// accepts verifies a node's certificate as a TLS client would.
func accepts(roots *x509.CertPool, bundle string) error {
	pair := must(os.ReadFile(filepath.Join(bundle, identityFile)))
	shown, intermediates := must(tls.X509KeyPair(pair, pair)), x509.NewCertPool()
	for _, raw := range shown.Certificate[1:] {
		intermediates.AddCert(must(x509.ParseCertificate(raw)))
	}
	_, err := shown.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, DNSName: "a"})
	return err
}

func TestSleepersOutliveChangesOfTheAuthority(t *testing.T) {
	dir := deployed(t, "[[log]]", withArchive)
	stale := filepath.Join(t.TempDir(), "a-1")
	if err := os.CopyFS(stale, os.DirFS(NodeFolder(dir, "a-1"))); err != nil {
		t.Fatal(err)
	}
	var sleepers []*x509.CertPool
	for i := range 9 {
		plain := x509.NewCertPool() // as curl has it
		plain.AppendCertsFromPEM([]byte(must(ReadPublic(filepath.Join(dir, PublicFile))).Authorities))
		sleepers = append(sleepers, plain, must(bundleIn(dir)).Roots)
		if err := asking.RotateAuthority(dir, []Step{Add, Switch, Drop}[i%3]); err != nil {
			t.Fatal(err)
		}
		for j, roots := range sleepers {
			if err := accepts(roots, NodeFolder(dir, "a-1")); err != nil {
				t.Fatalf("after step %d, a phone from before step %d: %v", i, j/2, err)
			}
		}
	}
	if accepts(must(bundleIn(dir)).Roots, stale) == nil {
		t.Error("a dropped authority is still trusted")
	}
}

// Releases up to 0.2.0 made authorities that allow none below them.
func TestSleeperOutlivesAnAuthorityThatAllowsNoOther(t *testing.T) {
	dir := deployed(t, "[[log]]", withArchive)
	err := asking.rotate(dir, "certificates", func(d *deployment) error {
		old := []byte(d.secrets.Authority.Current)
		pair := must(tls.X509KeyPair(old, old))
		pair.Leaf.MaxPathLen, pair.Leaf.MaxPathLenZero = 0, true
		limited, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
		_, key := pem.Decode(old)
		d.secrets.Authority.Current = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: limited})) + string(key)
		return err
	})
	roots := must(bundleIn(dir)).Roots
	for _, step := range []Step{Add, Switch, Drop} {
		err = errors.Join(err, asking.RotateAuthority(dir, step), accepts(roots, NodeFolder(dir, "a-1")))
	}
	if err != nil {
		t.Error(err)
	}
}
