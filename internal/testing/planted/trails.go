package planted

// Caching lists bugs in the cache of trails.
var Caching = []Bug{
	{"stale-trail", []Edit{
		{"internal/serve/trail/read.go", "c.state.mark() == markOf(node)", "c.state.mark() != 0"},
	}},
}
