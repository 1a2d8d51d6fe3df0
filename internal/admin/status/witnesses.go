package status

import (
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// witnessAdvice lists what is left to do before a running log's witnesses protect it, and can lose one of their number.
func witnessAdvice(of *layout.Log, leader *protocol.SequencerState, nodes map[string]*Node) (advice []string) {
	if leader.Sealed || leader.Halted != "" {
		return nil
	}
	if n := len(of.Witnesses); n == 0 {
		advice = append(advice, "Give it three witnesses. With none, each cold start needs `keyferry vouch`.")
	} else if n < layout.EnoughWitnesses {
		advice = append(advice, fmt.Sprintf("Give it three witnesses. With %d, it takes no update while one is down, and needs `keyferry vouch` after one restarts.", n))
	}
	if !leader.Reserving {
		var earlier []string
		for _, name := range layout.Names(slices.Concat(of.Sequencers, of.Witnesses)) {
			if !nodes[name].canReserve {
				earlier = append(earlier, name)
			}
		}
		step := "Run"
		if len(earlier) > 0 {
			step = fmt.Sprintf("Have %s run this release, and then run", strings.Join(earlier, ", "))
		}
		return append(advice, fmt.Sprintf("%s `keyferry reserve %s`. Until then it signs without asking its witnesses, and each cold start needs `keyferry vouch`.", step, of.Name))
	}
	for _, w := range leader.Witnesses {
		if w.Standing != protocol.Seated {
			advice = append(advice, fmt.Sprintf("%s does not count, since it is %s. Stop no other witness until it does.", w.Name, w.Standing))
		}
	}
	return advice
}
