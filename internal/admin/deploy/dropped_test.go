package deploy

import (
	"context"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/kt/archive"
)

type noNetwork struct{}

func (noNetwork) RoundTrip(context.Context, string, *api.Request) (*api.Reply, error) {
	return nil, api.Errorf(api.Unavailable, "no network")
}

// readList has an app with some public.json read the list that a folder publishes, and returns what it then trusts.
func readList(t *testing.T, shipped []byte, dir string) *x509.CertPool {
	b := must(client.ParseBundle(shipped))
	synctest.Test(t, func(t *testing.T) {
		o := b.Options
		o.Storage, o.Transport, o.Archive = client.NoStorage, noNetwork{}, archive.FS(os.DirFS(filepath.Join(dir, ArchiveDir)))
		o.Tokens = func(context.Context, []byte) (string, error) { return "token", nil }
		must(client.New(o)).Lookup(t.Context(), []byte("alice"))
	})
	return b.Roots
}

func TestAnOldAppStopsTrustingADroppedAuthority(t *testing.T) {
	dir, stolen := deployed(t, "[[log]]", withArchive), filepath.Join(t.TempDir(), "a-1")
	must(0, os.CopyFS(stolen, os.DirFS(Bundle(dir, "a-1"))))
	shipped := must(os.ReadFile(filepath.Join(dir, PublicFile)))
	var sleepers []*x509.CertPool
	for i := range 6 {
		must(0, RotateAuthority(dir, []Step{Add, Switch, Drop}[i%3]))
		roots := readList(t, shipped, dir)
		if err := accepts(roots, stolen); (err != nil) != (i >= 2) {
			t.Errorf("after step %d, the first authority's certificate gave %v", i, err)
		}
		sleepers = append(sleepers, roots)
		for j, roots := range sleepers {
			if err := accepts(roots, Bundle(dir, "a-1")); err != nil {
				t.Fatalf("after step %d, a phone that last read the list at step %d: %v", i, j, err)
			}
		}
	}
}

func TestAThiefOfTheSecretsCannotRedirectPhonesForGood(t *testing.T) {
	knownbug.Expect(t, "the thief's list is still believed")
	dir, stolen := deployed(t, "[[log]]", withArchive), filepath.Join(t.TempDir(), "ops")
	must(0, os.CopyFS(stolen, os.DirFS(dir)))
	for _, step := range []Step{Add, Switch, Drop} {
		must(0, RotateAuthority(dir, step))
		must(0, RotateTokenKey(dir, step))
	}
	must(0, RenewCertificates(stolen))
	if _, err := addresses.Open(must(os.ReadFile(filepath.Join(stolen, AddressesFile))), must(bundleIn(dir)).Options.AddressKey); err == nil {
		t.Error("the thief's list is still believed, even by a new app")
	}
}
