package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestMain(m *testing.M) {
	local.RunIfNode()
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// rig is a small cluster, and what its accounts should hold.
type rig struct {
	*testing.T
	cluster  *local.Cluster
	operator operator.Operator
	want     map[string]string // by label; empty if it was erased
}

func startRig(t *testing.T, shape local.Shape) *rig {
	shape.Sequencers, shape.Cells, shape.PartitionBits, shape.Period, shape.IdleLease = 1, 1, cmp.Or(shape.PartitionBits, 2), 100*time.Millisecond, time.Second
	c, err := local.Up(t.Context(), t.TempDir(), shape)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Discard() })
	r := &rig{t, c, operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}, map[string]string{}}
	r.add(200)
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func secretOf(label string) string { return "<the key of " + label + ">" }

func (r *rig) add(accounts int) {
	var items []protocol.Item
	for range accounts {
		label := fmt.Sprint("user", len(r.want))
		r.want[label] = secretOf(label)
		items = append(items, protocol.Item{Label: []byte(label), Value: chain.Value{Kind: chain.KindUser, Bytes: []byte(r.want[label])}.Encode()})
	}
	r.must(second(r.operator.Import(r.Context(), items)))
}

func (r *rig) erase(label string) error {
	r.want[label] = ""
	labels := [][]byte{[]byte(label)}
	attempt, err := r.cluster.ErasureLog(r.operator).Begin(r.Context(), labels)
	if err == nil {
		_, _, err = attempt.Erase(r.Context(), labels, "", context.Cause)
	}
	return err
}

func second[T any](_ T, err error) error { return err }

func noProgress(string, uint64, uint64) {}

func (r *rig) job() *Backup {
	return &Backup{Operator: r.operator, Dir: r.cluster.Dir, Revision: r.cluster.Revision(), Retain: DefaultRetain, Progress: noProgress}
}

// purgingJob retains nothing.
func (r *rig) purgingJob() *Backup {
	job := r.job()
	job.Retain = 0
	return job
}

// backUp runs a backup, and checks that it holds every account.
func (r *rig) backUp(b *Backup, place Place) *Summary {
	r.Helper()
	summary, err := b.To(r.Context(), place)
	r.must(err)
	if got := r.accounts(place); !maps.Equal(got, r.want) {
		r.Fatalf("the backup has %v, want %v", got, r.want)
	}
	return summary
}

func (r *rig) open(place Place) *Reader {
	r.Helper()
	reader, err := Open(r.Context(), place, noProgress)
	r.must(err)
	return reader
}

// accounts unpacks and verifies a backup. It returns the value of each label, from the last log in which that has no tombstone.
func (r *rig) accounts(place Place) map[string]string {
	r.Helper()
	cluster, accounts := r.cluster.Layout(), map[string]string{}
	copies, release, err := r.open(place).Copies(r.Context(), cluster, cluster.Logs)
	defer release()
	r.must(err)
	for _, log := range cluster.Logs {
		v, err := store.OpenSurvivor(host.OS{}, copies[log.Name][0].Disk, 1)
		r.must(errors.Join(err, copies[log.Name][0].Damage))
		for p := range v.Range().End {
			r.must(errors.Join(v.Verify(p), v.Scan(p, v.Head().Size(), func(_ epoch.LabelHash, label []byte, record *store.Record) {
				if _, stored, _ := record.Value(kt.Version(record.Count() - 1)); !chain.IsReserved(label) && !record.Tombstoned() {
					value, _ := chain.ParseValue(stored)
					accounts[string(label)] = string(value.Bytes)
				}
			})))
		}
		r.must(v.Close())
	}
	return accounts
}

