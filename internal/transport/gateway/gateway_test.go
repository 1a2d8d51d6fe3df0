package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
)

// rig is a gateway on loopback, and a phone's means of reaching it.
type rig struct {
	testing.TB
	*Gateway
	address     string
	credentials *pki.Credentials
	minter      *token.Minter
	transport   api.Transport
	calls       atomic.Int64
	unready     atomic.Bool
	leased      atomic.Bool
	loading     atomic.Bool
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t testing.TB, memory int64, backend Backend) *rig {
	return newRigOf(t, patient{}, 1, memory, backend)
}

func newRigOf(t testing.TB, h host.Host, cores int, memory int64, backend Backend, edits ...func(*Config)) *rig {
	authority := must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{1}))))
	pair := must(authority.Issue(layout.Identity{Name: "replica", Role: layout.Replica}, "127.0.0.1"))
	policy := token.Policy{Audience: "keyferry", Rate: 1e9}
	r := &rig{TB: t, credentials: must(pki.ParseCredentials(pair, authority.Certificate())), minter: token.NewMinter([32]byte{1}, policy)}
	policy.Keys.Keys = []token.Key{r.minter.Key()}
	verifier := must(token.NewVerifier(policy))
	config := Config{
		Ops: api.Ops, Memory: memory / 2, Scheduler: admission.New(h, cores, memory/2),
		Ready:       func() bool { return !r.unready.Load() },
		Loading:     r.loading.Load,
		Leased:      r.leased.Load,
		Verifier:    func() *token.Verifier { return verifier },
		Certificate: func() *tls.Certificate { return &r.credentials.Certificate },
		Mount: AtRoot(func(ctx context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
			r.calls.Add(1)
			return backend(ctx, q, pass, out)
		}),
	}
	for _, edit := range edits {
		edit(&config)
	}
	r.Gateway = New(config)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go r.Serve(t.Context(), listener)
	r.address = listener.Addr().String()
	transport := api.NewHTTPTransport(api.HTTPOptions{Roots: r.credentials.Roots(), Timeout: time.Minute})
	r.transport = transport
	t.Cleanup(transport.Close)
	return r
}

func (r *rig) send(q api.Request) (*api.Reply, error) {
	q.Token = cmp.Or(q.Token, r.minter.Lookup(time.Hour, 0))
	return r.transport.RoundTrip(r.Context(), "https://"+r.address, &q)
}

func (r *rig) dial() *tls.Conn {
	conn := must(tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.credentials.Roots()}))
	r.Cleanup(func() { conn.Close() })
	return conn
}

func mirror(_ context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
	if string(q.Body) == "moved" {
		return api.Reply{}, api.Errorf(api.Moved, "gone")
	}
	if string(q.Body) == "options" {
		out = fmt.Appendf(out, "%q %v ", q.Nonce, q.ThenSearch)
	}
	out = fmt.Appendf(out, "%s %d %q ", q.Op, q.MinSize, cmp.Or(pass, &token.Pass{Label: []byte("anyone")}).Label)
	return api.Reply{Body: append(out, q.Body...), Absent: len(q.Body) == 0, Sealed: q.Closing}, nil
}

func TestRequestsAndRepliesTravelWhole(t *testing.T) {
	r, big := newRig(t, 1<<30, mirror), strings.Repeat("x", api.MaxRequest)
	for _, compact := range []bool{false, true} {
		r.transport = api.NewHTTPTransport(api.HTTPOptions{Roots: r.credentials.Roots(), Plain: !compact, Timeout: time.Minute})
		for _, test := range []struct {
			request api.Request
			want    string
		}{
			{api.Request{Op: api.OpSearch, Body: []byte("q"), MinSize: 47_300_000, Closing: true}, `search 47300000 "" q`},
			{api.Request{Op: api.OpUpdate, Body: []byte(big), Token: r.minter.Owner([]byte("\xff\x00"), time.Hour)}, `update 0 "\xff\x00" ` + big},
			{api.Request{Op: api.OpHead, Token: "ignored"}, `head 0 "anyone" `},
		} {
			got := must(r.send(test.request))
			if string(got.Body) != test.want || got.Sealed != test.request.Closing || got.Absent != (test.request.Body == nil) {
				t.Errorf("%s: got %.60q, absent %v, sealed %v", test.request.Op, got.Body, got.Absent, got.Sealed)
			}
		}
	}
	if _, err := r.send(api.Request{Op: api.OpUpdate, Body: []byte("moved")}); !api.Is(err, api.Moved) {
		t.Errorf("a refusal arrived as %v", err)
	}
}

