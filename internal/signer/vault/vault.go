// Package vault keeps logs' keys in the transit engine of HashiCorp Vault.
package vault

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/internal/transport/peer/dial"
)

// Options say how to reach the engine.
type Options struct {
	Address   string // the server's URL
	Mount     string // the engine's path
	Namespace string // or empty
	// TokenFile is read for each call, so that Vault's agent can replace the token.
	TokenFile string
	CAFile    string // empty for the system's authorities
}

// Transit implements signer.Service.
type Transit struct {
	options Options
	base    *url.URL
	http    http.Client
	// failures counts the calls that failed. Each makes the next connection begin at another of the name's addresses.
	failures atomic.Uint32
}

const (
	maxReply       = 1 << 20
	handshakeLimit = 5 * time.Second
	// firstVersion is the only version of a signing key that is used, so a rotation in Vault does not stop the log.
	firstVersion = 1
)

// New checks the options, and calls nobody.
func New(o Options) (*Transit, error) {
	address, err := url.Parse(o.Address)
	if err != nil || address.Hostname() == "" || address.Scheme != "https" && (address.Scheme != "http" || !net.ParseIP(address.Hostname()).IsLoopback()) {
		return nil, errors.New(`the address must be an https URL such as "https://vault.example:8200", or http at a loopback IP address`)
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if o.CAFile != "" {
		certificates, err := os.ReadFile(o.CAFile)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("%s holds no certificate in PEM", o.CAFile)
		}
	}
	t := &Transit{options: o, base: address.JoinPath("v1", o.Mount)}
	connect := func(ctx context.Context, network, address string) (net.Conn, error) {
		return dial.Past(ctx, t.failures.Load(), network, address)
	}
	t.http = http.Client{
		// With HTTP/1.1, a call that is given up takes its connection with it, so the next does not share a dead one.
		Transport:     &http.Transport{DialContext: connect, TLSClientConfig: config, TLSHandshakeTimeout: handshakeLimit, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // the token goes only to the address
	}
	return t, nil
}

type fields map[string]any

// Create implements signer.Service. Vault's keys can be neither exported nor deleted unless that is asked for.
func (t *Transit) Create(ctx context.Context, name string, curve signer.Curve) ([]byte, error) {
	if err := t.call(ctx, http.MethodPost, "keys/"+signer.WrappingKey(name), fields{"type": "aes256-gcm96"}, nil); err != nil {
		return nil, err
	}
	kind := map[signer.Curve]string{signer.Ed25519: "ed25519", signer.P256: "ecdsa-p256"}[curve]
	if err := t.call(ctx, http.MethodPost, "keys/"+name, fields{"type": kind}, nil); err != nil {
		return nil, err
	}
	var key struct {
		Versions map[int]struct {
			Public string `json:"public_key"`
		} `json:"keys"`
	}
	if err := t.call(ctx, http.MethodGet, "keys/"+name, nil, &key); err != nil {
		return nil, err
	}
	if curve == signer.Ed25519 {
		return base64.StdEncoding.DecodeString(key.Versions[firstVersion].Public)
	}
	return parseP256(key.Versions[firstVersion].Public)
}

func parseP256(text string) ([]byte, error) {
	if block, _ := pem.Decode([]byte(text)); block != nil {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes) // after an error it is no key
		if key, ok := parsed.(*ecdsa.PublicKey); ok {
			return key.Bytes()
		}
	}
	return nil, errors.New("vault: the new key's public half is not an ECDSA key")
}

// Sign implements signer.Service.
func (t *Transit) Sign(ctx context.Context, name string, _ signer.Curve, message []byte) ([]byte, error) {
	var signed struct{ Signature string }
	// The form "jws" gives ECDSA's two numbers side by side, and either curve's signature in unpadded base64url.
	q := fields{"input": message, "key_version": firstVersion, "hash_algorithm": "sha2-256", "marshaling_algorithm": "jws"}
	if err := t.call(ctx, http.MethodPost, "sign/"+name, q, &signed); err != nil {
		return nil, err
	}
	return base64.RawURLEncoding.DecodeString(signed.Signature[strings.LastIndex(signed.Signature, ":")+1:])
}

// Wrap implements signer.Service.
func (t *Transit) Wrap(ctx context.Context, name string, secret []byte) ([]byte, error) {
	var wrapped struct{ Ciphertext string }
	err := t.call(ctx, http.MethodPost, "encrypt/"+signer.WrappingKey(name), fields{"plaintext": secret}, &wrapped)
	return []byte(wrapped.Ciphertext), err
}

// Unwrap implements signer.Service.
func (t *Transit) Unwrap(ctx context.Context, name string, wrapped []byte) ([]byte, error) {
	var unwrapped struct{ Plaintext []byte }
	err := t.call(ctx, http.MethodPost, "decrypt/"+signer.WrappingKey(name), fields{"ciphertext": string(wrapped)}, &unwrapped)
	return unwrapped.Plaintext, err
}

// call decodes the answer's data into data, unless that is nil.
func (t *Transit) call(ctx context.Context, method, path string, q fields, data any) error {
	request, err := t.newRequest(ctx, method, path, q)
	if err != nil {
		return err
	}
	response, err := t.http.Do(request)
	if err != nil {
		t.moveOn()
		return fmt.Errorf("vault: %w", err)
	}
	defer response.Body.Close()
	answer := struct {
		Data   any
		Errors []string
	}{Data: data}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReply))
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	if response.StatusCode/100 != 2 {
		t.moveOn()
		return fmt.Errorf("vault: %s gave %s: %.300s", path, response.Status, strings.Join(strings.Fields(strings.Join(answer.Errors, "; ")), " "))
	}
	if err != nil && data != nil {
		return fmt.Errorf("vault: the answer to %s: %w", path, err)
	}
	return nil
}

// moveOn leaves a server that has failed a call. One that is sealed, hung or on standby closes nothing, and still takes connections.
func (t *Transit) moveOn() {
	t.failures.Add(1)
	t.http.CloseIdleConnections()
}

func (t *Transit) newRequest(ctx context.Context, method, path string, q fields) (*http.Request, error) {
	token, err := os.ReadFile(t.options.TokenFile)
	if err != nil {
		return nil, err
	}
	var body []byte
	if q != nil {
		if body, err = json.Marshal(q); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, t.base.JoinPath(path).String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Vault-Token", string(bytes.TrimSpace(token)))
	request.Header.Set("X-Vault-Request", "true") // which Vault's proxy may require
	if t.options.Namespace != "" {
		request.Header.Set("X-Vault-Namespace", t.options.Namespace)
	}
	return request, nil
}
