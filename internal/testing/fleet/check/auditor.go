package check

import (
	"encoding/hex"
	"slices"

	"keyferry.example/keyferry/kt"
)

// checkAudits holds a log's auditor to the heads that phones have, and to catching up with them.
func (c *Checker) checkAudits(log int) {
	var reached kt.Size
	audits := slices.DeleteFunc(slices.Clone(c.audits), func(s step) bool { return s.Log != c.Logs[log] })
	for _, a := range audits {
		if a.Op != Audit || a.Outcome != OK {
			continue
		}
		reached = max(reached, a.TreeSize)
		for _, h := range c.heads[log][a.TreeSize] {
			c.result.Audited++
			if hex.EncodeToString(h.Root[:]) != a.Root || h.timestamp != a.Timestamp {
				c.violate(Audited, "log %s: the auditor's head at %v is not the log's at %v", a.Log, a.at, h.at)
			}
		}
	}
	for _, a := range audits {
		missed := func(h *head) bool { return h.Size > reached && h.held+c.Tolerance.Seconds() < a.Start }
		if a.Op == AwaitAudit && slices.ContainsFunc(c.heads[log].sorted(), missed) {
			c.violate(CaughtUp, "log %s: the auditor stopped at size %d, though it was awaited at %v", a.Log, reached, a.at)
		}
	}
}
