package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestLookupFollowsTheChain(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		stage := func(log, bobLog int) {
			t.Helper()
			for _, p := range []*phone{p, d.phone()} {
				p.expect("alice", "a1", log)
				p.expect("bob", "b0", bobLog)
				p.expect("nobody", "", bobLog)
			}
			p.restart()
		}
		d.set("alice", "a0")
		d.set("alice", "a1")
		d.set("bob", "b0")
		stage(0, 0)
		for log := range 2 {
			d.declare()
			d.move("alice")
			stage(log+1, log)
			d.move("bob")
			d.announce()
			d.seal()
			p.expect("bob", "b0", log+1)
			expectRefusal(t, second(d.phone().Lookup(ctx, []byte("nobody")))) // a seal alone sends no label on
			d.recordFinal()
			stage(log+1, log+1)
			d.sleep(30) // so the final head is far older than MaxBehind
			stage(log+1, log+1)
		}
	})
}

func TestLookupSkipsLogsThatALabelHasLeft(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.set("bob", "b")
		d.declare()
		d.move("alice")
		p := d.phone()
		p.expect("alice", "a", 1)
		p.restart()
		d.logs[0].down = true
		p.expect("alice", "a", 1)

		d.logs[0].down = false
		d.finish()
		p.expect("nobody", "", 1) // meets the seal
		d.logs[0].down = true
		p.expect("nobody", "", 1) // finds it recorded in the new log
		p.restart()
		if trips, _ := d.cost(func() { p.expect("bob", "b", 1) }); trips != 1 {
			t.Errorf("a lookup after the seal took %d round trips", trips)
		}
	})
}

func TestMovedLabelIsRefusedWhileTheNewLogIsUnreachable(t *testing.T) {
	for name, outage := range map[string]func() (*api.Reply, error){
		"refusing": func() (*api.Reply, error) { return nil, errors.New("connection refused") },
		"silent":   func() (*api.Reply, error) { time.Sleep(time.Minute); return nil, errors.New("timed out") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("moved", "m")
				d.set("unmoved", "u")
				d.declare()
				d.move("moved")
				p := d.phone()
				p.network = func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if url[0] == '1' {
						return outage()
					}
					return deliver()
				}
				start := time.Now()
				refusal := expectRefusal(t, second(p.Lookup(ctx, []byte("moved"))))
				if took := time.Since(start); took >= time.Second || refusal.Log.Index != 1 {
					t.Errorf("refused by %v after %v of simulated time", refusal.Log, took)
				}
				p.expect("unmoved", "u", 0)
				p.update("unmoved", "u1")

				results, err := p.Sync(ctx, [][]byte{[]byte("moved"), []byte("unmoved")})
				expectRefusal(t, err)
				expectRefusal(t, results[0].Err)
				expectAnswer(t, results[1].Answer, "u1", 0)
			})
		})
	}
}

// A replica of the new log that has yet to receive a copy would truthfully prove the label absent.
func TestLaggingNewReplicaCannotDenyACopy(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.declare()
		lagging := d.fork()
		for _, step := range []func(){func() { d.move("alice") }, d.seal, d.recordFinal} {
			step()
			p := d.phone()
			check(t, second(p.Refresh(ctx, 0))) // so it knows of any seal before it sees the tombstone
			p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
				if url[0] == '0' {
					return deliver()
				}
				careless := *request
				careless.MinSize = 0
				return lagging.RoundTrip(ctx, url, &careless)
			}
			expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
			p.network = nil
			p.expect("alice", "a", 1)
		}
	})
}

func TestAbsenceAtTheFinalHeadIsNotCurrentWhileAReplicaLacksTheSeal(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.declare()
		lagging := d.fork()
		d.finish()
		d.set("newcomer", "n")
		for _, current := range []string{"0/a", "0/b", "0/c"} {
			p := d.phone(func(o *client.Options) {
				o.Route = func(log client.Log, _ []byte) []string { return []string{current, "1/a"}[log.Index:][:1] }
			})
			p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
				if url[0] == '0' && url != current {
					return lagging.RoundTrip(ctx, url, request)
				}
				return deliver()
			}
			p.expect("newcomer", "n", 1)
		}
	})
}

