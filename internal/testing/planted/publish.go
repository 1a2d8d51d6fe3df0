package planted

// Publishing lists the bugs that let a late row become current again.
var Publishing = []Bug{
	{"unchanged-value-keeps-no-revision", []Edit{
		{"internal/replica/revision.go", "return reviseOnly, protocol.RowUnsettled", "return answerRow, protocol.RowUnchanged"},
	}},
	{"move-drops-the-revision", []Edit{
		{"internal/model/epoch/publication.go", "Publication{Next: p.Next, Versions: 1}", "Publication{Versions: 1}"},
	}},
}
