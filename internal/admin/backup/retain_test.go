package backup

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const day = 24 * time.Hour

func stampAt(d time.Duration) kt.Timestamp { return kt.Timestamp((1000*day + d).Milliseconds()) }

// erasedValues returns those that a recovery from a theft would be given.
func (r *rig) erasedValues(place Place) (values []string) {
	reader, cluster := r.open(place), r.cluster.Layout()
	copies, release, err := reader.Copies(r.Context(), cluster, cluster.Logs)
	defer release()
	r.must(errors.Join(err, reader.AddErased(r.Context(), cluster, copies)))
	for _, copied := range copies {
		r.must(copied[0].Damage)
		for _, kept := range copied[0].Erased {
			value, _ := chain.ParseValue(kept.Value)
			values = append(values, string(value.Bytes))
		}
	}
	return values
}

// age rewrites a backup's manifest as if some time had passed, by both clocks.
func (r *rig) age(place Place, by time.Duration) {
	editor, err := openRun(r.Context(), place)
	r.must(errors.Join(err, editor.begin(r.Context())))
	ms := kt.Timestamp(by.Milliseconds())
	back := func(m *moment) { m.local, m.cluster = m.local-ms, m.cluster-ms }
	for i := range editor.last.retainedLogs {
		back(&editor.last.retainedLogs[i].since)
	}
	for _, l := range editor.last.everyLog() {
		for p := range l.partitions {
			l.partitions[p].copied -= ms
			for i := range l.partitions[p].retained {
				back(&l.partitions[p].retained[i].since)
			}
		}
	}
	r.must(editor.commit(r.Context(), &editor.last))
}

func TestABackupKeepsAValueThatAThiefHasErased(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	r.must(second(r.operator.Erase(t.Context(), []byte("user1")))) // with the operator's key, and no record in the operator's folder
	r.want["user1"] = ""
	for _, job := range []*Backup{r.job(), r.fullJob(), r.job(), r.fullJob()} {
		if r.backUp(job, place); !slices.Equal(r.erasedValues(place), []string{secretOf("user1")}) {
			t.Fatalf("after a run with Full %v, the thief's erasure has reached the backup", job.Full)
		}
	}
}

// A run follows each day. An account is erased before each of the first six, so at every age of its partition's copy.
func TestAnErasedValueStaysForSevenDaysAndIsGoneInFourteen(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	r.moveAndSeal() // so each value is in a sealed log, and in a running one
	r.backUp(r.job(), place)
	leavers := slices.Sorted(maps.Keys(r.want))[:6]
	for today := range len(leavers) + 14 {
		if today < len(leavers) {
			r.must(r.erase(leavers[today]))
		}
		r.age(place, day)
		r.backUp(r.job(), place)
		retained := r.erasedValues(place)
		for erased, label := range leavers[:min(today+1, len(leavers))] {
			if days := today + 1 - erased; days <= 7 && !slices.Contains(retained, secretOf(label)) || days >= 13 && r.holds(place, secretOf(label)) {
				t.Errorf("%d days after the erasure on day %d, the backup retains %q, and holds the value: %v", days, erased, retained, r.holds(place, secretOf(label)))
			}
		}
	}
}

// fastHost has a clock that is a year ahead.
type fastHost struct{ host.OS }

func (fastHost) Now() time.Time { return time.Now().Add(365 * day) }

func TestAFastClockRemovesNoErasedValue(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	r.must(r.erase("user1"))
	r.backUp(r.fullJob(), place)
	job := r.job()
	job.Host = fastHost{}
	if _, err := job.To(t.Context(), place); !errors.Is(err, errOverdue) || !maps.Equal(r.accounts(place), r.want) {
		t.Errorf("the run gave %v, and has %d accounts", err, len(r.accounts(place)))
	}
	if len(r.erasedValues(place)) != 1 {
		t.Error("the value has gone")
	}
}

func TestAnErasedValueLapsesWhileTheLogSignsNothing(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	r.must(r.erase("user1"))
	r.must(r.cluster.Stop(t.Context(), r.cluster.Layout().Logs[0].Sequencers[0].Name))
	job := r.fullJob()
	job.Retain = time.Second
	if r.backUp(job, place); !r.holds(place, secretOf("user1")) {
		t.Fatal("the value was not retained")
	}
	time.Sleep(2 * job.Retain)
	if r.backUp(job, place); r.holds(place, secretOf("user1")) {
		t.Error("the value has outlasted its retention")
	}
}

func TestOnlyBothClocksEndARetention(t *testing.T) {
	for _, c := range []struct {
		local, signed time.Duration
		want          bool
	}{{7 * day, 7 * day, true}, {7*day - time.Second, 99 * day, false}, {99 * day, 7*day - time.Second, false}, {-day, 99 * day, false}} {
		since := moment{stampAt(0), stampAt(0)}
		if got := since.hasLapsed(moment{stampAt(c.local), stampAt(c.signed)}, DefaultRetain); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	ahead := moment{stampAt(365 * day), stampAt(0)}
	if ahead.hasLapsed(moment{stampAt(0), stampAt(0)}, DefaultRetain) || !ahead.hasLapsed(moment{stampAt(7 * day), stampAt(7 * day)}, DefaultRetain) {
		t.Error("a retention that a fast clock began does not last for 7 days from when that clock was set")
	}
}

func TestDamageToARetainedValueIsReportedAndCostsNoBackup(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	r.must(r.erase("user1"))
	r.backUp(r.fullJob(), place)
	list := r.open(place).manifest.retainedObjects()[0].Name
	r.must(place.Put(t.Context(), list, []byte("rot")))
	if _, err := r.open(place).Rehearse(t.Context(), r.cluster.Folder); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), list) {
		t.Errorf("the check gave %v", err)
	}
	r.add(1)
	if _, err := r.job().To(t.Context(), place); !errors.Is(err, ErrDamaged) || !maps.Equal(r.accounts(place), r.want) {
		t.Errorf("the run gave %v, or did not save the rest", err)
	}
	r.backUp(r.job(), place)
}

func TestALogThatHasLeftIsRetainedForSevenDays(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	r.moveAndSeal()
	for _, f := range r.archiveOfSealedLog() {
		r.must(durable.Save(filepath.Join(r.cluster.Dir, deploy.ArchiveDir, f.Name), f.Content))
	}
	job := r.job()
	r.backUp(job, place)
	job.Layout = r.withoutCells()
	job.Layout().Logs[0].Retired = true
	retains := func(place Place) bool {
		r.must(second(job.To(t.Context(), place)))
		out := t.TempDir()
		r.must(r.open(place).Unpack(t.Context(), out))
		_, err := os.Stat(filepath.Join(out, "retained", "old"))
		return err == nil
	}
	if !retains(place) {
		t.Fatal("the first run has removed the log")
	}
	givenUp := r.copyOf(place)
	if r.age(place, 6*day); !retains(place) {
		t.Error("the log has gone after 6 days")
	}
	if r.age(place, day); retains(place) {
		t.Error("the log has stayed for over 7 days")
	}
	if job.GiveUp = []string{"old"}; retains(givenUp) {
		t.Error("the log has stayed, though it was given up")
	}
}
