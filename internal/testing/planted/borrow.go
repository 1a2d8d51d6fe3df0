package planted

// Borrowing lists bugs in the votes that a replica casts with borrowed states.
var Borrowing = []Bug{
	{"borrowed-vote-is-not-stored", []Edit{
		{"internal/serve/follow/borrow_record.go", "if err != nil || b.stored == next {", "if true {"},
	}},
	{"borrowed-vote-is-not-told", []Edit{
		{"internal/serve/follow/borrow_record.go", "caller == layout.Replica", "false"},
	}},
	{"lender-drops-what-it-lent", []Edit{
		{"internal/store/lending.go", "s.lent.epochs[p] = max(s.lent.epochs[p], epochs)", "_ = p"},
	}},
}
