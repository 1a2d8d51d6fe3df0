package node

import (
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/platform/pki/pkitest"
)

func TestAnEdgeKeepsAValidCertificate(t *testing.T) {
	p := &edgeProcess{dir: t.TempDir()}
	for i, step := range []struct {
		from  time.Duration
		taken bool
	}{{-3 * time.Hour, true}, {-time.Hour, true}, {-3 * time.Hour, false}, {time.Hour, false}, {-time.Minute, true}} {
		before := p.certificate.Load()
		pkitest.SaveWeb(t, filepath.Join(p.dir, deploy.EdgeCertificateFile), time.Now().Add(step.from), 2*time.Hour)
		err := p.readCertificate()
		if taken := p.certificate.Load() != before; taken != step.taken || taken != (err == nil) {
			t.Errorf("step %d: taken is %v, with the error %v", i, taken, err)
		}
	}
}
