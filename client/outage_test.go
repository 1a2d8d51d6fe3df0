package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// garblings are what something between a phone and an honest log can make of a reply.
var garblings = map[string]func(body []byte) []byte{
	"a page":        func([]byte) []byte { return []byte("<html>Sign in</html>") },
	"nothing":       func([]byte) []byte { return nil },
	"half":          func(body []byte) []byte { return body[:len(body)/2] },
	"a banner":      func(body []byte) []byte { return append(body, "<!-- cached -->"...) },
	"a flipped bit": func(body []byte) []byte { body[min(20, len(body)-1)] ^= 1; return body },
}

func garbling(garble func([]byte) []byte, where func(url string) bool) network {
	return func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		reply, err := deliver()
		if err == nil && where(url) {
			reply.Body = garble(reply.Body)
		}
		return reply, err
	}
}

func TestGarbledRepliesAreAnOutage(t *testing.T) {
	for name, garble := range garblings {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, p *phone) {
				p.network = garbling(garble, func(string) bool { return true })
				expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
				expectRefusal(t, second(p.Monitor(ctx)))
				expectRefusal(t, p.try("new"))
				p.fromTheWriteOn(p.network)
				if _, err := p.Update(ctx, []byte("alice"), []byte("new")); !errors.Is(err, client.ErrOutcomeUnknown) {
					t.Errorf("an update gave %v", err)
				}
				p.network = nil
				p.update("alice", "new")
				d.expectWritten("alice", "true", "new")
				p.monitor()
			})
		})
	}
}

// throughLife uses a phone whose first choice of replica is at fault.
func throughLife(d *directory, n network) {
	p := d.phone(inOrder)
	p.network = n
	for i := range 3 {
		p.update("alice", fmt.Sprint(i))
		time.Sleep(time.Minute) // so that the replica is tried again
		p.expect("alice", fmt.Sprint(i), 0)
		d.sleep(10)
		time.Sleep(time.Minute)
		p.monitor()
		time.Sleep(time.Minute)
	}
	d.expectWritten("alice", "0", "1", "2")
}

func TestOneAddressThatGarblesIsPassedOver(t *testing.T) {
	for name, garble := range garblings {
		t.Run(name, func(t *testing.T) {
			run(t, func(_ *testing.T, d *directory) {
				throughLife(d, garbling(garble, func(url string) bool { return url == "0/a" }))
			})
		})
	}
}

func TestReplicasThatRefuseAloneArePassedOver(t *testing.T) {
	for _, code := range []api.Code{api.Unauthenticated, api.Forbidden, api.Invalid, api.TooLarge, api.Retired} {
		t.Run(string(code), func(t *testing.T) {
			run(t, func(_ *testing.T, d *directory) {
				throughLife(d, new(requests).over(time.Millisecond, func(url string) error {
					if url != urls(0)[len(urls(0))-1] {
						return api.Errorf(code, "no")
					}
					return nil
				}))
			})
		})
	}
}

func TestBadTokenIsReportedDespiteASilentReplica(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(func(o *client.Options) { o.URLs = []string{"0/a", "0/b", "0/c"} })
		p.network = new(requests).over(0, func(url string) error {
			if url == "0/b" {
				time.Sleep(time.Minute)
			}
			return api.Errorf(api.Unauthenticated, "expired")
		})
		var err error
		took := timed(func() { err = second(p.Own(ctx, []byte("alice"))) })
		if !api.Is(err, api.Unauthenticated) || took > 2*time.Second {
			t.Errorf("got %v after %v", err, took)
		}
	})
}

