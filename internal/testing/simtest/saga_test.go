package simtest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// TestRecoverySeeds draws a sequence of moves, seals, erasures, backups, restores, recoveries and retirements.
// After each step, no replica serves an erased value, each label has its value as of the chosen heads, and
// each phone that wakes is told of every value that it verified and that has been lost. A new phone is warned of
// each value that a recovery has known to be replaced. Some erasures fail and are given up, and a sealed log must
// then keep its values. Some reach a sealed log only through a recovery.
//
// A log has no witness, one or three. Operators' trails are lost, and witnesses are stopped, emptied and restored. A lost trail
// is found again only if a recovery asks for the waiver, which it may not do while its witnesses are sound, unless a log was vouched for.
// Operators' clocks are wrong, and a complete erasure may be retried from a folder that reaches no node.
// Last comes a theft around a move, or the loss of every witness. No account may then lose its latest value unless the command has named that.
func TestRecoverySeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSaga(t, seed) })
	}
}

const sagaSteps = 30

// version is one value of a label. The model knows nothing else of the logs' contents.
type version struct {
	label, text string
	parent      *version
	erased      bool
	listed      bool // as replaced, by a recovery whose list has been handed on since
}

func (v *version) String() string {
	switch {
	case v == nil:
		return "absent"
	case v.erased:
		return "erased"
	}
	return v.text
}

func (v *version) follows(earlier *version) bool {
	return v != nil && (v == earlier || v.parent.follows(earlier))
}

// moment is a log's disks, with what the model says that they hold.
type moment struct {
	backup
	held     map[string]*version
	tookOver bool
}

// logModel is a log as the model has it.
type logModel struct {
	moment  // its disks are those of when it stopped or was sealed
	backups []moment
	sealed  bool
	// givenWhole says that the last recovery had its latest disks, whichever head it chose.
	givenWhole bool
	falseStart bool    // a fill that was never published wrote to it
	ended      *moment // by a notice; a log that is lost ends at one with no disks
}

// user is a phone, with the last version that it verified of each label.
type user struct {
	survivor
	verified map[string]*version
	owned    string
}

type saga struct {
	*rescue
	labels   []string
	logs     map[string]*logModel
	charge   int // the log that holds every label but those that have moved to the next
	current  map[string]*version
	versions []*version
	users    []*user
	robbed   bool
	theft    bool              // a fill has declared one
	distant  []*deploy.Folder  // have the trails that the operator lacks
	harmed   bool              // most witnesses of a dead log may have been stopped, emptied or restored
	failed   []string          // the IDs of the erasures that no log took, and that the operator no longer wants
	retries  map[string]string // the labels of those that only repeat a complete one, by ID
}

func runSaga(t *testing.T, seed uint64) {
	// A recovery starts a task for each processor, and a seed must run alike on every machine.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(int(2 - seed%2)))
	s := &saga{rescue: startWitnessedRescue(t, seed, []int{0, 1, 3}[seed%3]), labels: []string{"ann", "bob", "cy", "di"}, logs: map[string]*logModel{}, current: map[string]*version{}, retries: map[string]string{}}
	for _, name := range logNames {
		s.logs[name] = &logModel{moment: moment{held: map[string]*version{}, tookOver: name == "old"}}
	}
	for _, label := range s.labels[:3] {
		s.users = append(s.users, &user{survivor: s.device(), verified: map[string]*version{}, owned: label})
	}
	steps := []struct {
		name string
		take func()
	}{
		{"update", s.update}, {"update", s.update}, {"update", s.update}, {"update", s.update}, {"wake", s.wake}, {"wake", s.wake}, {"wake", s.wake},
		{"erase", s.eraseOne}, {"fail to erase", s.failToEraseOne}, {"back up", s.backUpAll}, {"back up", s.backUpAll}, {"move half", s.moveHalf}, {"seal", s.seal},
		{"restore", s.restoreSealed}, {"recover", s.recoverSomehow}, {"recover", s.recoverSomehow}, {"retire", s.retireOldest},
		{"erase", s.eraseOne}, {"lose the trail", s.loseTrail}, {"harm a witness", s.harmWitness},
	}
	for range sagaSteps {
		if s.charge+4 > len(logNames) || t.Failed() {
			break
		}
		step := pick(s.cluster, steps)
		t.Logf("at %v: %s", s.Elapsed().Round(time.Second), step.name)
		step.take()
		s.checkAll()
	}
	for _, u := range s.users {
		s.checkTold(u)
	}
	s.end()
}

