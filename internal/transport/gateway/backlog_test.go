package gateway

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
)

// These are the links by which a backlog of monitoring once took a lookup server from everyone else.

func TestAFloodOfConnectionsClosesNoWorkingPipeline(t *testing.T) {
	const places = 16
	r := newRig(t, 2*places*connectionCost, mirror)
	search := frame(request, 1, r.searchPayload("q"))
	pipe := r.dialPipe(greeting, search)
	must(next(pipe))
	for range 2 * places {
		r.dial()
	}
	_, _ = pipe.Write(search) // the answer tells
	if _, err := next(pipe); err != nil || r.connections.evictions.Load() == 0 {
		t.Errorf("after %d evictions, the pipeline got %v", r.connections.evictions.Load(), err)
	}
}

func TestPipelinesCannotShutPhonesOut(t *testing.T) {
	const places = 16
	r := newRig(t, 2*places*connectionCost, mirror)
	for range places {
		must(next(r.dialPipe(greeting, frame(request, 1, r.searchPayload("q")))))
	}
	if _, err := r.send(api.Request{Op: api.OpSearch}); err != nil {
		t.Error(err)
	}
}

func TestFullOfMonitoringAServerPutsOffItsBatchesAndAnswersTheRest(t *testing.T) {
	search, monitor := api.Request{Op: api.OpSearch}, api.Request{Op: api.OpOwnerMonitor}
	batch := func(items ...api.Request) api.Request {
		return api.Request{Op: api.OpBatch, Body: api.EncodeBatch(items)}
	}
	for name, r := range map[string]*rig{"HTTP": newRig(t, 4<<20, mirror), "a pipeline": newRig(t, 4<<20, mirror).piped(false)} {
		r.occupy(admission.Monitor, r.scheduler.Memory()/4)
		if _, err := r.send(batch(search, monitor)); !api.Is(err, api.Overloaded) || api.AsError(err).RetryAfter < 2*time.Second {
			t.Errorf("over %s, a batch with monitoring got %v", name, err)
		}
		for _, q := range []api.Request{batch(search, search), {Op: api.OpDistinguished}} {
			if _, err := r.send(q); err != nil {
				t.Errorf("over %s, %s got %v", name, q.Op, err)
			}
		}
	}
}

func TestFullOfSyncsAServerStillTakesMonitoring(t *testing.T) {
	batch := func(op api.Op) api.Request {
		return api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{{Op: op}})}
	}
	for name, r := range map[string]*rig{"HTTP": newRig(t, 4<<20, mirror), "a pipeline": newRig(t, 4<<20, mirror).piped(false)} {
		r.occupy(admission.Sync, r.scheduler.Memory()/2)
		if _, err := r.send(batch(api.OpSearch)); !api.Is(err, api.Overloaded) {
			t.Errorf("over %s, a sync got %v", name, err)
		}
		if _, err := r.send(batch(api.OpOwnerMonitor)); err != nil {
			t.Errorf("over %s, monitoring got %v", name, err)
		}
	}
}

func TestAQueuedLookupTakesLittleMemoryUntilItStarts(t *testing.T) {
	r := newRig(t, 4<<20, mirror)
	read := r.openPipe(new(connection), "", "", false, func() {})
	search, queued := r.searchPayload("q"), int64(0)
	for _, err := read(search); err == nil; _, err = read(search) {
		queued++
	}
	if running := r.scheduler.Memory() / admission.RequestCost; queued < 4*running || r.scheduler.Held() > r.scheduler.Memory()/2 {
		t.Errorf("one token's %d lookups wait in %d bytes, where %d could run", queued, r.scheduler.Held(), running)
	}
}

