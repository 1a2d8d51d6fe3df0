package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/retire"
)

// Once a log's cells have left the cluster file, the backup may have its last copy.
// So that copy goes only if the log has retired, a recorded notice sends phones past it, or the operator gives it up by name.

// listed returns the folder's entry for a log in a backup, or nil.
func (b *Backup) listed(l *logCopy) *layout.Log {
	logs := b.Folder.Layout().Logs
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
		isLog := slices.ContainsFunc(last.logs, func(l logCopy) bool { return l.name == name && b.hasDeparted(&l) })
		if !isLog && (files[name] == nil || b.hasFile(name) && !b.contradicts(name, files[name])) {
			return api.Errorf(api.Invalid, "%q cannot be given up: the backup has no such log without cells, and no such file that the operator's folder lacks or contradicts", name)
		}
	}
	return nil
}

// keepDeparted carries over the copies of the logs that can no longer be read, unless those may go.
func (b *Backup) keepDeparted(ctx context.Context, r *run, next *manifest) error {
	for _, l := range r.last.logs {
		switch log := b.listed(&l); {
		case !b.hasDeparted(&l), slices.Contains(b.GiveUp, l.name), log == nil && l.head.Census().Labels == 0:
		case log == nil: // another log may have its name, so the two cannot share a backup
			return fmt.Errorf("the last backup has accounts in a log %q that the operator's folder lacks. If you replaced that log, back up with --give-up %[1]s", l.name)
		case !b.isLeftForGood(ctx, log):
			next.logs = append(next.logs, l)
			r.flaws = append(r.flaws, api.Errorf(api.Unfinished, "it still has log %q, which has no cells and is not known to be retired or recovered. "+
				"That may be the last copy, and no erasure reaches it. Restore the log from it, or back up with --give-up %[1]s", l.name))
		case !b.hasArchive(r, log):
			next.logs = append(next.logs, l)
			r.flaws = append(r.flaws, api.Errorf(api.Unfinished, "it still has log %q, since it lacks that log's archive, which a recovery needs. "+
				"Copy the published archive to %s/ in the operator's folder, or back up with --give-up %[1]s", l.name, deploy.ArchiveDir))
		}
	}
	return nil
}

// hasArchive reports whether the run will have files of a log's archive.
func (b *Backup) hasArchive(r *run, log *layout.Log) bool {
	dir := fmt.Sprintf("%s/%x", deploy.ArchiveDir, log.ID())
	return b.hasFile(dir) || slices.ContainsFunc(r.last.files, func(f file) bool { return strings.HasPrefix(f.path, dir) })
}

// isLeftForGood reports whether no phone will need the log again. It reports false if the later logs are silent.
func (b *Backup) isLeftForGood(ctx context.Context, log *layout.Log) bool {
	if log.Retired {
		return true
	}
	o := move.Operator{Host: host.OS{}, Net: b.Net, Layout: b.Folder.Layout}
	later := slices.DeleteFunc(o.Layout().After(log.Name), func(l *layout.Log) bool { return len(l.Cells) == 0 })
	// A silent log might hold its final head, and sleeping phones would then still need its receipt.
	if ending, err := o.Ending(ctx, log, later); err == nil && ending == move.Abandoned {
		return true
	}
	retired, _ := retire.Operator{Host: o.Host, Net: o.Net, Layout: o.Layout}.RecordsRetirement(ctx, log)
	return retired
}
