package status

import (
	"fmt"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// witnessAdvice lists what is left to do before a running log's witnesses protect it, and can lose one of their number.
func witnessAdvice(of *layout.Log, leader *protocol.SequencerState) (advice []string) {
	if leader.Sealed || leader.Halted != "" {
		return nil
	}
	if n := len(of.Witnesses); n == 0 {
		advice = append(advice, "Give it three witnesses. With none, each cold start needs `keyferry vouch`.")
	} else if n < layout.EnoughWitnesses {
		advice = append(advice, fmt.Sprintf("Give it three witnesses. With %d, it takes no update while one is down, and needs `keyferry vouch` after one restarts.", n))
	}
	for _, w := range leader.Witnesses {
		if w.Standing != protocol.Seated {
			advice = append(advice, fmt.Sprintf("%s does not count, since it is %s. Stop no other witness until it does.", w.Name, w.Standing))
		}
	}
	return advice
}
