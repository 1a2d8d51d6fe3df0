package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// recovering is one run of the recover command.
type recovering struct {
	*app
	to, archive, backup string
	accepted            string
	copies, heads, lost []string
	erasures, off       []string
	stolen, revive, dry bool
	unwitnessed, cancel bool
	gathered            bool
	appsUpdated         bool

	folder  *deploy.Folder
	cluster *local.Cluster // nil unless the nodes are on this machine

	unpacked map[string][]recovery.Copy // from the backup, by log
}

func (a *app) recoverCommand() *cobra.Command {
	r := &recovering{app: a}
	cmd := &cobra.Command{
		Use: "recover --dir D", Short: "Leave a log that has halted, died or lost its key, for a new one", Args: cobra.NoArgs,
		Long: `Fill a new log from the files of the stopped logs before it, and publish the notice that sends phones there.

Leave the witnesses running. They tell it what was erased since the files were copied, and it closes
the old logs there. Until the notice is recorded, --cancel opens those logs again, and the new log
can then never take a notice. Once the notice is recorded this
cannot be undone. Updates after the chosen head are lost, and the phones that saw them are told.

An old log that is only cut off could go on serving keys that the new one has replaced. So the notice is recorded only
once the old log's max_behind and max_ahead have passed since it was closed, or you name it with --is-off.
If the command is interrupted, or waits for that or for the recovery keys to sign, run it again.

In a cluster on this machine it also stops the old nodes, signs with the keys that "up" made, and takes
the abandoned logs out of local.toml. If the newest log is the one that died, "--to log3" adds another.`,
		RunE: a.with(r.checkFolder, r.run),
	}
	flags := cmd.Flags()
	flags.StringVar(&r.to, "to", "", "the `log` to copy the labels into (default the newest)")
	flags.StringVar(&r.backup, "backup", "", "the `place` that \"keyferry backup\" wrote to")
	flags.StringArrayVar(&r.copies, "copy", nil, "`LOG=FOLDER`: a stopped replica's data, or a snapshot of it; may be repeated (default those under D)")
	flags.StringArrayVar(&r.heads, "head", nil, "`LOG=SIZE[:ROOT]`: the last head to trust (default the last that survives whole)")
	flags.StringArrayVar(&r.lost, "lost", nil, "a `log` of which no copy survives; its labels get their values from the log before it")
	flags.StringArrayVar(&r.erasures, "erasure", nil, "the `ID` of an erasure that the command has asked about, and that is to be applied, or \"all\"; may be repeated")
	flags.StringArrayVar(&r.off, "is-off", nil, "an abandoned `log` whose sequencers, replicas and lookup servers are all off for good, so that the notice need not wait")
	flags.BoolVar(&r.unwitnessed, "without-witnesses", false, "go on although most witnesses are lost; a value comes back if no record of its erasure is found")
	flags.BoolVar(&r.gathered, "erasures-gathered", false, "confirm that this folder holds every operator's erasures/ folder; needed if a log was vouched for, since it may have lost records of erasures")
	addAppsUpdatedFlag(cmd, &r.appsUpdated)
	flags.BoolVar(&r.cancel, "cancel", false, "give up a recovery whose notice is not recorded, so that the old logs can run again")
	flags.BoolVar(&r.revive, "revive", false, "keep a moved value although the previous log has erased it, if the erasure log has no record of that erasure")
	flags.StringVar(&r.accepted, "accept-loss", "", "the `digest` that the command has printed with a list of accounts whose values it cannot restore; exactly those stay erased")
	flags.BoolVar(&r.stolen, "stolen", false, "declare that a signing key was stolen; needs --head")
	flags.BoolVar(&r.dry, "dry-run", false, "change nothing, and show where each log would end and what cannot be undone")
	flags.StringVar(&r.archive, "out", "", "the `folder` of the archive, which phones poll (default D/"+deploy.ArchiveDir+")")
	cmd.MarkFlagsMutuallyExclusive("cancel", "dry-run")
	return a.dirFlag(cmd)
}

