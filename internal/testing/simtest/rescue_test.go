package simtest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// rescue is a cluster with an operator who keeps a folder, and takes the steps of docs/recovery.md.
// Each log has one sequencer, one replica and one mover.
type rescue struct {
	*cluster
	shape   shape          // of each log that is added
	folder  *deploy.Folder // has the trail of erasures
	state   *sim.Disk
	archive string
	shipped []byte
	earlier [][]byte

	operatorSkew time.Duration
	// reference, if set, makes an erasure a new request that includes later values. The command destroys those in no other way.
	reference  string
	afterStep8 func(abandoned []string)
}

var (
	lean      = shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, bits: 1}
	holderKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func startRescue(t *testing.T, seed uint64) *rescue { return startRescueOf(t, seed, lean) }

// startWitnessedRescue gives every log some witnesses.
func startWitnessedRescue(t *testing.T, seed uint64, witnesses int) *rescue {
	s := lean
	s.witnesses, s.hybrid = witnesses, isHybrid(seed)
	r := startRescueOf(t, seed, s)
	r.shape = s
	return r
}

func startRescueOf(t *testing.T, seed uint64, s shape) *rescue {
	folder := newFolder(t)
	r := &rescue{cluster: start(t, seed, s), shape: lean, folder: folder, state: sim.NewDisk(seed), archive: filepath.Join(t.TempDir(), "archive")}
	r.vouchesFrom = func() *deploy.Folder { return r.folder }
	r.addMover(r.Layout.Logs[1])
	return r
}

func newFolder(t *testing.T) *deploy.Folder {
	dir := t.TempDir()
	spec := &deploy.Spec{Logs: []*deploy.LogSpec{{
		Name: "unused", Sequencers: []*deploy.NodeSpec{{Name: "s", Address: "s:1"}},
		Cells: []*deploy.CellSpec{{Name: "a", Replicas: []*deploy.NodeSpec{{Name: "a", Address: "a:1", Public: "a:2"}}}},
	}}}
	err := deploy.Prepare(dir, spec, deploy.Options{})
	folder, errOpen := deploy.Open(dir)
	if err := errors.Join(err, errOpen); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(folder.Close)
	return folder
}

// need stops the test at an error. Only the test's own task may call it.
func (r *rescue) need(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatalf("at %v: %v", r.Elapsed(), err)
	}
}

func (r *rescue) addMover(log *layout.Log) {
	log.Movers = nodes(log.Name, layout.Mover, "mover", 1)
	r.boot(log.Movers[0])
}

func (r *rescue) addLog() string { return r.addLogOf(r.shape) }

func (r *rescue) addLogOf(s shape) string {
	log := r.layOut(len(r.Layout.Logs), s)
	r.Layout = &layout.Cluster{Logs: append(slices.Clone(r.Layout.Logs), log)}
	for _, node := range r.nodesOf(log.Name) {
		r.boot(node)
	}
	r.addMover(log)
	r.awaitLog(log.Name)
	return log.Name
}

func (r *rescue) nodesOf(log string) []*layout.Node {
	return slices.DeleteFunc(r.Layout.Nodes(), func(n *layout.Node) bool { return n.Log != log })
}

func (r *rescue) replica(log string) *sim.Machine { return r.Machine(log + "-a-1") }

func (r *rescue) awaitLog(log string) {
	r.t.Helper()
	r.eventually(time.Minute, log+" serves", func() bool {
		return status(r.cluster, protocol.ReplicaStatus, r.replica(log).Name).Phase == protocol.Serving
	})
}

// stop kills every node of some logs but their witnesses.
func (r *rescue) stop(logs ...string) {
	for _, log := range logs {
		for _, m := range r.machines(r.nodesOf(log)) {
			if m.Role != layout.Witness {
				m.Kill()
			}
		}
	}
}

func (r *rescue) restart(log string) {
	for _, m := range r.machines(r.nodesOf(log)) {
		r.revive(m)
	}
	r.awaitLog(log)
}

