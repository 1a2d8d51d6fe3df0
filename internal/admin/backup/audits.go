package backup

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// An auditor may leave once it has signed a log's final head, and only the replicas then have that signature.
// The manifest lists it among the files, which release 0.6.0 keeps from run to run too.

func auditPath(log *layout.Log) string { return fmt.Sprintf("audits/%x", log.ID()) }

// copyAudits adds that signature of each sealed log to some files, by path.
func (b *Backup) copyAudits(ctx context.Context, r *run, next *manifest, files map[string][]object) error {
	for _, log := range b.Layout().Logs {
		l, path := next.log(log), auditPath(log)
		if l == nil || !l.head.Final || protocol.AuditorKey(log, log.Config()) == nil {
			continue
		}
		if last := r.last.pieces()[path]; last != nil && r.mayKeep(ctx, last...) {
			files[path] = last
		} else if audit := b.askForAudit(ctx, log, l); audit != nil {
			o, err := r.putAndCheck(ctx, wire.Append(nil, audit))
			if err != nil {
				return err
			}
			files[path] = []object{o}
		} else if log.Config().Auditor != nil {
			r.flaws = append(r.flaws, errNoAudit(log))
		}
	}
	return nil
}

func errNoAudit(log *layout.Log) error {
	return api.Errorf(api.Unfinished, "the backup lacks the auditor's signature on the final head of log %q, and a cell that is restored without it refuses every phone. "+
		"Back up again once the log's replicas have that signature", log.Name)
}

// askForAudit returns nil unless some replica has the signature.
func (b *Backup) askForAudit(ctx context.Context, log *layout.Log, l *logCopy) *protocol.Audits {
	for _, replica := range donorsOf(log) {
		heads, err := protocol.AuditorHeads.Call(ctx, b.Net, replica, new(l.head.Size()-1), pageLimit)
		if err == nil && len(*heads) == 1 && (*heads)[0].Root == l.head.Root && protocol.VerifyAuditor(log.Config(), protocol.AuditorKey(log, log.Config()), (*heads)[0]) == nil {
			return heads
		}
	}
	return nil
}

// unpackAudit gives a replica's folder the signature, if the backup has it. The replica verifies it.
func (r *Reader) unpackAudit(ctx context.Context, log *layout.Log, disk host.Disk) error {
	objects := r.manifest.pieces()[auditPath(log)]
	if objects == nil {
		return nil
	}
	var heads protocol.Audits
	if err := objects[0].parse(ctx, r.place, &heads); err != nil {
		return fmt.Errorf("log %q, its auditor's signature: %w", log.Name, err)
	}
	return follow.SaveAudits(disk, heads)
}

// checkAudits fails if a sealed log could not serve from the backup.
func (r *Reader) checkAudits(cluster *layout.Cluster) error {
	for _, log := range cluster.Logs {
		if l := r.manifest.log(log); l != nil && l.head.Final && log.Config().Auditor != nil && r.manifest.pieces()[auditPath(log)] == nil {
			return errNoAudit(log)
		}
	}
	return nil
}
