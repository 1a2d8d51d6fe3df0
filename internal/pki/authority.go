// Package pki issues the certificates that name nodes and operators, and turns them into
// TLS configurations.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"net/url"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

const (
	year          = 365 * 24 * time.Hour
	authorityLife = 20 * year
	leafLife      = 2 * year
	// backdating lets a machine whose clock is hours slow accept a new certificate.
	backdating = 48 * time.Hour

	identityScheme = "keyferry"
)

// Authority signs the certificates of one deployment.
type Authority struct{ pair tls.Certificate }

// NewAuthority returns a new authority's certificate and private key, as PEM.
func NewAuthority() ([]byte, error) {
	return issue(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Keyferry authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityLife, nil)
}

// ParseAuthority reads what NewAuthority returned.
func ParseAuthority(pair []byte) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair, pair)
	return &Authority{parsed}, err
}

// Certificate returns the authority's public certificate, as PEM.
func (a *Authority) Certificate() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.pair.Leaf.Raw})
}

// Issue returns a new certificate and private key for id, as PEM.
// Unless publicHost is empty, phones can also verify it under that name or IP address.
func (a *Authority) Issue(id layout.Identity, publicHost string) ([]byte, error) {
	claims := url.Values{"role": {string(id.Role)}, "log": {id.Log}}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name},
		URIs:        []*url.URL{{Scheme: identityScheme, Host: id.Name, RawQuery: claims.Encode()}},
		DNSNames:    []string{serverName(id.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(publicHost); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else if publicHost != "" {
		template.DNSNames = append(template.DNSNames, publicHost)
	}
	return issue(template, leafLife, &a.pair)
}

// serverName is the name under which one node verifies another, whatever its address.
func serverName(node string) string { return node + ".keyferry.invalid" }

// issue makes a key and has signer certify it. A nil signer makes it self-signed.
func issue(template *x509.Certificate, life time.Duration, signer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(life)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	pair := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	return append(pair, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), err
}

// Identify returns the identity in a certificate that has been verified.
func Identify(certificate *x509.Certificate) (layout.Identity, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == identityScheme {
			claims := uri.Query()
			return layout.Identity{Name: uri.Host, Role: layout.Role(claims.Get("role")), Log: claims.Get("log")}, nil
		}
	}
	return layout.Identity{}, errors.New("the certificate names no node or operator")
}