// dismiss takes the nodes of some logs out of the cluster file.
func (r *rescue) dismiss(logs ...string) {
	r.stop(logs...)
	after := slices.Clone(r.Layout.Logs)
	for i, log := range after {
		if slices.Contains(logs, log.Name) {
			for _, m := range r.machines(log.Witnesses) {
				m.Kill()
			}
			bare := *log
			bare.Sequencers, bare.Cells, bare.Movers, bare.Witnesses = nil, nil, nil, nil
			after[i] = &bare
		}
	}
	r.Layout = &layout.Cluster{Logs: after}
}

// backup is the disks of a log's nodes at one moment.
type backup struct {
	log   string
	disks map[string]sim.Snapshot
	head  recovery.Head
	// running says that the log went on afterwards, so that the operator gives this as --backup.
	running bool
}

func (r *rescue) backUp(log string) backup {
	r.Sleep(2 * time.Second) // for the replica to have synced its last update's head
	askHead := func() kt.SignedRoot { return status(r.cluster, protocol.ReplicaStatus, r.replica(log).Name).Head }
	for { // until no head arrives between the question and the snapshot
		if head, disks := askHead(), snapshots(r.machines(r.nodesOf(log))); askHead().Size == head.Size {
			return backup{log, disks, recovery.Head{Size: head.Size, Root: head.Root}, true}
		}
	}
}

// kill stops a log, and returns what its disks hold.
func (r *rescue) kill(log string) backup {
	defer r.stop(log)
	last := r.backUp(log)
	last.running = false
	return last
}

// rewind restores a whole log, which forks it unless it is sealed.
func (r *rescue) rewind(b backup) {
	r.stop(b.log)
	clear(r.oracle.signed)
	for _, m := range r.machines(r.nodesOf(b.log)) {
		restore(m, b.disks[m.Name])
	}
	r.awaitLog(b.log)
}

func (r *rescue) copyOf(b backup) recovery.Copy { return copyIn(b, r.replica(b.log).Name) }

func copyIn(b backup, replica string) recovery.Copy {
	disk := sim.NewDisk(0)
	disk.Restore(b.disks[replica])
	return recovery.Copy{Name: "a copy of " + b.log, Disk: disk, Backup: b.running}
}

// job is one run of the command, which reads the folder anew.
func (r *rescue) job(to string, copies ...backup) *recovery.Recovery {
	job := &recovery.Recovery{
		Operator: r.operator, Target: r.Layout.Log(to), Copies: map[string][]recovery.Copy{}, Heads: map[string]recovery.Head{},
		Shipped: r.shipped, Earlier: r.earlier, ErasureLog: r.folder.ErasureLog(r.operator), Unwitnessed: r.shape.witnesses == 0,
		State: r.state, Archive: r.archive, Progress: func(string, uint64, uint64) {},
		Placement: func(log string) (epoch.PlacementKey, error) { return epoch.PlacementKey(new(r.secrets[log])[:]), nil },
	}
	for _, log := range r.Layout.Logs { // the operator has taken step 1 for any that the recovery abandons
		job.IsOff = append(job.IsOff, log.Name)
	}
	for _, b := range copies {
		job.Copies[b.log] = append(job.Copies[b.log], r.copyOf(b))
	}
	r.nameBackupsHeads(job, copies)
	return job
}

// nameBackupsHeads gives up the later updates of each log that has only backups, unless a published notice ends that log.
func (r *rescue) nameBackupsHeads(job *recovery.Recovery, copies []backup) {
	notice, _ := chain.ParseNotice(r.shipped)
	for _, b := range copies {
		if notice != nil {
			if _, told := notice.End(r.Layout.Log(b.log).ID()); told {
				continue
			}
		}
		if !slices.ContainsFunc(copies, func(other backup) bool {
			return other.log == b.log && (!other.running || other.head.Size > b.head.Size)
		}) {
			job.Heads[b.log] = b.head
		}
	}
}

// unnamed leaves out every --head.
func unnamed(job *recovery.Recovery) *recovery.Recovery {
	clear(job.Heads)
	return job
}

