package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt/chain"
)

// firstCopy unpacks a backup's first log.
func (r *rig) firstCopy(place Place) recovery.Copy {
	r.Helper()
	copies, release, err := r.open(place).Copies(r.Context(), r.cluster.Layout(), r.cluster.Layout().Logs)
	r.Cleanup(release)
	r.must(err)
	return copies["old"][0]
}

func TestOneBadObjectCostsARecoveryAtMostItsPartition(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	spare := r.firstCopy(place)
	for _, o := range r.open(place).manifest.objects() {
		path := filepath.Join(string(place), o.Name)
		r.must(os.Rename(path, path+".aside"))
		v, err := store.OpenSurvivor(host.OS{}, r.firstCopy(place).Disk, 1, spare.Disk)
		r.must(err)
		for p := range v.Range().End {
			if spoiled := r.open(place).manifest.logs[0].partitions[p].layers[0][0].Name == o.Name; spoiled != (v.Verify(p) != nil) {
				t.Errorf("without %s, partition %d gives %v", o.Name, p, v.Verify(p))
			}
		}
		r.must(errors.Join(v.Close(), os.Rename(path+".aside", path)))
	}
}

// It is not parallel, since the limit is the whole process's.
func TestABackupOfManyPartitionsIsReadWithFewDescriptors(t *testing.T) {
	r, place := startRig(t, local.Shape{Logs: 1, PartitionBits: 7}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	var limit syscall.Rlimit
	r.must(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	r.must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: limit.Max}))
	defer func() { r.must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	r.must(r.open(place).Unpack(t.Context(), t.TempDir()))
	r.must(recovery.VerifyCopy(t.Context(), host.OS{}, r.cluster.Layout().Logs[0], r.firstCopy(place)))
}

func TestARestoredSealedLogHasItsAuditorsSignature(t *testing.T) {
	t.Parallel()
	r, ctx, place := startRig(t, local.Shape{ClosingAuditor: true}), t.Context(), Folder(t.TempDir())
	old := r.cluster.Layout().Logs[0]
	r.moveAndSeal()
	final := r.backUp(r.job(), place).Logs[0].Size
	signed := func(int) error {
		heads, err := protocol.AuditorHeads.Call(ctx, r.cluster.Net(), old.Replicas()[0].Name, new(final-1), pageLimit)
		if err == nil && len(*heads) == 0 {
			return api.Errorf(api.Unfinished, "the replica lacks the auditor's signature")
		}
		return err
	}
	eventually := retry.Policy{Pause: retryPause, Patience: time.Minute} // the auditor signs, and a replica starts, in its own time
	r.must(retry.Run(ctx, host.OS{}, eventually, signed))
	r.must(r.cluster.Kill("old-auditor"))
	r.backUp(r.job(), place)
	r.restoreSealedLog(place)
	r.must(retry.Run(ctx, host.OS{}, eventually, signed))
}

func TestACheckPassesOverALogThatWasAddedSince(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	r.must(r.cluster.AddLog(t.Context()))
	outcome, err := r.open(place).Rehearse(t.Context(), r.cluster.Folder)
	if r.must(err); outcome.Copied != uint64(len(r.want)) || strings.Join(outcome.Lacks, " ") != "new" {
		t.Errorf("the rehearsal came to %+v", outcome)
	}
}

// The operator copies that folder over one whose certificate may be of a later authority.
func TestUnpackingKeepsTheAuthoritiesApartFromTheOperatorsFiles(t *testing.T) {
	t.Parallel()
	r, place, out := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir()), t.TempDir()
	r.backUp(r.job(), place)
	r.must(r.open(place).Unpack(t.Context(), out))
	_, among := os.Stat(filepath.Join(out, "operator/config/authorities.pem"))
	if _, apart := os.Stat(filepath.Join(out, "authorities.pem")); among == nil || apart != nil {
		t.Errorf("among the operator's files: %v; apart: %v", among, apart)
	}
}

func TestACheckPassesOverAFillThatWasCancelled(t *testing.T) {
	t.Parallel()
	r, ctx, place := startRig(t, local.Shape{}), t.Context(), Folder(t.TempDir())
	r.backUp(r.job(), place)
	old, filled, head := r.cluster.Layout().Logs[0], r.cluster.Layout().Logs[1], r.open(place).manifest.logs[0].head
	heads, err := (&chain.Notice{Number: 1, Ends: []chain.End{{Log: old.ID(), Size: head.Size(), Root: head.Root}}}).Content()
	r.must(err)
	// That record is all that a fill leaves if it is cancelled before its first copy.
	r.must(second(r.operator.Put(ctx, filled.Name, protocol.Record, []protocol.Item{protocol.RecordItem(protocol.TopicFilling, filled.ID(), heads)})))
	r.add(1)
	r.backUp(r.job(), place)
	outcome, err := r.open(place).Rehearse(ctx, r.cluster.Folder)
	if r.must(err); outcome.Copied != uint64(len(r.want)) {
		t.Errorf("the rehearsal came to %+v", outcome)
	}
}

// A phone gives a silent log under a second, and a check on a busy machine must not fail for that.
func TestAChecksPhoneOutwaitsAStalledReplica(t *testing.T) {
	t.Parallel()
	r := startRig(t, local.Shape{Logs: 1})
	replica, resumed := r.cluster.Layout().Logs[0].Replicas()[0].Name, make(chan error, 1)
	r.must(r.cluster.Pause(replica))
	time.AfterFunc(8*time.Second, func() { resumed <- r.cluster.Resume(replica) })
	r.must(errors.Join(lookUp(t.Context(), r.cluster.Folder, chain.RecoveryKeys{}, [][]byte{[]byte("user1")}), <-resumed))
}

func TestACheckTakesABackupFromBeforeANoticesHead(t *testing.T) {
	t.Parallel()
	r, earlier, later := startRig(t, local.Shape{}), Folder(t.TempDir()), Folder(t.TempDir())
	r.backUp(r.job(), earlier)
	r.add(1)
	r.backUp(r.job(), later)
	logs, head := r.cluster.Layout().Logs, r.open(later).manifest.logs[0].head
	notice := chain.Notice{Number: 1, Ends: []chain.End{{Log: logs[0].ID(), Size: head.Size(), Root: head.Root}}, Successor: operator.AsSuccessor(logs[1]), FilledBy: 1 << 20}
	encoded, err := notice.Encode()
	r.must(errors.Join(err, r.cluster.ChangeRecovery(func(shipped *deploy.Recovery) { shipped.Notice = encoded })))
	outcome, err := r.open(earlier).Rehearse(t.Context(), r.cluster.Folder)
	if r.must(err); outcome.Copied != uint64(len(r.want)-1) {
		t.Errorf("the rehearsal came to %+v", outcome)
	}
}
