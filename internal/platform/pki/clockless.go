package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

// A sequencer's peers cannot start without it, and its clock may have been set wrong by the same power cut. So while its clock is outside
// its own certificate's life, it checks certificates without that clock. A server may not, since it also checks phones' tokens by its clock.

func (c *Credentials) doubtsClock() bool {
	return c.Identity.Role == layout.Sequencer && (time.Now().Before(issued(c.Certificate.Leaf)) || c.expired())
}

func issued(leaf *x509.Certificate) time.Time { return leaf.NotBefore.Add(backdating) }

// verifyWithoutClock replaces the check of package tls, which has one time for every peer. It checks as of the latest
// time that has surely come, at which the later of the two certificates was issued.
func (c *Credentials) verifyWithoutClock(name string, usage x509.ExtKeyUsage) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		reached := slices.MaxFunc([]time.Time{issued(leaf), issued(c.Certificate.Leaf)}, time.Time.Compare)
		options := x509.VerifyOptions{Roots: c.roots, Intermediates: endorsementsIn(state.PeerCertificates), DNSName: name, KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: reached}
		if _, err := leaf.Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return c.checkPeer(leaf)
	}
}

func endorsementsIn(chain []*x509.Certificate) *x509.CertPool {
	endorsements := x509.NewCertPool()
	for _, endorsement := range chain[1:] {
		endorsements.AddCert(endorsement)
	}
	return endorsements
}

// checkPeer lets a holder whose certificate seems to have expired meet only the sequencers of its log.
// Its clock may be right, and then no other expired certificate must regain its rights.
func (c *Credentials) checkPeer(leaf *x509.Certificate) error {
	if !c.expired() {
		return nil
	}
	if peer, err := Identify(leaf); err != nil || peer.Role != layout.Sequencer || peer.Log != c.Identity.Log {
		return fmt.Errorf("the certificate of %s has expired, by this machine's clock", c.Identity.Name)
	}
	return nil
}