// checkFolder lets a local recovery finish a change of the cluster that it had begun itself: adding its log, or taking the others out.
func (r *recovering) checkFolder(ctx context.Context, f *deploy.Folder) error {
	err := r.currentFolder(deploy.RunningNodes)(ctx, f)
	if !has[deploy.CutShortError](err) || r.dry || !local.Is(f.Dir) {
		return err
	}
	logs := f.Layout().Logs
	if r.to == (&local.Cluster{Folder: f}).NextLog() {
		return nil
	}
	if shipped, errShipped := deploy.ReadRecovery(f.Dir); errShipped == nil && shipped.LeadsTo(cmp.Or(f.Layout().Log(r.to), logs[len(logs)-1])) {
		return nil
	}
	return err
}

func (r *recovering) path(name string) string {
	return filepath.Join(r.folder.Dir, deploy.RecoveryDir, name)
}

func (r *recovering) run(ctx context.Context, f *deploy.Folder, _ []string) error {
	r.folder = f
	return adviseOnLimits(r.recover(ctx, f))
}

// adviseOnLimits replaces a failure that the machine's limits caused, since that would blame the copies and advise giving them up.
func adviseOnLimits(err error) error {
	for _, shortage := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if errors.Is(err, shortage) {
			return fmt.Errorf("%w. That is a limit of this machine, and no fault of a copy, so give nothing up. Each partition of each copy takes about 6 descriptors and 4 mappings. "+
				"Raise `ulimit -n`, which is %d, or vm.max_map_count, and run the same command again", shortage, host.Descriptors())
		}
	}
	return err
}

func (r *recovering) recover(ctx context.Context, f *deploy.Folder) error {
	job, err := r.parse(ctx)
	if err := cmp.Or(err, deploy.CheckRecoveryKeys(f.Dir)); err != nil {
		return err
	}
	if _, err := deploy.ReadPublic(filepath.Join(f.Dir, deploy.PublicFile)); err != nil {
		return fmt.Errorf("the notice is to be shipped in %s, so first copy that file into the folder: %w", deploy.PublicFile, err)
	}
	if local.Is(f.Dir) {
		r.cluster = &local.Cluster{Folder: f, Detach: true}
	}
	logs, shown := r.folder.Layout().Logs, r.progress("")
	r.to, job.Operator, job.Progress = cmp.Or(r.to, logs[len(logs)-1].Name), operatorOf(r.folder), shown.Step
	job.ErasureLog = r.folder.ErasureLog(job.Operator)
	if !r.dry && !r.cancel && !r.appsUpdated {
		if err := r.askAboutApps(r.folder, r.strandedApps()); err != nil {
			return err
		}
	}
	release, err := r.unpackBackup(ctx)
	defer release()
	if err != nil {
		return err
	}
	for _, log := range logs {
		if copies := r.unpacked[log.Name]; copies != nil && copies[0].Damage != nil {
			fmt.Fprintf(r.log, "Other copies must make up for these parts of the backup, if the recovery needs them:\n%v\n", copies[0].Damage)
		}
	}
	if r.dry {
		run, err := r.preview(ctx, job)
		if shown.Done(); err != nil {
			return adviseOnCopies(err)
		}
		return r.print(run, "%s", run)
	}
	if err := os.MkdirAll(r.path(""), 0o700); err != nil {
		return err
	}
	lock := flock.New(r.path("lock"))
	defer lock.Close()
	if locked, err := lock.TryLock(); !locked {
		return cmp.Or(err, error(api.Errorf(api.Unfinished, "another recovery is running from this folder: stop it, or let it end")))
	}
	if r.cancel {
		shown.Done()
		return r.reopen(ctx, job)
	}
	outcome, err := r.fill(ctx, job)
	if shown.Done(); err != nil {
		return adviseOnCopies(err)
	}
	if err := r.publish(ctx, job, outcome); err != nil {
		return err
	}
	return job.CheckApplied(recovery.AnyRepeat) // an erasure may have turned up since an earlier run recorded the notice
}

// filled reports whether an earlier run has filled the target.
func (r *recovering) filled() bool {
	_, err := os.Stat(r.path(r.to + ".notice"))
	return err == nil
}