func trusting(job *recovery.Recovery, b backup) *recovery.Recovery {
	job.Heads[b.log] = b.head
	return job
}

func stolen(job *recovery.Recovery, b backup) *recovery.Recovery {
	job.Stolen = true
	return trusting(job, b)
}

func losing(job *recovery.Recovery, logs ...string) *recovery.Recovery {
	job.Lost = logs
	return job
}

var unwitnessedEnd = regexp.MustCompile(`the copies of log "(\w+)" end at head (\d+), of .* too few witnesses can say whether the log went on`)

// confirmEnds makes a dry run. An operator who has waived a log's witnesses is then asked where it ends, and names the head of its copies.
func confirmEnds(job *recovery.Recovery) error {
	for {
		_, err := job.Preview(ctx, true)
		asked := unwitnessedEnd.FindStringSubmatch(fmt.Sprint(err))
		if asked == nil || !job.Unwitnessed {
			return err
		}
		size, _ := strconv.ParseUint(asked[2], 10, 64)
		job.Heads[asked[1]] = recovery.Head{Size: kt.Size(size)}
	}
}

// fill is step 5, with its dry run.
func (r *rescue) fill(job *recovery.Recovery) *recovery.Outcome {
	r.t.Helper()
	r.need(confirmEnds(job))
	outcome, err := job.Fill(ctx)
	r.need(err)
	return outcome
}

// refuses checks that the dry run and the real one both fail, and say why.
func (r *rescue) refuses(job *recovery.Recovery, why string) {
	r.t.Helper()
	for _, err := range []error{second(job.Preview(ctx, true)), second(job.Fill(ctx))} {
		if err == nil || !strings.Contains(err.Error(), why) {
			r.t.Fatalf("got %v, want a refusal that says %q", err, why)
		}
		if unwitnessedEnd.MatchString(err.Error()) && !strings.Contains(why, "or it had none") {
			r.t.Fatalf("got only the last question, which gives the same advice as the earlier ones: %v", err)
		}
	}
}

// publish is steps 6 to 9.
func (r *rescue) publish(to string) *chain.Notice {
	r.t.Helper()
	job := r.job(to)
	outcome := r.fill(job)
	r.need(outcome.Notice.Sign(holderKey))
	encoded, err := job.Publish(ctx, outcome.Notice)
	r.need(err)
	if before, err := chain.ParseNotice(r.shipped); err == nil && before.Number < outcome.Notice.Number {
		r.earlier = append(r.earlier, r.shipped)
	}
	if r.shipped = encoded; r.afterStep8 != nil {
		r.afterStep8(outcome.Abandoned)
	}
	r.dismiss(outcome.Abandoned...)
	r.Sleep(11 * time.Second) // for the gate to open, and for a phone to ask the archive again
	return outcome.Notice
}

func (r *rescue) recover(job *recovery.Recovery) *chain.Notice {
	r.t.Helper()
	r.fill(job)
	return r.publish(job.Target.Name)
}

// eraseFrom does what the command does in an operator's folder.
func (r *rescue) eraseFrom(folder *deploy.Folder, labels ...string) error {
	return second(r.eraseOver(r.operator.Net, folder, labels...))
}

func (r *rescue) eraseOver(net rpc.Network, folder *deploy.Folder, labels ...string) (id string, _ error) {
	o := r.operator
	o.Host, o.Net = skewedHost{o.Host, r.operatorSkew}, net
	erasureLog := r.begin(folder, o, labels...)
	erasureLog.IncludingLater = r.reference != ""
	entry, _, err := erasureLog.Erase(ctx, asBytes(labels), r.reference, context.Cause)
	if entry == nil {
		r.t.Fatal(err)
	}
	return entry.ID, err
}

// begin reads the record for an attempt at an erasure.
func (c *cluster) begin(folder *deploy.Folder, o operator.Operator, labels ...string) *erasurelog.Attempt {
	attempt, err := folder.ErasureLog(o).Begin(ctx, asBytes(labels))
	c.must(err)
	return attempt
}

