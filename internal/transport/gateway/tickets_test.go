package gateway

import (
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

// resumes reports whether a request on a new connection resumed a session.
func (r *rig) resumes() (resumed bool) {
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { resumed = c.Conn.(*tls.Conn).ConnectionState().DidResume }}
	r.transport.(*api.HTTPTransport).Close()
	must(r.transport.RoundTrip(httptrace.WithClientTrace(r.Context(), trace), "https://"+r.address, &api.Request{Op: api.OpHead}))
	return resumed
}

// replace puts another server at the same address.
func (r *rig) replace(secret byte) {
	if err := r.Drain(r.Context()); err != nil {
		r.Fatal(err)
	}
	config := r.config
	config.TicketSecret = func() [32]byte { return [32]byte{secret} }
	r.Gateway = New(config)
	go r.Serve(r.Context(), must(net.Listen("tcp", r.address)))
}

func TestAPhoneResumesWithAnyServerThatHasTheSecret(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	if r.resumes() || !r.resumes() {
		t.Fatal("with no secret, the second connection to a server should resume")
	}
	for i, step := range []struct {
		secret byte
		want   bool
	}{{1, false}, {1, true}, {2, false}, {2, true}} {
		r.replace(step.secret)
		if got := r.resumes(); got != step.want {
			t.Errorf("with server %d, resuming was %v", i, got)
		}
	}
}

func TestATicketOpensForAWeek(t *testing.T) {
	const day = 24 * time.Hour
	on := func(offset time.Duration) *tls.Config {
		keys := ticketKeys{config: new(tls.Config), secret: func() [32]byte { return [32]byte{1} }}
		keys.refresh(time.Unix(1_800_000_000, 0).Add(offset))
		return keys.config
	}
	r, sessions := newRig(t, 1<<30, mirror), tls.NewLRUClientSessionCache(1)
	conn := must(tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.credentials.Roots(), ClientSessionCache: sessions}))
	defer conn.Close()
	must(conn.Write([]byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n")))
	must(conn.Read(make([]byte, 1)))
	session, _ := sessions.Get("127.0.0.1")
	_, state, _ := session.ResumptionState()
	ticket := must(on(0).EncryptTicket(tls.ConnectionState{}, state))
	for offset, want := range map[time.Duration]bool{-day: true, 0: true, 7 * day: true, 8 * day: false} {
		if opened := must(on(offset).DecryptTicket(ticket, tls.ConnectionState{})) != nil; opened != want {
			t.Errorf("after %v, opening was %v", offset, opened)
		}
	}
}
