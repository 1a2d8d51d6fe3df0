package relay_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func batchOf(parts ...api.Request) *api.Request {
	return &api.Request{Op: api.OpBatch, Body: api.EncodeBatch(parts)}
}

func TestABatchWhoseItemsOneServerRefusesGoesToAnother(t *testing.T) {
	for _, refusal := range []*api.Error{api.Errorf(api.Unavailable, "no lease"), api.Errorf(api.Behind, "a lease behind")} {
		t.Run(refusal.Message, func(t *testing.T) {
			w := start(t)
			ask := func() ([]sent, *api.Error) {
				calls, reply, err := w.ask(batchOf(*monitor), phone)
				if err != nil {
					t.Fatal(err)
				}
				refusals, _ := reply.BatchRefusals()
				return calls, refusals[0]
			}
			usual, _ := ask()
			w.refuseItems = map[string]*api.Error{usual[0].url: refusal}
			for _, want := range []int{2, 1} {
				if calls, got := ask(); got != nil || len(calls) != want {
					t.Errorf("it made %d calls and not %d, or the item got %v", len(calls), want, got)
				}
			}
			for _, url := range layout.URLs(w.Layout.Log("old").Lookups) {
				w.refuseItems[url] = refusal
			}
			if _, got := ask(); got == nil || got.Code != refusal.Code {
				t.Errorf("an item that every server refuses got %v", got)
			}
		})
	}
}

func TestATokenThatOneServerRefusesGoesToAnother(t *testing.T) {
	w := start(t)
	for _, request := range []*api.Request{update, searchFor("alice"), batchOf(*monitor)} {
		for _, lacking := range []int{1, 2, 4} {
			refusers := map[string]bool{}
			w.refuse = func(url string, q *api.Request) error {
				if q.Token == owner.Token && (refusers[url] || len(refusers) < lacking) {
					refusers[url] = true
					return api.Errorf(api.Unauthenticated, "no such key")
				}
				return nil
			}
			calls, _, err := w.ask(request, owner)
			if len(calls) != min(lacking+1, 3) || (lacking == 4) != api.Is(err, api.Unauthenticated) {
				t.Errorf("%s, with %d servers that lack the key, made %d calls and got %v", request.Op, lacking, len(calls), err)
			}
		}
	}
}

func TestAnEdgeStaysReadyWhileACellIsSilent(t *testing.T) {
	w := start(t)
	for range 20 {
		w.addServer("old")
	}
	w.Sleep(2 * time.Second)
	for i := range 8 {
		w.delays[fmt.Sprint("https://old-", 8+i)] = time.Hour
	}
	for range 200 {
		if w.Sleep(time.Second); !w.Ready() {
			t.Fatal("the edge is not ready")
		}
	}
}

func TestAnswersToPhonesKeepAnEdgeReady(t *testing.T) {
	w := start(t)
	w.refuse = func(_ string, q *api.Request) error {
		if q.Op == api.OpRoutes {
			return errSilent
		}
		return nil
	}
	for range 20 {
		w.Sleep(time.Second)
		if _, err := w.search("alice", phone); err != nil || !w.Ready() {
			t.Fatalf("the edge is not ready, or gave %v", err)
		}
	}
}

func TestReadsOfMadeUpHeadsTakeNoPlaceFromTheirClass(t *testing.T) {
	comparison := &api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()}
	for honest, pass := range map[*api.Request]*token.Pass{batchOf(*searchFor("alice")): phone, monitor: phone, comparison: nil} {
		t.Run(string(honest.Op), func(t *testing.T) {
			w, flood := start(t), *honest
			flood.MinSize = 1000
			w.refuse = func(_ string, q *api.Request) error {
				return host.Sleep(ctx, w.Operator.Host, time.Duration(q.MinSize)*time.Millisecond)
			}
			for range 5000 {
				w.Operator.Host.Go(func() { w.Answer(ctx, "old", &flood, pass) })
			}
			w.Sleep(10 * time.Millisecond)
			if _, _, err := w.ask(honest, pass); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestADescentIsNeverReplayed(t *testing.T) {
	w := start(t)
	w.seal()
	body := kt.OwnerCloseRequest{Last: w.logs["old"].Size(), Label: w.label(chain.TopicSuccessor), Descent: true}.Encode()
	w.crowd(&api.Request{Op: api.OpOwnerClose, Body: body}, phone)
	if calls, _, err := w.ask(&api.Request{Op: api.OpOwnerClose, Body: body, Closing: true}, phone); err != nil || len(calls) != 1 {
		t.Errorf("a closing descent made %d calls, and got %v", len(calls), err)
	}
}

func TestABatchOfMalformedItemsAtAMadeUpHeadHasNoServerPassedOver(t *testing.T) {
	w, batch := start(t), batchOf(api.Request{Op: api.OpSearch})
	batch.MinSize = 1000
	if calls, _, err := w.ask(batch, phone); len(calls) != 1 || !api.Is(err, api.Behind) {
		t.Errorf("the edge made %d calls, and gave %v", len(calls), err)
	}
}

func TestARemovedServersAnswersKeepNoEdgeReady(t *testing.T) {
	w := start(t)
	w.seeds = []string{"https://old-9"}
	for i := range 4 {
		w.delays[fmt.Sprint("https://old-", i)] = time.Hour
	}
	if w.Sleep(15 * time.Second); w.Ready() {
		t.Error("the edge is ready, though it reaches no server of the log")
	}
}
