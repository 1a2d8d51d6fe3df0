package relay_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var (
	alice   = []byte("alice")
	owner   = &token.Pass{Token: "phone's", Signer: "kept", Owner: true, Label: alice}
	limited = &token.Pass{Token: "phone's", Signer: "kept", Lookups: token.Only([]byte("bea"))}
	update  = &api.Request{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: alice, Values: [][]byte{chain.Value{}.Encode()}}.Encode(), Nonce: "once"}
	monitor = &api.Request{Op: api.OpContactMonitor, Body: kt.ContactMonitorRequest{Label: alice}.Encode()}
)

func TestALookupGoesToAHolderAsServersAndLogsAreAdded(t *testing.T) {
	w := start(t)
	for range 2 {
		used := map[string]bool{}
		for i := range 200 {
			calls, _, err := w.ask(searchFor(fmt.Sprint(i)), phone)
			if err != nil || len(calls) != 1 || !slices.Contains(w.holders(fmt.Sprint(i)), calls[0].url) {
				t.Fatalf("label %d went to %v: %v", i, calls, err)
			}
			used[calls[0].url] = true
		}
		if len(used) != len(w.Layout.Log("old").Lookups) {
			t.Errorf("it used only %v", used)
		}
		w.addServer("old")
		w.Sleep(2 * time.Second)
	}
	if _, err := w.Answer(ctx, "new", searchFor("alice"), phone); api.ReasonOf(err) != api.UnknownPath {
		t.Errorf("a log that does not exist: %v", err)
	}
	w.addLog("new")
	w.Sleep(2 * time.Second)
	if _, err := w.Answer(ctx, "new", searchFor("alice"), phone); err != nil {
		t.Errorf("a log that was added: %v", err)
	}
}

func TestOnlyALookupThatTheEdgeHasCheckedGoesUnderItsToken(t *testing.T) {
	w := start(t)
	search := func(q kt.SearchRequest) *api.Request { return &api.Request{Op: api.OpSearch, Body: q.Encode()} }
	const refused = "refused"
	for name, c := range map[string]struct {
		request *api.Request
		pass    *token.Pass
		token   string
	}{
		"a lookup":             {searchFor("alice"), phone, "edge's"},
		"a listed label":       {searchFor("bea"), limited, "edge's"},
		"an owner's lookup":    {searchFor("alice"), owner, "phone's"},
		"an unlisted label":    {searchFor("alice"), limited, refused},
		"one seen before":      {search(kt.SearchRequest{Label: alice, Seen: kt.Hash{1}, Ticket: kt.Ticket{1}}), limited, "phone's"},
		"one with no ticket":   {search(kt.SearchRequest{Label: alice, Seen: kt.Hash{1}}), limited, refused},
		"an earlier version":   {search(kt.SearchRequest{Label: alice, Version: kt.Some[kt.Version](0)}), phone, "phone's"},
		"a batch":              {&api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{*searchFor("alice")}), Nonce: "@7"}, limited, "phone's"},
		"monitoring":           {monitor, phone, "phone's"},
		"an update":            {update, owner, "phone's"},
		"another's update":     {update, phone, refused},
		"a comparison":         {&api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode(), Token: "stray"}, nil, ""},
		"a request for a head": {&api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}, nil, ""},
	} {
		switch calls, _, err := w.ask(c.request, c.pass); {
		case c.token == refused:
			if len(calls) > 0 || !api.Is(err, api.Forbidden) {
				t.Errorf("%s caused %v, and got %v", name, calls, err)
			}
		case err != nil || len(calls) != 1 || calls[0].Token != c.token || calls[0].Anonymous != (c.pass == nil):
			t.Errorf("%s caused %v, and got %v", name, calls, err)
		case calls[0].Nonce != c.request.Nonce || !bytes.Equal(calls[0].Body, c.request.Body):
			t.Errorf("%s was changed on its way", name)
		}
	}
}