type skewedHost struct {
	host.Host
	skew time.Duration
}

func (h skewedHost) Now() time.Time { return h.Host.Now().Add(h.skew) }

// eraseUnshared erases as release 0.5.0 did, which left its record only in the folder.
func (r *rescue) eraseUnshared(folder *deploy.Folder, labels ...string) (id string) {
	r.t.Helper()
	id, err := r.eraseOver(unsharing{r.operator.Net}, folder, labels...)
	r.need(errors.Join(err, os.Remove(filepath.Join(folder.Dir, "erasures", ".shared"))))
	return id
}

type unsharing struct{ rpc.Network }

func (n unsharing) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == "keep-erasures" {
		return wire.Append(nil, new(erasures.Standing)), nil
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

func (r *rescue) withdraw(ids ...string) {
	r.t.Helper()
	r.need(r.folder.ErasureLog(r.operator).Withdraw(ctx, ids...))
}

// unapplied returns the erasures for which `keyferry erasures` would exit with 3.
func (r *rescue) unapplied() []string {
	job := r.job("")
	r.need(second(job.ErasureLog.Gather(ctx, nil, false)))
	ids, err := job.Unapplied(recovery.CompleteRepeat)
	r.need(err)
	return ids
}

func (r *rescue) erase(label string) {
	r.t.Helper()
	r.need(r.eraseFrom(r.folder, label))
}

// moveAll moves every label out of a log, and does not seal it.
func (r *rescue) moveAll(log string) { r.moveShare(log, 100) }

func (r *rescue) moveShare(log string, percent float64) {
	r.t.Helper()
	r.need(r.operator.Start(ctx, log, operator.Pace{Percent: percent}))
	r.eventually(2*time.Minute, "the move rests", func() bool {
		p, err := r.operator.Progress(ctx, log)
		return err == nil && (p.Done || p.Resting && percent < 100)
	})
}

// survivor is a phone that follows recoveries. Its app takes a flagged answer out of its error, so that a test can judge the flag.
type survivor struct{ *client.Client }

func (s survivor) Lookup(ctx context.Context, label []byte) (client.Answer, error) {
	return apptest.DespiteFlag(s.Client.Lookup(ctx, label))
}

// device returns a phone with the app's first release.
func (r *rescue) device() survivor {
	phone, err := client.New(client.Options{
		Configuration: *r.config("old"), Transport: r.cluster, Runtime: r.Operator.Host, Memo: r.memo, Storage: client.NoStorage,
		RecoveryKeys: chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{holderKey.Public().(ed25519.PublicKey)}},
		Archive:      archive.FS(os.DirFS(r.archive)), URLs: []string{"https://old-a-1"}, ReadPatience: 5 * time.Second,
	})
	r.need(err)
	return survivor{phone}
}

func (r *rescue) set(label, value string) {
	r.t.Helper()
	r.need(second(apptest.Save(ctx, r.device(), []byte(label), []byte(value))))
}

func shown(a client.Answer) string {
	if a.Erased {
		return "erased"
	}
	return cmp.Or(string(a.Value), "absent")
}

// expect checks what a new phone is given.
func (r *rescue) expect(label, want string) {
	r.t.Helper()
	answer, err := r.device().Lookup(ctx, []byte(label))
	if r.need(err); shown(answer) != want {
		r.t.Fatalf("%s is %q, want %q", label, shown(answer), want)
	}
}

// told monitors, and returns the caveats and changes that the user is shown.
func (r *rescue) told(phone survivor) []client.Change {
	r.t.Helper()
	report, err := phone.Monitor(ctx)
	r.need(errors.Join(err, phone.Acknowledge(ctx, report)))
	return report.Changes
}

func hasCaveat(changes []client.Change, caveat client.Caveat) bool {
	return slices.ContainsFunc(changes, func(c client.Change) bool { return c.Caveat == caveat })
}

func idOf(log *layout.Log) string { return fmt.Sprintf("%x", log.ID()) }
