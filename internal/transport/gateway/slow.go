package gateway

import (
	"regexp"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

const (
	headerTraceparent = "Traceparent"
	// slowLookup is a third of a phone's patience. slowOther leaves an update time to wait for its head.
	slowLookup, slowOther = 250 * time.Millisecond, 3 * time.Second
	// Each class of request gets so many lines a second, and at once.
	slowRate, slowBurst = 1, 10
)

// isSlow is all that the log of slow requests costs one that is not.
func isSlow(class admission.Class, took time.Duration) bool {
	return took >= slowLookup && (class == admission.Lookup || took >= slowOther)
}

// slowRequest is what may be logged of a request. It has no label, value, token or address.
type slowRequest struct {
	op    api.Op
	class admission.Class
	mount *Mount
	// Of the whole time, gate passed before the request first had a core, and body while its bytes arrived.
	took, gate, body time.Duration
	ticket           *admission.Ticket
	traceparent      []byte // as the caller sent it
	err              error
}

// slowBudgets has an account for each class, so that a flood of one hides no other.
type slowBudgets [admission.Monitor + 1]*admission.Account

func newSlowBudgets() (budgets slowBudgets) {
	for class := range budgets {
		budgets[class] = admission.NewAccount(slowRate, slowBurst)
	}
	return budgets
}

// logSlow counts a slow request, and logs it if its class has a line to spare.
func (g *Gateway) logSlow(r slowRequest) {
	g.metersOf(r.mount).byOp[r.op].slow.Inc()
	if g.config.Logger == nil || g.slowBudgets[r.class].Spend(time.Since(g.connections.opened), 1) > 0 {
		return
	}
	outcome := "answered"
	if r.err != nil {
		outcome = string(api.AsError(r.err).Code) // a refusal's message might quote the request
	}
	fields := []any{"op", string(r.op), "class", r.class.String(), "outcome", outcome}
	if r.mount.Log != "" {
		fields = append(fields, "log", r.mount.Log)
	}
	turns, calls := r.ticket.Waited()
	work := max(r.took-r.gate-r.body-turns-calls, 0)
	round := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	fields = append(fields, "took", round(r.took), "gate", round(r.gate), "body", round(r.body), "turns", round(turns), "peers", round(calls), "work", round(work))
	if trace := parseTraceparent(r.traceparent); trace != "" {
		fields = append(fields, "traceparent", trace)
	}
	g.config.Logger.Warn("slow request", fields...)
}

var traceparentPattern = regexp.MustCompile(`^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-([0-9a-f]{2})(-|$)`)

// parseTraceparent returns the four fields of a W3C Trace Context header, or "" if it is not valid.
// Versions after 00 may have further fields, which are dropped.
func parseTraceparent(header []byte) string {
	match := traceparentPattern.FindStringSubmatch(string(header))
	if match == nil {
		return ""
	}
	version, trace, parent, further := match[1], match[2], match[3], match[5] != ""
	if version == "ff" || version == "00" && further || strings.Trim(trace, "0") == "" || strings.Trim(parent, "0") == "" {
		return ""
	}
	return strings.Join(match[1:5], "-")
}
