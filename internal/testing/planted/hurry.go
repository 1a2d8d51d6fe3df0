package planted

// Hurrying lists bugs that only a mover's write which arrives very late can show.
var Hurrying = []Bug{
	{"late-copy-replaces-an-update", []Edit{
		{"internal/replica/put.go", "\tcase s.Count() > 0:\n\t\treturn p.compare(s)", `case p.intent == protocol.Copy && s.Count() > 1 && s.proposal == nil && !s.head.Final:
			return s.publish(write.Open(p.value), p.published)
		case s.Count() > 0:
			return p.compare(s)`},
	}},
}