func TestADroppedKeyIsRefusedOrLeftToTheServers(t *testing.T) {
	w, leaked := start(t), &token.Pass{Token: "thief's", Signer: "leaked"}
	w.unready = true
	w.Sleep(relay.Lease)
	if calls, _, _ := w.ask(searchFor("alice"), leaked); calls[0].Token != leaked.Token {
		t.Error("with no lease, the edge still vouched for a token")
	}
	w.unready, w.keys = false, tokenkey.Set{Revision: 101, Keys: []tokenkey.ID{"kept"}}
	w.Sleep(2 * time.Second)
	w.keys = tokenkey.Set{} // every server goes back to old files
	w.Sleep(2 * time.Second)
	if calls, _, err := w.ask(searchFor("alice"), leaked); len(calls) > 0 || !errors.Is(err, tokenkey.ErrDropped) {
		t.Errorf("a dropped key caused %v, and got %v", calls, err)
	}
}

func TestAPhoneIsNotBlamedForTheEdgesExpiredToken(t *testing.T) {
	w := start(t)
	w.refuse = func(_ string, q *api.Request) error {
		if q.Token == "edge's" {
			return api.Errorf(api.Unauthenticated, "expired")
		}
		return nil
	}
	for range 2 {
		if _, err := w.search("alice", phone); err != nil || !w.Ready() {
			t.Errorf("the edge is not ready, or gave %v", err)
		}
		w.Sleep(time.Minute)
	}
}

func TestLookupsGoRoundASlowOrSilentServer(t *testing.T) {
	for _, delay := range []time.Duration{9 * time.Millisecond, 300 * time.Millisecond, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			w := start(t)
			w.load(200)
			w.delays["https://old-1"] = delay
			waits := w.load(2000)
			if len(waits) != 2000 || waits[1999] > 20*time.Millisecond || w.callsTo("https://old-1") > 50 || len(w.calls) > 2050 {
				t.Errorf("%d answers, the last in %v, for %d calls, %d to the slow server", len(waits), slices.Max(waits), len(w.calls), w.callsTo("https://old-1"))
			}
		})
	}
}

func TestALabelWhoseHoldersAreDownGoesToAnotherServer(t *testing.T) {
	w := start(t)
	w.refuse = func(url string, _ *api.Request) error {
		if slices.Contains(w.holders("alice"), url) {
			return errSilent
		}
		return nil
	}
	for _, request := range []*api.Request{searchFor("alice"), update} {
		if _, _, err := w.ask(request, owner); err != nil {
			t.Errorf("%s: %v", request.Op, err)
		}
	}
}

func TestRepeatsHaveABudget(t *testing.T) {
	for failure, most := range map[error]int{errSilent: 10_000 * 14 / 10, api.Errorf(api.Unavailable, "loading"): 10_000 * 14 / 10, api.Errorf(api.Overloaded, "full"): 10_000} {
		t.Run(failure.Error(), func(t *testing.T) {
			w := start(t)
			w.refuse = func(string, *api.Request) error { return failure }
			if w.load(10_000); len(w.calls) > most {
				t.Errorf("10,000 lookups made %d calls", len(w.calls))
			}
			if _, err := w.search("alice", phone); !api.Is(err, api.AsError(failure).Code) || strings.Contains(err.Error(), "10.0.0.1") {
				t.Errorf("the phone got %v", err)
			}
			if w.Ready() == errors.Is(failure, errSilent) {
				t.Error("the edge must be ready exactly while some server answers")
			}
		})
	}
}

func TestAnUpdateIsSentOnce(t *testing.T) {
	w := start(t)
	for _, failure := range []error{errSilent, api.Errorf(api.Unavailable, "no leader"), api.NotHeld.Refusal("")} {
		w.refuse = func(string, *api.Request) error { return failure }
		if calls, _, err := w.ask(update, owner); len(calls) != 1 || !api.Is(err, api.Unavailable) {
			t.Errorf("after %q it made %d calls, and gave %v", failure, len(calls), err)
		}
	}
}

