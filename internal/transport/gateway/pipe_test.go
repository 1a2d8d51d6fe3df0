package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/pipeline"
)

// piped makes the rig's searches go over a pipeline.
func (r *rig) piped(compact bool) *rig {
	transport := pipeline.New(pipeline.Options{Roots: r.credentials.Roots(), Plain: !compact, Timeout: time.Minute})
	r.Cleanup(transport.Close)
	r.transport = transport
	return r
}

func (r *rig) search(body string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := r.send(api.Request{Op: api.OpSearch, Body: []byte(body)})
		result <- err
	}()
	return result
}

// awaitRest returns once all that was admitted has been given back.
func (r *rig) awaitRest() {
	until(func() bool { return r.scheduler.Held() == 0 && r.pipes.Unsent() == 0 })
}

// The rest of these helpers are a second client, written from api/README.md.
const hello, request, answer, refusal, heartbeat = 0, 1, 2, 3, 4

func frame(kind byte, call uint32, payload []byte) []byte {
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), call)
	return append(append(header, kind), payload...)
}

func (r *rig) searchPayload(body string) []byte {
	token := r.minter.Lookup(time.Hour, 0)
	return append(binary.BigEndian.AppendUint32(make([]byte, 1+8), uint32(len(token))), token+body...)
}

func (r *rig) namedPayload(op, nonce, body string) []byte {
	sized := func(text string) string { return string(binary.BigEndian.AppendUint32(nil, uint32(len(text)))) + text }
	return append([]byte{64}, r.searchPayload(sized(op) + sized(nonce) + body)[1:]...)
}

func (r *rig) dialPipe(frames ...[]byte) *tls.Conn { return must(r.tryPipe(frames...)) }

func (r *rig) tryPipe(frames ...[]byte) (*tls.Conn, error) {
	conn, err := tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.credentials.Roots(), NextProtos: []string{"keyferry-pipeline/1"}})
	if err != nil {
		return nil, err
	}
	r.Cleanup(func() { conn.Close() })
	conn.Write(bytes.Join(frames, nil))
	return conn, nil
}

// next returns the next frame that is no heartbeat, as text.
func next(conn io.Reader) (string, error) {
	for header := make([]byte, 9); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return "", err
		}
		payload := make([]byte, binary.BigEndian.Uint32(header))
		if _, err := io.ReadFull(conn, payload); err != nil || header[8] != heartbeat {
			return fmt.Sprintf("%d %d %s", binary.BigEndian.Uint32(header[4:]), header[8], payload), err
		}
	}
}

var greeting = frame(hello, 0, []byte("search"))

func TestAPipelineSpeaksTheDocumentedBytes(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	conn, invalid := r.dialPipe(greeting), `{"code":"invalid","message":"malformed search on a pipeline"}`
	for _, test := range []struct {
		payload []byte
		want    string
	}{
		{r.searchPayload("q"), "7 2 \x00" + `search 0 "" q`},
		{nil, "7 3 " + invalid},
		{r.searchPayload("")[:20], "7 3 " + invalid},
		{append([]byte{1}, r.searchPayload("")[1:]...), "7 3 " + invalid},
		{r.searchPayload("moved"), `7 3 {"code":"moved","message":"gone"}`},
		{r.namedPayload("update", "n", "options"), "7 2 \x00" + `"n" false update 0 "" options`},
		{r.namedPayload("paths", "", "q"), "7 3 " + string(must(json.Marshal(errPath)))},
		{r.searchPayload(""), "7 2 \x01" + `search 0 "" `},
	} {
		must(conn.Write(frame(request, 7, test.payload)))
		if got := must(next(conn)); got != test.want {
			t.Errorf("got %q, not %q", got, test.want)
		}
	}
	r.awaitRest()
}

func TestBadFramesEndAPipeline(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	search := frame(request, 1, r.searchPayload("q"))
	for name, frames := range map[string][][]byte{
		"no hello":          {search},
		"another operation": {frame(hello, 0, []byte("update")), search},
		"a call of a node":  {frame(hello, 0, []byte("paths")), search},
		"two hellos":        {greeting, greeting, search},
		"an answer":         {greeting, frame(answer, 1, nil), search},
		"a refusal":         {greeting, frame(refusal, 1, nil), search},
		"unknown kind":      {greeting, frame(9, 1, nil), search},
		"too long":          {greeting, frame(request, 1, make([]byte, api.MaxPipedRequest+1))},
		"HTTP":              {[]byte("POST /v1/search HTTP/1.1\r\n\r\n")},
	} {
		if got, err := next(r.dialPipe(frames...)); err == nil || r.calls.Load() > 0 {
			t.Errorf("%s: got %q after %d calls", name, got, r.calls.Load())
		}
	}
}

