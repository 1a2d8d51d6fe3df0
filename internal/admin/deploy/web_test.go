package deploy

import (
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/platform/pki/pkitest"
)

func TestANodeKeepsAValidWebCertificate(t *testing.T) {
	for cause, from := range map[string]time.Duration{"expired on": -3 * time.Hour, "is not valid until": time.Hour} {
		dir := deployed(t)
		f := open(t, NodeFolder(dir, "seq"))
		put := func(from time.Duration) error {
			pkitest.SaveWeb(t, filepath.Join(f.Dir, webFile), time.Now().Add(from), 2*time.Hour)
			f.stamp = "" // the files may have the same size and time
			_, err := f.Reload()
			return err
		}
		if wantError(t, put(from), cause); f.WebCertificate() != &f.Credentials().Certificate {
			t.Error("it gave up its own certificate")
		}
		must(0, put(-time.Hour))
		must(0, CheckWebFile(f.Dir))
		valid, revision := f.WebCertificate(), f.Revision()

		must(0, Options{}.RenewCertificates(dir))
		wantError(t, put(from), cause)
		wantError(t, CheckWebFile(f.Dir), cause)
		if f.WebCertificate() != valid || f.Revision() != revision+1 || f.Trouble() == "" {
			t.Errorf("it shows a certificate until %v, at revision %d, with the trouble %q", f.WebCertificate().Leaf.NotAfter, f.Revision(), f.Trouble())
		}
		if must(0, put(-time.Minute)); f.WebCertificate() == valid || f.Trouble() != "" {
			t.Errorf("it did not take up a renewal: %s", f.Trouble())
		}
	}
}
