package node

import (
	"crypto/x509"
	"time"
)

// expired names a certificate of the node that has run out by its clock, or is empty. Open connections
// go on working, so nothing else would show that no peer or phone can make a new one.
func (n *node) expired() string {
	var web *x509.Certificate
	if n.gateway != nil {
		web = n.folder.WebCertificate().Leaf
	}
	return expiredAt(time.Now(), n.folder.Credentials().Certificate.Leaf, web)
}

// expiredAt takes a nil web certificate for a node that serves no phones.
func expiredAt(now time.Time, own, web *x509.Certificate) string {
	switch {
	case now.After(own.NotAfter):
		return "the one that its peers are shown"
	case web != nil && now.After(web.NotAfter):
		return "the one that phones are shown"
	}
	return ""
}
