package client_test

// Anything on the way can show an owner a version as erased, since the proof covers only its commitment.

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// showAsErased alters the first answer to an owner that opens a version in the first log.
func (p *phone) showAsErased(label []byte, version kt.Version) {
	l, request := p.d.logs[0], kt.SearchRequest{Label: label, Version: kt.Some(version)}
	verifier, err := kt.NewVerifier(l.Config, memo)
	check(p.t, err)
	response, _, _ := l.Answer("search", request.Encode(), false)
	found, err := verifier.Search(kt.Basis{AnyAge: true}, request, response, false)
	check(p.t, err)
	var altered atomic.Bool
	p.network = tamper(func(request *api.Request, result *api.BatchResult) {
		if request.Op != api.OpSearch && bytes.Contains(result.Body, found.Opening[:]) && !altered.Swap(true) {
			result.Body = withoutValue(result.Body, found.Opening, found.Value, found.Commitment)
		}
	})
	p.t.Cleanup(func() {
		if !altered.Load() {
			p.t.Error("no answer was altered")
		}
	})
}

// withoutValue returns an answer to an owner in which one version, if it has that, is shown as erased.
func withoutValue(body []byte, opening kt.Opening, value []byte, commitment kt.Hash) []byte {
	sized := func(value []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(len(value))), value...)
	}
	if !bytes.Contains(body, opening[:]) || !bytes.Contains(body, sized(value)) {
		return body
	}
	return bytes.Replace(bytes.Replace(body, opening[:], make([]byte, len(opening)), 1), sized(value), sized(commitment[:]), 1)
}

func TestATombstoneThatIsShownAsErasedIsFollowed(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		d.set("alice", "first")
		d.logs[0].Advance(10, time.Second) // so that the tombstone comes after the last distinguished entry
		d.declare()
		d.move("alice")
		p := d.phone()
		p.update("alice", "mine")
		p.showAsErased([]byte("alice"), 1)
		p.monitor()
		d.set("alice", "forged")
		p.restart()
		p.monitor("forged")
	})
}

func TestATombstoneThatIsShownAsErasedExcusesNoWrongCopy(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.monitor()
		d.declare()
		d.moveAs("alice", user("forged"))
		p.showAsErased([]byte("alice"), 1)
		if got := valuesOf(p.alarmed(client.LieCopy)); !slices.Equal(got, []string{"forged"}) {
			t.Errorf("the changes are %q", got)
		}
	})
}

func TestARecordThatIsShownAsErasedAccusesNoLog(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.phone()
		p.monitor()
		d.declare()
		p.showAsErased(chain.TopicSuccessor.Label(d.logs[0].Config.Hash()), 0)
		p.monitor()
		p.update("alice", "mine")
	})
}

func TestAnErasureIsNotBelievedWhileTheSearchBesideItIsRefused(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.monitor()
		d.logs[0].Advance(10, time.Second)
		d.declare()
		d.move("alice")
		p.showAsErased([]byte("alice"), 1)
		alter, refuse := p.network, tamper(func(request *api.Request, result *api.BatchResult) {
			if request.Op == api.OpSearch && bytes.Contains(request.Body, []byte("alice")) {
				*result = api.BatchResult{Err: api.Errorf(api.Unavailable, "not now")}
			}
		})
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			return refuse(url, request, func() (*api.Reply, error) { return alter(url, request, deliver) })
		}
		expectRefusal(t, second(p.Own(ctx, []byte("alice"))))
		p.network = nil
		p.restart()
		expectAnswer(t, p.update("alice", "next"), "next", 1)
		p.monitor()
	})
}

func (d *directory) phoneBehindALongErasedHistory() *phone {
	p := d.phone()
	p.update("alice", "mine")
	p.monitor()
	for range 300 {
		d.set("alice", "key")
	}
	d.erase("alice")
	d.migrate()
	d.sleep(30)
	return p
}

func TestAPageOfClosingMayEndInAnErasedVersion(t *testing.T) {
	run(t, func(t *testing.T, d *directory) { check(t, second(d.phoneBehindALongErasedHistory().Monitor(ctx))) })
}

func TestATombstoneThatIsShownAsErasedOnAnyPageOfClosingIsFollowed(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for _, entries := range []int{0, 100, 1000} { // after the tombstone, so that more pages follow it
			d := start.fork()
			p := d.phone()
			p.update("alice", "mine")
			p.monitor()
			d.declare()
			d.moveAs("alice", user("forged"))
			d.pass(time.Duration(entries)*7*day, entries+1)
			d.finish()
			d.sleep(30)
			p.showAsErased([]byte("alice"), 1)
			if got := valuesOf(p.alarmed(client.LieCopy)); !slices.Equal(got, []string{"forged"}) {
				t.Errorf("the changes are %q", got)
			}
		}
	})
}

func TestCallsOfOneRoundTripCloseALogWithErasedVersions(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phoneBehindALongErasedHistory()
		p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			time.Sleep(100 * time.Millisecond)
			return deliver()
		}
		var err error
		for range 40 {
			if _, err = p.MonitorWithin(ctx, client.Budget{Time: 150 * time.Millisecond}); err == nil {
				break
			}
			p.restart()
		}
		check(t, err)
	})
}