func TestAPipelineAnswersAsHTTPDoes(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	plain, stranger := r.transport, token.NewMinter([32]byte{2}, token.Policy{Audience: "keyferry"})
	good := r.minter.Owner([]byte("bea"), time.Hour)
	for _, transport := range []api.Transport{r.piped(false).transport, r.piped(true).transport} {
		for i, q := range []api.Request{
			{Op: api.OpSearch, Token: good, Body: bytes.Repeat([]byte("q"), 500), MinSize: 47_300_000},
			{Op: api.OpSearch, Token: good},
			{Op: api.OpSearch, Token: good, Body: []byte("moved")},
			{Op: api.OpSearch, Token: good, Closing: true},
			{Op: api.OpSearch, Token: good, Body: make([]byte, api.MaxPipedRequest)},
			{Op: api.OpSearch, Token: r.minter.Lookup(-time.Hour, 0)},
			{Op: api.OpSearch, Token: stranger.Lookup(time.Hour, 0)},
			{Op: api.OpSearch, Token: "nonsense"},
			{Op: api.OpUpdate, Token: good},
			{Op: api.OpUpdate, Token: good, Body: []byte("options"), Nonce: "once", ThenSearch: true},
			{Op: api.OpSearch, Token: good, Body: []byte("options"), Nonce: "once", ThenSearch: true},
			{Op: api.OpUpdate, Token: "nonsense"},
			{Op: api.OpOwnerClose, Token: good, Closing: true, MinSize: 9},
			{Op: api.OpBatch, Token: good, Body: api.EncodeBatch([]api.Request{{Op: api.OpHead}})},
			{Op: api.OpBatch, Token: good, Body: []byte("no batch")},
			{Op: api.OpHead, Token: "ignored"},
			{Op: api.OpConsistency, Body: make([]byte, 1<<10+1)},
			{Op: api.OpStatement, Token: good},
		} {
			want := fmt.Sprint(plain.RoundTrip(t.Context(), "https://"+r.address, &q))
			if got := fmt.Sprint(transport.RoundTrip(t.Context(), "https://"+r.address, &q)); got != want {
				t.Errorf("request %d got %.80s, not %.80s", i, got, want)
			}
		}
		if _, err := transport.RoundTrip(t.Context(), "https://"+r.address, &api.Request{Op: api.OpSearch}); !api.Is(err, api.Unauthenticated) {
			t.Errorf("a search with no token got %v", err)
		}
	}
	r.awaitRest()
}

func TestPipelinesAndHTTPSpendOneRate(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	items, limited := make([]api.Request, api.MaxBatch), r.minter.Lookup(time.Hour, 0.001)
	for i := range items {
		items[i].Op = api.OpSearch
	}
	for _, n := range []int{api.MaxBatch, api.MaxBatch, api.MaxBatch, api.MaxBatch - 2} {
		must(r.send(api.Request{Op: api.OpBatch, Body: api.EncodeBatch(items[:n]), Token: limited}))
	}
	r.piped(false)
	for range 2 {
		must(r.send(api.Request{Op: api.OpSearch, Token: limited}))
	}
	if _, err := r.send(api.Request{Op: api.OpSearch, Token: limited}); !api.Is(err, api.RateLimited) || api.AsError(err).RetryAfter <= 0 {
		t.Errorf("one search too many got %v", err)
	}
	must(r.send(api.Request{Op: api.OpSearch})) // another token on the same connection is unaffected
}

