package load

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestEveryRequestGetsAReplyOfItsLength(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certified.TLS)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- ServeBare(ctx, listener) }()

	server := BareServer{listener.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig}
	r, err := RunBare(ctx, BareConfig{Servers: []BareServer{server, server}, Shard: Shard{Count: 1}, Rate: 500, Bytes: 70_000, Length: time.Second})
	if err != nil || r.Lookups == 0 || r.Missed > 0 || r.BytesPerLookup != 70_000 || r.LookupP99 == 0 {
		t.Errorf("%v\n%v", err, r)
	}
	stop()
	if err := <-served; err != nil {
		t.Error(err)
	}
}