func TestABacklogOfOneClassGetsNoOtherRefused(t *testing.T) {
	ahead := searchFor("alice")
	ahead.MinSize = 1000
	for name, flood := range map[string]*api.Request{"monitoring": monitor, "updates": update, "made-up heads": ahead} {
		t.Run(name, func(t *testing.T) {
			w, refused := start(t), 0
			w.refuse = func(_ string, q *api.Request) error {
				if q.Op == flood.Op && q.MinSize == flood.MinSize {
					return host.Sleep(ctx, w.Operator.Host, time.Second)
				}
				return nil
			}
			for range 9000 {
				w.Operator.Host.Go(func() {
					if _, err := w.Answer(ctx, "old", flood, owner); api.Is(err, api.Overloaded) {
						refused++
					}
				})
			}
			w.Sleep(100 * time.Millisecond)
			if waits := w.load(1500); len(waits) != 1500 || waits[1499] > 5*time.Millisecond || refused == 0 {
				t.Errorf("%d lookups were answered, the last in %v, and %d of the flood refused", len(waits), slices.Max(waits), refused)
			}
		})
	}
}

func TestTheEdgeAnswersOnlyWhatCanNeverChange(t *testing.T) {
	w := start(t)
	crossing := func(q kt.SearchRequest) *api.Request {
		return &api.Request{Op: api.OpSearch, Body: q.Encode(), Crossing: true}
	}
	lookup := crossing(kt.SearchRequest{Last: 7, Label: alice})
	replayed := func(request *api.Request, pass *token.Pass) bool {
		w.crowd(request, pass)
		calls, _, err := w.ask(request, pass)
		return len(calls) == 0 && err == nil
	}
	if replayed(lookup, phone) {
		t.Error("it answered for a live log")
	}
	if w.seal(); replayed(lookup, phone) {
		t.Error("it answered with the seal before the next log could have recorded that")
	}
	w.Sleep(seal.RecordTime)
	final := w.logs["old"].Size()
	closing := func(label []byte) *api.Request {
		return &api.Request{Op: api.OpOwnerClose, Body: kt.OwnerCloseRequest{Last: final, Label: label}.Encode(), Closing: true}
	}
	for last := range final + 1 {
		want, _ := w.serve("old", crossing(kt.SearchRequest{Last: last, Label: w.label(chain.TopicSealed)}))
		if calls, got, err := w.ask(crossing(kt.SearchRequest{Last: last, Label: alice}), phone); err != nil || len(calls) > 0 || !bytes.Equal(got.Body, want.Body) || !got.Sealed {
			t.Errorf("a phone at head %d caused %v, or got another answer than the seal: %v", last, calls, err)
		}
	}
	cases := map[string]struct {
		request *api.Request
		pass    *token.Pass
		kept    bool
	}{
		"the successor's closing": {closing(w.label(chain.TopicSuccessor)), phone, true},
		"the seal":                {crossing(kt.SearchRequest{Label: w.label(chain.TopicSealed)}), limited, true},
		"a user's closing":        {closing(alice), owner, false},
		"a user's label":          {searchFor("alice"), phone, false},
		"an earlier version":      {crossing(kt.SearchRequest{Label: alice, Version: kt.Some[kt.Version](0)}), phone, false},
		"an absence":              {searchFor("nobody"), phone, false},
		"an absent record":        {crossing(kt.SearchRequest{Label: w.label(chain.TopicReceipt)}), phone, false},
		"an unlisted label":       {lookup, limited, false},
		"a later head":            {crossing(kt.SearchRequest{Last: final + 1, Label: alice}), phone, false},
		"a head":                  {&api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}, nil, false},
		"a comparison":            {&api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()}, nil, true},
		"another comparison":      {&api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{Last: 7}.Encode()}, nil, false},
	}
	for _, name := range slices.Sorted(maps.Keys(cases)) { // the order decides which servers a crowd reaches
		w.Sleep(20 * time.Millisecond) // the edge verifies one answer in that time
		if c := cases[name]; replayed(c.request, c.pass) != c.kept {
			t.Errorf("%s: kept is not %v", name, c.kept)
		}
	}

	batch := &api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{*closing(w.label(chain.TopicSuccessor)), *closing(alice)})}
	want, _ := w.serve("old", batch)
	calls, got, err := w.ask(batch, owner)
	if err != nil || !bytes.Equal(got.Body, want.Body) || !bytes.Equal(calls[0].Body, api.EncodeBatch([]api.Request{*closing(alice)})) || calls[0].MinSize != final {
		t.Errorf("a batch caused %v, or got another answer than a server's: %v", calls, err)
	}

	w.unready = true
	if w.Sleep(relay.Lease); replayed(lookup, phone) || replayed(closing(w.label(chain.TopicSuccessor)), phone) {
		t.Error("it answered for a log that has no ready server")
	}
}

