package client_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The transcripts in testdata/vectors are the specification's test vectors for a whole client. Each holds the calls of one
// device, all that the network told it, and what it must conclude. docs/specification.md describes the files.

var writeVectors = flag.Bool("write-vectors", false, "replace the transcripts in testdata/vectors")

type transcript struct {
	Configuration []byte             `json:"configuration"`
	Recovery      chain.RecoveryKeys `json:"recovery"`
	Calls         []*transcribedCall `json:"calls"`
}

type transcribedCall struct {
	Call      string                `json:"call"`
	Label     string                `json:"label,omitempty"`
	Now       int64                 `json:"now_ms"`
	Exchanges []transcribedExchange `json:"exchanges"`
	Files     map[string][]byte     `json:"files,omitempty"`
	Expect    string                `json:"expect"`
}

type transcribedRequest struct {
	Log      string `json:"log"`
	Op       api.Op `json:"op"`
	Closing  bool   `json:"closing,omitempty"`
	Crossing bool   `json:"crossing,omitempty"`
	Request  []byte `json:"request"`
}

type transcribedExchange struct {
	transcribedRequest
	Response []byte     `json:"response,omitempty"`
	Absent   bool       `json:"absent,omitempty"`
	Sealed   bool       `json:"sealed,omitempty"`
	Attached []byte     `json:"attached,omitempty"`
	Refusal  *api.Error `json:"refusal,omitempty"`
}

func transcribe(url string, q *api.Request) transcribedRequest {
	log, _, _ := strings.Cut(url, "/")
	return transcribedRequest{log, q.Op, q.Closing, q.Crossing, q.Body}
}

// find returns the exchange with the same request, or nil.
func (c *transcribedCall) find(q transcribedRequest) *transcribedExchange {
	for i := range c.Exchanges {
		if fmt.Sprint(c.Exchanges[i].transcribedRequest) == fmt.Sprint(q) {
			return &c.Exchanges[i]
		}
	}
	return nil
}

// run makes the call, and says what came of it.
func (c *transcribedCall) run(phone *client.Client) string {
	defer time.Sleep(time.Minute) // for the requests that outlast the call
	switch c.Call {
	case "lookup":
		return describeAnswer(phone.Lookup(ctx, []byte(c.Label)))
	case "own":
		return describeAnswer(phone.Own(ctx, []byte(c.Label)))
	case "attest":
		counted, err := phone.Attest(ctx, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		return describeOutcome(fmt.Sprint("statements: ", counted), err)
	}
	report, err := phone.Monitor(ctx)
	var findings []string
	for _, l := range phone.Logs() {
		history := map[client.History]string{client.HistoryOpen: "open", client.HistoryClosed: "closed", client.HistoryUnverified: "unverified"}
		findings = append(findings, "history "+history[l.History])
	}
	for _, change := range report.Changes {
		if change.Caveat != "" {
			findings = append(findings, "caveat: "+string(change.Caveat))
		} else {
			findings = append(findings, "new value: "+string(change.Value))
		}
	}
	return describeOutcome(strings.Join(findings, "; "), errors.Join(err, phone.Acknowledge(ctx, report)))
}

func describeAnswer(answer client.Answer, err error) string {
	if !answer.Found {
		return describeOutcome("absent", err)
	}
	return describeOutcome(fmt.Sprintf("version %d: %s", answer.Version, answer.Value), err)
}

func describeOutcome(success string, err error) string {
	if alarm, ok := errors.AsType[*client.MisbehaviorError](err); ok {
		return "alarm: " + string(alarm.Lie)
	} else if err != nil {
		return "refused"
	}
	return success
}

// scribe is a phone whose calls and traffic are written to a transcript.
type scribe struct {
	*phone
	mu sync.Mutex
	transcript
}

func withRegistrar(o *client.Options) { o.Registrar = "registrar" }

func newScribe(d *directory) *scribe {
	s := new(scribe)
	s.phone = d.phone(withRecoveryKey, withRegistrar, func(o *client.Options) {
		s.Configuration, s.Recovery, o.Archive = o.Configuration.Encode(), o.RecoveryKeys, s.fetch
	})
	s.network = s.deliver
	return s
}

func (s *scribe) fetch(ctx context.Context, name string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	content, err := s.d.fetchFile(ctx, name)
	if err == nil {
		s.Calls[len(s.Calls)-1].Files[name] = content
	}
	return content, err
}

func (s *scribe) deliver(url string, request *api.Request, deliver func() (*api.Reply, error)) (reply *api.Reply, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	x := transcribedExchange{transcribedRequest: transcribe(url, request)}
	if request.Op == api.OpStatement {
		reply = new(api.Reply)
	} else if reply, err = deliver(); err != nil {
		x.Refusal = api.AsError(err)
	} else {
		x.Response, x.Absent, x.Sealed, x.Attached = slices.Clone(reply.Body), reply.Absent, reply.Sealed, slices.Clone(reply.Attached)
	}
	if call := s.Calls[len(s.Calls)-1]; call.find(x.transcribedRequest) == nil {
		call.Exchanges = append(call.Exchanges, x)
	}
	return reply, err
}

func (s *scribe) call(name, label, want string) {
	s.t.Helper()
	c := &transcribedCall{Call: name, Label: label, Now: s.d.now().UnixMilli(), Files: map[string][]byte{}, Expect: want}
	s.mu.Lock()
	s.Calls = append(s.Calls, c)
	s.mu.Unlock()
	if got := c.run(s.Client); got != want {
		s.t.Errorf("%s %s: got %q, want %q", name, label, got, want)
	}
}

// replay gives a new client nothing but a transcript.
func replay(t *testing.T, stored *transcript) {
	config, err := kt.ParseConfiguration(stored.Configuration)
	check(t, err)
	var call atomic.Pointer[transcribedCall]
	call.Store(stored.Calls[0])
	p := &phone{t: t, network: func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
		switch x := call.Load().find(transcribe(url, request)); {
		case x == nil:
			t.Errorf("%s: the transcript lacks this %s request; if the client is meant to send it, use -write-vectors", call.Load().Call, request.Op)
			return nil, api.Errorf(api.Invalid, "not in the transcript")
		case x.Refusal != nil:
			return nil, x.Refusal
		default:
			return &api.Reply{Body: slices.Clone(x.Response), Absent: x.Absent, Sealed: x.Sealed, Attached: slices.Clone(x.Attached)}, nil
		}
	}}
	options := client.Options{
		Configuration: *config, URLs: urls(0), Transport: p, Storage: &disk{records: map[string][]byte{}}, RecoveryKeys: stored.Recovery,
		Runtime: dated{client.SystemRuntime(), func() time.Time { return time.UnixMilli(call.Load().Now) }},
		Tokens:  func(context.Context, []byte) (string, error) { return "any", nil },
		Archive: func(_ context.Context, name string) ([]byte, error) {
			if content, ok := call.Load().Files[name]; ok {
				return content, nil
			}
			return nil, fs.ErrNotExist
		},
	}
	withRegistrar(&options)
	device, err := client.New(options)
	check(t, err)
	for i, c := range stored.Calls {
		call.Store(c)
		if got := c.run(device); got != c.Expect {
			t.Errorf("call %d, %s %s: got %q, want %q", i, c.Call, c.Label, got, c.Expect)
		}
	}
}

