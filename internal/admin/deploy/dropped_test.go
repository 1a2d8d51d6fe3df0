package deploy

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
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
	must(0, os.CopyFS(stolen, os.DirFS(NodeFolder(dir, "a-1"))))
	shipped := must(os.ReadFile(filepath.Join(dir, PublicFile)))
	var sleepers []*x509.CertPool
	for i := range 6 {
		must(0, asking.RotateAuthority(dir, []Step{Add, Switch, Drop}[i%3]))
		roots := readList(t, shipped, dir)
		if err := accepts(roots, stolen); (err != nil) != (i >= 2) {
			t.Errorf("after step %d, the first authority's certificate gave %v", i, err)
		}
		sleepers = append(sleepers, roots)
		for j, roots := range sleepers {
			if err := accepts(roots, NodeFolder(dir, "a-1")); err != nil {
				t.Fatalf("after step %d, a phone that last read the list at step %d: %v", i, j, err)
			}
		}
	}
}

// errand is a network that answers nothing, and notes whether the thief was sent a request.
type errand struct{ toThief atomic.Bool }

func (e *errand) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if strings.Contains(url, "thief") {
		e.toThief.Store(true)
	}
	return noNetwork{}.RoundTrip(ctx, url, request)
}

// robbed returns a folder that has recovered from the theft of its secrets, the thief's copy, and the app from before.
// The thief has a later revision, which sends both logs' phones to his server and lists only the stolen authority.
func robbed(t *testing.T, suite string) (dir, stolen string, shipped []byte) {
	dir, stolen = deployed(t, "[[log]]", withArchive), filepath.Join(t.TempDir(), "ops")
	holder := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	must(0, open(t, dir).ChangeRecovery(func(r *Recovery) {
		r.RecoveryKeys = chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{holder.Public().(ed25519.PublicKey)}}
	}))
	shipped = must(os.ReadFile(filepath.Join(dir, PublicFile)))
	must(0, os.CopyFS(stolen, os.DirFS(dir)))
	must(0, initText(dir, Options{}, "[[log]]", withArchive, `public = "b:2"`, `public = "b:2"`+successor+"suite = '"+suite+"'"))
	for _, step := range []Step{Add, Switch, Drop} {
		must(0, asking.RotateAuthority(dir, step))
	}
	logs := open(t, dir).Layout().Logs
	notice := chain.Notice{Number: 1, Stolen: true, Ends: []chain.End{{Log: logs[0].ID()}}, Successor: operator.AsSuccessor(logs[1])}
	must(0, notice.Sign(holder))
	must(0, WriteNotice(filepath.Join(dir, ArchiveDir, archive.NoticeName), &notice))
	must(0, open(t, dir).ChangeRecovery(func(r *Recovery) { r.Notice = must(notice.Encode()) }))

	thief := &deployment{secrets: must(readSecrets(stolen)), manifest: &manifest{Layout: open(t, dir).Layout()}}
	path, key := filepath.Join(stolen, AddressesFile), thief.addressKey()
	list := must(addresses.Open(must(os.ReadFile(path)), key.Public().(ed25519.PublicKey), nil))
	list.Revision, list.Logs = math.MaxInt64, nil
	for _, l := range logs {
		list.Logs = append(list.Logs, addresses.Log{ID: new(l.ID())[:], URLs: []string{"https://thief.example"}, Withdrawn: l.PhoneURLs()})
	}
	stolenKey := kt.NewSigningKey(logs[0].Config().Suite, thief.secrets.Logs["old"].Signing)
	must(0, durable.Save(path, must(list.Sign(key, map[kt.Hash]*kt.SigningKey{logs[0].ID(): stolenKey, logs[1].ID(): stolenKey}))))
	return dir, stolen, shipped
}

func TestAThiefOfTheSecretsCannotRedirectPhonesForGood(t *testing.T) {
	for _, suite := range []string{"ed25519", "p256"} {
		dir, stolen, shipped := robbed(t, suite)
		state := filepath.Join(t.TempDir(), "state")
		// use starts an app, while the archive's server shows one folder after another.
		use := func(app []byte, shown ...string) (redirected, trustsThief bool) {
			b, network := must(client.ParseBundle(app)), new(errand)
			synctest.Test(t, func(t *testing.T) {
				var served atomic.Int64
				o, file := b.Options, must(client.OpenFile(state))
				defer file.Close()
				o.Storage, o.Transport = file, network
				o.Archive = func(ctx context.Context, name string) ([]byte, error) {
					return archive.FS(os.DirFS(filepath.Join(shown[served.Load()], ArchiveDir)))(ctx, name)
				}
				phone := must(client.New(o))
				for i := range shown {
					served.Store(int64(i))
					for range 2 { // the first may only learn of the list
						network.toThief.Store(false)
						phone.Monitor(t.Context())
						time.Sleep(2 * time.Hour)
					}
				}
			})
			if err := accepts(b.Roots, NodeFolder(dir, "a-1")); err != nil {
				t.Errorf("%s: the directory's own server: %v", suite, err)
			}
			return network.toThief.Load(), accepts(b.Roots, NodeFolder(stolen, "a-1")) == nil
		}
		if redirected, trusts := use(shipped, stolen); !redirected || !trusts {
			t.Fatalf("%s: the thief's list has no effect even before the notice", suite)
		}
		if redirected, trusts := use(shipped, stolen, dir, stolen); redirected || trusts {
			t.Errorf("%s: after the notice, the thief is sent requests: %v, and his authority is trusted: %v", suite, redirected, trusts)
		}
		if redirected, trusts := use(shipped, stolen); redirected || trusts {
			t.Errorf("%s: after a restart, the thief is sent requests: %v, and his authority is trusted: %v", suite, redirected, trusts)
		}
		state += " of a new app"
		if redirected, trusts := use(must(os.ReadFile(filepath.Join(dir, PublicFile))), stolen); redirected || trusts {
			t.Errorf("%s: a new app sends the thief requests: %v, and trusts his authority: %v", suite, redirected, trusts)
		}
	}
}
