package planted

const (
	updateCall  = "client/internal/update/call.go"
	updateState = "client/internal/update/state.go"
	updateDuty  = "client/internal/update/duty.go"
	updateCode  = "client/internal/update/code.go"
)

// UpdateBugs each break one rule of an update. The walk through every interleaving must find them.
var UpdateBugs = []Bug{
	{"saved-by-an-old-version", []Edit{
		{updateCall, "|| s.Latest.Content != c.value || s.overwritten(s.Landed) {", "{"},
	}},
	{"repeat-is-sent-again", []Edit{
		{updateCall, "case c.repeats(s):", "case false:"},
	}},
	{"repeat-follows-a-later-base", []Edit{
		{updateCall, " || c.barred(s)", ""},
	}},
	{"outcome-ends-with-its-save", []Edit{
		{updateCall, "\treturn Step{Saved, sight.Place}, sight", "\ts.release(c.value)\n\treturn Step{Saved, sight.Place}, sight"},
	}},
	{"own-version-is-no-conflict", []Edit{
		{updateCall, " || c.outdated(s)", ""},
	}},
	{"put-back-passes-for-a-copy", []Edit{
		{updateState, "case by == Another, s.Unseen.Set:", "case by == Another:"},
	}},
	{"unseen-slot-is-a-conflict", []Edit{
		{updateCall, "case overtaken && c.mayHaveLanded():", "case false:"},
	}},
	{"slot-is-skipped", []Edit{
		{updateCall, "case len(s.Sent) > 0:", "case false:"},
	}},
	{"conflict-is-forgotten", []Edit{
		{updateState, "s.Foreign = v.Place", ""},
	}},
	{"intent-is-not-stored", []Edit{
		{updateCode, "wire.Slice(c, &s.Sent, codeHash)", ""},
	}},
	{"intent-ends-with-its-log", []Edit{
		{updateState, "s.Unseen = kt.Some(s.Latest.Place)", "s.Unseen, s.Sent = kt.Some(s.Latest.Place), nil"},
	}},
	{"earlier-intent-is-withdrawn", []Edit{
		{updateCall, "if c.first {", "if true {"},
	}},
	{"refused-intent-stays", []Edit{
		{updateCall, "if c.first {", "if false {"},
	}},
	{"recovery-keeps-old-numbers", []Edit{
		{updateState, "&s.Own, &s.Foreign,", "&s.Own,"},
	}},
	{"unseen-base-is-trusted", []Edit{
		{updateState, "s.Unseen = kt.Some(s.Latest.Place)", ""},
	}},
	{"copy-is-a-conflict", []Edit{
		{updateState, "case v.Same(s.Latest.Content):", "case false:"},
	}},
	{"winner-passes-for-own", []Edit{
		{updateDuty, "case d.Author == ThisDevice && d.Place", "case d.Place"},
	}},
	{"older-answer-is-a-repeat", []Edit{
		{updateCall, "first.Value.Replaced == c.base.Place", "s.Landed.After(c.base.Place)"},
	}},
	{"returned-outcome-is-stored", []Edit{
		{updateCall, "Return(s *State, at Place) {\n", "Return(s *State, at Place) {\n\ts.Acknowledge(at, c.value.Digest)\n"},
	}},
	{"equal-bytes-pass-for-own", []Edit{
		{updateState, " && v.mayBe(v.Content, s.Attempts.of(v.Content).Value.Write)", ""},
	}},
	{"equal-bytes-pass-for-a-copy", []Edit{
		{updateState, " && v.Write == s.Latest.Write", ""},
	}},
	{"repeat-has-a-new-nonce", []Edit{
		{updateCall, "return s.Attempts.of(c.value).Value.Nonce", "return fresh"},
	}},
}