// Each bad request is followed by a good one, which must be answered unless the connection was closed.
func TestBadRequestsNeverReachTheBackend(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	bearer := func(token string) string { return "Authorization: Bearer " + token + "\r\n" }
	good, stranger := bearer(r.minter.Lookup(time.Hour, 0)), token.NewMinter([32]byte{2}, token.Policy{Audience: "keyferry"})
	request := func(line, headers string, length int) string {
		return fmt.Sprintf("%s HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", line, headers, length, strings.Repeat("x", length))
	}
	chunked := fmt.Sprintf("POST /v1/search HTTP/1.1\r\nHost: x\r\n%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", good, 2<<20, strings.Repeat("x", 2<<20))
	for name, test := range map[string]struct {
		text string
		want api.Code
	}{
		"no token":        {request("POST /v1/search", "", 100_000), api.Unauthenticated},
		"expired token":   {request("POST /v1/search", bearer(r.minter.Lookup(-time.Hour, 0)), 1), api.Unauthenticated},
		"foreign token":   {request("POST /v1/update", bearer(stranger.Lookup(time.Hour, 0)), 1), api.Unauthenticated},
		"oversized":       {request("POST /v1/update", good, api.MaxRequest+1), api.TooLarge},
		"oversized head":  {request("POST /v1/head", "", 2000), api.TooLarge},
		"oversized parts": {chunked, api.TooLarge},
		"long headers":    {request("POST /v1/search", bearer(strings.Repeat("x", maxHeader)), 0), api.TooLarge},
		"unknown path":    {request("POST /v2/search", good, 1), api.NotFound},
		"wrong method":    {request("GET /v1/search", good, 0), api.Invalid},
		"wrong size":      {request("POST /v1/search", good+api.HeaderMinSize+": -1\r\n", 1), api.Invalid},
		"wrong batch":     {request("POST /v1/batch", good, 10), api.Invalid},
		"not HTTP":        {"hello\r\n\r\n", api.Invalid},
	} {
		conn, before := r.dial(), r.calls.Load()
		go io.WriteString(conn, test.text)
		in := bufio.NewReader(conn)
		response := must(http.ReadResponse(in, nil)) //nolint:bodyclose // the connection is closed instead
		got := api.ParseRefusal(response.StatusCode, must(io.ReadAll(response.Body)))
		if got.Code != test.want || response.StatusCode != test.want.Status() || r.calls.Load() != before {
			t.Errorf("%s: got %d %v after %d calls", name, response.StatusCode, got, r.calls.Load()-before)
		}
		if !response.Close {
			io.WriteString(conn, request("POST /v1/search", good, 1))
			if next := must(http.ReadResponse(in, nil)); next.StatusCode != http.StatusOK { //nolint:bodyclose // likewise
				t.Errorf("%s: the next request got %s", name, next.Status)
			}
		}
	}
}

// head asks for a head with some request target.
func (r *rig) head(target string) (status int, closed bool) {
	conn := r.dial()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n", target)
	response := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // the connection is closed instead
	return response.StatusCode, response.Close
}

func TestATargetMayBeAWholeURL(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	for target, want := range map[string]int{"https://x/v1/head": 200, "HTTPS://x:8443/v1/head": 200, "https://x/v1/tail": 404, "https://x": 404, "*": 400} {
		if status, _ := r.head(target); status != want {
			t.Errorf("%s got %d", target, status)
		}
	}
}

