package planted

// ClientBug takes one check out of the client. The search for dishonest logs must then find a fault.
type ClientBug struct {
	Bug
	Shows Fault
}

// Fault is how a trace fails.
type Fault struct {
	Text   string // part of its description
	Honest bool   // the operator is
}

var (
	unnoticed  = Fault{Text: "and nobody noticed"}
	unexcused  = Fault{Text: "that no expectation excuses"}
	overwrites = Fault{"wrote over a version that it was never told of", true}
	unchecked  = Fault{"its user has not checked it", true}
	accused    = Fault{"an honest log was accused", true}
	hidden     = Fault{Text: "a withheld value has hidden an alarm"}
	unwarned   = Fault{"lost a key that it had verified to a recovery", true}
)

// ClientBugs lists the bugs that are planted in the client.
var ClientBugs = []ClientBug{
	// Following a move.
	{Bug{"unannounced-seal", []Edit{
		{"client/internal/state/log.go", "&& !l.Announced &&", "&& false &&"},
	}}, unnoticed},
	{Bug{"announced-successor-is-excused", []Edit{
		{"client/internal/monitor/chain.go", " && !t.Owner.ExistedAt(last.Value)", ""},
	}}, unnoticed},
	{Bug{"remembered-tombstone", []Edit{
		{"client/internal/monitor/contacts.go", "search = a == nil || !a.ByTombstone(l.Index+1)", "_ = a"},
	}}, unnoticed},
	{Bug{"tombstone-searched-once", []Edit{
		{"client/internal/monitor/contacts.go", "r.outdates(known.Checked.SearchedAt)", "(r.Basis.Closing || known.Checked.SearchedAt == 0)"},
	}}, unnoticed},
	{Bug{"waived-freshness", []Edit{
		{"client/internal/state/trust.go", "Within(first.MaxAhead, first.MaxBehind)", "Within(first.MaxAhead, config.MaxBehind)"},
	}}, unnoticed},
	{Bug{"archive-without-receipt", []Edit{
		{"client/internal/monitor/close.go", "if !recorded {", "if false {"},
	}}, unnoticed},
	{Bug{"archive-ends-monitoring", []Edit{
		{"client/monitor.go", "\tm.revive(ctx)\n", ""},
	}}, unnoticed},
	{Bug{"healed-fork", []Edit{
		{"client/internal/monitor/final.go", "!last.whole() &&", "!last.whole() && r.Log.Index <= log+1 &&"},
		{"kt/receipt/summary.go", "case s.final.Size != final.Size || s.final.Root != final.Root:", "case false:"},
	}}, Fault{Text: "on a fork"}},
	{Bug{"late-copy", []Edit{
		{"client/internal/monitor/close.go", "\treportLateCopies(s, l)", ""},
	}}, unnoticed},
	{Bug{"missing-copy", []Edit{
		{"client/internal/state/account.go", "|| t.Copy == CopyPossible && a.Last.Kind == update.Value", ""},
	}}, unnoticed},
	{Bug{"closing-skips-distinguished", []Edit{
		{"kt/walk_close.go", "parentDistinguished && c.spansWindow(p)", "parentDistinguished && c.size.onFrontier(p) && c.spansWindow(p)"},
	}}, unnoticed},
	{Bug{"closing-skips-versions", []Edit{
		{"kt/walk_close.go", "return b.most-b.least > 1", "return false"},
	}}, unnoticed},
	{Bug{"shrinking-enrolment", []Edit{
		{"client/internal/monitor/lookup.go", "if !s.Absent && chain.IsReserved(q.label) {", "if false {"},
	}}, unnoticed},
	{Bug{"record-at-another-head", []Edit{
		{"client/internal/monitor/search.go", "err != nil || found.View != view", "err != nil"},
	}}, unnoticed},
	{Bug{"answer-without-record", []Edit{
		{"client/internal/monitor/final.go", "record.keep(r, found)\n\t}\n\treturn nil, nil", "record.keep(r, found)\n\t}\n\treturn view, nil"},
		{"client/internal/monitor/final.go", "{ return cmp.Or(q.record.judge(r),", "{\nif q.record.found.Found == nil {\nreturn q.lookup.judge(r)\n}\nreturn cmp.Or(q.record.judge(r),"},
	}}, Fault{"an honest log gave a wrong answer", true}},

	// Descents in a running log.
	{Bug{"descent-leaves-no-climb", []Edit{
		{"kt/verify_descent.go", "last.Position.after(settled)", "false"},
	}}, unnoticed},
	{Bug{"descent-skips-the-climb", []Edit{
		{"client/internal/monitor/descent.go", "v.askClimbs(pages)", ""},
	}}, unnoticed},
	{Bug{"descent-skips-versions", []Edit{
		{"kt/walk_close.go", "&& !bounds.hidesVersion()", "&& (c.standsAlone || !bounds.hidesVersion())"},
	}}, unnoticed},
	{Bug{"descent-skips-distinguished", []Edit{
		{"kt/walk_close.go", "parentDistinguished && c.spansWindow(p)", "parentDistinguished && (!c.standsAlone || c.size.onFrontier(p)) && c.spansWindow(p)"},
	}}, unnoticed},

	// Expecting the account service's writes.
	{Bug{"expectation-outlives-its-version", []Edit{
		{"client/internal/expect/expect.go", "\treturn excused\n", "\treturn excused || slices.ContainsFunc(s.all[:s.ended], meets) && !awaited\n"},
		{"client/internal/expect/expect.go", "\tif i := s.ended +", "\tawaited := slices.ContainsFunc(s.Awaited(), meets)\nif i := s.ended +"},
	}}, unexcused},
	{Bug{"expectation-outlives-a-revocation", []Edit{
		{"client/internal/expect/expect.go", "\ts.Overtake(v.Place)\n", ""},
	}}, unexcused},
	{Bug{"late-value-is-in-time", []Edit{
		{"client/internal/monitor/draft.go", "\td.expire(u.Lacked)\n", ""},
	}}, unnoticed},
	{Bug{"recap-hides-a-late-value", []Edit{
		{"client/internal/monitor/visit.go", "v.awaitsValue() || ", ""},
	}}, unnoticed},
	{Bug{"recovery-drops-expectations", []Edit{
		{"client/internal/state/recovery.go", "a.Expected.Forget(len(names))", "a.Expected = Account{}.Expected"},
	}}, unnoticed},

	{Bug{"failed-expect-stays-armed", []Edit{
		{"client/expect.go", "\tif err == nil {\n\t\terr = read(d,", "_ = read(d, func(s *state.State) error { return arm(s, label, digest, timestampOf(deadline), now) })\nif err == nil {\nerr = read(d,"},
	}}, accused},

	// Withheld versions.
	{Bug{"withheld-value-is-missing", []Edit{
		{"client/internal/monitor/expected.go", "if len(check.Versions) > 0 {", "if false {"},
	}}, accused},
	{Bug{"revealed-value-is-still-awaited", []Edit{
		{"client/internal/expect/expect.go", "{ s.Meet(update.Content{}, v) }", "{}"},
	}}, accused},
	{Bug{"withheld-value-ends-the-deadline", []Edit{
		{"client/internal/monitor/expected.go", " && !d.lastIsWithheld() {", " {"},
	}}, hidden},
	{Bug{"withheld-value-ends-the-comparison", []Edit{
		{"client/internal/monitor/draft.go", "\t\td.suspendCopy(id, content)\n", ""},
	}}, hidden},

	// Duties that a phone could drop.
	{Bug{"closing-drops-the-map", []Edit{
		{"kt/verify_close.go", "o.verified, o.keys = reached, x.keys", "o.verified, o.keys, o.entries = reached, x.keys, nil"},
		{"client/internal/monitor/visit.go", "v.askClimbs(owner.Pages(r.Basis.View, backlogPages))", ""},
	}}, unnoticed},
	{Bug{"saved-version-unwatched", []Edit{
		{"client/internal/monitor/write.go", "} else if sight.After(q.known) {", "} else if false {"},
	}}, unnoticed},
	{Bug{"answer-outlives-its-log", []Edit{
		{"client/internal/monitor/round.go", "if r.history == state.Open &&", "if false &&"},
	}}, unnoticed},
	{Bug{"denied-record", []Edit{
		{"client/internal/monitor/visit.go", "before.ID == about && before.RecordedBy > 0", "before.ID == about && false"},
		{"client/internal/monitor/final.go", "l.RecordedBy == 0 || a != nil && a.Settled", "true || a != nil"},
	}}, unnoticed},
	{Bug{"lookup-between-parts", []Edit{
		{"client/internal/state/contact.go", "c.Checked.WatchedIn = 0 // there", "// there"},
	}}, Fault{Text: "without checking its latest lookup"}},
	{Bug{"archive-spends-the-budget", []Edit{
		{"client/options.go", "o.Archive = fetch.WithinShare(o.Archive, o.Runtime)", "_ = fetch.WithinShare"},
	}}, unnoticed},
	{Bug{"restart-forgets-comparison", []Edit{
		{"client/internal/state/records.go", "l.Cache.Uncompared = ErrUncompared", ""},
	}}, Fault{Text: "forgot at a restart"}},
	{Bug{"closing-forgets-comparison", []Edit{
		{"client/internal/monitor/close.go", "l.History = state.Closed", "l.History, l.Compared, l.Cache.Uncompared = state.Closed, l.View.Size(), nil"},
	}}, Fault{Text: "on a fork"}},
	{Bug{"comparison-tells-of-the-seal", []Edit{
		{"client/comparison.go", "request := fork.Request()", `request := fork.Request()
			if l, _ := m.d.snapshot(m.log.Index); l.Final != nil {
				request.Op, request.Body = api.OpHead, kt.HeadRequest{}.Encode()
			}`},
	}}, Fault{Text: "on a fork"}},
	{Bug{"unconfirmed-answer", []Edit{
		{"client/lookup.go", "= requireConfirmed(ctx, d, q.Log)", "= nil"},
	}}, Fault{Text: "rests on an unconfirmed seal"}},

	// Recoveries.
	{Bug{"sleeper-starts-late", []Edit{
		{"client/internal/monitor/owner.go", "a.Reserved() && lived:", "a.Reserved() && lived && t.Log > 0:"},
		{"client/internal/state/log.go", "} else if !l.Lived {", "} else {"},
	}}, unnoticed},
	{Bug{"sleeper-taken-for-new", []Edit{
		{"client/report.go", "began || l.Used()", "began || l.View != nil"},
	}}, unnoticed},
	{Bug{"closing-forgets-values", []Edit{
		{"client/internal/state/contact.go", "s.carryValues(l, later[open])", ""},
	}}, unwarned},
	{Bug{"later-version-excuses-loss", []Edit{
		{"client/internal/monitor/loss.go", "\tmark, suspect :=", "if current.Version > 0 {\ns.Compared(label)\n}\nmark, suspect :="},
	}}, unwarned},
	{Bug{"only-the-copy-is-distrusted", []Edit{
		{"client/internal/state/mark.go", "\t\tdistrust(s, n)\n", "if n.Version == 0 {\ndistrust(s, n)\n}\n"},
	}}, unchecked},
	{Bug{"report-ends-the-distrust", []Edit{
		{"client/internal/state/state.go", "\t\t\tsetMark(s, label, m)\n", "setMark(s, label, m)\nlift(s, []byte(label), unkept, unkept)\n"},
	}}, unchecked},
	{Bug{"any-answer-ends-the-distrust", []Edit{
		{"client/internal/state/distrust.go", "if id == CheckID(s, digest) {", "if id = CheckID(s, digest); true {"},
	}}, unchecked},
	{Bug{"unexpect-leaves-the-distrust-lifted", []Edit{
		{"client/internal/state/distrust.go", "; d.LiftedBy == digest {", "; false {"},
	}}, unchecked},
	{Bug{"revived-value-is-forgotten", []Edit{
		{"client/internal/state/distrust.go", "d.Revived = with(d.Revived, digest)", ""},
	}}, Fault{"was given the revived value again with no flag", true}},
	{Bug{"late-recovered-copy", []Edit{
		{"client/internal/monitor/draft.go", "if d.copiedBy > 0 &&", "if false &&"},
	}}, unnoticed},
	{Bug{"notice-read-first", []Edit{
		{"client/recovery.go", "!s.Recovery.Compared", "s.Accounts[string(chain.TopicRecovery.Label(s.Logs[0].ID))] == nil"},
	}}, Fault{Text: "another notice than the log records"}},
	{Bug{"poll-counts-time-awake", []Edit{
		{"client/internal/clock/clock.go", "m.wall.Sub(earlier.wall).Abs()", "0"},
	}}, Fault{Text: "still used an abandoned log"}},

	// Updates.
	{Bug{"unknown-wraps-conflict", []Edit{
		{"client/update.go", "if outcome.Action == update.Conflict {", `if outcome.Action == update.Conflict && len(w.Answers) > 1 {
			return Answer{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, &ConflictError{Winner: answer})
		} else if outcome.Action == update.Conflict {`},
	}}, overwrites},
	{Bug{"base-is-ignored", []Edit{
		{"client/internal/update/call.go", "s.overwritten(c.base) || c.outdated(s) || ", ""},
	}}, overwrites},
	{Bug{"recovery-renumbers-no-base", []Edit{
		{"client/internal/update/call.go", "c.base.forget(logs)", ""},
	}}, overwrites},
	{Bug{"update-ignores-its-own-loss", []Edit{
		{"client/internal/update/state.go", "s.Foreign = later(s.Foreign, Place{Log: log})", ""},
		{"client/internal/update/call.go", "&& !unread && ", "&& (!unread || true) && "},
	}}, Fault{"wrote on top of a revived key unwarned", true}},
	{Bug{"failed-lookup-ends-the-mark", []Edit{
		{"client/internal/monitor/doubts.go", " && (alarm || !q.Reverted)", ""},
		{"client/internal/state/mark.go", " || len(s.Reverted.values[label]) > 0", ""},
		{"client/internal/state/mark.go", "\t\tdistrust(s, n)\n", ""},
	}}, unwarned},
	{Bug{"restart-ends-the-mark", []Edit{
		{"client/internal/state/records.go", "s.Recovery.Marks[label]; ok {", "s.Recovery.Marks[label]; ok && m.Uncompared() {"},
		{"client/internal/state/records.go", "s.Distrusted[label]; ok {", "s.Distrusted[label]; ok && false {"},
	}}, unwarned},
	{Bug{"replace-across-recovery", []Edit{
		{"client/own.go", "v.Log = writes.Recall(id)", "v.Place = writes.Latest.Place"},
	}}, Fault{"replaced another value than it had read", true}},
	{Bug{"earlier-value-counts", []Edit{
		{"client/internal/update/attempt.go", "if s.Landed.Content == value {", "if false {"},
	}}, Fault{"is saved where it is not", true}},
	{Bug{"too-large-saved-nothing", []Edit{
		{"client/internal/fetch/objection.go", "api.ReasonOf(refusal) == api.Full", "refusal.Code == api.TooLarge"},
	}}, Fault{"said that it had saved nothing, and had", true}},
	{Bug{"claim-counts", []Edit{
		{"client/internal/monitor/write.go", "q.w.filledAt = sizeOf{r.Log.ID, kt.UnverifiedSize(reply.Body)}", `q.w.Answers[q.known.Next()] = q.w.Answers[q.known]
			sent := updateAfter(r, q.label, q.known.Versions)
			sent.Values, sent.Nonce = [][]byte{q.stored}, q.nonce
			q.w.Call.Found(update.Sight{Version: update.Version{Place: q.known.Next(), Content: update.ContentOf(q.stored), Write: update.WriteOf(sent.Opening(r.Log.ID, 0))}})`},
	}}, Fault{Text: "is saved where it is not"}},
	{Bug{"retirement-drops-intent", []Edit{
		{"client/internal/update/state.go", "s.Latest.Place, s.Arrival = Place{Log: log + 1},", "s.Sent, s.Latest.Place, s.Arrival = nil, Place{Log: log + 1},"},
	}}, Fault{"a change that no other device made", true}},
	{Bug{"replaced-value-still-own", []Edit{
		{"client/internal/update/state.go", "s.Pass(len(logs) - 1)", "s.Pass(len(logs) - 1)\ns.Sent = append(slices.Clip(s.Sent), s.Landed.Digest)"},
	}}, Fault{"was not told that its label has another value", true}},
}