// next returns the log after the one in charge, which it may have to add.
func (s *saga) next() string {
	if s.charge+1 == len(s.Layout.Logs) {
		s.addLog()
	}
	return logNames[s.charge+1]
}

func (s *saga) update() {
	label := pick(s.cluster, s.labels)
	u := &user{survivor: s.device(), verified: map[string]*version{}}
	if i := slices.IndexFunc(s.users, func(u *user) bool { return u.owned == label }); i >= 0 && s.Chance(0.6) {
		u = s.users[i]
		s.checkTold(u)
	}
	v := &version{label: label, text: fmt.Sprintf("<%s #%d>", label, len(s.versions)), parent: s.current[label]}
	current, err := u.Own(ctx, []byte(label))
	s.need(err)
	saved, err := u.Replace(ctx, current, []byte(v.text))
	s.need(err)
	s.logs[s.Layout.LogWithID(saved.Log.ID).Name].held[label] = v
	s.current[label], s.versions, u.verified[label] = v, append(s.versions, v), v
}

// wake has a phone monitor, look some labels up, or sign out.
func (s *saga) wake() {
	u := pick(s.cluster, s.users)
	if s.Chance(0.5) || slices.ContainsFunc(s.labels, func(label string) bool { return s.lostTo(u, label) }) {
		s.checkTold(u)
	}
	for _, label := range s.labels {
		if s.Chance(0.6) {
			answer, err := u.Lookup(ctx, []byte(label))
			if s.need(err); shown(answer) != s.current[label].String() {
				s.t.Fatalf("a phone sees %s as %q, want %q", label, shown(answer), s.current[label])
			}
			u.verified[label] = s.current[label]
		}
	}
	if s.Chance(0.1) {
		s.need(u.Disown(ctx, []byte(u.owned)))
	}
}

func (s *saga) lostTo(u *user, label string) bool {
	had, now := u.verified[label], s.current[label]
	return had != nil && !had.erased && !now.follows(had)
}

func (s *saga) checkTold(u *user) {
	s.t.Helper()
	told := s.told(u.survivor)
	if i := slices.IndexFunc(told, func(c client.Change) bool { return c.Lie != "" }); i >= 0 {
		s.t.Fatalf("a phone accuses the directory: %+v", told[i])
	}
	for _, label := range s.labels {
		if !s.lostTo(u, label) {
			continue
		}
		if !slices.ContainsFunc(told, func(c client.Change) bool { return string(c.Label) == label }) {
			s.t.Fatalf("%s has gone from %v to %v, and the owner of %s is told only %+v", label, u.verified[label], s.current[label], u.owned, told)
		}
		delete(u.verified, label)
	}
}

func (s *saga) eraseOne() { s.noteMarked(s.eraseAny()) }

func (s *saga) eraseAny() (label string) {
	defer s.missetClock()()
	label = pick(s.cluster, s.labels)
	folder := s.folder
	if !s.Chance(0.5) {
		folder = s.colleague()
		s.distant = append(s.distant, folder)
	}
	err := s.eraseFrom(folder, label)
	if api.Is(err, api.Unavailable) && s.Elapsed() < refillTime { // the keepers of a new cluster have yet to ask each other
		s.Sleep(refillTime)
		err = s.eraseFrom(folder, label)
	}
	s.need(err)
	s.noteErased(label)
	return label
}

// noteMarked follows an erasure that the running logs have taken. That gives an absent label a version, which a recovery can lose.
func (s *saga) noteMarked(label string) {
	if s.current[label] == nil {
		answer, err := s.device().Lookup(ctx, []byte(label))
		s.need(err)
		s.current[label] = &version{label: label, erased: true}
		s.logs[s.Layout.LogWithID(answer.Log.ID).Name].held[label] = s.current[label]
	}
}

func (s *saga) noteErased(label string) {
	for _, v := range s.versions {
		v.erased = v.erased || v.label == label
	}
}