// All servers give the same damaged bytes, as they would if they passed the question on to one holder.
func TestADamagedClosingIsNotKeptThoughAllServersGiveIt(t *testing.T) {
	w := start(t)
	w.seal()
	body := kt.OwnerCloseRequest{Last: w.logs["old"].Size(), Label: w.label(chain.TopicSuccessor)}.Encode()
	closing := &api.Request{Op: api.OpOwnerClose, Body: body, Closing: true}
	sound, _ := w.serve("old", closing)
	for _, damaging := range [][]string{layout.URLs(w.Layout.Log("old").Lookups), nil} {
		w.damaging = damaging
		for range 10 {
			w.crowd(closing, phone)
		}
		calls, got, err := w.ask(closing, phone)
		if err != nil || (len(calls) == 0) != (damaging == nil) || bytes.Equal(got.Body, sound.Body) != (damaging == nil) {
			t.Fatalf("with %d damaging servers, the edge made %d calls, gave other bytes than theirs, or gave %v", len(damaging), len(calls), err)
		}
	}
}

func TestAVerifiedClosingIsAskedForAgainAfterALease(t *testing.T) {
	w := start(t)
	w.seal()
	body := kt.OwnerCloseRequest{Last: w.logs["old"].Size(), Label: w.label(chain.TopicSuccessor)}.Encode()
	for _, step := range []struct {
		pause time.Duration
		calls int
	}{{0, 1}, {0, 0}, {relay.Lease, 1}, {0, 0}} {
		w.Sleep(step.pause)
		if calls, _, err := w.ask(&api.Request{Op: api.OpOwnerClose, Body: body, Closing: true}, phone); err != nil || len(calls) != step.calls {
			t.Fatalf("after %v the edge made %d calls, or gave %v", step.pause, len(calls), err)
		}
	}
}

func TestOneServersDamagedClosingIsNotKept(t *testing.T) {
	for server := range 4 {
		t.Run(fmt.Sprint(server), func(t *testing.T) {
			w := start(t)
			w.seal()
			body := kt.OwnerCloseRequest{Last: w.logs["old"].Size(), Label: w.label(chain.TopicSuccessor)}.Encode()
			closing := &api.Request{Op: api.OpOwnerClose, Body: body, Closing: true}
			want, _ := w.serve("old", closing)
			w.damaging = []string{fmt.Sprint("https://old-", server)}
			replays := 0
			for range 10 {
				calls, got, err := w.ask(closing, phone)
				if len(calls) > 0 {
					w.crowd(closing, phone)
					continue
				}
				if replays++; err != nil || !bytes.Equal(got.Body, want.Body) {
					t.Fatalf("the edge replayed a damaged closing, or gave %v", err)
				}
			}
			if replays == 0 {
				t.Error("the edge never kept the closing on which the other servers agree")
			}
		})
	}
}

func TestEdgesPreferOneHolderUnlessALabelIsPopular(t *testing.T) {
	// servers returns those to which an edge sends some lookups, with pauses so that it does not level their loads.
	servers := func(order uint16, labels ...string) (urls []string) {
		t.Run("", func(t *testing.T) {
			w := start(t)
			w.Order = order
			for _, label := range labels {
				calls, _, _ := w.ask(searchFor(label), phone)
				urls = append(urls, calls[0].url)
				w.Sleep(time.Second)
			}
		})
		return urls
	}
	labels := strings.Fields("a b c d e f g h h")
	one, other, last := servers(0, labels...), servers(1, labels...), len(labels)-1
	if !slices.Equal(one[:last], other[:last]) || one[last] == other[last] {
		t.Errorf("one edge chose %v, and another %v", one, other)
	}
}