// holds searches every byte in a place.
func (r *rig) holds(place Place, text string) bool {
	listed, err := place.List(r.Context())
	r.must(err)
	for name := range listed {
		content, err := place.Get(r.Context(), name)
		if r.must(err); bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

func (r *rig) eraseAndBackUp(label string, place Place) {
	r.Helper()
	if r.must(r.erase(label)); !r.holds(place, secretOf(label)) {
		r.Fatalf("the backup never had the value of %s", label)
	}
	if r.backUp(r.job(), place); !r.holds(place, secretOf(label)) {
		r.Fatalf("the erased value of %s was not retained", label)
	}
	if r.backUp(r.purgingJob(), place); r.holds(place, secretOf(label)) {
		r.Fatalf("the erased value of %s is still in the backup", label)
	}
}

// tappedNet shows a tap each call for a page, which fails if the tap does.
type tappedNet struct {
	rpc.Network
	tap func(node string) error
}

func (n tappedNet) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == store.ExportCall.Name {
		if err := n.tap(node); err != nil {
			return nil, err
		}
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

// The backup in testdata has three runs: of two accounts, of an update and an erasure, and of their move.
func TestTheFirstFormatIsRead(t *testing.T) {
	r, dir := &rig{T: t}, t.TempDir()
	r.must(r.open(Folder("testdata/format-1")).Unpack(t.Context(), dir))
	r.checkFirstFormatsLogs(dir)
}

// A run names the earlier format's objects in a manifest of the current one.
func TestTheFirstFormatIsCarriedForward(t *testing.T) {
	r, dir := &rig{T: t}, t.TempDir()
	place := r.copyOf("testdata/format-1")
	next, err := openRun(t.Context(), place)
	r.must(errors.Join(err, next.begin(t.Context())))
	r.must(r.open(place).Unpack(t.Context(), t.TempDir())) // as a killed run leaves it
	r.must(next.commit(t.Context(), &next.last))
	if r.must(r.open(place).Unpack(t.Context(), dir)); r.open(place).root.Format != currentFormat {
		t.Errorf("the format is %q", r.open(place).root.Format)
	}
	r.checkFirstFormatsLogs(dir)
}

func (r *rig) checkFirstFormatsLogs(dir string) {
	for _, log := range []string{"old", "new"} {
		data := filepath.Join(dir, "logs", log)
		report, err := store.Check(host.OS{}, host.Dir(data), 1)
		if r.must(err); report.Census.Labels != 2 || !r.holds(Folder(data), "second-key") || r.holds(Folder(data), "key-of-bob") {
			r.Errorf("log %s has %+v, or other values", log, report.Census)
		}
	}
}

func TestAFolderFollowsTheDirectoryThroughAMove(t *testing.T) {
	t.Parallel()
	followAMove(t, Folder(filepath.Join(t.TempDir(), "new")))
}

func followAMove(t *testing.T, place Place) {
	r, ctx := startRig(t, local.Shape{Replicas: 2}), t.Context()
	first := r.backUp(r.job(), place)
	r.add(2)
	if next := r.backUp(r.job(), place); next.Written > first.Written/2 {
		t.Errorf("the first backup wrote %d bytes, and one with two more accounts %d", first.Written, next.Written)
	}
	r.eraseAndBackUp("user1", place)
	if old := r.cluster.Layout().Logs[0]; r.open(place).UnpackReplica(ctx, old, old.Replicas()[0], t.TempDir()) == nil {
		t.Error("a running log's replica was restored")
	}

	r.must(r.operator.Start(ctx, "old", operator.Pace{Rate: 100}))
	for moved := uint64(0); moved < uint64(len(r.want)); {
		moved = r.backUp(r.job(), place).Logs[1].Labels
	}
	r.must(second(r.operator.Await(ctx, "old", func(operator.Progress) {})))
	r.eraseAndBackUp("user2", place)
	r.must(second(r.operator.Seal(ctx, "old")))
	if !r.backUp(r.job(), place).Logs[0].Sealed {
		t.Error("the backup lacks the seal")
	}
	r.eraseAndBackUp("user3", place)

	r.restoreSealedLog(place)
	r.must(r.cluster.WaitReady(ctx))

	r.must(r.erase("user4"))
	r.backUp(r.job(), place) // whose copy of the sealed log still has the value
	outcome, err := r.open(place).Rehearse(ctx, r.cluster.Folder)
	if r.must(err); !reflect.DeepEqual(*outcome, Rehearsal{uint64(len(r.want)), 4, sampledLabels, nil}) {
		t.Errorf("the rehearsal came to %+v", outcome)
	}
	if _, err := os.Stat(filepath.Join(r.cluster.Dir, RehearsalDir)); err == nil {
		t.Error("the throwaway log is still there")
	}
	if bases, err := r.cluster.ErasureLog(r.operator).ReadBases(ctx); err != nil || len(bases) > 0 {
		t.Errorf("the live cluster has heard of the rehearsal: %v, %v", bases, err)
	}
	r.add(1) // the live log is still open
	if r.backUp(r.purgingJob(), place); r.holds(place, secretOf("user4")) {
		t.Error("the erased value has outlasted its time")
	}
	keys, err := deploy.ReadKeys(t.Context(), r.cluster.Dir, "old")
	if r.must(err); r.holds(place, "PRIVATE KEY") || r.holds(place, `"seed"`) || r.holds(place, fmt.Sprintf("%x", keys.VRF)) || r.holds(place, "keyferry keys") {
		t.Error("the backup holds a secret")
	}
}

// restoreSealedLog replaces the data of the first log's replicas with the backup's.
func (r *rig) restoreSealedLog(place Place) {
	log := r.cluster.Layout().Logs[0]
	for _, n := range log.Replicas() {
		r.must(errors.Join(r.cluster.Kill(n.Name), os.RemoveAll(r.cluster.Data(n.Name))))
		r.must(r.open(place).UnpackReplica(r.Context(), log, n, r.cluster.Data(n.Name)))
	}
	r.must(r.cluster.Start(r.Context(), layout.Names(log.Replicas())...))
}

var errKilled = errors.New("killed")

// mortalPlace changes nothing more after some changes, as if its process had been killed.
type mortalPlace struct {
	Place
	changes atomic.Int64
}

func (p *mortalPlace) Put(ctx context.Context, name string, content []byte) error {
	if p.changes.Add(-1) < 0 {
		return errKilled
	}
	return p.Place.Put(ctx, name, content)
}

func (p *mortalPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	if p.changes.Add(-1) < 0 {
		return errKilled
	}
	return p.Place.Swap(ctx, name, old, content)
}

func (p *mortalPlace) Remove(ctx context.Context, names ...string) (err error) {
	for _, name := range names {
		if p.changes.Add(-1) < 0 {
			return errKilled
		}
		err = errors.Join(err, p.Place.Remove(ctx, name))
	}
	return err
}

// unlockedPlace stands for one whose lock has lapsed, as a bucket's does while its holder is paused.
type unlockedPlace struct{ Place }

func (unlockedPlace) Lock(context.Context, func()) (func(), error) { return func() {}, nil }

func TestFaults(t *testing.T) {
	t.Parallel()
	shared := startRig(t, local.Shape{Logs: 1, Followers: 1})
	for name, test := range map[string]func(*rig, Folder){
		"killed at each step": killAtEachStep, "two at once": func(r *rig, f Folder) { runTwoAtOnce(r, f) }, "damage": damageEachObject,
		"a replica fails": failAReplica, "an erasure meanwhile": eraseMeanwhile, "another history": offerAnotherHistory,
		"the voter is silent": silenceTheVoter, "a file is lost": loseAnOperatorsFile,
		"each object rots": rotEachObject, "the root rots": flipEachBitOfTheRoot, "the listing is blind": hideTheListing,
		"the place is full": fillThePlace, "a late write": writeAfterBeingOvertaken, "a commit's reply is lost": loseTheCommitsReply,
		"the place is started afresh": startAfreshBesideAHungRun, "a spoilt tile": spoilATile, "an inherited stray file": inheritAStrayFile,
		"operators' files": copyEveryKindOfFile, "an inherited full place": inheritAFullPlace,
	} {
		t.Run(name, func(t *testing.T) {
			r, place := *shared, Folder(t.TempDir())
			r.T = t
			r.backUp(r.job(), place)
			test(&r, place)
		})
	}
}

func killAtEachStep(r *rig, start Folder) {
	before := maps.Clone(r.want)
	r.add(1)
	r.must(r.erase("user1"))
	for changes, err := int64(0), errKilled; err != nil; changes++ {
		folder := r.TempDir()
		r.must(os.CopyFS(folder, os.DirFS(string(start))))
		place := &mortalPlace{Place: Folder(folder)}
		place.changes.Store(changes)
		if _, err = r.fullJob().To(r.Context(), place); !errors.Is(err, errKilled) {
			r.must(err)
		}
		if got := r.accounts(place); !maps.Equal(got, before) && !maps.Equal(got, r.want) {
			r.Fatalf("after %d changes the place holds neither backup", changes)
		}
		if r.backUp(r.job(), place.Place); !slices.Contains(r.erasedValues(place), secretOf("user1")) {
			r.Fatalf("after %d changes and another run, the erased value is not retained", changes)
		}
		r.backUp(r.purgingJob(), place.Place)
		listed, _ := place.List(r.Context())
		if needed := len(r.open(place).manifest.objects()) + 3; len(listed) != needed || r.holds(place, secretOf("user1")) {
			r.Fatalf("after %d changes and another run, the place has %d objects for %d, or the erased value", changes, len(listed), needed)
		}
	}
}

func runTwoAtOnce(r *rig, place Place) {
	reader, slow, overtaking := r.open(place), r.job(), r.job()
	slow.Full, overtaking.Full = true, true
	var refusal, failure error
	var once sync.Once
	slow.Net = tappedNet{slow.Net, func(string) error {
		once.Do(func() {
			_, refusal = overtaking.To(r.Context(), place)
			_, failure = overtaking.To(r.Context(), unlockedPlace{place})
		})
		return nil
	}}
	if _, err := slow.To(r.Context(), place); !errors.Is(refusal, ErrBusy) || failure != nil || !errors.Is(err, ErrBusy) {
		r.Errorf("the second backup got %v, one past the lock %v, and the one that this overtook %v", refusal, failure, err)
	}
	if !maps.Equal(r.accounts(place), r.want) {
		r.Error("the overtaken backup has spoilt the other")
	}
	if err := reader.Unpack(r.Context(), r.TempDir()); !api.Is(err, api.Unfinished) {
		r.Errorf("a reader of the backup that was replaced got %v", err)
	}
}

func damageEachObject(r *rig, place Folder) {
	ctx, reader := r.Context(), r.open(place)
	objects := reader.manifest.objects()
	for i, o := range objects {
		content, err := o.read(ctx, place)
		r.must(err)
		if r.must(place.Put(ctx, o.Name, make([]byte, max(len(content), 1)))); i%2 == 0 {
			r.must(place.Remove(ctx, o.Name))
		}
	}
	_, err := reader.Rehearse(ctx, r.cluster.Folder)
	for _, o := range objects {
		if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), o.Name) {
			r.Fatalf("%s is not named in: %v", o.Name, err)
		}
	}
	full := r.job()
	full.Full = true
	r.must(second(full.To(ctx, place)))
	r.must(place.Remove(ctx, r.open(place).manifest.logs[0].partitions[0].layers[0][0].Name))
	r.backUp(r.job(), place) // which notices a missing object by itself

	r.must(place.Remove(ctx, rootName))
	before, _ := place.List(ctx)
	_, err = r.job().To(ctx, place)
	if after, _ := place.List(ctx); !errors.Is(err, ErrDamaged) || !maps.Equal(before, after) {
		r.Errorf("a place that has lost its root was changed, or got %v", err)
	}
}

func failAReplica(r *rig, place Folder) {
	var mu sync.Mutex
	var asked []string
	job := r.job()
	job.Full, job.Net = true, tappedNet{job.Net, func(node string) error {
		mu.Lock()
		defer mu.Unlock()
		if asked = append(asked, node); node == asked[0] && len(asked) > 1 {
			return errKilled
		}
		return nil
	}}
	if r.backUp(job, place); len(slices.Compact(asked)) < 2 {
		r.Errorf("only %v was asked", asked[0])
	}
}

// An erasure that comes after the head was chosen leaves the copy with a label that has no value at all.
func eraseMeanwhile(r *rig, place Folder) {
	job := r.job()
	erase := sync.OnceValue(func() error { return r.erase("user2") })
	job.Retain, job.Net = 0, tappedNet{job.Net, func(string) error { return erase() }}
	r.backUp(job, place)
	outcome, err := r.open(place).Rehearse(r.Context(), r.cluster.Folder)
	if r.must(err); outcome.Copied != uint64(len(r.want)) || outcome.Erased == 0 || r.holds(place, secretOf("user2")) {
		r.Errorf("the value is in the backup, or the rehearsal came to %+v", outcome)
	}
	r.backUp(r.job(), place)
}

func offerAnotherHistory(r *rig, place Folder) {
	forger, err := openRun(r.Context(), place)
	r.must(errors.Join(err, forger.begin(r.Context())))
	forger.last.logs[0].head.Root[0] ^= 1
	forger.last.logs[0].frontier[0][0] ^= 1
	r.must(forger.commit(r.Context(), &forger.last))
	job := r.job()
	for _, job.Full = range []bool{false, true} {
		if _, err := job.To(r.Context(), place); !errors.Is(err, ErrOtherHistory) || r.open(place).root.Manifest.Name != forger.root.Manifest.Name {
			r.Errorf("with Full %v, the backup was replaced, or got %v", job.Full, err)
		}
	}
}

// deafNet fails every call to a node for as long as deaf is set.
type deafNet struct {
	rpc.Network
	node string
	deaf *atomic.Bool
}

func (n deafNet) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if node == n.node && n.deaf.Load() {
		return nil, errKilled
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

// The voter is silent until the head has been chosen, so that head is the follower's.
func silenceTheVoter(r *rig, place Folder) {
	job, before := r.job(), r.open(place).root.Manifest.Name
	net := deafNet{job.Net, r.cluster.Layout().Logs[0].VotingCells()[0].Holder(0).Name, new(atomic.Bool)}
	job.Full, job.votersWait, job.Net = true, retryPause, tappedNet{net, func(string) error { net.deaf.Store(false); return nil }}
	net.deaf.Store(true)
	if _, err := job.To(r.Context(), place); !errors.Is(err, errMayBeOld) || !api.Is(err, api.Unfinished) {
		r.Fatalf("a backup that heard no voter gave %v", err)
	}
	if r.open(place).root.Manifest.Name == before || !maps.Equal(r.accounts(place), r.want) {
		r.Error("the follower's copy was not saved")
	}
}

func loseAnOperatorsFile(r *rig, place Folder) {
	const name = "receipts/only-copy"
	ctx, path, full := r.Context(), filepath.Join(r.cluster.Dir, name), r.job()
	full.Full = true
	leaveOnlyARottedCopy := func() (object string) {
		r.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("sound"), 0o600)))
		r.backUp(full, place)
		r.must(os.Remove(path))
		r.backUp(full, place)
		files := r.open(place).manifest.files
		object = files[slices.IndexFunc(files, func(f file) bool { return f.path == name })].object.Name
		r.must(place.Put(ctx, object, []byte("round")))
		return object
	}
	savesAndSays := func(job *Backup, want string) {
		r.add(1)
		if _, err := job.To(ctx, place); err == nil || !strings.Contains(err.Error(), want) || !maps.Equal(r.accounts(place), r.want) {
			r.Fatalf("the backup lacks an account, or got %v for %q", err, want)
		}
	}
	leaveOnlyARottedCopy()
	savesAndSays(full, name+" is damaged")
	object := leaveOnlyARottedCopy() // which first mends the backup from the folder
	savesAndSays(r.job(), "--give-up "+name)
	r.must(place.Remove(ctx, object))
	for range 2 {
		savesAndSays(r.job(), name+" is damaged or missing")
	}
	if err := r.open(place).Unpack(ctx, r.TempDir()); !errors.Is(err, ErrDamaged) {
		r.Errorf("a backup that lacks a file was unpacked with %v", err)
	}
	full.GiveUp = []string{name}
	r.backUp(full, place)
	r.backUp(r.job(), place)
}
