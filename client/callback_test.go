package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt/archive"
)

// blocking makes a phone's callback ignore its context for half an hour, once the flag is set. Tokens does so once,
// and Archive for every file but a notice.
func blocking(callback string, blocks *atomic.Bool) func(*client.Options) {
	return func(o *client.Options) {
		tokens, files := o.Tokens, o.Archive
		o.Tokens = func(ctx context.Context, label []byte) (string, error) {
			if callback == "Tokens" && blocks.Swap(false) {
				time.Sleep(30 * time.Minute)
			}
			return tokens(ctx, label)
		}
		o.Archive = func(ctx context.Context, name string) ([]byte, error) {
			if callback == "Archive" && name != archive.NoticeName && blocks.Load() {
				time.Sleep(30 * time.Minute)
				return nil, errLost
			}
			return files(ctx, name)
		}
	}
}

func TestACallbackThatBlocksStopsNoOtherCallAfterARecovery(t *testing.T) {
	for _, callback := range []string{"Tokens", "Archive"} {
		t.Run(callback, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				var blocks atomic.Bool
				d.set("alice", "keys")
				p := d.phone(withRecoveryKey, blocking(callback, &blocks))
				p.expect("alice", "keys", 0)
				d.set("bob", "keys") // so that only the archive can show where the phone's head leads
				if callback == "Tokens" {
					blocks.Store(true)
					go p.Lookup(ctx, []byte("alice"))
				}
				time.Sleep(time.Minute)
				synctest.Wait()
				d.postNotice(*d.abandon(), offlineKey)
				d.logs[0].down = true
				if callback == "Archive" {
					blocks.Store(true)
					go p.Lookup(ctx, []byte("alice"))
				}
				time.Sleep(time.Minute)
				limited, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if _, err := p.Lookup(limited, []byte("alice")); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestACallEndsWithItsContextThoughACallbackBlocks(t *testing.T) {
	for _, callback := range []string{"Tokens", "Archive"} {
		t.Run(callback, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				var blocks atomic.Bool
				p := d.phone(blocking(callback, &blocks))
				if p.update("alice", "keys"); callback == "Archive" {
					d.migrate()
					d.retire(0)
				}
				blocks.Store(true)
				limited, cancel := context.WithCancel(ctx)
				time.AfterFunc(time.Minute, cancel)
				if took := timed(func() { p.Monitor(limited) }); took > 2*time.Minute {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestACallbackThatPanicsFailsOnlyItsCall(t *testing.T) {
	for _, callback := range []string{"Tokens", "Archive", "Transport", "Progress", "Goexit"} {
		t.Run(callback, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				var broken atomic.Bool
				enter := func(name string) {
					if broken.Load() && name == callback {
						panic("the app's bug")
					}
				}
				p := d.phone(withRecoveryKey, func(o *client.Options) {
					tokens, files := o.Tokens, o.Archive
					o.Tokens = func(ctx context.Context, label []byte) (string, error) {
						if enter("Tokens"); broken.Load() && callback == "Goexit" {
							runtime.Goexit()
						}
						return tokens(ctx, label)
					}
					o.Archive = func(ctx context.Context, name string) ([]byte, error) {
						enter("Archive")
						return files(ctx, name)
					}
				})
				if p.update("alice", "keys"); callback == "Archive" {
					d.migrate()
					d.retire(0)
				}
				p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					enter("Transport")
					return deliver()
				}
				budget := client.Budget{Progress: func(client.Progress) { enter("Progress") }}
				broken.Store(true)
				if _, err := p.MonitorWithin(ctx, budget); err == nil {
					t.Error("the call succeeded")
				} else if callback != "Archive" && !strings.Contains(err.Error(), "a callback of the app's") {
					t.Errorf("the error does not blame the callback: %v", err)
				}
				broken.Store(false)
				time.Sleep(time.Minute)
				check(t, second(p.MonitorWithin(ctx, budget)))
			})
		})
	}
}

func TestAttestFindsARegistrarThatTheAppDoesNotShip(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(listing, func(o *client.Options) {
			o.Archive = func(ctx context.Context, name string) ([]byte, error) {
				time.Sleep(3 * time.Second)
				return d.fetchFile(ctx, name)
			}
		})
		p.network = func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if url == "registrar" {
				return new(api.Reply), nil
			}
			return deliver()
		}
		p.update("alice", "keys")
		d.migrate()
		p.monitor()
		time.Sleep(time.Minute) // for the reading that Monitor began, which finds no list
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		expectRefusal(t, second(p.Attest(ctx, key)))

		file, err := (&addresses.List{Revision: 6, Registrar: "registrar"}).Sign(addressKey, nil)
		check(t, err)
		for _, published := range [][]byte{file, nil} { // the second process has only what the first has stored
			d.setFile(addresses.File, published)
			if counted, err := p.Attest(ctx, key); counted != 1 || err != nil {
				t.Fatalf("%d statements count: %v", counted, err)
			}
			p.restart()
		}
	})
}

// A server cuts a reply off after 30 s, which on a link of 64 kbit/s is 240 kB.
func TestASyncEndsThoughLongRepliesAreCutShort(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, labels := d.phone(), make([][]byte, 200)
		for i := range labels {
			labels[i] = []byte(contactLabel(i))
			d.logs[0].Put(labels[i], user(string(make([]byte, 2000))))
		}
		d.logs[0].Commit(time.Second)
		p.network = cutOff
		if _, err := p.Sync(ctx, labels); err != nil {
			t.Error(err)
		}
	})
}

func TestALookupThatIsRefusedAsOverloadedIsRepeatedOnce(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, sent := d.phone(), new(requests)
		p.network = sent.over(time.Millisecond, func(string) error {
			return &api.Error{Code: api.Overloaded, Message: "at capacity", RetryAfter: 100 * time.Millisecond}
		})
		if _, err := p.Lookup(ctx, []byte("alice")); !errors.As(err, new(*client.RefusedError)) {
			t.Fatalf("got %v, want a refusal", err)
		}
		if sent.count() != 2 {
			t.Fatalf("%d tries for one lookup", sent.count())
		}
		if wait := sent.at[1].Sub(sent.at[0]); wait < 600*time.Millisecond || wait > 1400*time.Millisecond {
			t.Errorf("the second try came after %v", wait)
		}
	})
}
