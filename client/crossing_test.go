package client_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// unaware returns a phone that knew of the move, and has not heard that the old log is sealed.
func unaware(t *testing.T, d *directory, options ...func(*client.Options)) *phone {
	d.set("alice", "a")
	d.set("bob", "b")
	d.declare()
	d.announce()
	p := introduced(t, d, options...)
	p.monitor()
	d.move("alice")
	d.move("bob")
	d.seal()
	return p
}

func TestALookupCrossesASealInOneRequestToEachLog(t *testing.T) {
	for _, guess := range []bool{false, true} {
		for _, days := range []int{0, 30} { // after which the final head is too old for any other answer
			t.Run(fmt.Sprint(guess, days), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := unaware(t, d, guessing(guess))
					d.recordFinal()
					d.pass(time.Duration(days)*day+time.Second, 3)
					if trips, _ := d.cost(func() { p.expect("alice", "a", 1) }); trips != 2 || d.questions != 2 {
						t.Errorf("the first lookup took %d requests and %d searches", trips, d.questions)
					}
					p.restart()
					if trips, _ := d.cost(func() { p.expect("bob", "b", 1) }); trips != 1 {
						t.Errorf("the next took %d requests", trips)
					}
					if !p.monitor().Closed(0) {
						t.Error("the old log did not close")
					}
				})
			})
		}
	}
}

func TestASyncSearchesASealedLogOnlyForItsSeal(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := unaware(t, d)
		d.recordFinal()
		d.set("newcomer", "n")
		var results []client.Result
		d.cost(func() {
			var err error
			results, err = p.Sync(ctx, [][]byte{[]byte("alice"), []byte("newcomer"), []byte("nobody")})
			check(t, err)
		})
		for i, value := range []string{"a", "n", ""} {
			expectAnswer(t, results[i].Answer, value, 1)
		}
		if d.questions != 1+1+4 { // the seal; the record; the labels, and that the new log has no seal
			t.Errorf("it took %d searches", d.questions)
		}
	})
}

func TestADailyMonitorClosesASealedLogWithoutMonitoringItFirst(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.monitor()
		d.set("alice", "another device's")
		d.migrate()
		p.network = tamper(func(question *api.Request, result *api.BatchResult) {
			if result.Err == nil && result.Sealed && question.Op.Monitors() && !question.Closing {
				t.Errorf("the sealed log had to answer %s", question.Op)
			}
		})
		expectClosed(t, d, p.monitor("another device's"))
	})
}

func TestALogThatRefusesAsMovedMustShowItsSeal(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.network = tamper(func(question *api.Request, result *api.BatchResult) {
			if !bytes.Contains(question.Body, chain.TopicSealed.Label(d.logs[0].Config.Hash())) {
				*result = api.BatchResult{Err: api.Errorf(api.Moved, "sealed")}
			}
		})
		if err := second(p.Monitor(ctx)); !api.Is(err, api.Moved) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestWithoutTheRecordOnlyATombstoneSendsALabelOn(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := unaware(t, d, guessing(true))
		d.logs[1].put("newcomer", user("n"))
		syncing := p.Clone()
		p.expect("alice", "a", 1)
		expectRefusal(t, second(p.Lookup(ctx, []byte("newcomer"))))
		results, _ := syncing.Sync(ctx, [][]byte{[]byte("bob"), []byte("newcomer")})
		expectAnswer(t, results[0].Answer, "b", 1)
		expectRefusal(t, results[1].Err)
	})
}

func TestServersThatIgnoreCrossingStillAnswer(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.draftOnly = true
		p := unaware(t, d, guessing(true))
		d.recordFinal()
		d.set("newcomer", "n")
		if trips, _ := d.cost(func() { p.expect("alice", "a", 1) }); trips != 3 {
			t.Errorf("the tombstone, the seal and the copy took %d requests", trips)
		}
		p.expect("newcomer", "n", 1)
		if trips, _ := d.cost(func() { p.expect("bob", "b", 1) }); trips != 1 {
			t.Errorf("after the record, a lookup took %d requests", trips)
		}
	})
}

// Here the label's answer comes from a branch, or a head, that has a forgery and no record.
func TestAnAttachedRecordCountsOnlyAtTheAnswersHead(t *testing.T) {
	for name, attach := range map[string]func(*testing.T, *directory, *testLog) []byte{
		"nothing": func(*testing.T, *directory, *testLog) []byte { return nil },
		"rubbish": func(*testing.T, *directory, *testLog) []byte { return []byte("trust me") },
		"its absence": func(t *testing.T, d *directory, forged *testLog) []byte {
			return heldSearch(t, forged, chain.TopicFinal.Label(d.logs[0].Config.Hash()))
		},
		"another label": func(t *testing.T, _ *directory, forged *testLog) []byte { return heldSearch(t, forged, []byte("bob")) },
		"another branch": func(t *testing.T, d *directory, _ *testLog) []byte {
			return heldSearch(t, d.logs[1], chain.TopicFinal.Label(d.logs[0].Config.Hash()))
		},
		"a later head": func(t *testing.T, d *directory, forged *testLog) []byte {
			later := &testLog{Log: forged.Fork()}
			later.record(chain.TopicFinal, d.logs[0], chain.EncodeFinal(d.logs[0].Head()))
			search := kt.SearchRequest{Last: forged.Size(), Label: chain.TopicFinal.Label(d.logs[0].Config.Hash())}
			response, _, err := later.Answer("search", search.Encode(), false)
			check(t, err)
			return response
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p, side := unaware(t, d), d.fork()
				side.logs[1].put("alice", user("forged"))
				d.recordFinal()
				p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if !request.Crossing || !strings.HasPrefix(url, "1/") {
						return deliver()
					}
					reply, err := side.RoundTrip(ctx, url, request)
					reply.Attached = attach(t, d, side.logs[1])
					return reply, err
				}
				p.expect("alice", "a", 1)
			})
		})
	}
}

func TestAnAttachedRecordOfAnotherHeadIsAnAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, longer := unaware(t, d), d.logs[0].Fork()
		longer.Commit(time.Second)
		d.logs[1].record(chain.TopicFinal, d.logs[0], chain.EncodeFinal(longer.Head()))
		expectLie(t, second(p.Lookup(ctx, []byte("alice"))), client.LieFinalHead)
	})
}

func TestALogCannotKeepALookupGoingWithItsSeal(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := unaware(t, d)
		p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
			always := *request
			always.Crossing = bytes.Contains(request.Body, []byte("alice"))
			return d.RoundTrip(ctx, url, &always)
		}
		expectLie(t, second(p.Lookup(ctx, []byte("alice"))), client.LieProof)
		results, _ := p.Sync(ctx, [][]byte{[]byte("alice"), []byte("bob")})
		if !api.Is(results[0].Err, api.Moved) {
			t.Errorf("a Sync ended with %v", results[0].Err)
		}
	})
}
