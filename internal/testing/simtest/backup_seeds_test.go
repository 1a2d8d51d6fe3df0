package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	backups "keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/testing/apptest"
)

// TestBackupSeeds runs `keyferry backup` through a move and a seal of three cells, beside updates and erasures, under every kind of fault.
// Runs are killed at any write, lose replies, find the place full and overtake each other. Then every log is lost, and a recovery reads the place.
// A run that succeeds has each update that was confirmed before it began, and no later run takes that back. If it retains nothing, it lacks
// each value whose erasure was confirmed by then. In half the seeds every run retains, and no value that was backed up may leave the place.
// In most of those a thief then erases accounts, each of which the recovery must restore if a run had its value, and must otherwise name.
func TestBackupSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runBackupSeed(t, seed) })
	}
}

// backedUp is an account. Its values are numbered from 1, and one task at a time updates or erases it.
type backedUp struct {
	label string
	tried int
	confirmed
	erasing int // the last value that some erasure may have destroyed
	safe    int // the last value that was confirmed before a successful run began
	// doubtful says that its last erasure failed, and left that no update was tried after that erasure.
	doubtful, left bool
	// robbed says that a thief has erased it, and restorable that a run had its last value by then.
	robbed, restorable bool
}

// confirmed has the last value whose update has succeeded, and the last such value that a successful erasure has followed.
type confirmed struct{ saved, erased int }

func (a *backedUp) value(number int) string { return fmt.Sprintf("<%s #%d>", a.label, number) }

// vault is a directory with one backup.
type vault struct {
	*rescue
	objects map[string][]byte
	all     []*backedUp
	// requests counts those for erasure. Each has its own reference, since the command takes any other for a repeat.
	requests int
	// retaining says that every run keeps erased values. The place must then hold each value in kept.
	retaining bool
	kept      []string
	trusted   []backup // the logs just before a theft, if there was one
}

func runBackupSeed(t *testing.T, seed uint64) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as in runSaga
	v := &vault{
		rescue:  startRescueOf(t, seed, shape{logs: 2, sequencers: 3, movers: 1, witnesses: 3, followers: int(seed % 2), cells: []int{2, 1, 1}, bits: 1}),
		objects: map[string][]byte{}, retaining: seed/2%2 == 0,
	}
	v.shape.witnesses, v.truthful = 3, true
	load := &crowd{cluster: v.cluster}
	for i := range 5 {
		account := &backedUp{label: fmt.Sprint("account-", i)}
		v.all = append(v.all, account)
		load.every(2*time.Second, func() { v.change(account) })
	}
	v.need(v.run(v.soundPlace()))
	for range 2 {
		load.every(3*time.Second, v.runUnluckily)
	}
	nemesis, moving := v.unleash(1+v.Rand.IntN(2)), true
	v.Operator.Host.Go(func() {
		if v.Sleep(v.Between(0, 15*time.Second)); v.Chance(0.5) {
			v.migrate("old", operator.Pace{Rate: 1})
		} else {
			v.persist(func() error { return v.operator.Start(ctx, "old", operator.Pace{Rate: 1, Percent: 50}) })
		}
		moving = false
	})
	v.Sleep(v.Between(20*time.Second, 40*time.Second))
	nemesis.stop()
	v.eventually(3*time.Minute, "the operator's move has ended", func() bool { return !moving })
	load.stop()
	if v.awaitServing(); v.Chance(0.5) {
		v.Sleep(refillTime)
		v.need(v.run(v.soundPlace()))
	}
	v.change(pick(v.cluster, v.all)) // which the backup lacks
	if v.retaining && v.Chance(0.6) {
		v.rob()
	}
	v.read(v.recoverFrom)
}

// rob has a thief erase some accounts, perhaps after the rest of the move, and then lets one more run see that.
func (v *vault) rob() {
	if v.Chance(0.8) && !v.logState("old").Sealed {
		v.moveAll("old")
	}
	v.trusted = []backup{v.backUp("old"), v.backUp("new")}
	erasing := map[*backedUp]int{}
	for _, a := range v.all {
		if a.robbed = v.Chance(0.8); a.robbed {
			v.stealAway(a.label)
			erasing[a], a.restorable, a.erasing = a.erasing, a.safe == a.tried && a.erasing < a.safe, max(a.erasing, a.tried)
		}
	}
	v.Sleep(refillTime)
	v.need(v.run(v.soundPlace()))
	for a, before := range erasing { // so each may be recovered as erased only if that is named
		a.erasing = before
	}
}

// acceptLoss accepts the accounts that the recovery names. The thief must have erased each, before any run had its value.
func (v *vault) acceptLoss(job *recovery.Recovery) {
	var named []string
	named, job.Accepted = lossIn(second(job.Preview(ctx, true)))
	for _, a := range v.all {
		if !slices.Contains(named, a.label) {
			continue
		} else if !a.robbed || a.restorable {
			v.fail("the recovery gives up %s, which the backup has or no thief erased", a.label)
		}
		a.erasing = max(a.erasing, a.tried)
	}
}