func TestAReplacedVersionThatIsShownAsErasedIsReportedWithItsValue(t *testing.T) {
	for _, between := range []string{"nothing", "no acknowledgement", "a refusal", "a move"} {
		t.Run(between, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "mine")
				p.monitor()
				d.set("alice", "forged")
				d.set("alice", "next")
				p.showAsErased([]byte("alice"), 1)
				report, err := p.Monitor(ctx)
				if check(t, err); !slices.Equal(valuesOf(report), []string{"(withheld)", "next"}) {
					t.Fatalf("the changes are %q", valuesOf(report))
				}
				if between == "no acknowledgement" {
					p.monitor("next", "forged")
					return
				}
				check(t, p.Acknowledge(ctx, report))
				switch between {
				case "a refusal":
					p.network = tamper(func(request *api.Request, result *api.BatchResult) {
						if bytes.Contains(result.Body, []byte("forged")) {
							*result = api.BatchResult{Err: api.Errorf(api.Erased, "it is gone")}
						}
					})
					p.monitor()
				case "a move":
					d.migrate()
				}
				p.network = nil
				p.restart()
				p.monitor("forged")
				p.monitor()
			})
		})
	}
}

// An erasure takes the logs in turn, so an owner may meet the old log's destroyed value before the new log has its mark.
func TestAWithheldVersionIsErasedOnceALaterLogHasTheMark(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.monitor()
		d.set("alice", "other")
		d.set("alice", "next")
		d.declare()
		d.move("alice")
		d.logs[0].Erase([]byte("alice"), 2)
		d.logs[0].Commit(time.Second)
		report, err := p.Monitor(ctx)
		if check(t, err); !slices.Equal(valuesOf(report), []string{"(withheld)", "next"}) {
			t.Fatalf("the changes are %q", valuesOf(report))
		}
		d.erase("alice")
		p.restart()
		p.monitor("(erased)", "next", "(erased)")
		p.network = tamper(func(_ *api.Request, result *api.BatchResult) {
			if result.Err != nil && result.Err.Code == api.Erased {
				t.Error("the device still asks for the value")
			}
		})
		p.monitor()
	})
}

func TestAnEarlierMarkAccountsForNoWithheldVersion(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.erase("alice")
		p.monitor("(erased)")
		d.set("alice", "forged")
		d.set("alice", "next")
		p.showAsErased([]byte("alice"), 2)
		p.monitor("(withheld)", "next")
		p.monitor("forged")
	})
}

// A replaced version may be reported as withheld, and then comes with the next call. All else must be
// reported as after the honest answer.
func TestAVersionThatIsShownAsErasedHidesNoChangeInAnySmallHistory(t *testing.T) {
	move := func(d *directory) { d.declare(); d.moveAs("alice", user("forged")) }
	for name, end := range map[string]func(*directory){
		"running": func(d *directory) { d.set("alice", "forged") }, "moved": move,
		"sealed": func(d *directory) { move(d); d.finish(); d.sleep(30) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, start *directory) {
				for i := range 3 * 4 * 4 {
					blanked, long, earlier := i%3, i/3%4, i/12
					d := start.fork()
					d.logs[0].Advance(earlier, time.Second)
					p := d.phone()
					p.update("alice", "mine")
					p.monitor()
					want := []string{"one", "two", "forged"}
					for v, value := range want[:2] {
						if d.set("alice", value); long>>v&1 != 0 {
							d.pass(2*window, 2)
						}
					}
					end(d)
					p.showAsErased([]byte("alice"), kt.Version(blanked+1))
					report, err := p.Monitor(ctx)
					if name != "running" && blanked != 1 { // the value before the tombstone is there to compare
						expectLie(t, err, client.LieCopy)
					}
					got := valuesOf(report)
					var later []string
					if blanked < 2 && slices.Contains(got, "(withheld)") {
						later, want[blanked] = []string{want[blanked]}, "(withheld)"
					}
					if !slices.Equal(got, want) {
						t.Errorf("in story %d the changes are %q, want %q", i, got, want)
					}
					check(t, p.Acknowledge(ctx, report))
					p.restart()
					if name == "running" || later == nil || blanked != 1 {
						p.monitor(later...)
					} else if got := valuesOf(p.alarmed(client.LieCopy)); !slices.Equal(got, append(later, "")) {
						t.Errorf("in story %d the later changes are %q", i, got)
					}
				}
			})
		})
	}
}

// The state is from before there was a field for withheld versions, and has two changes that the app has yet to acknowledge.
func TestAStateOfFormat10KeepsItsErasures(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		offline := d.phone()
		offline.network = func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
			return nil, api.Errorf(api.Unavailable, "not now")
		}
		state, err := os.ReadFile("testdata/state-10-erasure-to-report")
		check(t, err)
		restored, err := offline.Restore(state)
		check(t, err)
		report, err := restored.Monitor(ctx)
		expectRefusal(t, err)
		if got := valuesOf(report); !slices.Equal(got, []string{"(erased)", "(erased)"}) {
			t.Errorf("the changes are %q", got)
		}
	})
}
