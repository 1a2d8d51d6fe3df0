package node

import (
	"crypto/x509"
	"strings"
	"testing"
	"time"
)

func TestEitherCertificateIsNamedOnceItHasExpired(t *testing.T) {
	now := time.Now()
	valid, expired := &x509.Certificate{NotAfter: now.Add(time.Second)}, &x509.Certificate{NotAfter: now.Add(-time.Second)}
	for i, test := range []struct {
		own, web *x509.Certificate
		want     string
	}{{valid, nil, ""}, {valid, valid, ""}, {expired, nil, "peers"}, {valid, expired, "phones"}} {
		if got := expiredAt(now, test.own, test.web); !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("case %d gave %q", i, got)
		}
	}
}
