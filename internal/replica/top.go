package replica

// TopDepth implements read.Holdings. It is small, since each two nodes of a top cost a path from disk or from a peer.
func (h *holdings) TopDepth() int { return 9 }
