package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

// Credentials are one holder's certificate and key, and the authorities that it trusts.
// They never change: a rotation replaces them, and takes effect on new connections.
type Credentials struct {
	Identity    layout.Identity
	Certificate tls.Certificate
	roots       *x509.CertPool
}

// ParseCredentials reads what Authority.Issue and Authority.Certificate returned.
// It refuses a certificate that its peers would refuse, unless that is a sequencer's and is only Untimely.
func ParseCredentials(pair, authorities []byte) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(pair, pair)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorities) {
		return nil, errors.New("no authority's certificate was found")
	}
	identity, err := Identify(certificate.Leaf)
	c := &Credentials{identity, certificate, roots}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: c.now()}); err != nil {
		return nil, fmt.Errorf("the certificate of %s: %w", certificate.Leaf.Subject.CommonName, err)
	}
	return c, err
}

// now is the time by which certificates are checked. A sequencer's peers cannot start without it, and its clock
// may have been set wrong by the same power cut. So it takes the time to be within its own certificate's life.
// A server may not, since it also checks phones' tokens by its clock.
func (c *Credentials) now() time.Time {
	now, issued := time.Now(), c.Certificate.Leaf.NotBefore.Add(backdating)
	switch {
	case c.Identity.Role != layout.Sequencer:
	case now.Before(issued):
		return issued
	case c.expired(): // the middle of that life is also in those of peers that were added somewhat earlier or later
		return issued.Add(c.Certificate.Leaf.NotAfter.Sub(issued) / 2)
	}
	return now
}

// checkPeer lets a holder whose certificate seems to have expired meet only the sequencers of its log.
// Its clock may be right, and then no other expired certificate must regain its rights.
func (c *Credentials) checkPeer(state tls.ConnectionState) error {
	if !c.expired() {
		return nil
	}
	if peer, err := Identify(state.PeerCertificates[0]); err != nil || peer.Role != layout.Sequencer || peer.Log != c.Identity.Log {
		return fmt.Errorf("the certificate of %s has expired, by this machine's clock", c.Identity.Name)
	}
	return nil
}

func (c *Credentials) expired() bool { return time.Now().After(c.Certificate.Leaf.NotAfter) }

// Untimely reports whether this machine's clock is outside the life of the certificate.
func (c *Credentials) Untimely() bool {
	return time.Now().Before(c.Certificate.Leaf.NotBefore) || c.expired()
}

// Dialling returns the configuration for a connection to the named node, and no other.
func (c *Credentials) Dialling(node string) *tls.Config {
	config := c.mutual()
	config.RootCAs, config.ServerName = c.roots, serverName(node)
	return config
}

// Accepting returns the configuration for connections from other nodes and operators.
func (c *Credentials) Accepting() *tls.Config {
	config := c.mutual()
	config.ClientCAs, config.ClientAuth = c.roots, tls.RequireAndVerifyClientCert
	return config
}

// Dialled returns the name of the node for which Dialling chose a TLS server name.
func Dialled(tlsName string) string { return strings.TrimSuffix(tlsName, serverName("")) }

func (c *Credentials) mutual() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Time:                        c.now,
		VerifyConnection:            c.checkPeer,
		Certificates:                []tls.Certificate{c.Certificate},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// Roots returns the authorities that the holder trusts.
func (c *Credentials) Roots() *x509.CertPool { return c.roots }