func (v *vault) change(a *backedUp) {
	if a.left = v.Chance(0.2); a.left {
		a.erasing = a.tried
		v.requests++
		leaving := request{label: a.label, reference: fmt.Sprint("request ", v.requests)}
		if a.doubtful = second(leaving.attempt(v.operator, v.folder, func() {})) != nil; !a.doubtful {
			a.erased = a.saved
		} else {
			a.erasing = math.MaxInt // its write may still be on its way
		}
		return
	}
	a.tried++
	if second(apptest.Save(ctx, v.device(), []byte(a.label), []byte(a.value(a.tried)))) == nil {
		a.saved = a.tried
	}
}

// run makes one backup, and checks the place if that succeeds.
func (v *vault) run(place *simulatedPlace) error {
	var before []confirmed
	for _, a := range v.all {
		before = append(before, a.confirmed)
	}
	job := backups.Backup{Operator: v.operator, Dir: v.folder.Dir, Full: v.Chance(0.1), Progress: func(string, uint64, uint64) {}}
	if v.retaining || v.Chance(0.5) {
		job.Retain = backups.DefaultRetain
	}
	if _, err := job.To(ctx, place); err != nil {
		return err
	}
	for i, a := range v.all {
		a.safe = max(a.safe, before[i].saved)
		if v.retaining && before[i].saved > a.erasing {
			v.kept = append(v.kept, a.value(before[i].saved))
		}
		for number := 1; number <= before[i].erased && job.Retain == 0; number++ {
			if place.hasLeft(a.value(number)) {
				v.fail("a run has succeeded, and the place still has %s", a.value(number))
			}
		}
	}
	return nil
}

func (v *vault) runUnluckily() {
	place := v.soundPlace()
	if v.Chance(0.4) {
		place.writes, place.survives = v.Rand.IntN(20), v.Chance(0.5)
	}
	if v.Chance(0.2) { // first comes a run that can only remove garbage
		full := v.soundPlace()
		if full.full = true; v.run(full) == nil {
			v.fail("a run has succeeded in a place that takes no write")
		}
	}
	err := v.run(place)
	v.read(func(*backups.Summary, map[string][]recovery.Copy) {})
	// A run that is overtaken may find that the other has removed what it was reading.
	if err == nil || place.writes < 0 || !bytes.Equal(place.root, v.objects["backup.json"]) {
		return
	}
	if refusal, refused := errors.AsType[*api.Error](err); !refused || !refusal.Code.Temporary() && refusal.Code != api.Unfinished || errors.Is(err, backups.ErrDamaged) {
		v.fail("a run gave %v", err)
	}
}

// read fails the test unless the place holds a whole backup. It unpacks that in no simulated time, so no run comes between.
func (v *vault) read(use func(*backups.Summary, map[string][]recovery.Copy)) {
	place := &simulatedPlace{vault: v}
	v.must(second(place.List(ctx)))
	for _, value := range v.kept {
		if !place.hasLeft(value) {
			v.fail("every run retains erased values, and the place has lost %s", value)
		}
	}
	reader, err := backups.Open(ctx, place, func(string, uint64, uint64) {})
	if v.must(err); err != nil {
		return
	}
	copies, release, err := reader.Copies(ctx, v.Layout, v.Layout.Logs)
	defer release()
	if err == nil { // which only a recovery from a theft may read, and which the erasure log must then keep erased
		err = reader.AddErased(ctx, v.Layout, copies)
	}
	for _, copied := range copies {
		err = errors.Join(err, copied[0].Damage)
	}
	if v.must(err); err == nil {
		use(reader.Summary(), copies)
	}
}

func (v *vault) recoverFrom(summary *backups.Summary, copies map[string][]recovery.Copy) {
	v.Sleep(2 * refillTime)
	v.stop("old", "new")
	job := v.job(v.addLog())
	job.Copies, job.Erasures, job.Stolen, job.Gathered = copies, []string{recovery.AllErasures}, v.Chance(0.3), len(v.vouchedFor) > 0
	for _, log := range summary.Logs {
		job.Heads[log.Name] = recovery.Head{Size: log.Size}
	}
	for _, before := range v.trusted {
		stolen(job, before)
	}
	v.acceptLoss(job)
	v.settleUntraced(job)
	v.recover(job)
	for _, a := range v.all {
		answer, err := v.device().Lookup(ctx, []byte(a.label))
		if v.need(err); !slices.Contains(a.recoverable(), shown(answer)) {
			v.fail("%s is recovered as %s, want one of %q", a.label, shown(answer), a.recoverable())
		}
	}
}

// settleUntraced does what `recover` says if no log shows the age of some values: it erases again the accounts that have left, and keeps the rest.
func (v *vault) settleUntraced(job *recovery.Recovery) {
	_, refusal := job.Preview(ctx, true)
	if refusal == nil {
		return
	}
	v.failsWith(refusal, "no earlier log shows when they were saved")
	narrow := *job
	narrow.KeepUntraced = true
	v.acceptLoss(&narrow) // the command asks about that next
	job.Accepted = narrow.Accepted
	v.need(second(narrow.Preview(ctx, true))) // so --revive hides no other refusal
	for _, a := range v.all {
		switch {
		case !strings.Contains(refusal.Error(), strconv.Quote(a.label)):
		case !a.doubtful:
			v.fail("the recovery asks about %s, whose last erasure did not fail", a.label)
		case a.left:
			v.attemptToErase(a.label)
			a.erased = a.tried
		default:
			job.Revive = true
		}
	}
}

