// Package pkitest makes certificates for tests.
package pkitest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/platform/durable"
)

// SaveWeb writes a self-signed certificate with the given dates, and its key, to one file.
func SaveWeb(t testing.TB, path string, from time.Time, life time.Duration) {
	public, private, err := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotBefore: from, NotAfter: from.Add(life)}
	certificate, certifying := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, encoding := x509.MarshalPKCS8PrivateKey(private)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	if err := errors.Join(err, certifying, encoding, durable.Save(path, text)); err != nil {
		t.Fatal(err)
	}
}
