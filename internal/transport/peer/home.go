package peer

import (
	"slices"
	"time"
)

// homeLimit is the expected wait up to which a peer in the caller's region is preferred to every distant one. It is more
// than a round trip between regions, so that a peer that is only busy does not send its load abroad.
const homeLimit = 250 * time.Millisecond

// Nearest narrows the candidates for Choose. While one in the caller's own region is well, it leaves out the distant ones, which so get
// no probes. Otherwise those follow the caller's own, which so do get probes, and win their calls back by answering one.
// It rearranges the slice that it is given.
func (t *Table) Nearest(now time.Duration, candidates []string, distant func(string) bool) []string {
	home := 0
	for i, name := range candidates {
		if !distant(name) {
			copy(candidates[home+1:], candidates[home:i])
			candidates[home], home = name, home+1
		}
	}
	if slices.ContainsFunc(candidates[:home], func(name string) bool { return t.Expected(name, now) <= homeLimit }) {
		return candidates[:home]
	}
	return candidates
}