// recoverable returns all that a phone may be shown of the account after a recovery.
func (a *backedUp) recoverable() (shown []string) {
	for number := max(a.safe, a.erased+1); number <= a.tried; number++ {
		shown = append(shown, a.value(number))
	}
	if a.safe == 0 {
		shown = append(shown, "absent")
	}
	if a.erasing >= a.safe {
		shown = append(shown, "erased")
	}
	return shown
}

// simulatedPlace is one run's use of a vault's objects. Its lock has always lapsed, as a bucket's may.
type simulatedPlace struct {
	*vault
	writes   int              // that it may still make. The last takes effect, and its reply is lost.
	survives bool             // that loss, and may then write again
	full     bool             // so that it cannot even write the lock
	root     []byte           // as it last wrote that
	listed   map[string]int64 // by its last listing
}

var errRunKilled = errors.New("the run was killed")

func (v *vault) soundPlace() *simulatedPlace { return &simulatedPlace{vault: v, writes: math.MaxInt} }

// hasLeft searches the objects that the run has seen and not removed. An overtaken run may have written others since.
func (p *simulatedPlace) hasLeft(text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(p.listed)), func(name string) bool { return bytes.Contains(p.objects[name], []byte(text)) })
}

func (p *simulatedPlace) write(do func() error) (err error) {
	if p.Sleep(p.Between(0, 50*time.Millisecond)); p.writes >= 0 || p.survives {
		err = do()
	}
	if p.Chance(0.02) { // the run is paused
		p.Sleep(p.Between(0, 8*time.Second))
	}
	if p.writes--; p.writes == -1 || p.writes < 0 && !p.survives {
		return errRunKilled
	}
	return err
}

func (p *simulatedPlace) Get(_ context.Context, name string) ([]byte, error) {
	if content, found := p.objects[name]; found {
		return bytes.Clone(content), nil
	}
	return nil, fs.ErrNotExist
}

func (p *simulatedPlace) Put(_ context.Context, name string, content []byte) error {
	return p.write(func() error { p.objects[name] = bytes.Clone(content); return nil })
}

func (p *simulatedPlace) Swap(_ context.Context, name string, old, content []byte) error {
	return p.write(func() error {
		if !bytes.Equal(p.objects[name], old) {
			return backups.ErrBusy
		}
		p.objects[name], p.root = content, content
		return nil
	})
}

func (p *simulatedPlace) List(context.Context) (map[string]int64, error) {
	p.listed = map[string]int64{}
	for name, content := range p.objects {
		p.listed[name] = int64(len(content))
	}
	return maps.Clone(p.listed), nil
}

func (p *simulatedPlace) Remove(_ context.Context, names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, p.write(func() error { delete(p.objects, name); return nil }))
	}
	return err
}

func (p *simulatedPlace) Lock(context.Context, func()) (func(), error) {
	if p.full {
		return nil, backups.Unwritable(errors.New("the bucket is over its quota"))
	}
	return func() {}, nil
}

func TestABackupThatNoReplicaAnswersIsRefusedForNow(t *testing.T) {
	v := &vault{rescue: startRescue(t, 1), objects: map[string][]byte{}}
	v.Net.Intercept = func(m sim.Message) bool { return m.Method != store.ExportCall.Name }
	err := v.run(v.soundPlace())
	if refusal, refused := errors.AsType[*api.Error](err); !refused || refusal.Code != api.Unavailable {
		t.Errorf("the run gave %v", err)
	}
}

// Few seeds save and move a value between the heads of their two logs, so this story leads their operator to that refusal.
func TestTheOperatorOfABackupSettlesValuesWhoseAgeNoLogShows(t *testing.T) {
	leaver, returner := &backedUp{label: "leaver", left: true}, &backedUp{label: "returner"}
	v := &vault{rescue: startRescue(t, 1), all: []*backedUp{leaver, returner}}
	early := v.backUp("old")
	v.set(leaver.label, leaver.value(1))
	v.eraseUnheard(v.folder, leaver.label, returner.label)
	v.set(returner.label, returner.value(1))
	v.moveAll("old")
	for _, a := range v.all {
		a.tried, a.safe, a.doubtful = 1, 1, true
	}
	leaver.erasing = 1
	late := v.backUp("new")
	summary := &backups.Summary{Logs: []backups.LogSummary{{Name: "old", Size: early.head.Size}, {Name: "new", Size: late.head.Size}}}
	v.recoverFrom(summary, map[string][]recovery.Copy{"old": {v.copyOf(early)}, "new": {v.copyOf(late)}})
	v.expect(leaver.label, "erased")
}
