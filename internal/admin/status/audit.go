package status

import (
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

// mostAuditLag is the lag at which KeyferryAuditorLags fires.
const mostAuditLag = 5 * time.Minute

// Audit is how far a log's auditor is behind it, and the lag at which the log refuses phones.
type Audit struct {
	Lag    time.Duration `json:"lag_ns"`
	MaxLag time.Duration `json:"max_lag_ns"`
}

// auditOf takes the word of the replica that has heard most from the auditor, which another organisation runs.
// It returns nil unless the log is in auditing mode and a replica can tell.
func auditOf(of *layout.Log, nodes map[string]*Node) (audit *Audit) {
	for _, n := range of.Replicas() {
		if s := nodes[n.Name].Replica; s != nil && s.MaxAuditLag > 0 && s.Head.Size > 0 && nodes[n.Name].Lag <= lagLimit && (audit == nil || s.AuditLag < audit.Lag) {
			audit = &Audit{s.AuditLag, s.MaxAuditLag}
		}
	}
	return audit
}

// lags reports that the lag needs attention. A sound auditor is an entry behind, and a log allows at least two.
func (a *Audit) lags() bool { return a.Lag > min(mostAuditLag, a.MaxLag/2) }

// String reads on from "the auditor is".
func (a *Audit) String() string {
	if a.Lag >= a.MaxLag {
		return fmt.Sprintf("%s behind, and the log allows %s", span(a.Lag), span(a.MaxLag))
	}
	return fmt.Sprintf("%s behind, which leaves %s before the log refuses phones", span(a.Lag), span(a.MaxLag-a.Lag))
}