func TestRefusalFromAnAddressThatIsNotTheLogAccusesNobody(t *testing.T) {
	for _, code := range []api.Code{api.NotFound, api.Invalid, api.Erased} {
		t.Run(string(code), func(t *testing.T) {
			lie(t, func(t *testing.T, _ *directory, p *phone) {
				p.network = tamper(func(_ *api.Request, result *api.BatchResult) { result.Err = api.Errorf(code, "no") })
				if _, err := p.Monitor(ctx); err == nil || api.Is(err, api.Misbehaved) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestLieIsAnAlarmEvenOnASlowNetworkAndNeverLooksTemporary(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, p *phone) {
		other := d.fork()
		p.update("alice", "one side")
		other.pass(0, 5)
		p.d, p.network = other, new(requests).over(600*time.Millisecond, healthy)
		_, err := p.Lookup(ctx, []byte("alice"))
		expectLie(t, err, client.LieProof, client.LieFork)
		for _, err := range []error{
			err, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err), new(client.ConflictError),
			client.ErrErased, client.ErrNoVersion, client.ErrNoLog, client.ErrNotSigned, client.ErrState, client.ErrEvidence,
		} {
			if api.AsError(err).Code.Temporary() || api.Is(err, api.Unavailable) {
				t.Errorf("%v looks temporary", err)
			}
		}
	})
}

func TestGatewaysHintHoldsForItsAddressAlone(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, sent, start := d.phone(inOrder), new(requests), time.Now()
		p.network = sent.over(0, func(url string) error {
			if url == "0/a" {
				return &api.Error{Code: api.Unavailable, RetryAfter: time.Minute}
			}
			if time.Since(start) < 100*time.Millisecond {
				return api.Errorf(api.Behind, "nearly there")
			}
			return nil
		})
		p.expect("alice", "", 0)
		if slices.Contains(sent.urls[1:], "0/a") {
			t.Errorf("it asked %q", sent.urls)
		}

		p.network = new(requests).over(0, func(string) error { return &api.Error{Code: api.Unavailable, RetryAfter: time.Minute} })
		if refusal := expectRefusal(t, second(p.Lookup(ctx, []byte("alice")))); refusal.RetryAfter != time.Minute {
			t.Errorf("got %v", refusal)
		}
	})
}

func TestRetiredAddressCostsOneShortWait(t *testing.T) {
	for name, wait := range map[string]time.Duration{"closed": 0, "silent": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, sleeper *phone) {
				d.migrate()
				d.retire(0)
				newcomer := d.phone()
				newcomer.network = new(requests).over(0, func(url string) error {
					if url[0] != '0' {
						return nil
					}
					time.Sleep(wait)
					return errors.New("no answer")
				})
				sleeper.network = newcomer.network
				signUp := timed(func() { newcomer.update("bob", "first") })
				again := timed(func() { newcomer.restart(); newcomer.update("bob", "second") })
				waking := timed(func() { sleeper.update("alice", "back") })
				if t.Logf("sign-up %v, again %v, a sleeper's update %v", signUp, again, waking); signUp > 2*time.Second || again > 0 || waking > 3*time.Second {
					t.Error("that is too long")
				}
			})
		})
	}
}

func TestLookupsThatAreEachCutShortGetPastARetiredLog(t *testing.T) {
	addresses := map[string]func() (*api.Reply, error){
		"silent":  func() (*api.Reply, error) { time.Sleep(time.Minute); return nil, errLost },
		"closed":  func() (*api.Reply, error) { return nil, errLost },
		"another": func() (*api.Reply, error) { return &api.Reply{Body: []byte("a sign-in page")}, nil },
	}
	for name, answer := range addresses {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "hers")
				d.migrate()
				d.retire(0)
				p := d.phone(func(o *client.Options) {
					o.Archive = func(ctx context.Context, name string) ([]byte, error) {
						if time.Sleep(70 * time.Millisecond); ctx.Err() != nil {
							return nil, ctx.Err()
						}
						return d.fetchFile(ctx, name)
					}
				})
				p.network = func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if url[0] == '0' {
						return answer()
					}
					return deliver()
				}
				for cut := 0; p.answersWithin(230*time.Millisecond, "alice") != nil; cut++ {
					if time.Sleep(time.Minute); cut == 8 {
						t.Fatal("a second of silence has not led to the archive")
					}
				}
			})
		})
	}
}

func TestLookupsThatAreCutShortNowAndThenGiveUpNoLogThatAnswers(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "hers")
		d.migrate()
		d.retire(0)
		d.logs[0].down = false
		first := d.phone()
		first.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			time.Sleep(300 * time.Millisecond)
			return deliver()
		}
		for range 10 {
			p := first.Clone()
			limited, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			_, cut := p.Lookup(limited, []byte("alice"))
			cancel()
			if check(t, second(p.Lookup(ctx, []byte("alice")))); cut == nil || p.Logs()[0].History != client.HistoryOpen {
				t.Fatalf("after %v the old log is %v", cut, p.Logs()[0].History)
			}
		}
	})
}

func TestOtherCallsThatAreEachCutShortGetPastARetiredLogToo(t *testing.T) {
	alice := []byte("alice")
	for name, call := range map[string]func(context.Context, *phone) error{
		"Sync":   func(ctx context.Context, p *phone) error { return second(p.Sync(ctx, [][]byte{alice})) },
		"Own":    func(ctx context.Context, p *phone) error { return second(p.Own(ctx, alice)) },
		"Update": func(ctx context.Context, p *phone) error { return second(p.Update(ctx, alice, []byte("new"))) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "hers")
				d.migrate()
				d.retire(0)
				p := d.phone()
				for range 8 {
					limited, cancel := context.WithTimeout(ctx, 230*time.Millisecond)
					err := call(limited, p)
					if cancel(); err == nil {
						return
					}
				}
				t.Error("a second of silence has not led to the archive")
			})
		})
	}
}
