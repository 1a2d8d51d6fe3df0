package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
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
	case p.Fenced == 0, p.AwaitsLeases:
		return same("waiting for the replicas' leases to end")
	default:
		return "moving", onlyIf(p.Rate > 0, fmt.Sprintf(", %.0f a second", p.Rate)) + onlyIf(p.Left > 0, fmt.Sprintf(", about %v left", p.Left.Round(time.Second)))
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

// holdUp is the trouble of a move that has an obstacle.
func (r *Report) holdUp(log string, p *operator.Progress) Trouble {
	if p.Done {
		return Trouble{log, fmt.Sprintf("The seal of the %s log is held up: %s.", log, p.Obstacle), PhonesServed, "None by itself.", "Mend that cause, and then seal the log."}
	}
	t := Trouble{log, fmt.Sprintf("The move out of the %s log is held up: %s.", log, p.Obstacle), PhonesServed, "None, since no account is frozen.", "Mend that cause."}
	if p.Frozen > 0 {
		t.Harm, t.Cost = PhonesFail, fmt.Sprintf("About %s accounts are frozen, and their owners cannot update them until the move goes on.", count(p.Frozen))
	}
	movers := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool { return n.Log != log || n.Role != layout.Mover })
	switch {
	case p.Obstacle == noMover(log) && len(movers) == 0:
		t.Remedy = "Add a mover to the cluster file."
	case p.Obstacle == noMover(log):
		t.Cost, t.Remedy = t.Cost+" The fence has stopped, so no more will freeze. Lookups are unaffected.", r.howToStart(movers)
	case strings.HasPrefix(p.Obstacle, stuck):
		t.Remedy = "Read the movers' logs, which say what they wait for, and restart a mover that says nothing."
	}
	t.Remedy += " The move then goes on by itself."
	return t
}

// stuck begins the obstacle of a move that stands still for no known reason.
const stuck = "no label has moved for "

// noteRetirements finds how far each sealed log's has come. Every step is safe to repeat, so silence counts as the earliest.
func (r *Report) noteRetirements(ctx context.Context, o operator.Operator) {
	if r.Logs[len(r.Logs)-1].Outage != "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	_ = host.Each(o.Host, len(r.Logs), len(r.Logs), func(i int) (err error) {
		if l := r.Logs[i]; l.Move != nil && l.Move.Sealed {
			l.retiring, err = retire.Operator{Host: o.Host, Net: o.Net, Layout: o.Layout}.NextStep(ctx, l.Name)
		}
		return err
	})
}

// nextStep says what the operator does next about the move out of a log. It is empty if there is none.
func (r *Report) nextStep(log string, p *operator.Progress) string {
	logs := r.cluster.Logs
	command := func(words string) string {
		return "`keyferry " + words + onlyIf(len(logs) > 2 && logs[len(logs)-2].Name != log, " --log "+log) + "`"
	}
	migrate := func(words string) string { return command("migrate " + words) }
	switch dead := r.deadLeaseholders(log); {
	case p == nil:
		return ""
	case p.Sealed && r.Log(log).retiring == retire.Leaving:
		return "Publish the archive, and then take the log's nodes and cells out of the cluster file."
	case p.Sealed && r.Log(log).retiring == retire.Exporting:
		return "Run " + command("retire") + "."
	case p.Sealed && r.Log(log).retiring == retire.Closing:
		return fmt.Sprintf("Wait until the devices have closed the log. Then run %s and %s.", command("receipt record"), command("retire"))
	case p.Sealed:
		return fmt.Sprintf("Run %s, and wait until the devices have closed the log. Then run %s and %s.", command("cohort freeze"), command("receipt record"), command("retire"))
	case !p.Declared:
		return "See what the move would take with " + migrate("start --dry-run") + ". Then move a trial share with " + migrate("start --percent 1") + "."
	case p.Obstacle != "":
		return r.holdUp(log, p).Remedy
	case p.Done:
		return "Seal the log with " + migrate("seal") + "."
	case p.PlanUnknown:
		return "Start the log's sequencers."
	case p.Paused:
		return "Go on with " + migrate("resume") + "."
	case p.Resting:
		return "Once the trial has satisfied you, move the rest with " + migrate("start --percent 100") + "."
	case len(dead) > 0:
		return fmt.Sprintf("Bring %s back, or the move will soon wait. If a server is gone for good, make sure that its machine is off, and run %s.",
			list(dead), migrate("resume --is-off "+strings.Join(dead, ",")))
	case p.Fenced == 0, p.AwaitsLeases:
		return fmt.Sprintf("Nothing is needed. The leases end within %s, and %s follows the move.", span(r.cluster.Log(log).IdleLease), migrate("wait"))
	}
	return "Nothing is needed. Follow the move with " + migrate("wait") + ", or stop it with " + migrate("pause") + "."
}
