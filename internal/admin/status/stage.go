package status

import (
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/operator"
)

// stageOf names the state of a move, in a few words for the page and as the end of a sentence for the commands.
func stageOf(p *operator.Progress) (short, long string) {
	same := func(text string) (string, string) { return text, ", " + text }
	switch {
	case p.Sealed:
		return "sealed", ", and the log is sealed"
	case !p.Declared:
		return same("not started")
	case p.Done && p.Obstacle != "":
		return "seal held up", fmt.Sprintf(", but the log cannot be sealed (%s)", p.Obstacle)
	case p.Done:
		return same("ready to seal")
	case p.PlanUnknown:
		return "no sequencer", ", and no sequencer says whether the move is paused"
	case p.Paused && p.Obstacle != "":
		return "held up", fmt.Sprintf(", paused, and held up (%s)", p.Obstacle)
	case p.Paused:
		return same("paused")
	case p.Obstacle != "":
		return "held up", fmt.Sprintf(", held up (%s), and will go on by itself once that is mended", p.Obstacle)
	case p.Resting:
		return same(fmt.Sprintf("stopped at %.4g%% as asked", p.Until))
	case p.Fenced == 0:
		return same("waiting for the replicas' leases to end")
	default:
		return "moving", onlyIf(p.Left > 0, fmt.Sprintf(", %.0f a second, about %v left", p.Rate, p.Left.Round(time.Second)))
	}
}

// DescribeMove says in a sentence how far a move has come.
func DescribeMove(p operator.Progress) string {
	short, long := stageOf(&p)
	if !p.Declared && !p.Sealed {
		return short
	}
	return fmt.Sprintf("%d of %d labels moved%s%s", p.Moved, p.Total, onlyIf(p.Frozen > 0, fmt.Sprintf(", about %d frozen until they are copied", p.Frozen)), long)
}

func describeHoldUp(log string, p *operator.Progress) string {
	if p.Done {
		return fmt.Sprintf("The seal of the %s log is held up: %s.", log, p.Obstacle)
	}
	return fmt.Sprintf("The move out of the %s log is held up: %s.", log, p.Obstacle)
}