func TestAServerThatIsNotReadyClosesAConnectionThatItRefuses(t *testing.T) {
	r := newRig(t, 1<<30, func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
		return api.Reply{}, api.Errorf(api.Unavailable, "no lease")
	})
	for _, unready := range []bool{false, true} {
		r.unready.Store(unready)
		if status, closed := r.head("/v1/head"); status != http.StatusServiceUnavailable || closed != unready {
			t.Errorf("with unready %v, the status is %d and closed is %v", unready, status, closed)
		}
	}
	pipe := r.dialPipe(greeting, frame(request, 1, r.searchPayload("q")))
	pipe.SetDeadline(time.Now().Add(time.Minute))
	got, _ := next(pipe)
	if _, err := next(pipe); !strings.Contains(got, "no lease") || !errors.Is(err, io.EOF) {
		t.Errorf("a pipeline got %q, and then %v", got, err)
	}
}

func TestOneLabelsRefusalEndsNoPipelineWhileALeaseRuns(t *testing.T) {
	r := newRig(t, 1<<30, func(_ context.Context, q *api.Request, _ *token.Pass, _ []byte) (api.Reply, error) {
		if string(q.Body) == "at the fence" {
			return api.Reply{}, api.Errorf(api.Unavailable, "no voter answered")
		}
		return api.Reply{Body: []byte("its value")}, nil
	})
	r.unready.Store(true)
	r.leased.Store(true)
	pipe := r.dialPipe(greeting, frame(request, 1, r.searchPayload("at the fence")))
	pipe.SetDeadline(time.Now().Add(time.Minute))
	refused, _ := next(pipe)
	pipe.Write(frame(request, 2, r.searchPayload("leased")))
	if got, err := next(pipe); !strings.Contains(refused, "no voter answered") || !strings.Contains(got, "its value") {
		t.Errorf("a pipeline got %q, and then %q, %v", refused, got, err)
	}
}

func TestALoadingServerShakesFewHands(t *testing.T) {
	const callers = 4 * earlyBurst
	r := newRig(t, 1<<30, mirror)
	shaken := func() (count int) {
		for range callers {
			if conn, err := tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.credentials.Roots()}); err == nil {
				conn.Close()
				count++
			}
		}
		return count
	}
	r.loading.Store(true)
	began := time.Now()
	if got := shaken(); got < earlyBurst || got > earlyBurst+earlyRate*int(time.Since(began).Seconds()+2) {
		t.Errorf("while loading it shook %d hands in %v", got, time.Since(began))
	}
	r.loading.Store(false)
	if got := shaken(); got != callers {
		t.Errorf("once loaded it shook %d hands of %d", got, callers)
	}
}

func TestABatchCountsEachItemAgainstTheRate(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	items := make([]api.Request, api.MaxBatch)
	for i := range items {
		items[i].Op = api.OpSearch
	}
	batch := api.Request{Op: api.OpBatch, Body: api.EncodeBatch(items), Token: r.minter.Lookup(time.Hour, 0.001)}
	for range 4 {
		must(r.send(batch))
	}
	if _, err := r.send(batch); !api.Is(err, api.RateLimited) || api.AsError(err).RetryAfter <= 0 {
		t.Errorf("the fifth full batch got %v", err)
	}
	must(r.send(api.Request{Op: api.OpSearch})) // another token is unaffected
}

// heldRig has a backend that holds the requests with a body until release is called.
func heldRig(t *testing.T, memory int64) (r *rig, hold func(bytes int) <-chan error, release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	r = newRig(t, memory, func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		if len(q.Body) > 0 {
			held <- struct{}{}
			<-released
		}
		return api.Reply{Body: out}, nil
	})
	return r, func(bytes int) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := r.send(api.Request{Op: api.OpUpdate, Body: make([]byte, bytes)})
			result <- err
		}()
		<-held
		return result
	}, func() { close(released) }
}

// occupy takes some of the memory for requests, until the ticket is closed.
func (r *rig) occupy(class admission.Class, bytes int64) *admission.Ticket {
	ticket := r.scheduler.Open(class, nil)
	ticket.Force(int(bytes))
	return ticket
}

