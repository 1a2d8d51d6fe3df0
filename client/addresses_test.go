package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

var addressKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// listing gives a phone the key of the addresses, as of revision 5.
func listing(o *client.Options) {
	o.AddressKey, o.AddressRevision = addressKey.Public().(ed25519.PublicKey), 5
}

// relocate publishes a list that gives a log one URL in place of those that it started with.
func (d *directory) relocate(key ed25519.PrivateKey, revision uint64, log int, url string) {
	id := d.logs[log].Config.Hash()
	file, err := (&addresses.List{Revision: revision, Logs: []addresses.Log{{ID: id[:], URLs: []string{url}, Withdrawn: urls(log)}}}).Sign(key, nil)
	check(d.t, err)
	d.setFile(addresses.File, file)
}

// failingAt makes some addresses fail after a while.
func failingAt(dead []string, after time.Duration) func(string) error {
	return func(url string) error {
		if !slices.Contains(dead, url) {
			return nil
		}
		time.Sleep(after)
		return http.ErrServerClosed
	}
}

func TestPhoneFindsChangedURLsAndKeepsThem(t *testing.T) {
	for name, after := range map[string]time.Duration{"refusing": 0, "silent": time.Minute} {
		for log := range 2 {
			t.Run(name, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					d.set("alice", "keys")
					if log == 1 {
						d.migrate()
					}
					d.relocate(addressKey, 5, log, urls(log)[0]+"-balancer")
					p := d.phone(listing)
					p.network = new(requests).over(0, failingAt(urls(log), after))
					p.expect("alice", "keys", log)

					time.Sleep(time.Minute)
					d.setFile(addresses.File, nil)
					p.restart()
					p.network = new(requests).over(0, func(url string) error {
						if slices.Contains(urls(log), url) {
							t.Errorf("a token went to %s, which is withdrawn", url)
						}
						return nil
					})
					p.expect("alice", "keys", log)
				})
			})
		}
	}
}

// The published list is older than the app after any later change to the cluster, and is then ignored.
func TestNewAppAvoidsAWithdrawnURLThatTheIntroductionNames(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "keys")
		d.migrate()
		d.relocate(addressKey, 4, 1, "1/balancer")
		id := d.logs[1].Config.Hash()
		p := d.phone(listing, func(o *client.Options) {
			o.LaterURLs, o.WithdrawnURLs = map[kt.Hash][]string{id: {"1/balancer"}}, map[kt.Hash][]string{id: urls(1)}
		})
		p.network = new(requests).over(0, func(url string) error {
			if slices.Contains(urls(1), url) {
				t.Errorf("a token went to %s, which is withdrawn", url)
			}
			return failingAt([]string{"1/balancer"}, 0)(url) // so that it tries every address that it has
		})
		if _, err := p.Lookup(t.Context(), []byte("alice")); !errors.As(err, new(*client.RefusedError)) {
			t.Errorf("got %v", err)
		}

		time.Sleep(time.Hour)
		d.relocate(addressKey, 6, 1, "1/later")
		p.expect("alice", "keys", 1)
	})
}

func TestMonitoringLearnsOfNewURLsBeforeTheOldOnesGo(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "keys")
		p := d.phone(listing)
		d.relocate(addressKey, 6, 0, "0/balancer")
		check(t, second(p.Monitor(t.Context())))
		time.Sleep(time.Second)
		d.relocate(addressKey, 5, 0, "0/earlier") // a server that goes back changes nothing
		time.Sleep(2 * time.Hour)
		d.set("alice", "keys")
		check(t, second(p.Monitor(t.Context())))
		time.Sleep(time.Second)
		seen := new(requests)
		p.network = seen.over(0, healthy)
		p.expect("alice", "keys", 0)
		if !slices.Equal(slices.Compact(seen.urls), []string{"0/balancer"}) {
			t.Errorf("it asked %v", seen.urls)
		}
	})
}

func TestOnlyTheDirectoryRedirectsPhones(t *testing.T) {
	otherKey := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for name, publish := range map[string]func(*directory){
		"another key":        func(d *directory) { d.relocate(otherKey, 9, 0, "0/thief") },
		"older than the app": func(d *directory) { d.relocate(addressKey, 4, 0, "0/lapsed") },
		"a web page":         func(d *directory) { d.setFile(addresses.File, []byte("<html>")) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				publish(d)
				var readings atomic.Int64
				p := d.phone(listing, func(o *client.Options) {
					fetch := o.Archive
					o.Archive = func(ctx context.Context, name string) ([]byte, error) {
						if name == addresses.File {
							readings.Add(1)
						}
						return fetch(ctx, name)
					}
				})
				p.network = new(requests).over(0, failingAt(urls(0), 0))
				for range 10 {
					_, err := p.Lookup(t.Context(), []byte("alice"))
					if _, refused := errors.AsType[*client.RefusedError](err); !refused {
						t.Fatalf("got %v", err)
					}
				}
				if readings.Load() != 1 {
					t.Errorf("the list was read %d times", readings.Load())
				}
			})
		})
	}
}

// strangerAt has another log, of some size, answer at the first log's addresses.
func strangerAt(d *directory, size int) network {
	other := &directory{t: d.t, logs: []*testLog{{Log: kttest.New(kt.Ed25519, 9, window)}}}
	other.logs[0].Advance(size, time.Second)
	return func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if slices.Contains(urls(0), url) {
			return other.RoundTrip(ctx, url, request)
		}
		return deliver()
	}
}

func TestPhoneLooksFurtherIfAnotherLogHasTheAddress(t *testing.T) {
	leavings := map[string]func(*directory) (home int){
		"the log has moved house": func(d *directory) int { d.relocate(addressKey, 5, 0, "0/balancer"); return 0 },
		"the log has retired":     func(d *directory) int { d.migrate(); d.retire(0); return 1 },
	}
	for name, leave := range leavings {
		t.Run(name+", and the other lacks its path", func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(listing)
				p.update("alice", "keys")
				home := leave(d)
				p.network = new(requests).over(0, func(url string) error {
					if slices.Contains(urls(0), url) {
						return api.Errorf(api.NotFound, "no such operation: POST to /v1/OPERATION")
					}
					return nil
				})
				p.expect("alice", "keys", home)
				p.update("alice", "more keys")
			})
		})
		for other, size := range map[string]int{"shorter": 2, "longer": 200} {
			t.Run(name+", and the other is "+other, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					d.set("alice", "keys")
					p := d.phone(listing)
					p.expect("alice", "keys", 0)
					home := leave(d)
					p.network = strangerAt(d, size)
					p.expect("alice", "keys", home)
				})
			})
		}
	}
}

func TestAnAppThatShipsALaterLogRefusesAThiefsList(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "keys")
		notice := d.abandon()
		notice.Stolen = true
		d.migrate()
		d.relocate(addressKey, 9, 2, "2/thief")
		p := d.phone(listing, func(o *client.Options) {
			o.Configuration, o.URLs = *d.logs[2].Config, urls(2)
			o.Notice, _ = notice.Encode()
		})
		p.network = new(requests).over(0, func(url string) error {
			if url == "2/thief" {
				t.Error("a token went to the thief")
			}
			return nil
		})
		for range 2 { // the first reads the list
			check(t, second(p.Monitor(t.Context())))
			time.Sleep(time.Second)
			check(t, second(p.Lookup(t.Context(), []byte("alice"))))
		}
	})
}
