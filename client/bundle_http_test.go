package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// certified returns a new authority, and a certificate that it has issued for the loopback address.
func certified() (authority []byte, issued tls.Certificate) {
	rootKey, leafKey := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte(strings.Repeat("l", 32)))
	expiry := time.Now().Add(24 * time.Hour)
	root := &x509.Certificate{NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	root.Subject.CommonName = "an authority"
	leaf := &x509.Certificate{NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	authority = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, root, root, rootKey.Public(), rootKey))})
	return authority, tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, leaf, root, leafKey.Public(), rootKey))}, PrivateKey: leafKey}
}

func TestADroppedAuthoritysServerGetsNoFurtherRequest(t *testing.T) {
	for name, keepsAlive := range map[string]bool{"on an open connection": true, "in a resumed session": false, "by the app's transport": true} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int64
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				requests.Add(1)
				w.Header().Set("Content-Type", api.ContentType)
			}))
			authority, leaked := certified()
			server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{leaked}}, log.New(io.Discard, "", 0)
			server.Config.SetKeepAlivesEnabled(keepsAlive)
			server.StartTLS()
			defer server.Close()
			b := must(ParseBundle(must(json.Marshal(map[string]any{
				"format": "keyferry public 1", "archive": server.URL, "authorities": string(authority),
				"logs": []map[string]any{{"configuration": kttest.New(kt.P256, 0, time.Hour).Config.Encode()}},
			}))))
			o := b.Options
			if name == "by the app's transport" {
				o.Transport = api.NewHTTPTransport(api.HTTPOptions{Roots: b.Roots})
			}
			request := &api.Request{Op: api.OpBatch, Token: "a token"}
			must(o.Transport.RoundTrip(t.Context(), server.URL, request))

			o.heedAuthorities()(&addresses.List{Revision: 1, Authorities: [][]byte{[]byte("the next authority")}}, 0)
			if _, err := o.Transport.RoundTrip(t.Context(), server.URL, request); err == nil || requests.Load() != 1 {
				t.Errorf("the server has had %d requests, and the last ended in %v", requests.Load(), err)
			}
		})
	}
}

type countingForgetter struct {
	api.Transport
	forgets int
}

func (f *countingForgetter) Forget() { f.forgets++ }

func TestClientsThatShareATransportEndItsConnectionsOnceForEachChange(t *testing.T) {
	authority, _ := certified()
	b := must(ParseBundle(must(json.Marshal(map[string]any{
		"format": "keyferry public 1", "archive": "file:///archive", "authorities": string(authority),
		"logs": []map[string]any{{"configuration": kttest.New(kt.P256, 0, time.Hour).Config.Encode()}},
	}))))
	shared, other := new(countingForgetter), new(countingForgetter)
	var clients []func(*addresses.List, uint64)
	for _, transport := range []api.Transport{shared, shared, shared, other} {
		o := b.Options
		o.Transport = transport
		clients = append(clients, o.heedAuthorities())
	}
	for revision := range uint64(2) {
		for _, heed := range clients {
			heed(&addresses.List{Revision: revision + 1, Authorities: [][]byte{{byte(revision)}}}, 0)
		}
	}
	if shared.forgets != 2 || other.forgets != 2 {
		t.Errorf("two changes ended the transports' connections %d and %d times", shared.forgets, other.forgets)
	}
}

// answerWithLoopback answers one question of DNS over a stream.
func answerWithLoopback(conn net.Conn) {
	defer conn.Close()
	query := make([]byte, 512)
	if _, err := conn.Read(query); err != nil {
		return
	}
	const length, header, typeA = 2, 12, 1
	reply := query[length:][:header+bytes.IndexByte(query[length+header:], 0)+5]
	copy(reply[2:], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
	if reply[len(reply)-3] == typeA {
		reply[7] = 1
		reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	_, _ = conn.Write(append([]byte{0, byte(len(reply))}, reply...))
}

// Package dial gets past a failing name server and a dark address alike. The first needs no firewall to show.
func TestTheArchiveIsReachedWhileItsNameServerFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "close") }))
	defer server.Close()
	var down atomic.Bool
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		if down.Load() {
			return nil, errors.New("the name server is down")
		}
		near, far := net.Pipe()
		go answerWithLoopback(far)
		return near, nil
	}}
	fetch := must(archiveAt(strings.Replace(server.URL, "127.0.0.1", "archive.test", 1), nil))
	must(fetch(t.Context(), "notice"))
	down.Store(true)
	if _, err := fetch(t.Context(), "notice"); err != nil {
		t.Error(err)
	}
}
