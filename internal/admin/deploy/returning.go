package deploy

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/kt/chain"
)

// refuseEndedReturn keeps a log that was sealed or abandoned from signing again. It would serve what has since been
// erased or replaced, and lose what it saved. Silence does not block, since this may be the repair of a live log.
func (d *deployment) refuseEndedReturn(before *layout.Cluster) error {
	shipped, err := ReadRecovery(d.dir)
	if before == nil || err != nil {
		return err
	}
	for _, was := range before.Logs {
		if is := d.manifest.Layout.Log(was.Name); is == nil || len(was.Sequencers) > 0 || len(is.Sequencers) == 0 {
			continue
		}
		ended := slices.ContainsFunc(shipped.Ends(), func(end chain.End) bool { return end.Log == was.ID() })
		if !ended && d.options.asksLogs() {
			ending, _ := d.running.operator().Ending(context.Background(), was, before.After(was.Name))
			ended = ending != operator.Unended
		}
		if ended {
			return fmt.Errorf("a seal or a recovery has left log %q, so it can have no sequencers again, and nothing was changed: this may be an earlier cluster file", was.Name)
		}
	}
	return nil
}

// noteMissedErasures records the erasures that a log missed, when it gets replicas again. An erasure leaves a note for a log that has none,
// but those of release 0.4.0 did not, and only the erasure log shows that they passed it over.
func (d *deployment) noteMissedErasures(before *layout.Cluster) error {
	if !d.asksLogs() {
		return nil
	}
	for _, log := range before.Logs {
		if after := d.manifest.Layout.Log(log.Name); len(log.Cells) > 0 || after == nil || len(after.Cells) == 0 {
			continue
		}
		if err := d.noteMissedBy(before, log); err != nil {
			return fmt.Errorf("log %q cannot be put back until it is known what was erased without it, so nothing was changed: %w.\n"+
				"If a later log is dead, leave this one out until the recovery has ended. That needs only a --copy of it", log.Name, err)
		}
	}
	return nil
}

func (d *deployment) noteMissedBy(before *layout.Cluster, log *layout.Log) error {
	place := func(name string) int {
		return slices.IndexFunc(before.Logs, func(l *layout.Log) bool { return l.Name == name })
	}
	passedOver := false
	err := d.running.erasures().EachEntry(func(e *erasurelog.Entry) error { // it did not ask this log, and did ask a later one
		i := slices.IndexFunc(e.Logs, func(l operator.LogErasure) bool { return place(l.Log) >= place(log.Name) })
		passedOver = passedOver || i >= 0 && e.Logs[i].Log != log.Name
		return nil
	})
	if err != nil || !passedOver {
		return err
	}
	return d.running.operator().NoteMissed(context.Background(), log)
}