// eraseUnheard has the logs take an erasure that no sealed log can read before they die.
// The sealed logs must then heed it as soon as the notice is out, with the dead ones still in the cluster file.
func (s *saga) eraseUnheard() {
	label := pick(s.cluster, s.labels)
	s.Net.Intercept = func(m sim.Message) bool {
		sealed := func(l *layout.Log) bool { return m.From == s.replica(l.Name) }
		return m.Method != protocol.ReadRecord.Name || m.Answer || !slices.ContainsFunc(s.standing(), sealed)
	}
	s.reference = fmt.Sprint("request at ", s.Elapsed())
	s.attemptToErase(label)
	s.reference = ""
	s.noteErased(label)
	s.noteMarked(label)
	s.afterStep8 = func(abandoned []string) {
		s.afterStep8 = nil
		s.Sleep(15 * time.Second)
		for _, v := range s.versions {
			for _, log := range s.standing() {
				if v.label == label && !slices.Contains(abandoned, log.Name) && s.serves(log.Name, v) {
					s.t.Fatalf("before step 9, log %s serves %s, which was erased", log.Name, v.text)
				}
			}
		}
	}
}

func (s *saga) loseTrail() {
	elsewhere := s.colleague()
	if os.Rename(filepath.Join(s.folder.Dir, "erasures"), filepath.Join(elsewhere.Dir, "erasures")) == nil {
		s.distant = append(s.distant, elsewhere)
	}
}

// bringTrails may bring a failed erasure that no keeper heard of, and so that an earlier fill lacked. The operator gives it up.
func (s *saga) bringTrails() {
	for _, folder := range s.distant {
		s.gatherErasureLog(folder)
	}
	s.distant = nil
	s.withdraw(slices.DeleteFunc(s.unapplied(), func(id string) bool { return !slices.Contains(s.failed, id) })...)
}

// takeBack restarts a witness with an empty disk, or with a backup of its own.
func (s *saga) takeBack(witness *sim.Machine) {
	var disk sim.Snapshot
	if backups := s.logs[witness.Log].backups; len(backups) > 0 && s.Chance(0.5) {
		disk = pick(s.cluster, backups).disks[witness.Name]
	}
	restore(witness, disk)
}

func (s *saga) harmWitness() {
	if witnesses := s.machines(s.Layout.Logs[s.charge].Witnesses); len(witnesses) > 0 {
		s.takeBack(pick(s.cluster, witnesses))
		s.Sleep(2 * refillTime)
	}
}

// spreadDisaster harms the keepers that have outlived some dead logs.
func (s *saga) spreadDisaster(dead []string) {
	for _, name := range dead {
		witnesses, harmed := s.machines(s.Layout.Log(name).Witnesses), 0
		for _, m := range witnesses {
			switch s.Rand.IntN(4) {
			case 0:
				continue
			case 1:
				m.Kill()
			default:
				s.takeBack(m)
			}
			harmed++
		}
		s.harmed = s.harmed || 2*harmed >= len(witnesses)
	}
	for _, log := range s.standing() {
		s.rewind(s.logs[log.Name].backup)
	}
}

// waiving gives the waiver if a recovery asks for it, and reports whether it did.
func (s *saga) waiving(job *recovery.Recovery) bool {
	job.Unwitnessed = false
	_, err := s.givingUp(job).Preview(ctx, true)
	job.Unwitnessed = err != nil && strings.Contains(err.Error(), waiver)
	if job.Unwitnessed && !s.harmed && s.shape.witnesses > 0 {
		s.t.Fatalf("the witnesses are sound, and yet %v", err)
	}
	job.Gathered = err != nil && strings.Contains(err.Error(), "--erasures-gathered")
	if job.Gathered && !slices.ContainsFunc(s.vouchedFor, func(vouch string) bool { return strings.Contains(err.Error(), vouch) }) {
		s.t.Fatalf("the operator gave no such word, and yet %v", err)
	}
	return job.Unwitnessed || job.Gathered
}

// eraseAgain follows the advice about trails that were brought after the fill.
func (s *saga) eraseAgain(erase func(label string)) {
	trail, unapplied := s.folder.ErasureLog(s.operator), s.unapplied()
	s.need(second(trail.Gather(ctx, nil, false)))
	for _, label := range s.labels {
		if slices.ContainsFunc(trail.List([]byte(label)), func(e erasurelog.Entry) bool { return slices.Contains(unapplied, e.ID) }) {
			erase(label)
			s.noteErased(label)
		}
	}
}

func (s *saga) failToEraseOne() {
	defer s.missetClock()()
	var replicas []string
	for _, log := range s.Layout.Logs {
		replicas = append(replicas, layout.Names(log.Replicas())...)
	}
	s.failed = append(s.failed, s.failToErase(pick(s.cluster, s.labels), replicas...))
}