// strandedApps says which apps can read a log that is to be left, but not the target. It returns "" if all can,
// or if the target has been filled, since the operator's word was given then.
func (r *recovering) strandedApps() string {
	cluster := r.folder.Layout()
	if r.filled() {
		return ""
	}
	for _, log := range cluster.Logs {
		if log.Name == r.to {
			break
		}
		if risk := strandedApps(log, cluster.Log(r.to)); risk != "" && len(log.Sequencers) > 0 {
			return risk
		}
	}
	return ""
}

func (r *recovering) reopen(ctx context.Context, job *recovery.Recovery) (err error) {
	if job.Target, err = findLog(r.folder, r.to); err != nil {
		return err
	}
	opened, err := job.Cancel(ctx)
	if err != nil {
		return err
	}
	return r.print(map[string]any{"opened": opened}, "These logs can run again: %s. A log that was filled can now take no notice and no move, so replace it.", strings.Join(opened, ", "))
}

// checkReopened refuses to start a log behind the back of a recovery that has left it.
func checkReopened(ctx context.Context, f *deploy.Folder, log *layout.Log) error {
	if len(f.Layout().After(log.Name)) == 0 {
		return nil
	}
	bases, err := f.ErasureLog(operatorOf(f)).ReadBases(ctx)
	return cmp.Or(err, recovery.CheckReopened(f.Layout(), bases, log.Name))
}

func adviseOnCopies(err error) error {
	if errors.Is(err, recovery.ErrNoCopy) {
		return fmt.Errorf("%w\nGive more with --copy, choose an earlier --head, or name the log with --lost", err)
	}
	return err
}

// parse reads the flags, before anything is stopped.
func (r *recovering) parse(ctx context.Context) (*recovery.Recovery, error) {
	job := &recovery.Recovery{
		Stolen: r.stolen, Lost: r.lost, Erasures: r.erasures, Revive: r.revive, Accepted: r.accepted, Unwitnessed: r.unwitnessed, Gathered: r.gathered, IsOff: r.off,
		Copies: map[string][]recovery.Copy{}, Heads: map[string]recovery.Head{}, Revision: r.folder.Revision(),
		State: host.Dir(r.path("")), Archive: cmp.Or(r.archive, filepath.Join(r.folder.Dir, deploy.ArchiveDir)),
	}
	// A log that the folder lacks is named by its ID.
	named := slices.DeleteFunc(slices.Clone(r.lost), func(name string) bool { _, isID := recovery.ParseID(name); return isID })
	for _, flag := range r.copies {
		log, folder, _ := strings.Cut(flag, "=")
		if folder == "" {
			return nil, usagef("--copy is LOG=FOLDER")
		}
		if slices.Contains(r.lost, log) {
			return nil, usagef("log %q is said to be lost, and has a --copy", log)
		}
		job.Copies[log], named = append(job.Copies[log], recovery.Copy{Name: folder, Disk: store.ReadOnlyFolder(folder)}), append(named, log)
	}
	for _, flag := range r.heads {
		log, text, _ := strings.Cut(flag, "=")
		head, ok := parseHeadFlag(text)
		if _, twice := job.Heads[log]; !ok || twice {
			return nil, usagef("--head is LOG=SIZE or LOG=SIZE:ROOT, with the root in hex, and once for each log")
		}
		job.Heads[log], named = head, append(named, log)
	}
	for _, name := range slices.Concat(named, r.off) {
		if _, err := findLog(r.folder, name); err != nil {
			return nil, err
		}
	}
	if r.stolen && len(r.heads) == 0 {
		return nil, usagef(`a thief can sign heads too, so --stolen needs --head: the last head that you trust, such as a witness's from before the theft`)
	}
	job.Placement = func(log string) (epoch.PlacementKey, error) {
		keys, err := deploy.ReadKeys(ctx, r.folder.Dir, log)
		return keys.PlacementKey(), err
	}
	shipped, err := deploy.ReadRecovery(r.folder.Dir)
	if err != nil {
		return nil, err
	}
	job.Shipped, job.Earlier = shipped.Notice, shipped.Earlier
	return job, nil
}

