package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt/archive"
)

// Once a log's cells have left the cluster file, the backup may have its last copy.
// So that copy goes only if the log has retired, a recorded notice sends phones past it, or the operator gives it up by name.

// listed returns the folder's entry for a log in a backup, or nil.
func (b *Backup) listed(l *logCopy) *layout.Log {
	logs := b.Layout().Logs
	if i := slices.IndexFunc(logs, func(log *layout.Log) bool { return bytes.Equal(log.Configuration, l.configuration) }); i >= 0 {
		return logs[i]
	}
	return nil
}

func (b *Backup) hasDeparted(l *logCopy) bool {
	log := b.listed(l)
	return log == nil || len(log.Cells) == 0
}

// checkGivenUp refuses a name that gives up nothing yet, since a scheduled command that kept it would later delete unasked.
func (b *Backup) checkGivenUp(last *manifest) error {
	files := last.pieces()
	for _, name := range b.GiveUp {
		isLog := slices.ContainsFunc(last.logs, func(l logCopy) bool { return l.name == name && b.hasDeparted(&l) }) ||
			slices.ContainsFunc(last.retainedLogs, func(l retainedLog) bool { return l.name == name })
		if !isLog && (files[name] == nil || b.hasFile(name) && !b.contradicts(name, files[name])) {
			return api.Errorf(api.Invalid, "%q cannot be given up: the backup has no such log without cells, and no such file that the operator's folder lacks or contradicts", name)
		}
	}
	return nil
}

// checkReplaced refuses to drop the accounts of a log that the folder lacks. Another log may have its name, so the two cannot share a backup.
func (b *Backup) checkReplaced(last *manifest) error {
	for _, l := range last.logs {
		if b.listed(&l) == nil && l.head.Census().Labels > 0 && !slices.Contains(b.GiveUp, l.name) {
			return fmt.Errorf("the last backup has accounts in a log %q that the operator's folder lacks. If you replaced that log, back up with --give-up %[1]s", l.name)
		}
	}
	return nil
}

// keepDeparted carries over the copies of the logs that can no longer be read. Those that may go are retained.
// It runs once the next manifest has the operator's files, since a log goes only if its archive verifies there.
func (b *Backup) keepDeparted(ctx context.Context, r *run, next *manifest) error {
	var kept []logCopy
	next.retainedLogs = slices.Clone(r.last.retainedLogs)
	for _, l := range r.last.logs {
		log := b.listed(&l)
		if log == nil || !b.hasDeparted(&l) || slices.Contains(b.GiveUp, l.name) {
			continue
		}
		if reason := b.checkMayGo(ctx, next.archive(r.place), log); reason != nil {
			kept, r.flaws = append(kept, l), append(r.flaws, reason)
			if err := join(ctx, r.place, l.objects(), io.Discard); err != nil {
				r.flaws = append(r.flaws, fmt.Errorf("its copy of log %q cannot be read, or made afresh: %w", l.name, err))
			}
			continue
		}
		// A log whose cells came back for a while may have an earlier copy under the same name.
		next.retainedLogs = slices.DeleteFunc(next.retainedLogs, func(earlier retainedLog) bool { return earlier.name == l.name })
		next.retainedLogs = append(next.retainedLogs, retainedLog{r.now, l})
	}
	next.logs = append(kept, next.logs...)
	return ctx.Err()
}

// keepEnded reports whether a log that is silent has been sealed, or left by a recovery, so that later logs have its accounts.
// If so, the run keeps any copy that it has, saves the rest, and fails. Nothing is deleted, so one later log's word is enough.
func (b *Backup) keepEnded(ctx context.Context, r *run, next *manifest, log *layout.Log) bool {
	last := r.last.log(log)
	switch ending, _ := b.ending(ctx, log); {
	case ending == operator.Abandoned, log.Retired, ending == operator.Ended && b.recordsRetirement(ctx, log):
		r.flaws = append(r.flaws, api.Errorf(api.Unfinished, "log %q has retired or been recovered, and is stopped, so no erasure reaches the backup's copy of it. "+
			"Take its nodes and cells out of the cluster file, as the last steps of both procedures say", log.Name))
	case last != nil && last.head.Final:
		r.flaws = append(r.flaws, api.Errorf(api.Unfinished, "its copy of the sealed log %q may keep erased values, since no replica of that log answers", log.Name))
	case ending == operator.Ended:
		r.flaws = append(r.flaws, api.Errorf(api.Unfinished, "it lacks the end of the sealed log %q, and any earlier copy may keep erased values, since no replica of that log answers", log.Name))
	default:
		return false
	}
	if last != nil && next.log(log) == nil {
		next.logs = append(next.logs, *last)
	}
	return true
}

// checkMayGo says why a log that has no cells must stay in the backup, if it must.
func (b *Backup) checkMayGo(ctx context.Context, saved archive.Fetch, log *layout.Log) error {
	if !b.isLeftForGood(ctx, log) {
		return api.Errorf(api.Unfinished, "it still has log %q, which has no cells and is not known to be retired or recovered. "+
			"That may be the last copy, and no erasure reaches it. Restore the log from it, or back up with --give-up %[1]s", log.Name)
	}
	if err := verifyArchive(ctx, saved, log); err != nil {
		return api.Errorf(api.Unfinished, "it still has log %q, since a recovery needs that log's archive, which is not whole (%v). "+
			"Copy the published archive to %s/ in the operator's folder, or back up with --give-up %[1]s", log.Name, err, deploy.ArchiveDir)
	}
	return nil
}

// isLeftForGood reports whether no phone will need the log again. It reports false if the later logs are silent.
func (b *Backup) isLeftForGood(ctx context.Context, log *layout.Log) bool {
	if log.Retired {
		return true
	}
	// A silent log might hold its final head, and sleeping phones would then still need its receipt.
	ending, err := b.ending(ctx, log)
	return err == nil && ending == operator.Abandoned || b.recordsRetirement(ctx, log)
}

func (b *Backup) ending(ctx context.Context, log *layout.Log) (operator.Ending, error) {
	return b.Ending(ctx, log, slices.DeleteFunc(b.Layout().After(log.Name), func(l *layout.Log) bool { return len(l.Cells) == 0 }))
}

func (b *Backup) recordsRetirement(ctx context.Context, log *layout.Log) bool {
	retired, _ := retire.Operator{Host: b.Host, Net: b.Net, Layout: b.Layout}.RecordsRetirement(ctx, log)
	return retired
}
