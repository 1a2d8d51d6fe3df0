// Package pki issues the certificates that name nodes and operators, and turns them into
// TLS configurations.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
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

// NewAuthority returns an authority's certificate and private key, as PEM.
// Authorities made from one seed accept each other's signatures.
func NewAuthority(seed [32]byte) ([]byte, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil { // one seed in 2^32 is not a scalar
		return NewAuthority(sha256.Sum256(seed[:]))
	}
	public, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: fmt.Sprintf("Keyferry authority %x", public[1:5])},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	return certify(template, key, authorityLife, &tls.Certificate{Leaf: template, PrivateKey: key})
}

// ParseAuthority reads what NewAuthority returned.
func ParseAuthority(pair []byte) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair, pair)
	return &Authority{parsed}, err
}

// Certificate returns the authority's public certificate, as PEM.
func (a *Authority) Certificate() []byte { return encodeCertificates(a.pair.Leaf.Raw) }

// Endorse returns next, a result of NewAuthority, with this authority's signature on it and the
// endorsements that this one holds. Each certificate that next issues carries them, so a phone that
// trusts any earlier authority accepts it. They give the earlier ones no power where they are not trusted.
func (a *Authority) Endorse(next []byte) ([]byte, error) {
	successor, err := ParseAuthority(next)
	if err != nil {
		return nil, err
	}
	leaf := successor.pair.Leaf
	endorsement, err := x509.CreateCertificate(rand.Reader, leaf, a.pair.Leaf, leaf.PublicKey, a.pair.PrivateKey)
	return slices.Concat(next, encodeCertificates(endorsement), a.endorsements()), err
}

func (a *Authority) endorsements() []byte { return encodeCertificates(a.pair.Certificate[1:]...) }

func encodeCertificates(certificates ...[]byte) (out []byte) {
	for _, certificate := range certificates {
		out = append(out, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return out
}

// Issue returns a new certificate and private key for id, as PEM.
// Phones can also verify it under each of the public names or IP addresses.
func (a *Authority) Issue(id layout.Identity, publicHosts ...string) ([]byte, error) {
	claims := url.Values{"role": {string(id.Role)}, "log": {id.Log}}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name},
		URIs:        []*url.URL{{Scheme: identityScheme, Host: id.Name, RawQuery: claims.Encode()}},
		DNSNames:    []string{serverName(id.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, host := range publicHosts {
		ip := net.ParseIP(host)
		if ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	pair, err := certify(template, key, leafLife, &a.pair)
	return append(pair, a.endorsements()...), err
}

// Issued reports whether pair is a valid result of Issue with these arguments.
func (a *Authority) Issued(pair []byte, id layout.Identity, publicHosts ...string) bool {
	held, err := ParseCredentials(pair, a.Certificate())
	uncovered := func(host string) bool { return held.Certificate.Leaf.VerifyHostname(host) != nil }
	return err == nil && !held.Untimely() && held.Identity == id && !slices.ContainsFunc(publicHosts, uncovered)
}

// serverName is the name under which one node verifies another, whatever its address.
func serverName(node string) string { return node + ".keyferry.invalid" }

func certify(template *x509.Certificate, key *ecdsa.PrivateKey, life time.Duration, signer *tls.Certificate) ([]byte, error) {
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(life)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return append(encodeCertificates(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), err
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
