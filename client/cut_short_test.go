package client_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// cutOff is a link of 64 kbit/s, on which a server ends a reply after 240 kB.
func cutOff(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
	const most = 240_000
	reply, err := deliver()
	if err != nil || len(reply.Body) <= most {
		return reply, err
	}
	for range most / api.ProgressStep {
		time.Sleep(500 * time.Millisecond)
		request.Progress()
	}
	return nil, io.ErrUnexpectedEOF
}

// buried returns an owner on that link, after 16 large values, so many to an entry, have been written to its label.
func buried(d *directory, together int) (p *phone, junk []string) {
	p = d.phone()
	p.update("alice", "keys")
	p.monitor()
	for i := range 16 {
		junk = append(junk, fmt.Sprint(i, strings.Repeat("x", 60_000)))
		if d.logs[0].Put([]byte("alice"), user(junk[i])); (i+1)%together == 0 {
			d.logs[0].Commit(time.Second)
		}
	}
	p.network = cutOff
	return p, junk
}

// afterTwoCalls returns the report of the second. Each is made by a new process.
func afterTwoCalls(p *phone, budget client.Budget) (report client.Report, err error) {
	for range 2 {
		p.restart()
		report, err = p.MonitorWithin(ctx, budget)
	}
	return report, err
}

func TestAnOwnerOnASlowLinkReadsLargeValuesAFewAtATime(t *testing.T) {
	for days, budget := range map[int]client.Budget{0: {}, 1: {Time: 20 * time.Second}, 30: {}} {
		t.Run(fmt.Sprint(days, " days"), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p, junk := buried(d, 2)
				if d.set("alice", "stolen"); days > 0 {
					d.sleep(days)
				}
				report, err := afterTwoCalls(p, budget)
				if !slices.Equal(valuesOf(report), append(junk, "stolen")) || err != nil {
					t.Fatalf("after %d days, %d of 17 changes: %v", days, len(report.Changes), err)
				}
				check(t, p.Acknowledge(ctx, report))
				p.monitor()
			})
		})
	}
}

func TestAnEntryThatTheLinkCannotCarryHidesNoCurrentKey(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, junk := buried(d, 8)
		d.set("alice", "stolen")
		for range 2 {
			if report, err := afterTwoCalls(p, client.Budget{}); !slices.Equal(valuesOf(report), []string{"stolen"}) || err == nil {
				t.Fatalf("%d changes: %v", len(report.Changes), err)
			}
		}
		p.network = nil
		p.monitor(append(junk, "stolen")...)
	})
}

func TestTheOwnersOwnValueBehindLargeOnesIsNoChange(t *testing.T) {
	for name, write := range map[string]func(*directory, *phone){
		"saved": func(_ *directory, p *phone) { p.overwrite("alice", "mine") },
		"expected": func(d *directory, p *phone) {
			check(p.t, p.Expect(ctx, []byte("alice"), []byte("mine"), d.now().Add(day)))
			d.set("alice", "mine")
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p, _ := buried(d, 8)
				write(d, p)
				if report, _ := afterTwoCalls(p, client.Budget{}); len(report.Changes) > 0 {
					t.Errorf("%d changes", len(report.Changes))
				}
			})
		})
	}
}

func TestLargeValuesInASealedLogHideNoKeyOnASlowLink(t *testing.T) {
	knownbug.Expect(t, "the owner has not been told")
	run(t, func(t *testing.T, d *directory) {
		p, _ := buried(d, 8)
		d.set("alice", "stolen")
		d.migrate()
		if report, err := afterTwoCalls(p, client.Budget{}); !slices.Contains(valuesOf(report), "stolen") {
			t.Errorf("the owner has not been told: %v", err)
		}
	})
}
