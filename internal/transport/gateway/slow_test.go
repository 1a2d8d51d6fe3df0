package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
)

const someTrace = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

// lines receives what a logger writes.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func (l lines) logTo(c *Config) { c.Logger = slog.New(slog.NewJSONHandler(l, nil)) }

func TestOnlyAValidTraceparentIsKept(t *testing.T) {
	later := "01" + someTrace[2:]
	for header, want := range map[string]string{
		someTrace: someTrace, later + "-alice": later,
		"": "", "alice": "", someTrace + "-alice": "", someTrace + "\n": "", later + "alice": "", " " + someTrace: "",
		someTrace[:54]: "", strings.ToUpper(someTrace): "", "ff" + someTrace[2:]: "",
		"00-00000000000000000000000000000000-00f067aa0ba902b7-01": "", "00-4bf92f3577b34da6a3ce929d0e0e4736-0000000000000000-01": "",
	} {
		if got := parseTraceparent([]byte(header)); got != want {
			t.Errorf("%q gave %q", header, got)
		}
	}
}

func TestWhatIsSlowDependsOnTheClass(t *testing.T) {
	for class, limit := range map[admission.Class]time.Duration{
		admission.Lookup: slowLookup, admission.Update: slowOther, admission.Sync: slowOther, admission.Monitor: slowOther,
	} {
		if isSlow(class, limit-1) || !isSlow(class, limit) {
			t.Errorf("%v does not become slow at %v", class, limit)
		}
	}
}

func TestASlowRequestIsLoggedWithItsWaitsAndNoLabel(t *testing.T) {
	logged := make(lines, 2)
	r := newRigOf(t, host.OS{}, 1, 1<<30, func(ctx context.Context, q *api.Request, _ *token.Pass, _ []byte) (api.Reply, error) {
		admission.TicketOf(ctx).BeginCall()
		defer admission.TicketOf(ctx).EndCall()
		time.Sleep(slowLookup)
		return api.Reply{}, api.Errorf(api.Moved, "%s has moved", q.Body)
	}, logged.logTo)
	expect := func(trace string) {
		t.Helper()
		var got struct {
			Op, Outcome, Traceparent             string
			Took, Gate, Body, Turns, Peers, Work time.Duration
		}
		if len(logged) != 1 { // the line is written before the reply
			t.Fatalf("%d lines", len(logged))
		}
		line := <-logged
		err := json.Unmarshal([]byte(line), &got)
		unexplained := got.Took - got.Gate - got.Body - got.Turns - got.Peers - got.Work
		if err != nil || got.Op != "search" || got.Outcome != string(api.Moved) || got.Traceparent != trace || got.Peers < slowLookup ||
			unexplained.Abs() > 3*time.Millisecond || strings.Contains(line, "alice") {
			t.Errorf("got %s (%v)", line, err)
		}
	}
	for sent, want := range map[string]string{someTrace: someTrace, "alice": ""} {
		conn := r.dial()
		fmt.Fprintf(conn, "POST /v1/search HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\ntraceparent: %s\r\nContent-Length: 5\r\n\r\nalice", r.minter.Lookup(time.Hour, 0), sent)
		must(bufio.NewReader(conn).ReadString('\n'))
		expect(want)
	}
	<-r.piped(true).search("alice")
	expect("")
}

func TestAFloodOfSlowRequestsIsCountedAndHidesNoOtherClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logged, config := make(lines, 2000), Config{Ops: api.Ops, Scheduler: admission.New(host.OS{}, 1, 1<<20), Metrics: prometheus.NewRegistry()}
		logged.logTo(&config)
		g := New(config)
		flood := func(class admission.Class, want int) {
			before := len(logged)
			for range 500 {
				g.logSlow(slowRequest{op: api.OpBatch, class: class, mount: new(Mount)})
			}
			if got := len(logged) - before; got != want {
				t.Errorf("%v: %d lines, want %d", class, got, want)
			}
		}
		flood(admission.Sync, slowBurst)
		flood(admission.Monitor, slowBurst)
		time.Sleep(3 * time.Second)
		flood(admission.Sync, 3*slowRate)
		var counted dto.Metric
		if err := g.meters.byOp[api.OpBatch].slow.Write(&counted); err != nil || counted.GetCounter().GetValue() != 1500 {
			t.Errorf("counted %v (%v)", &counted, err)
		}
	})
}
