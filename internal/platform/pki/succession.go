package pki

import (
	"bytes"
	"crypto/x509"
)

// A handshake checks a peer once, and a connection may last for months. So credentials name those that replace them,
// and each connection checks its peer again by the authorities of the latest.

// Supersede names the credentials that the holder uses from now on. Only the first call counts.
func (c *Credentials) Supersede(next *Credentials) {
	if c.successor.CompareAndSwap(nil, next) {
		close(c.superseded)
	}
}

// Superseded returns a channel that Supersede closes.
func (c *Credentials) Superseded() <-chan struct{} { return c.superseded }

// Latest returns the credentials that have replaced these, or else these.
func (c *Credentials) Latest() *Credentials {
	for next := c.successor.Load(); next != nil; next = c.successor.Load() {
		c = next
	}
	return c
}

// HasDropped reports whether the holder has stopped trusting the authority of a chain that these credentials accepted.
// It checks as of the certificate's issue, so the machine's clock has no say.
func (c *Credentials) HasDropped(chain []*x509.Certificate) bool {
	latest := c.Latest()
	if latest.roots == c.roots || latest.roots.Equal(c.roots) {
		return false
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		Roots: latest.roots, Intermediates: endorsementsIn(chain), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, CurrentTime: issued(chain[0]),
	})
	return err != nil
}

// HasSwitched reports whether the holder's latest certificate is from another authority than this one.
func (c *Credentials) HasSwitched() bool {
	return !bytes.Equal(c.Latest().Certificate.Leaf.AuthorityKeyId, c.Certificate.Leaf.AuthorityKeyId)
}
