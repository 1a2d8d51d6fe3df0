package backup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// RehearsalDir is the part of the operator's folder that holds the throwaway log while a rehearsal runs.
	RehearsalDir = ".backup-check"
	// sampledLabels is how many of each log's labels a phone looks up after a rehearsal.
	sampledLabels = 32
	// phonePatience is long, since a machine that is busy with the rehearsal says nothing of the backup.
	phonePatience = time.Minute
)

// Rehearsal is what a rehearsed recovery came to.
type Rehearsal struct {
	Copied   uint64 `json:"copied"`
	Erased   uint64 `json:"erased"` // those of the copied that are marks of erasure
	LookedUp int    `json:"looked_up"`
	// Lacks names the logs that were added after the backup, and that the rehearsal took for lost.
	Lacks []string `json:"lacks_logs,omitempty"`
}

// Rehearse recovers from the backup into a throwaway log on this machine, as if every node were lost, and has a phone follow the notice.
// It cannot reach the live cluster: it calls only through a deployment that has an authority of its own, and no address of a live node.
func (r *Reader) Rehearse(ctx context.Context, live *deploy.Folder) (_ *Rehearsal, err error) {
	dir := filepath.Join(live.Dir, RehearsalDir)
	lock := flock.New(dir + ".lock")
	defer lock.Close()
	if locked, err := lock.TryLock(); !locked {
		return nil, errors.Join(err, api.Errorf(api.Unfinished, "another check may be running from this folder"))
	}
	if err := os.RemoveAll(dir); err != nil { // a rehearsal that was killed has left values there
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	copies, release, err := r.Copies(ctx, live.Layout(), live.Layout().Logs)
	defer release()
	for _, name := range slices.Sorted(maps.Keys(copies)) {
		err = errors.Join(err, copies[name][0].Damage)
	}
	usable := func(path string) bool { // it names no live node, and is no stray file that release 0.6.0 took
		return isBackedUp(path) && !strings.HasPrefix(path, "config/") && filepath.Base(path) != deploy.PublicFile && path != deploy.AddressesFile
	}
	if err := errors.Join(err, r.explain(ctx, errors.Join(r.unpackFiles(ctx, dir, usable), r.checkRetained(ctx)))); err != nil {
		return nil, err
	}
	for name, copied := range copies { // the recovery reads no log whose labels have all moved on
		if err := recovery.VerifyCopy(ctx, host.OS{}, live.Layout().Log(name), copied[0]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	r.progress("starting a throwaway log", 0, 0)
	cluster, err := local.UpRehearsal(ctx, dir, live)
	if err != nil {
		return nil, fmt.Errorf("starting a throwaway log: %w", err)
	}
	defer func() { err = errors.Join(err, cluster.Discard()) }()
	job, err := r.planRecovery(ctx, cluster.Folder, live, copies)
	if err != nil {
		return nil, err
	}
	outcome, err := recoverInto(ctx, cluster.Folder, job)
	return outcome, cmp.Or(err, r.checkAudits(live.Layout()), r.checkArchives(ctx, live.Layout(), job.GaveUpTree))
}

// addedSince returns the logs after the last that has a copy. It returns none if that has lost its cells, since the backup is then out of date.
func addedSince(cluster *layout.Cluster, copies map[string][]recovery.Copy) (names []string) {
	for _, log := range slices.Backward(cluster.Logs) {
		if len(log.Cells) == 0 {
			return nil
		} else if copies[log.Name] != nil {
			break
		}
		names = slices.Insert(names, 0, log.Name)
	}
	return names
}

// openHeads returns the backup's head of each log that has cells, unless it reaches the end that a notice gives the log.
// An operator names those to overrule a cancelled fill, or to go back to before that end. A log whose copy is from before
// its retirement ends where its archive says.
func (r *Reader) openHeads(ctx context.Context, cluster *layout.Cluster, told []chain.End) map[string]recovery.Head {
	heads := map[string]recovery.Head{}
	for _, log := range cluster.Logs {
		l := r.manifest.log(log)
		reached := func(end chain.End) bool { return end.Log == log.ID() && end.Size <= l.head.Size() }
		if l == nil || len(log.Cells) == 0 || slices.ContainsFunc(told, reached) {
			continue
		}
		if _, unretired := archive.Open(ctx, r.manifest.archive(r.place), log.Config()); unretired != nil || l.head.Final {
			heads[log.Name] = recovery.Head{Size: l.head.Size(), Root: l.head.Root}
		}
	}
	return heads
}

func (r *Reader) planRecovery(ctx context.Context, throwaway, live *deploy.Folder, copies map[string][]recovery.Copy) (*recovery.Recovery, error) {
	shipped, err := deploy.ReadRecovery(live.Dir)
	if err != nil {
		return nil, err
	}
	logs, op := throwaway.Layout().Logs, operator.Operator{Host: host.OS{}, Net: throwaway.Net(), Layout: throwaway.Layout}
	return &recovery.Recovery{
		Operator: op, Target: logs[len(logs)-1], Copies: copies, Heads: r.openHeads(ctx, live.Layout(), shipped.Ends()), Shipped: shipped.Notice, Earlier: shipped.Earlier,
		Lost: addedSince(live.Layout(), copies), Unwitnessed: true, ErasureLog: throwaway.ErasureLogOf(live, op), Erasures: []string{recovery.AllErasures}, KeepUntraced: true, SpareHeads: true,
		// The key only names a sealed log's erasures for its replicas, and the rehearsal has none. So it needs no secrets/.
		Placement: func(string) (epoch.PlacementKey, error) { return deploy.LogKeys{}.PlacementKey(), nil },
		State:     host.Dir(filepath.Join(throwaway.Dir, deploy.RecoveryDir)), Archive: filepath.Join(throwaway.Dir, deploy.ArchiveDir), Progress: r.progress,
	}, nil
}

func recoverInto(ctx context.Context, throwaway *deploy.Folder, job *recovery.Recovery) (*Rehearsal, error) {
	outcome, err := job.Fill(ctx)
	if err != nil {
		return nil, fmt.Errorf("a recovery from this backup alone would fail: %w", err)
	}
	keys, err := publishNotice(ctx, job, outcome.Notice)
	if err != nil {
		return nil, err
	}
	labels, err := sample(job.Copies)
	if err == nil {
		err = lookUp(ctx, throwaway, keys, labels)
	}
	return &Rehearsal{outcome.Copied, outcome.Erased, len(labels), job.Lost}, err
}

// publishNotice signs with a key that is drawn here and never stored, so no app accepts the notice.
func publishNotice(ctx context.Context, job *recovery.Recovery, notice *chain.Notice) (chain.RecoveryKeys, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = notice.Sign(private)
	}
	if err == nil {
		_, err = job.Publish(ctx, notice)
	}
	return chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{public}}, err
}

// sample returns some labels that live in each log.
func sample(copies map[string][]recovery.Copy) (labels [][]byte, _ error) {
	for _, copied := range copies {
		v, err := store.OpenSurvivor(host.OS{}, copied[0].Disk, runtime.GOMAXPROCS(0))
		if err != nil {
			return nil, err
		}
		enough := len(labels) + sampledLabels
		for p := v.Range().First; p < v.Range().End && len(labels) < enough && err == nil; p++ {
			err = v.Scan(p, v.Head().Size(), func(_ epoch.LabelHash, label []byte, record *store.Record) {
				if len(labels) < enough && !chain.IsReserved(label) && !record.Tombstoned() {
					labels = append(labels, slices.Clone(label))
				}
			})
		}
		if err := errors.Join(err, v.Close()); err != nil {
			return nil, err
		}
	}
	return labels, nil
}

// lookUp acts as a new phone, which knows only the first log and the recovery keys.
func lookUp(ctx context.Context, throwaway *deploy.Folder, keys chain.RecoveryKeys, labels [][]byte) error {
	options := throwaway.ClientOptions()
	options.RecoveryKeys, options.Archive = keys, archive.FS(os.DirFS(filepath.Join(throwaway.Dir, deploy.ArchiveDir)))
	options.ReadPatience = phonePatience
	phone, err := client.New(options)
	if err != nil {
		return err
	}
	for _, label := range labels {
		found, err := phone.Lookup(ctx, label)
		if reverted, ok := errors.AsType[*client.RevertedError](err); ok { // a flag is no fault of the backup
			found, err = reverted.Answer, nil
		}
		if err != nil {
			return fmt.Errorf("a phone could not use the recovered log: %w", err)
		} else if !found.Found && !found.Erased {
			return errors.New("the recovered log lacks an account that the backup has")
		}
	}
	return nil
}
