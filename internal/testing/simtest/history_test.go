package simtest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/check"
)

// record adds a call that has just ended to the history.
func (o *oracle) record(r check.Record, began time.Duration, a client.Answer, err error) {
	r.Start, r.End, r.Outcome = began.Seconds(), o.Elapsed().Seconds(), check.Refused
	if errors.Is(err, client.ErrOutcomeUnknown) {
		r.Outcome = check.Unknown
	}
	if err == nil {
		if r.Outcome = check.OK; !a.Found {
			r.Outcome = check.Absent
		}
		r.Label, r.Log, r.Version, r.Value = string(a.Label), logNames[a.Log.Index], a.Version, a.Value
		r.TreeSize, r.Root, r.Timestamp = a.Size, hex.EncodeToString(a.Root[:]), a.Timestamp
	}
	o.history = append(o.history, &r)
}

// checkHistory gives the history to the checker that judges real processes. Unlike the checks made
// as answers arrive, it compares each with those that came later, and orders them in real time.
func (o *oracle) checkHistory() {
	var file bytes.Buffer
	w := check.NewRecorder(&file)
	for _, r := range o.history {
		w.Add(r)
	}
	checker := check.New(check.Options{Logs: logNames, Coverage: check.Ever})
	o.must(w.Flush())
	o.must(checker.Read("history", &file))
	result, err := checker.Finish()
	if o.must(err); result.Violations > 0 {
		o.fail("%v", result)
	}
}
