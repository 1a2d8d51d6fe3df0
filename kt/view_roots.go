package kt

import "slices"

// Subtrees returns the full subtrees whose root the view's head signs. They must not be modified.
func (v *View) Subtrees() LogFrontier { return v.logFrontier() }

// RootAt returns the root that the log had at an earlier size, if its last entry then is still on the
// frontier, as the rightmost distinguished entry is.
func (f LogFrontier) RootAt(size Size) (Hash, bool) {
	frontier := Frontier(f.Size)
	i := slices.IndexFunc(frontier, func(p Position) bool { return p.Size() == size })
	if i < 0 || len(f.Heads) != len(frontier) {
		return Hash{}, false
	}
	return LogFrontier{size, f.Heads[:i+1]}.Root(), true
}
