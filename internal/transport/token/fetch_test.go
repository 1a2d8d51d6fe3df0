package token

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

// answerWithLoopback answers one question as a name server does over TCP, where each message follows its length.
func answerWithLoopback(conn net.Conn) {
	defer conn.Close()
	const header, typeAndClass, typeA = 12, 4, 1
	asked := make([]byte, 512)
	if _, err := conn.Read(asked); err != nil {
		return
	}
	asked = asked[2:]
	nameEnd := header + bytes.IndexByte(asked[header:], 0) + 1
	answer := asked[:nameEnd+typeAndClass]
	copy(answer[2:], "\x84\x00\x00\x01\x00\x00\x00\x00\x00\x00") // an authoritative answer, with the question and no record
	if binary.BigEndian.Uint16(asked[nameEnd:]) == typeA {
		answer[7] = 1
		answer = append(answer, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04\x7f\x00\x00\x01"...) // that name has the address 127.0.0.1
	}
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

func TestKeysAreFetchedWhileTheNameServerIsDown(t *testing.T) {
	provider, roots := httptest.NewTLSServer(page(`{"keys": []}`)), x509.NewCertPool()
	defer provider.Close()
	roots.AddCert(provider.Certificate())
	url := strings.Replace(provider.URL, "127.0.0.1", provider.Certificate().DNSNames[0], 1)
	if must(http.ProxyFromEnvironment(httptest.NewRequest(http.MethodGet, url, nil))) != nil {
		t.Skip("a proxy would resolve the name")
	}
	var down atomic.Bool
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		if down.Load() {
			return nil, errors.New("the name server is down")
		}
		near, far := net.Pipe()
		go answerWithLoopback(far)
		return near, nil
	}
	defer func() { net.DefaultResolver.PreferGo, net.DefaultResolver.Dial = false, nil }()
	for _, isDown := range []bool{false, true} {
		down.Store(isDown)
		if _, err := fetch(t.Context(), url, roots); err != nil {
			t.Errorf("with the name server down: %t, the fetch gives %v", isDown, err)
		}
	}
}