func TestClosingIsShedFirstAndMemoryComesBack(t *testing.T) {
	r, hold, release := heldRig(t, 4<<20)
	update, bulk := hold(1<<10), r.occupy(admission.Monitor, r.scheduler.Memory()/2)
	if _, err := r.send(api.Request{Op: api.OpSearch, Closing: true}); !api.Is(err, api.Overloaded) || api.AsError(err).RetryAfter == 0 {
		t.Errorf("half full, closing got %v", err)
	}
	must(r.send(api.Request{Op: api.OpSearch}))
	rest := r.occupy(admission.Lookup, r.scheduler.Memory()/2)
	if _, err := r.send(api.Request{Op: api.OpSearch}); !api.Is(err, api.Overloaded) {
		t.Errorf("full, a search got %v", err)
	}
	release()
	must(0, <-update) // it has been saved, so its reply is sent
	bulk.Close()
	rest.Close()
	r.awaitRest()
}

func TestDrainAnswersRequestsInProgress(t *testing.T) {
	r, hold, release := heldRig(t, 1<<30)
	pending, drained := hold(1), make(chan error)
	go func() { drained <- r.Drain(t.Context()) }()
	for err := error(nil); err == nil; {
		_, err = r.send(api.Request{Op: api.OpSearch})
	}
	release()
	if err := cmp.Or(<-pending, <-drained); err != nil {
		t.Error(err)
	}
}

// BenchmarkLookup compares the gateway with a bare net/http handler, for a reply of 10 kB.
// Both figures include a client that only writes and reads the bytes.
func BenchmarkLookup(b *testing.B) {
	proof := bytes.Repeat([]byte("proof"), 2000)
	r := newRig(b, 1<<30, func(_ context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: append(out, proof...)}, nil
	})
	request := []byte("POST /v1/search HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + r.minter.Lookup(time.Hour, 0) + "\r\nContent-Length: 5\r\n\r\nalice")
	run := func(b *testing.B) {
		conn := r.dial()
		in := bufio.NewReaderSize(conn, 64<<10)
		b.ReportAllocs()
		for b.Loop() {
			must(conn.Write(request))
			for len(must(in.ReadSlice('\n'))) > len("\r\n") {
			}
			must(in.Discard(len(proof)))
		}
	}
	b.Run("gateway", run)

	bare := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{r.credentials.Certificate}}))
	defer bare.Close()
	go http.Serve(bare, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10000")
		w.Write(proof)
	}))
	r.address = bare.Addr().String()
	b.Run("net-http", run)
}

func TestNonceReachesTheBackend(t *testing.T) {
	r := newRig(t, 1<<20, func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: append(out, q.Nonce...)}, nil
	})
	for _, nonce := range []string{"once", ""} {
		if got := must(r.send(api.Request{Op: api.OpUpdate, Nonce: nonce})); string(got.Body) != nonce {
			t.Errorf("%q arrived as %q", nonce, got.Body)
		}
	}
}

func TestAnUpdateCanAskForASearch(t *testing.T) {
	r := newRig(t, 1<<20, func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: fmt.Append(out, q.ThenSearch)}, nil
	})
	for _, asks := range []bool{true, false} {
		if got := must(r.send(api.Request{Op: api.OpUpdate, ThenSearch: asks})); string(got.Body) != fmt.Sprint(asks) {
			t.Errorf("%v arrived as %s", asks, got.Body)
		}
	}
}

func TestOnlyAnOldAndBusyConnectionIsRenewed(t *testing.T) {
	if !dueForRenewal(640, time.Minute) || dueForRenewal(640, time.Second) || dueForRenewal(20, time.Hour) {
		t.Error("the wrong connections are renewed")
	}
}

func TestAYoungConnectionOutlastsItsSixtyFourthRequest(t *testing.T) {
	conn := newRig(t, 1<<30, mirror).dial()
	replies := bufio.NewReader(conn)
	for n := 1; n <= 130; n++ {
		must(fmt.Fprintf(conn, "POST %s%s HTTP/1.1\r\nHost: log\r\nContent-Length: 0\r\n\r\n", api.PathPrefix, api.OpHead))
		reply := must(http.ReadResponse(replies, nil)) //nolint:bodyclose // the next line closes it
		if reply.Body.Close(); reply.Close {
			t.Fatalf("the connection was closed at request %d", n)
		}
	}
}
