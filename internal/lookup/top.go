package lookup

import "keyferry.example/keyferry/kt"

// TopDepth implements read.Holdings.
func (h *holdings) TopDepth() int { return kt.MaxTopDepth }