func parseHeadFlag(text string) (head recovery.Head, ok bool) {
	sizeText, rootText, rooted := strings.Cut(text, ":")
	size, sizeErr := strconv.ParseUint(sizeText, 10, 64)
	root, rootErr := hex.DecodeString(rootText)
	head.Size = kt.Size(size)
	copy(head.Root[:], root)
	return head, sizeErr == nil && size > 0 && rootErr == nil && (!rooted || len(root) == len(head.Root))
}

func (r *recovering) fill(ctx context.Context, job *recovery.Recovery) (*recovery.Outcome, error) {
	if r.cluster == nil {
		return r.fillFromCopies(ctx, job)
	}
	restart := r.cluster.Restarter(ctx)
	if err := r.during("stopping the old nodes", func() error { return r.prepareLocal(ctx) }); err != nil {
		return nil, err
	}
	outcome, err := r.fillFromCopies(ctx, job)
	// A refusal changes nothing, and neither does a failure once the notice is out.
	published := err != nil && job.Target != nil && (&deploy.Recovery{Notice: job.Shipped}).LeadsTo(job.Target)
	if published || errors.As(err, new(recovery.Refusal)) {
		err = errors.Join(err, r.during("starting the old nodes again", restart))
	}
	return outcome, err
}

func (r *recovering) fillFromCopies(ctx context.Context, job *recovery.Recovery) (_ *recovery.Outcome, err error) {
	job.Target, err = findLog(r.folder, r.to)
	if err != nil {
		return nil, err
	}
	job.Revision = r.folder.Revision() // a trial may just have added its target
	defer closeAll(r.gatherCopies(job))
	return job.Fill(ctx)
}

func closeAll(locks []io.Closer) {
	for _, lock := range locks {
		lock.Close()
	}
}

// prepareLocal does for a cluster on this machine what an operator does by hand for any other.
func (r *recovering) prepareLocal(ctx context.Context) error {
	adding, err := r.checkLocal(ctx)
	if err == nil && !adding {
		adding, err = r.cluster.Lacks(r.to)
	}
	if err == nil && adding {
		err = r.cluster.AddLog(ctx)
	}
	if err != nil {
		return err
	}
	return r.cluster.RunFrom(ctx, r.to)
}

// checkLocal refuses to leave a log that is working, and reports whether the target has to be added.
func (r *recovering) checkLocal(ctx context.Context) (adding bool, _ error) {
	c := r.cluster
	logs, adding := c.Layout().Logs, r.to == c.NextLog() && c.Layout().Log(r.to) == nil
	before := logs[len(logs)-1]
	if !adding {
		target, err := findLog(c.Folder, r.to)
		if err != nil {
			return false, err
		}
		before = c.Layout().Log(target.Predecessor)
	}
	switch {
	case before == nil:
		return false, usagef("no log comes before %q", r.to)
	case !r.stolen && c.Working(ctx, before) && !collect(ctx, c.Folder).Log(before.Name).Unended: // as after a seal that its auditor never signed
		return false, fmt.Errorf(`log %q is working, so "keyferry migrate" can leave it with no loss. If its key was stolen, say --stolen. If log %q has died, say --to %s`,
			before.Name, logs[len(logs)-1].Name, c.NextLog())
	}
	return adding, nil
}

// gatherCopies completes the job's copies from the node folders. A folder with no store in it is no copy,
// and no node can start on the others until the locks are closed.
func (r *recovering) gatherCopies(job *recovery.Recovery) (locks []io.Closer) {
	if r.cluster != nil {
		job.Stopped = map[string]host.Disk{}
		for _, n := range erasures.Keepers(r.folder.Layout()) {
			job.Stopped[n.Name] = host.ReadOnlyDir{Dir: host.Dir(deploy.Data(deploy.NodeFolder(r.folder.Dir, n.Name)))}
		}
	}
	for _, log := range r.folder.Layout().Logs {
		if log.Name == job.Target.Name {
			break
		}
		if named := job.Copies[log.Name]; named != nil || r.unpacked[log.Name] != nil {
			locks = append(locks, lockNamed(named)...)
			job.Copies[log.Name] = append(named, r.unpacked[log.Name]...)
			continue
		}
		for _, n := range log.Replicas() {
			data := deploy.Data(deploy.NodeFolder(r.folder.Dir, n.Name))
			if empty, err := store.IsEmpty(host.Dir(data)); empty && err == nil || errors.Is(err, fs.ErrNotExist) {
				continue
			}
			lock, err := node.LockStore(data)
			if err == nil {
				locks = append(locks, lock)
			}
			job.Copies[log.Name] = append(job.Copies[log.Name], recovery.Copy{Name: data, Disk: store.Folder(data), Found: true, Busy: err})
		}
	}
	return locks
}