func TestAnAuditorsSignatureIsKeptOnlyForALease(t *testing.T) {
	w := start(t)
	w.seal()
	body := kt.OwnerCloseRequest{Last: w.logs["old"].Size(), Label: w.label(chain.TopicSuccessor), Replayed: true}.Encode()
	closing := &api.Request{Op: api.OpOwnerClose, Body: body, Closing: true}
	for _, signature := range []string{"damaged", "sound"} {
		w.logs["old"].ShowReplay([]byte(signature))
		w.crowd(closing, phone)
		if calls, got, err := w.ask(closing, phone); err != nil || len(calls) > 0 || !bytes.Contains(got.Body, []byte(signature)) {
			t.Fatalf("the edge did not replay the %s signature, or gave %v", signature, err)
		}
		w.Sleep(relay.Lease)
	}
}

func TestALookupPrefersTheHolderWhoseWindowHasRoom(t *testing.T) {
	w := start(t)
	holders := w.holders("alice")
	asked := func(full ...string) string {
		w.full = full
		calls, _, err := w.ask(searchFor("alice"), &token.Pass{Token: "owner's", Signer: "kept", Owner: true, Label: []byte("alice")})
		if err != nil || len(calls) != 1 {
			t.Fatalf("%d calls, and %v", len(calls), err)
		}
		return calls[0].url
	}
	usual := asked()
	if other := asked(usual); other == usual || !slices.Contains(holders, other) {
		t.Errorf("with %s full, the lookup went to %s; its holders are %v", usual, other, holders)
	}
	if got := asked(holders...); got != usual {
		t.Errorf("with every holder full, the lookup went to %s, and not to %s", got, usual)
	}
}

func TestAHedgeDoesNotShareTheFirstAttemptsRoom(t *testing.T) {
	w := start(t)
	for _, holder := range w.holders("alice") {
		w.delays[holder] = 100 * time.Millisecond
	}
	request := searchFor("alice")
	request.Room = make([]byte, 0, 100)
	if calls, _, err := w.ask(request, phone); err != nil || len(calls) != 2 || cap(calls[0].Room) != 100 || calls[1].Room != nil {
		t.Errorf("%v, after %+v", err, calls)
	}
}

func TestAnEdgeUpgradedBeforeItsServersLearnsWhatTheyLeftOut(t *testing.T) {
	w := start(t)
	direct := func() bool {
		w.Sleep(3 * time.Second)
		calls, _, err := w.ask(searchFor("alice"), phone)
		if err != nil {
			t.Fatal(err)
		}
		return calls[0].Direct
	}
	w.earlier = map[string]bool{}
	w.addServer("old")
	servers := layout.URLs(w.Layout.Log("old").Lookups)
	for _, url := range servers {
		w.earlier[url] = true
	}
	if direct() {
		t.Fatal("servers of 0.7.0 told the edge that they are lookup servers")
	}
	delete(w.earlier, servers[1])
	w.Sleep(5 * time.Second)
	for range servers {
		if !direct() {
			t.Fatal("a server was upgraded, and the edge has the routes of 0.7.0")
		}
	}
}

func TestAServerDescribesTheClusterOnlyToAnEdgeThatLacksSomething(t *testing.T) {
	guide := relay.Guide{
		TokenKeys: tokenkey.NewLatest(func() *tokenkey.Set { return new(tokenkey.Set) }),
		Revision:  func() uint64 { return 5 }, Cluster: func() *relay.Cluster { return new(relay.Cluster) },
	}
	edition := relay.Describe(new(layout.Cluster)).Edition
	for _, c := range []struct {
		has  string
		want bool
	}{
		{`{"revision":4}`, true},
		{`{"revision":5}`, false}, // an edge of 0.7.0
		{`{"revision":5,"edition":0}`, true},
		{fmt.Sprintf(`{"revision":5,"edition":%d}`, edition), false},
		{`{"revision":6,"edition":0}`, false},
	} {
		var routes relay.Routes
		reply, err := guide.Answer(ctx, &api.Request{Body: []byte(c.has)}, "", nil)
		if err := errors.Join(err, json.Unmarshal(reply.Body, &routes)); err != nil || (routes.Cluster != nil) != c.want {
			t.Errorf("an edge with %s got %s, %v", c.has, reply.Body, err)
		}
	}
}
