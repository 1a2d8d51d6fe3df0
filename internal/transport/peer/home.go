package peer

import (
	"slices"
	"time"
)

// A peer in the caller's region is preferred to every distant one until it fails, has been silent for homeSilence, or takes over
// homeLimit to answer. So one that is only busy does not send its load abroad. Nor does one that waits
// for a leader, whose region may be the one that is lost.
const homeSilence, homeLimit = 250 * time.Millisecond, time.Second

func (s *state) keepsCallsHome(now time.Duration) bool {
	silent := s.pending.Load() > 0 && now-time.Duration(s.heard.Load()) > homeSilence
	return !silent && s.expected(now) <= homeLimit
}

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
	if slices.ContainsFunc(candidates[:home], func(name string) bool { return t.state(name).keepsCallsHome(now) }) {
		return candidates[:home]
	}
	return candidates
}
