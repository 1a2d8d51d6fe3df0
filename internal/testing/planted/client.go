package planted

// ClientBugs each take out one of the checks by which a phone follows a move. The search for
// dishonest logs must find a lie that then goes unnoticed.
var ClientBugs = []Bug{
	{"unannounced-seal", []Edit{
		{"client/seal.go", "&& !l.announced &&", "&& false &&"},
	}},
	{"remembered-tombstone", []Edit{
		{"client/contact.go", "range r.c.followed(r.log)", "range r.c.followed(r.log)[:0]"},
	}},
	{"waived-freshness", []Edit{
		{"client/log.go", "Within(trusted.MaxAhead, trusted.MaxBehind)", "Within(trusted.MaxAhead, config.MaxBehind)"},
	}},
	{"archive-without-receipt", []Edit{
		{"client/caveat.go", "if !recorded {", "if false {"},
	}},
	{"archive-ends-monitoring", []Edit{
		{"client/monitor.go", "c.revive(ctx, log)", "_ = log"},
	}},
	{"healed-fork", []Edit{
		{"client/final.go", "if answered ||", "if answered || in > log+1 ||"},
		{"kt/receipt/summary.go", "case s.final.Size != final.Size || s.final.Root != final.Root:", "case false:"},
	}},
	{"late-copy", []Edit{
		{"client/monitor.go", "c.reportLateCopies(l)", ""},
	}},
	{"missing-copy", []Edit{
		{"client/draft.go", "|| t.copy == copyPossible && d.last.Kind == update.Value", ""},
	}},
	{"closing-skips-distinguished", []Edit{
		{"kt/walk_close.go", "parentDistinguished && c.spansWindow(p)", "parentDistinguished && c.size.onFrontier(p) && c.spansWindow(p)"},
	}},
	{"closing-skips-versions", []Edit{
		{"kt/walk_close.go", "return b.most-b.least > 1", "return false"},
	}},
	{"shrinking-enrolment", []Edit{
		{"client/lookup.go", "if answer.Found && chain.IsReserved(q.label) {", "if false {"},
	}},
}
