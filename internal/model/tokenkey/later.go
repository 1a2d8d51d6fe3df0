package tokenkey

// HasHeardLater reports whether another node has told of a revision that this one's files lack.
func (l *Latest) HasHeardLater() bool { return l != nil && l.Get().Revision > l.own().Revision }