// stalledRig has a backend that holds the searches with a body until it is released, or their connection ends.
func stalledRig(t *testing.T, memory int64) (r *rig, held <-chan struct{}, release func()) {
	holding, released := make(chan struct{}), make(chan struct{})
	return newRig(t, memory, func(ctx context.Context, q *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		if len(q.Body) > 0 {
			select {
			case holding <- struct{}{}:
			case <-ctx.Done():
			}
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return api.Reply{Body: out}, nil
	}), holding, func() { close(released) }
}

func TestASlowSearchHoldsUpNoOther(t *testing.T) {
	r, held, release := stalledRig(t, 1<<30)
	slow := r.piped(false).search("slow")
	<-held
	must(0, <-r.search(""))
	if open := r.server.GetOpenConnectionsCount(); open != 1 {
		t.Errorf("they took %d connections", open)
	}
	release()
	must(0, <-slow)
}

func TestASearchThatWaitsHoldsUpNoOtherOfItsPacket(t *testing.T) {
	r, _, _ := stalledRig(t, 1<<30)
	slow, quick := frame(request, 1, r.searchPayload("slow")), frame(request, 2, r.searchPayload(""))
	if got := must(next(r.dialPipe(greeting, slow, slow, quick, slow[:20]))); got != "2 2 \x00" {
		t.Errorf("got %q", got)
	}
}

func TestUpdatesAndMonitoringShareTheSearchesConnection(t *testing.T) {
	r, held, release := stalledRig(t, 1<<30)
	r.piped(false)
	var slow sync.WaitGroup
	for i := range 200 {
		slow.Go(func() {
			must(r.send(api.Request{Op: []api.Op{api.OpUpdate, api.OpOwnerMonitor}[i%2], Body: []byte("slow")}))
		})
	}
	for range 200 {
		<-held
	}
	must(0, <-r.search(""))
	if open := r.server.GetOpenConnectionsCount(); open != 1 {
		t.Errorf("they took %d connections", open)
	}
	release()
	slow.Wait()
	r.awaitRest()
}

func TestStrangersShareOneTokensMemory(t *testing.T) {
	const memory, requests = 4 << 20, 200
	r, _, release := stalledRig(t, memory)
	defer release()
	head := frame(request, 1, r.namedPayload("head", "", "slow"))
	for range 4 {
		if got := must(next(r.dialPipe(greeting, bytes.Repeat(head, requests)))); !strings.Contains(got, "overloaded") {
			t.Fatalf("a stranger got %q", got)
		}
	}
	if held := r.scheduler.Held(); held > r.scheduler.Memory()*5/8 {
		t.Errorf("they hold %d bytes of %d", held, r.scheduler.Memory())
	}
	must(0, <-r.piped(false).search(""))
	must(r.send(api.Request{Op: api.OpHead})) // which an edge then asks for by itself
}

func TestAStrangerCannotUseUpAnEdgeServersHeads(t *testing.T) {
	r, _, release := stalledRig(t, 16<<20)
	defer release()
	hog := frame(request, 1, r.namedPayload("head", "", "slow"))
	if got := must(next(r.dialPipe(greeting, bytes.Repeat(hog, 1000)))); !strings.Contains(got, "overloaded") {
		t.Fatalf("a stranger got %q", got)
	}
	edge, head := r.dialPipe(greeting), frame(request, 2, r.namedPayload("head", "", ""))
	for i, asked := range [][]byte{frame(request, 2, r.searchPayload("")), head, head} {
		edge.Write(asked)
		if got := must(next(edge)); !strings.HasPrefix(got, fmt.Sprint(2, answer)) {
			t.Fatalf("request %d got %q", i, got)
		}
	}
}

func TestAPipelineTakesTheRoomOfTwoConnections(t *testing.T) {
	const places = 16
	r := newRig(t, 2*places*connectionCost, mirror)
	for range 2 * places {
		must(next(r.dialPipe(greeting, frame(request, 1, r.searchPayload("q")))))
	}
	if open := r.connections.count(); open > places/2+1 {
		t.Errorf("%d pipelines are open in the memory for %d connections", open, places)
	}
}

func TestADismissedPipelineCostsNoMoreWork(t *testing.T) {
	r := newRig(t, 1<<30, func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
		return api.Reply{}, api.Errorf(api.Unavailable, "loading")
	})
	r.unready.Store(true)
	search := frame(request, 1, r.searchPayload("q"))
	conn := r.dialPipe(greeting, search)
	want := must(next(conn))
	for got, err := want, error(nil); err == nil; got, err = next(conn) {
		if conn.Write(search); got != want || r.calls.Load() > 1 {
			t.Fatalf("got %q after %d calls", got, r.calls.Load())
		}
	}
}

func TestPipedSearchesAreAdmittedLikeOthers(t *testing.T) {
	r := newRig(t, 1<<30, mirror).piped(false)
	others := r.occupy(admission.Lookup, r.scheduler.Memory())
	if err := <-r.search("q"); !api.Is(err, api.Overloaded) || api.AsError(err).RetryAfter == 0 || r.calls.Load() > 0 {
		t.Errorf("with no room, a search got %v", err)
	}
	others.Close()
	must(0, <-r.search("q"))
	r.awaitRest()
}

func TestASearchWithoutATokenTakesNoPlace(t *testing.T) {
	r := newRig(t, 1<<30, mirror).piped(false)
	r.occupy(admission.Lookup, r.scheduler.Memory())
	if _, err := r.send(api.Request{Op: api.OpSearch, Token: "nonsense"}); !api.Is(err, api.Unauthenticated) {
		t.Errorf("it asked for a place, and got %v", err)
	}
}

// patient keeps a request in its queue however slow the machine is, where a server would shed it.
type patient struct{ host.OS }

func (p patient) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	if done != nil {
		limit = host.Forever
	}
	return p.OS.Wait(ctx, done, limit)
}

// Monotonic runs slowly, since a piped request's wait is judged by the clock and not by a timer.
func (p patient) Monotonic() time.Duration { return p.OS.Monotonic() / 1000 }

