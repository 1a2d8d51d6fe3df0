package planted

// ClientBugs each take out one of the checks by which a phone follows a move. The search for
// dishonest logs must find a lie that then goes unnoticed.
var ClientBugs = []Bug{
	{"unannounced-seal", []Edit{
		{"client/internal/state/log.go", "&& !l.Announced &&", "&& false &&"},
	}},
	{"remembered-tombstone", []Edit{
		{"client/internal/monitor/contacts.go", "followed := known.Moved() &&", "followed := false &&"},
	}},
	{"waived-freshness", []Edit{
		{"client/internal/state/trust.go", "Within(first.MaxAhead, first.MaxBehind)", "Within(first.MaxAhead, config.MaxBehind)"},
	}},
	{"archive-without-receipt", []Edit{
		{"client/internal/monitor/close.go", "if !recorded {", "if false {"},
	}},
	{"archive-ends-monitoring", []Edit{
		{"client/monitor.go", "_ = d.work(ctx, log, fetch.Lookup, monitor.Revive)", "_ = log"},
	}},
	{"healed-fork", []Edit{
		{"client/internal/monitor/final.go", "if answered ||", "if answered || r.Log.Index > log+1 ||"},
		{"kt/receipt/summary.go", "case s.final.Size != final.Size || s.final.Root != final.Root:", "case false:"},
	}},
	{"late-copy", []Edit{
		{"client/internal/monitor/close.go", "\treportLateCopies(s, l)", ""},
	}},
	{"missing-copy", []Edit{
		{"client/internal/monitor/draft.go", "|| t.Copy == state.CopyPossible && d.Last.Kind == update.Value", ""},
	}},
	{"closing-skips-distinguished", []Edit{
		{"kt/walk_close.go", "parentDistinguished && c.spansWindow(p)", "parentDistinguished && c.size.onFrontier(p) && c.spansWindow(p)"},
	}},
	{"closing-skips-versions", []Edit{
		{"kt/walk_close.go", "return b.most-b.least > 1", "return false"},
	}},
	{"shrinking-enrolment", []Edit{
		{"client/internal/monitor/lookup.go", "if !s.Absent && chain.IsReserved(q.Label) {", "if false {"},
	}},
}