func TestLookupVersion(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		alice := []byte("alice")
		d.set("alice", "a0")
		d.set("alice", "a1")
		d.set("gone", "g")
		d.erase("gone")
		d.migrate()
		d.sleep(10)
		for version, value := range []string{"a0", "a1", ""} {
			answer, err := d.phone().LookupVersion(ctx, 0, alice, kt.Version(version))
			check(t, err)
			if expectAnswer(t, answer, value, 0); !answer.Sealed || answer.Moved != (value == "") {
				t.Errorf("version %d: %+v", version, answer)
			}
		}
		copied, err := d.phone().LookupVersion(ctx, 1, alice, 0)
		check(t, err)
		expectAnswer(t, copied, "a1", 1)

		p := d.phone()
		if erased := p.expect("gone", "", 1); !erased.Erased {
			t.Error("an erased label is not marked so")
		}
		for want, err := range map[error]error{
			client.ErrNoVersion: second(p.LookupVersion(ctx, 0, alice, 3)),
			client.ErrErased:    second(p.LookupVersion(ctx, 0, []byte("gone"), 0)),
			client.ErrNoLog:     second(p.LookupVersion(ctx, 2, alice, 0)),
		} {
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestSyncPagesAndKeepsOrder(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("label 0", "stays")
		d.set("label 1", "moves")
		d.declare()
		d.move("label 1")
		labels := make([][]byte, 520)
		for i := range labels {
			labels[i] = fmt.Append(nil, "label ", i%8)
		}
		labels[7] = bytes.Repeat([]byte("x"), api.MaxLabel+1)
		var results []client.Result
		trips, _ := d.cost(func() { results, _ = d.phone().Sync(ctx, labels) })
		if trips != 4 { // two pages, the successor, and the new log
			t.Errorf("%d round trips", trips)
		}
		for i, result := range results {
			switch {
			case i == 7 && api.Is(result.Err, api.TooLarge):
			case result.Err != nil || !bytes.Equal(result.Label, labels[i]):
				t.Fatalf("result %d: %+v", i, result)
			case i%8 == 0:
				expectAnswer(t, result.Answer, "stays", 0)
			case i%8 == 1:
				expectAnswer(t, result.Answer, "moves", 1)
			default:
				expectAnswer(t, result.Answer, "", 0)
			}
		}
	})
}

func TestBadInputSendsNothing(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		long, reserved := []byte(strings.Repeat("x", api.MaxLabel+1)), chain.TopicSuccessor.Label(kt.Hash{})
		for i, c := range []struct {
			err  error
			want api.Code
		}{
			{second(p.Lookup(ctx, long)), api.TooLarge},
			{second(p.Own(ctx, long)), api.TooLarge},
			{second(p.Update(ctx, long, nil)), api.TooLarge},
			{second(p.Update(ctx, []byte("a"), make([]byte, api.MaxValue+1))), api.TooLarge},
			{second(p.Update(ctx, reserved, nil)), api.Forbidden},
		} {
			if !api.Is(c.err, c.want) || d.trips > 0 {
				t.Errorf("case %d: %v, after %d requests", i, c.err, d.trips)
			}
		}
	})
}

func TestOddLabelsAndValuesAreOrdinary(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		lookalike := string(chain.Value{Kind: chain.KindTombstone, Tombstone: chain.Tombstone{CopiedBy: 1}}.Encode())
		p := d.phone()
		for _, label := range []string{"", "\x00\xff", strings.Repeat("x", api.MaxLabel)} {
			p.update(label, lookalike)
			d.phone().expect(label, lookalike, 0)
			p.update(label, "")
			if answer, err := p.Lookup(ctx, []byte(label)); err != nil || !answer.Found || len(answer.Value) > 0 {
				t.Errorf("an empty value came back as %+v, %v", answer, err)
			}
		}
		p.restart()
		p.monitor()
	})
}

func TestHeadOutsideTheClockBoundsIsARefusal(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		for _, skew := range []time.Duration{2 * time.Hour, -time.Hour} {
			p := d.phone(func(o *client.Options) {
				o.Runtime = dated{o.Runtime, func() time.Time { return d.now().Add(skew) }}
			})
			expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
			if p.Heads()[0].Size != 0 {
				t.Error("the head was kept")
			}
		}
	})
}

func TestRecordIsReadFromTheLiveLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.migrate()
		d.logs[1].record(chain.TopicReceipt, d.logs[0], []byte("receipt"))
		answer, err := d.phone().Record(ctx, chain.TopicReceipt, d.logs[0].Config.Hash())
		check(t, err)
		expectAnswer(t, answer, "receipt", 1)
	})
}
