package deploy

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/pki"
)

// The operator's clock is a month fast when the certificates are renewed. The servers refuse them, so a sequencer must too.
func TestARunningSequencerRefusesACertificateFromTheFuture(t *testing.T) {
	dir, later := deployed(t), time.Now().AddDate(0, 1, 0)
	f := open(t, NodeFolder(dir, "seq"))
	authority := must(pki.ParseAuthority([]byte(must(readSecrets(dir)).Authority.trusted()[0])))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(later))
		if err := durable.Save(filepath.Join(f.Dir, identityFile), must(authority.Issue(f.Credentials().Identity))); err != nil {
			t.Fatal(err)
		}
	})
	_, err := f.Reload()
	if wantError(t, err, "not yet valid"); f.Credentials().Untimely() {
		t.Error("it took the certificate")
	}
}