// givingUp withdraws each failed erasure that a recovery asks about, unless it is wanted. After a theft it is asked about others too.
func (s *saga) givingUp(job *recovery.Recovery) *recovery.Recovery {
	s.theft = s.theft || job.Stolen
	if _, err := job.Preview(ctx, true); err != nil {
		for _, asked := range regexp.MustCompile(`erasure (\S+) did not complete`).FindAllStringSubmatch(err.Error(), -1) {
			if s.checkNoRetry(job, asked[1]); slices.Contains(s.failed, asked[1]) {
				s.withdraw(asked[1])
				continue
			}
			complete := func(e erasurelog.Entry) bool { return e.ID == asked[1] && e.Complete }
			if !s.theft && slices.ContainsFunc(job.ErasureLog.(*erasurelog.Log).List(nil), complete) {
				s.t.Fatalf("the erasure completed and there has been no theft, and yet %v", err)
			}
			job.Erasures = append(job.Erasures, asked[1])
		}
	}
	if len(job.Erasures) > 0 {
		s.keepUndated(job)
	}
	return job
}

var undatedValues = regexp.MustCompile(`values of \[(.*?)\] came to log "(\w+)" .* no earlier log shows when they were saved`)

// keepUndated answers a recovery that cannot tell if some moved values are from before an erasure. It may ask only if a theft
// has put that erasure's record in doubt, and the log from which the values came is lost.
// The operator keeps them as --revive would, but waives no other check, and checkAll shows if an erased one is then served.
func (s *saga) keepUndated(job *recovery.Recovery) {
	_, err := job.Preview(ctx, true)
	asked := undatedValues.FindStringSubmatch(fmt.Sprint(err))
	if asked == nil {
		return
	}
	before := s.Layout.Log(s.Layout.Log(asked[2]).Predecessor)
	if !s.theft || !slices.Contains(job.Lost, before.Name) {
		s.t.Fatalf("there has been no theft, or log %s is not lost, and yet %v", before.Name, err)
	}
	job.KeepUntraced = true
}

func (s *saga) now(log string) moment {
	return moment{s.backUp(log), maps.Clone(s.logs[log].held), s.logs[log].tookOver}
}

func (s *saga) backUpAll() {
	for _, log := range s.Layout.Logs[s.charge:] {
		s.logs[log.Name].backups = append(s.logs[log.Name].backups, s.now(log.Name))
	}
}

func (s *saga) moveHalf() {
	s.next()
	s.moveShare(logNames[s.charge], 50)
	s.noteMoved()
}

func (s *saga) noteMoved() {
	next := s.Layout.Log(s.next())
	for _, label := range slices.Sorted(maps.Keys(s.current)) {
		answer, err := s.device().Lookup(ctx, []byte(label))
		if s.need(err); answer.Log.ID == next.ID() {
			s.logs[next.Name].held[label] = s.current[label]
		}
	}
}

func (s *saga) seal() {
	name, next := logNames[s.charge], s.next()
	s.migrate(name, operator.Pace{Percent: 100})
	s.noteMoved()
	s.logs[name].moment, s.logs[name].sealed, s.logs[next].tookOver = s.now(name), true, true
	s.charge++
}

// standing returns the sealed logs that still have replicas.
func (s *saga) standing() []*layout.Log {
	return slices.DeleteFunc(slices.Clone(s.Layout.Logs[:s.charge]), func(l *layout.Log) bool { return len(l.Cells) == 0 })
}

func (s *saga) restoreSealed() {
	if sealed := s.standing(); len(sealed) > 0 {
		s.rewind(s.logs[pick(s.cluster, sealed).Name].backup)
	}
}

func (s *saga) retireOldest() {
	if sealed := s.standing(); len(sealed) > 0 {
		s.retire(sealed[0].Name)
	}
}

