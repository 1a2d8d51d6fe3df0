package planted

// Discarding lists bugs by which a node spoils or gives up a copy that others count on.
var Discarding = []Bug{
	{"folder-followed-by-its-path", []Edit{
		{"internal/host/tether.go", "return &tethered{disk, check}", "return disk"},
	}},
	{"donors-word-is-taken", []Edit{
		{"internal/store/repair_recut.go", "if r.ask(ctx, confirmCall, own, run, longestVouch) == nil {", "if _ = own; true {"},
	}},
}
