package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

// Credentials are one holder's certificate and key, and the authorities that it trusts.
// They never change: a rotation replaces them, and tells the connections that they opened. See Supersede.
type Credentials struct {
	Identity    layout.Identity
	Certificate tls.Certificate
	roots       *x509.CertPool

	successor  atomic.Pointer[Credentials]
	superseded chan struct{} // closed once successor is set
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
	c := &Credentials{Identity: identity, Certificate: certificate, roots: roots, superseded: make(chan struct{})}
	options := x509.VerifyOptions{Roots: roots}
	if c.doubtsClock() {
		options.CurrentTime = issued(certificate.Leaf)
	}
	if _, err := certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("the certificate of %s: %w", certificate.Leaf.Subject.CommonName, err)
	}
	return c, err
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
	if c.doubtsClock() {
		config.InsecureSkipVerify, config.VerifyConnection = true, c.verifyWithoutClock(config.ServerName, x509.ExtKeyUsageServerAuth)
	}
	return config
}

// Accepting returns the configuration for connections from other nodes and operators.
func (c *Credentials) Accepting() *tls.Config {
	config := c.mutual()
	config.ClientCAs, config.ClientAuth = c.roots, tls.RequireAndVerifyClientCert
	if c.doubtsClock() {
		config.ClientAuth, config.VerifyConnection = tls.RequireAnyClientCert, c.verifyWithoutClock("", x509.ExtKeyUsageClientAuth)
	}
	return config
}

// Dialled returns the name of the node for which Dialling chose a TLS server name.
func Dialled(tlsName string) string { return strings.TrimSuffix(tlsName, serverName("")) }

func (c *Credentials) mutual() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.Certificate},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// Roots returns the authorities that the holder trusts.
func (c *Credentials) Roots() *x509.CertPool { return c.roots }