// lockNamed marks the copies on which a node runs. One that is not there is left to fail when it is opened.
func lockNamed(copies []recovery.Copy) (locks []io.Closer) {
	for i, c := range copies {
		if lock, err := node.LockToRead(c.Name); err == nil {
			locks = append(locks, lock)
		} else if !errors.Is(err, fs.ErrNotExist) {
			copies[i].Busy = err
		}
	}
	return locks
}

// signed returns the notice with the signatures that it has gathered in its file.
func (r *recovering) signed(unsigned *chain.Notice, keys chain.RecoveryKeys) (*chain.Notice, error) {
	path := r.path(r.to + ".notice")
	notice, err := deploy.ReadNotice(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		notice = unsigned
	case err != nil:
		return nil, err
	case !notice.Says(unsigned):
		return nil, fmt.Errorf("%s is not the notice for this recovery: remove it, and have the new one signed", path)
	}
	var atHand []*deploy.RecoveryKey
	if r.cluster != nil {
		atHand, err = r.cluster.RecoveryKeys()
		if err != nil {
			return nil, err
		}
	}
	for _, key := range atHand {
		if !slices.ContainsFunc(keys.Keys, func(trusted ed25519.PublicKey) bool { return trusted.Equal(key.Public()) }) {
			continue
		}
		if err := key.Sign(notice); err != nil {
			return nil, err
		}
	}
	if err := deploy.WriteNotice(path, notice); err != nil {
		return nil, err
	}
	if err := keys.Verify(notice); err != nil && len(keys.Keys) > 0 {
		return nil, api.Errorf(api.Unfinished, "log %q is filled, but %v.\n%s\nHave each holder run: keyferry notice sign --key FILE %s\nThen run this command again",
			r.to, err, summariseNotice(notice), path)
	}
	return notice, nil
}

func (r *recovering) publish(ctx context.Context, job *recovery.Recovery, outcome *recovery.Outcome) error {
	shipped, err := deploy.ReadRecovery(r.folder.Dir)
	if err != nil {
		return err
	}
	notice, err := r.signed(outcome.Notice, shipped.RecoveryKeys)
	if err != nil {
		return err
	}
	if err := r.folder.TryAsPhone(ctx, job.Target); err != nil {
		return err
	}
	encoded, err := job.Publish(ctx, notice)
	if err != nil {
		return err
	}
	if err := r.folder.ChangeRecovery(func(shipped *deploy.Recovery) { shipped.Notice = encoded }); err != nil {
		return err
	}
	next := fmt.Sprintf("Publish %s, with the files whose names begin with \"notice\" last, and ship %s in the next release of the app.", job.Archive, deploy.PublicFile)
	if len(shipped.Keys) == 0 {
		next += " The app has no recovery keys, so only that release will move phones."
	}
	if r.cluster == nil {
		next += fmt.Sprintf("\nThen set sealed = true for %q in the cluster file, remove their nodes, and run init.", outcome.Abandoned)
	} else if err := r.during("starting", func() error { return r.cluster.Abandon(ctx, outcome.Abandoned) }); err != nil {
		return err
	}
	if notice, err = chain.ParseNotice(encoded); err != nil {
		return err
	}
	summary := summariseNotice(notice)
	return r.print(map[string]any{
		"log": r.to, "abandoned": outcome.Abandoned, "notice": summary, "archive": job.Archive,
		"copied": outcome.Copied, "erased": outcome.Erased, "moved": outcome.Moved, "diverged": outcome.Diverged,
	}, "Log %s has taken over: %d labels copied (%d as erased), %d moved before, %d kept with another value.\n%s\n%s",
		r.to, outcome.Copied, outcome.Erased, outcome.Moved, outcome.Diverged, summary, next)
}
