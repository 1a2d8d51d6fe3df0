package client_test

// Monitor never succeeds without a current answer for each owned label.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// withoutOwnersToken has the account service fail to give an owner's token while down is true.
func withoutOwnersToken(down *atomic.Bool) func(*client.Options) {
	return func(o *client.Options) {
		tokens := o.Tokens
		o.Tokens = func(ctx context.Context, label []byte) (string, error) {
			if down.Load() && label != nil {
				return "", errors.New("the account service is down")
			}
			return tokens(ctx, label)
		}
	}
}

// phoneFrom returns a phone that has the state of a file in testdata.
func (d *directory) phoneFrom(name string, tune ...func(*client.Options)) *phone {
	state, err := os.ReadFile("testdata/" + name)
	check(d.t, err)
	p := d.phone(tune...)
	p.Client, err = p.Restore(state)
	check(d.t, err)
	return p
}

// expectWatched requires that a report has the label's value from the last log, and every earlier log closed.
func expectWatched(t *testing.T, report client.Report, value string, log int) {
	t.Helper()
	if len(report.Owned) != 1 {
		t.Fatalf("Monitor has succeeded with %d answers for one owned label", len(report.Owned))
	}
	expectAnswer(t, report.Owned[0], value, log)
	for before := range log {
		if !report.Closed(before) {
			t.Errorf("log %d is %v", before, report.Logs[before].History)
		}
	}
}

func TestAForgeryIsReportedThoughTheOwnerOnceHadNoToken(t *testing.T) {
	for moves := 1; moves <= 3; moves++ {
		t.Run(fmt.Sprint(moves, " moves"), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				var down atomic.Bool
				p := d.phone(withoutOwnersToken(&down))
				p.update("alice", "mine")
				p.monitor()
				for range moves {
					d.migrate()
				}
				down.Store(true)
				report, err := p.Monitor(ctx)
				if !errors.As(err, new(*client.LabelError)) {
					t.Fatalf("got %v, want the label's error", err)
				}
				for _, l := range report.Logs {
					if l.History != client.HistoryOpen {
						t.Errorf("%v is %v, and the label has not been checked there", l.Log, l.History)
					}
				}
				if counted, err := p.Attest(ctx, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))); counted > 0 || !api.Is(err, api.Unfinished) {
					t.Errorf("Attest returns %d and %v", counted, err)
				}
				down.Store(false)
				d.set("alice", "forged")
				expectWatched(t, p.monitor("forged"), "forged", moves)
			})
		})
	}
}

// Release 0.5.0 stored these states in the story above, with two moves. It had closed the second log without the label,
// which had yet to get there or had got there since.
func TestAPhoneThatClosedALogWithoutItsLabelTakesThatLogUpAgain(t *testing.T) {
	for _, name := range []string{"state-6-closed-early", "state-6-stranded"} {
		for _, retired := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", retired: ", retired), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					d.set("alice", "mine")
					d.migrate()
					d.migrate()
					d.set("alice", "forged")
					if retired {
						d.retire(0)
						d.retire(1)
					}
					report := d.phoneFrom(name).monitor("forged")
					if expectAnswer(t, report.Owned[0], "forged", 2); !retired {
						expectWatched(t, report, "forged", 2)
					} else if report.Closed(1) {
						t.Error("it says that it has checked the second log")
					}
				})
			})
		}
	}
}

// Only the seal sends an absent label on, and it waits for the record of the final head.
func TestMonitorAnswersForALabelThatHadToWaitForTheFinalHead(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.own("alice")
		d.declare()
		d.announce()
		d.seal()
		time.AfterFunc(3*time.Second, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.recordFinal()
			d.set("alice", "forged")
		})
		expectWatched(t, p.monitor("forged"), "forged", 1)
	})
}

// A lookup beside the call learns of the seal, perhaps after the call has checked that log.
func TestAMonitorThatSpansTheSealSucceeds(t *testing.T) {
	for _, moved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved before: ", moved), func(t *testing.T) {
			run(t, func(t *testing.T, start *directory) {
				for at, sealed := 1, true; sealed; at++ {
					d := start.fork()
					d.set("bob", "his")
					p := d.phone()
					p.update("alice", "mine")
					p.expect("bob", "his", 0)
					if d.declare(); moved {
						d.move("alice")
					}
					var requests atomic.Int64
					p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
						if !request.Anonymous && requests.Add(1) == int64(at) {
							synctest.Wait() // for the anonymous request, which reads the logs
							d.finish()
							p.expect("bob", "his", 1)
						}
						return deliver()
					}
					if report, err := p.Monitor(ctx); err != nil || len(report.Owned) != 1 {
						t.Fatalf("with the seal before request %d: %d answers, and %v", at, len(report.Owned), err)
					}
					sealed = d.logs[0].sealed
				}
			})
		})
	}
}