// recoverSomehow loses the log in charge, and sometimes the next one too.
func (s *saga) recoverSomehow() {
	dead := []string{logNames[s.charge]}
	if s.Chance(0.3) {
		dead = append(dead, s.next())
	}
	target := logNames[s.charge+len(dead)]
	addTarget := func() {
		if s.Layout.Log(target) == nil {
			s.addLog()
		}
	}
	if s.Chance(0.3) {
		addTarget()
	}
	s.retryUnheard()
	s.Sleep(refillTime)
	if len(s.standing()) > 0 && s.Chance(0.5) {
		s.eraseUnheard()
	}
	for _, name := range dead {
		s.logs[name].moment = s.now(name)
	}
	s.stop(dead...)
	s.Net.Intercept = nil
	if backups := s.logs[dead[0]].backups; len(backups) > 0 && s.Chance(0.3) { // a restore forks it, and an erasure follows
		s.eraseOnAFork(pick(s.cluster, backups), dead)
	}
	if s.harmed = false; s.Chance(0.5) {
		s.spreadDisaster(dead)
	}
	addTarget()
	var tried map[string]*moment
	if s.Chance(0.3) { // a false start, which is never published
		var job *recovery.Recovery
		if job, tried = s.choose(target); s.waiving(job) {
			s.bringTrails()
		}
		s.fill(s.givingUp(job))
		s.logs[target].moment, s.logs[target].falseStart = s.now(target), true
		s.stop(target)
		target = s.addLog()
	}
	job, ends := s.choose(target)
	job.Stolen = job.Stolen && (tried == nil || len(job.Lost) == 0) // or it asks whether the false start is a thief's
	for name, end := range ends {                                   // as it does of an earlier one that stands in for a log which was lost then
		job.Stolen = job.Stolen && (!s.logs[name].falseStart || end.disks == nil || s.logs[name].ended == nil || !losesAny(ends))
	}
	s.t.Logf("  to %s, with %v lost and the heads of %v", target, job.Lost, slices.Sorted(maps.Keys(job.Heads)))
	waived := s.waiving(job)
	if waived && s.Chance(0.5) {
		s.bringTrails()
	}
	late := waived && len(s.distant) > 0
	s.fill(s.givingUp(job))
	if late && job.CheckApplied(recovery.AnyRepeat) != nil { // only a lost trail says what an earlier fill had
		s.bringTrails()
		s.eraseAgain(func(label string) { s.attemptToErase(label) })
	}
	var erasedAgain []string
	if s.publish(target); late {
		s.t.Log("  and trails are brought")
		s.bringTrails()
		s.eraseAgain(func(label string) { s.erase(label); erasedAgain = append(erasedAgain, label) })
	}
	s.checkUnapplied()
	s.noteListed(job, ends, tried != nil)
	if filled := &s.logs[s.Layout.Log(target).Predecessor].moment; tried != nil && !overrules(ends, tried) {
		filled.held = overlay(filled.held, tried)
	}
	for name, end := range ends {
		s.logs[name].ended = end
	}
	s.logs[target].held, s.logs[target].tookOver = overlay(s.logs[target].held, ends), true
	s.current, s.charge = maps.Clone(s.logs[target].held), slices.Index(logNames, target)
	for _, label := range erasedAgain {
		s.noteMarked(label)
	}
}

// noteListed marks the values that a recovery must list. It may list others.
func (s *saga) noteListed(job *recovery.Recovery, ends map[string]*moment, repeated bool) {
	name := logNames[s.charge]
	log, end := s.logs[name], ends[name]
	if s.robbed = s.robbed || job.Stolen || repeated; end == nil || !end.tookOver { // the earlier list may be gone
		for _, v := range s.versions {
			v.listed = false
		}
		return
	}
	for label, v := range end.held {
		knows := log // the log that had the label last
		if next := logNames[s.charge+1]; s.logs[next].held[label] != nil {
			if knows = s.logs[next]; ends[next] == nil || ends[next].disks == nil || ends[next].held[label] != nil {
				continue
			}
		}
		later := knows.held[label]
		v.listed = v.listed || !s.robbed && knows.givenWhole && later != nil && later != v && !later.erased && later.follows(v)
	}
}

// overlay returns what a log holds once it has been filled from some ends.
func overlay(held map[string]*version, ends map[string]*moment) map[string]*version {
	held = maps.Clone(held)
	for _, name := range slices.Backward(logNames) {
		for label, v := range cmp.Or(ends[name], new(moment)).held {
			held[label] = cmp.Or(held[label], v)
		}
	}
	return held
}

func losesAny(ends map[string]*moment) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(ends)), func(end *moment) bool { return end.disks == nil })
}

func overrules(ends, tried map[string]*moment) bool {
	for name, end := range ends {
		if before := tried[name]; before != nil && before.head != end.head && end.disks != nil {
			return true
		}
	}
	return false
}

func (s *saga) eraseOnAFork(root moment, dead []string) {
	if len(dead) > 1 || len(s.logs[logNames[s.charge+1]].held) > 0 || !root.tookOver {
		return
	}
	s.rewind(root.backup)
	label := s.eraseAny()
	s.Sleep(refillTime)
	// No recovery reads this branch, so an absent label's mark lasts only if the fence has sent it on to the next log.
	if next := s.Layout.Successor(dead[0]); next != nil {
		found, err := s.operator.Greatest(ctx, next, []byte(label))
		if s.need(err); !found[0].Absent {
			if root.held[label] != nil {
				s.t.Fatalf("%s had not moved, and yet its erasure has left a version in log %s", label, next.Name)
			}
			s.logs[next.Name].held[label] = &version{label: label, erased: true}
		}
	}
	s.stop(dead...)
}

