package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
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
// It refuses a certificate that its peers would refuse, unless that is a sequencer's and Postdated.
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
// may have been reset by the same power cut. So it takes the time to be no earlier than its own certificate.
// A server may not, since it also checks phones' tokens by its clock.
func (c *Credentials) now() time.Time {
	now, issued := time.Now(), c.Certificate.Leaf.NotBefore.Add(backdating)
	if c.Identity.Role == layout.Sequencer && now.Before(issued) {
		return issued
	}
	return now
}

// Postdated reports whether this machine's clock is before the life of the certificate.
func (c *Credentials) Postdated() bool { return time.Now().Before(c.Certificate.Leaf.NotBefore) }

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

func (c *Credentials) mutual() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Time:                        c.now,
		Certificates:                []tls.Certificate{c.Certificate},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// Roots returns the authorities that the holder trusts.
func (c *Credentials) Roots() *x509.CertPool { return c.roots }