func TestAPipelinesLaterTokensAreVerifiedBehindTheGate(t *testing.T) {
	r := newRig(t, 4<<20, mirror).piped(false)
	forged := token.NewMinter([32]byte{2}, token.Policy{Audience: "keyferry"}).Lookup(time.Hour, 0)
	with := func(token string) []byte {
		return (&api.PipedRequest{Op: api.OpSearch, Token: []byte(token)}).Append(nil)
	}
	read := r.openPipe(new(connection), "", "", false, func() {})
	if _, err := read(with(forged)); !api.Is(err, api.Unauthenticated) {
		t.Errorf("a stranger's forged token got %v as it was read", err)
	}
	must(read(r.searchPayload("q")))
	if _, err := read(with(forged)); err != nil {
		t.Errorf("a later token was verified as it was read: %v", err)
	}
	pipe := r.dialPipe(greeting, frame(request, 1, r.searchPayload("q")))
	must(next(pipe))
	for token, want := range map[string]string{forged: "unauthenticated", "": "unauthenticated", r.minter.Owner([]byte("alice"), time.Hour): "alice"} {
		must(pipe.Write(frame(request, 1, with(token))))
		if got := must(next(pipe)); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if calls := r.calls.Load(); calls != 2 {
		t.Errorf("the backend had %d calls", calls)
	}
}

// One valid token lets a pipeline queue forgeries, and another pipeline may have been opened with the same token.
func TestOnePipelinesForgedTokensShutOutNoOthersNewToken(t *testing.T) {
	r := newRig(t, 4<<20, mirror)
	vouched := func() func(token string) error {
		read := r.openPipe(new(connection), "", "", false, func() {})
		must(read(r.searchPayload("q")))
		return func(token string) error {
			_, err := read((&api.PipedRequest{Op: api.OpSearch, Token: []byte(token)}).Append(nil))
			return err
		}
	}
	forger, edge := vouched(), vouched()
	for range r.scheduler.Memory() / admission.QueuedCost {
		_ = forger("forged") // those that are not refused wait for the gate
	}
	if err := edge(r.minter.Owner([]byte("alice"), time.Hour)); err != nil {
		t.Errorf("a valid new token was refused: %v", err)
	}
}

func TestOneTokensManyPipelinesOfForgeriesShutOutNoOtherTokensPipeline(t *testing.T) {
	r := newRig(t, 4<<20, mirror)
	openedBy := func(owner string) func(token string) error {
		read := r.openPipe(new(connection), "", "", false, func() {})
		send := func(token string) error {
			_, err := read((&api.PipedRequest{Op: api.OpSearch, Token: []byte(token)}).Append(nil))
			return err
		}
		if err := send(owner); err != nil {
			t.Fatal(err)
		}
		return send
	}
	forger := r.minter.Lookup(time.Hour, 0)
	for range 200 {
		send := openedBy(forger)
		for range 100 {
			_ = send("forged")
		}
	}
	edge := openedBy(r.minter.Owner([]byte("bob"), time.Hour))
	if err := edge(r.minter.Owner([]byte("alice"), time.Hour)); err != nil {
		t.Errorf("a valid new token was refused: %v", err)
	}
}

func TestPipelinesOfForgeriesShutOutNoOtherThatTheSameTokenOpened(t *testing.T) {
	for _, op := range []api.Op{api.OpSearch, api.OpUpdate, api.OpOwnerMonitor} {
		r := newRig(t, 64<<20, mirror)
		vouched := func() func(token string) error {
			read := r.openPipe(new(connection), "", "", false, func() {})
			must(read(r.searchPayload("q")))
			return func(token string) error {
				_, err := read((&api.PipedRequest{Op: op, Token: []byte(token), Body: make([]byte, 4<<10)}).Append(nil))
				return err
			}
		}
		honest := vouched()
		for range 2 {
			forger := vouched()
			for range 1000 {
				_ = forger("forged") // those that are not refused wait for the gate
			}
		}
		if err := honest(r.minter.Owner([]byte("alice"), time.Hour)); err != nil {
			t.Errorf("a valid new token's %s was refused: %v", op, err)
		}
	}
}