// choose draws the operator's flags, and returns where the model then says that each log that is read ends.
func (s *saga) choose(target string) (*recovery.Recovery, map[string]*moment) {
	job, ends := s.job(target), map[string]*moment{}
	for _, name := range slices.Backward(logNames[:slices.Index(logNames, target)]) {
		log := s.logs[name]
		end, copied := &log.moment, log.backup
		switch {
		case log.ended != nil:
			end = log.ended
		case log.sealed:
		case s.Chance(0.2):
			end, job.Lost = new(moment), append(job.Lost, name)
		case len(log.backups) > 0 && s.Chance(0.6):
			end = new(pick(s.cluster, log.backups))
			if job.Stolen = job.Stolen || s.Chance(0.3); s.Chance(0.5) {
				copied = end.backup
			}
			fallthrough
		default:
			job.Heads[name] = end.head
		}
		if ends[name] = end; end.disks != nil {
			if log.ended != nil && s.Chance(0.5) {
				copied = end.backup
			}
			job.Copies[name], log.givenWhole = []recovery.Copy{s.copyOf(copied)}, copied.head == log.head
		}
		if end.tookOver {
			break
		}
	}
	for name, end := range ends {
		if job.Stolen && end.disks != nil { // a thief may have written to any log
			job.Heads[name] = end.head
		}
	}
	return job, ends
}

func (s *saga) checkAll() {
	s.t.Helper()
	phone := s.device()
	for _, label := range s.labels {
		answer, err := phone.Lookup(ctx, []byte(label))
		if s.need(err); shown(answer) != s.current[label].String() {
			s.t.Fatalf("%s is %q, want %q", label, shown(answer), s.current[label])
		}
		if v := s.current[label]; v != nil && v.listed && !v.erased && !answer.Reverted {
			s.t.Fatalf("a new phone is not warned of %s", v)
		}
	}
	for _, v := range s.versions {
		for _, log := range s.Layout.Logs {
			if v.erased && len(log.Cells) > 0 && s.serves(log.Name, v) {
				s.t.Fatalf("log %s serves %s, which was erased", log.Name, v.text)
			}
		}
	}
	for _, log := range s.standing() {
		for _, label := range s.labels {
			if v := s.logs[log.Name].held[label]; v != nil && !v.erased {
				s.eventually(time.Minute, "log "+log.Name+" serves "+v.text, func() bool { return s.serves(log.Name, v) })
			}
		}
	}
}

// serves asks a log for each version that a label could have.
func (s *saga) serves(log string, v *version) bool {
	for number := range kt.Version(4 * sagaSteps) {
		search := kt.SearchRequest{Label: []byte(v.label), Version: kt.Optional[kt.Version]{Value: number, Set: true}}
		reply, err := s.RoundTrip(ctx, s.replica(log).Name, &api.Request{Op: api.OpSearch, Body: search.Encode()})
		if err == nil && bytes.Contains(reply.Body, []byte(v.text)) {
			return true
		} else if api.Is(err, api.NotFound) {
			break
		}
	}
	return false
}

// retire exports a sealed log's archive, and takes out its nodes.
func (r *rescue) retire(name string) {
	log, replica := r.Layout.Log(name), r.replica(name).Name
	prove := func(topic chain.Topic) []byte {
		reply, err := r.RoundTrip(ctx, replica, &api.Request{Op: api.OpSearch, Body: topic.Request(log.ID()).Encode()})
		r.need(err)
		return reply.Body
	}
	w, err := archive.NewWriter(log.Config(), archive.Index{Sealed: prove(chain.TopicSealed), Successor: prove(chain.TopicSuccessor)})
	r.need(err)
	leaves, err := protocol.Leaves.Call(ctx, r.Operator.Net, replica, &protocol.Span{End: w.Size()}, time.Second)
	r.need(err)
	files := w.Add(*leaves)
	rest, index, err := w.Finish()
	r.need(errors.Join(err, retire.Operator{Host: r.Operator.Host}.Publish(r.archive, slices.Concat(files, rest, []archive.File{index})...)))
	r.dismiss(name)
}