func TestTheClientAgreesWithTheVectors(t *testing.T) {
	for name, story := range vectorStories {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				s, path := newScribe(d), "testdata/vectors/"+name+".json"
				d.set("alice", "alice 1")
				d.set("bob", "bob 1")
				s.call("own", "alice", "version 0: alice 1")
				story(d, s)
				if *writeVectors {
					text, err := json.MarshalIndent(s.transcript, "", " ")
					check(t, errors.Join(err, os.WriteFile(path, append(text, '\n'), 0o644)))
				}
				var stored transcript
				text, err := os.ReadFile(path)
				check(t, errors.Join(err, json.Unmarshal(text, &stored)))
				if !slices.EqualFunc(stored.Calls, s.Calls, func(a, b *transcribedCall) bool { return a.Expect == b.Expect }) {
					t.Fatalf("%s tells another story: use -write-vectors", path)
				}
				replay(t, &stored)
			})
		})
	}
}

// In each story, the device begins as the owner of alice.
var vectorStories = map[string]func(*directory, *scribe){
	"move": func(d *directory, s *scribe) {
		s.call("lookup", "bob", "version 0: bob 1")
		s.call("lookup", "nobody", "absent")
		d.set("alice", "alice 2")
		d.pass(8*day, 4)
		s.call("monitor", "", "history open; new value: alice 2")
		d.declare()
		d.move("bob")
		s.call("lookup", "bob", "version 0: bob 1")
		d.set("alice", "alice 3")
		d.finish()
		d.pass(day, 2)
		s.call("lookup", "nobody", "absent")
		s.call("monitor", "", "history closed; history open; new value: alice 3")
		s.call("attest", "", "statements: 1")
	},
	"retirement": func(d *directory, s *scribe) {
		d.migrate()
		d.retire(0)
		d.pass(day, 2)
		s.call("lookup", "bob", "version 0: bob 1")
		s.call("monitor", "", "history unverified; history open")
	},
	"recovery": func(d *directory, s *scribe) {
		d.postNotice(*d.abandon(), offlineKey)
		s.call("monitor", "", "history open; caveat: "+string(client.CaveatRecovered))
		s.call("lookup", "bob", "version 0: bob 1")
	},
	"forged-notice": func(d *directory, s *scribe) {
		d.postNotice(*d.abandon(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		s.call("lookup", "bob", "refused")
	},
	"forged-copy": func(d *directory, s *scribe) {
		d.declare()
		d.moveAs("alice", user("forged"))
		s.call("monitor", "", "alarm: "+string(client.LieCopy))
	},
	"version-after-tombstone": func(d *directory, s *scribe) {
		d.declare()
		d.move("bob")
		s.call("lookup", "bob", "version 0: bob 1")
		d.logs[0].put("bob", user("forged"))
		d.pass(8*day, 4)
		s.call("monitor", "", "alarm: "+string(client.LieAfterTombstone))
	},
	"no-tombstone": func(d *directory, s *scribe) {
		d.declare()
		d.announce()
		d.seal()
		d.recordFinal()
		s.call("monitor", "", "alarm: "+string(client.LieNoTombstone))
	},
	"another-final-head": func(d *directory, s *scribe) {
		d.declare()
		d.move("alice")
		d.move("bob")
		d.announce()
		d.recordFinal() // a head from before the seal
		d.seal()
		s.call("monitor", "", "alarm: "+string(client.LieFinalHead))
	},
}