func TestRepliesFindTheirOwnSearches(t *testing.T) {
	r := newRigOf(t, patient{}, 1, 1<<30, mirror).piped(true)
	var callers sync.WaitGroup
	for caller := range 100 {
		callers.Go(func() {
			for i := range 10 {
				body := fmt.Appendf(nil, "%d/%d.", caller, i)
				if reply, err := r.send(api.Request{Op: api.OpSearch, Body: body}); err != nil || string(reply.Body) != `search 0 "" `+string(body) {
					t.Errorf("%s got %v, %v", body, reply, err)
				}
			}
		})
	}
	callers.Wait()
}

// If an answer were shorter for a hash that the connection had lately carried, its length would
// show which labels others look up.
func TestAnAnswerIsTheSameWhateverThePipelineHasCarried(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	log.Put([]byte("bea"), make([]byte, 20_000))
	log.Advance(20, time.Second)
	source, label := log.Readers([]byte("bea"))
	q := kt.SearchRequest{Label: []byte("bea")}
	proof, _, err := new(kt.Prover).Search(nil, source, q, label)
	r := newRig(t, 1<<30, func(_ context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: append(out, proof...)}, err
	})
	const mayBePacked = 16 // as an edge server of 0.2.0 says
	search := r.searchPayload(string(q.Encode()))
	search[0] = mayBePacked
	conn := r.dialPipe(greeting)
	for i := range 500 {
		must(conn.Write(frame(request, 1, search)))
		if must(next(conn)) != "1 2 \x00"+string(proof) {
			t.Fatalf("answer %d is not the plain proof", i)
		}
	}
	r.awaitRest()
}

func TestABrokenPipelineGivesItsPlacesBack(t *testing.T) {
	r, held, _ := stalledRig(t, 1<<30)
	search := frame(request, 1, r.searchPayload("slow"))
	conn := r.dialPipe(greeting, search, search, search[:20])
	<-held
	<-held
	conn.Close()
	r.awaitRest()
}

func TestACallerThatDoesNotReadIsNotReadEither(t *testing.T) {
	const memory, reply = 4 << 20, 16 << 10
	r := newRig(t, memory, func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
		return api.Reply{Body: make([]byte, reply)}, nil
	})
	conn, searches := r.dialPipe(greeting), bytes.Repeat(frame(request, 1, r.searchPayload(string(make([]byte, 4000)))), 8)
	for err := error(nil); !errors.Is(err, os.ErrDeadlineExceeded) || r.pipes.Unsent() <= pipeUnsent; {
		if err != nil { // a stall for some other reason has spoiled that connection
			conn = r.dialPipe(greeting)
		}
		conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		if _, err = conn.Write(searches); r.pipes.Unsent() > memory/2 {
			t.Fatalf("%d bytes wait for the caller", r.pipes.Unsent())
		}
	}
	must(0, <-r.piped(false).search("")) // others are still served
}

// stall sends malformed searches until the gateway stops reading, and returns the bytes then unsent.
func (r *rig) stall(conn net.Conn) int64 {
	searches := bytes.Repeat(frame(request, 1, nil), 1000)
	for err := error(nil); err == nil; _, err = conn.Write(searches) {
		conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	}
	return r.pipes.Unsent()
}

// Refusals count against the memory for searches, so if they piled up they would shut everyone out.
func TestACallerWithNoTokenHoldsLittleMemory(t *testing.T) {
	r := newRig(t, 1<<30, mirror)
	if unsent := r.stall(r.dialPipe(greeting)); unsent > connectionCost {
		t.Errorf("%d bytes wait for the caller", unsent)
	}
}

func TestUnreadRefusalsStayWithinTheMemory(t *testing.T) {
	const memory = 2 * pipeUnsent
	r := newRig(t, memory, mirror)
	var callers sync.WaitGroup
	conns := make([]net.Conn, 3)
	for i := range conns {
		conns[i] = r.dialPipe(greeting, frame(request, 1, r.searchPayload("q")))
		must(next(conns[i]))
	}
	for _, conn := range conns {
		callers.Go(func() { r.stall(conn) })
	}
	if callers.Wait(); r.pipes.Unsent() > memory {
		t.Errorf("%d bytes wait for the callers", r.pipes.Unsent())
	}
}

func TestDrainAnswersPipedSearchesInProgress(t *testing.T) {
	r, held, release := stalledRig(t, 1<<30)
	idle := r.dialPipe(greeting, frame(request, 1, r.searchPayload("")))
	must(next(idle))
	pending, drained := r.piped(false).search("slow"), make(chan error)
	<-held
	go func() { drained <- r.Drain(t.Context()) }()
	var err error
	for err == nil {
		err = <-r.search("")
	}
	if release(); !api.Is(err, api.Unavailable) {
		t.Errorf("a new search got %v", err)
	}
	must(0, cmp.Or(<-pending, <-drained))
	if _, err := next(idle); err == nil {
		t.Error("an idle pipeline stayed open")
	}
}
