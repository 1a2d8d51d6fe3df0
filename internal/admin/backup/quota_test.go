package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

var errQuota = errors.New("the bucket is over its quota")

// quotaPlace cannot write its lock while it has more than some objects. That lock has always lapsed.
type quotaPlace struct {
	Place
	most int
}

func (p quotaPlace) Lock(ctx context.Context, _ func()) (func(), error) {
	listed, err := p.List(ctx)
	if len(listed) > p.most {
		return nil, Unwritable(errQuota)
	}
	return func() {}, err
}

// overQuotaPlace replaces no object while it holds a killed run's, as a bucket may once that has used up its quota.
type overQuotaPlace struct {
	Place
	left string
}

func (p overQuotaPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	if _, err := p.Get(ctx, p.left); err == nil {
		return errQuota
	}
	return p.Place.Swap(ctx, name, old, content)
}

func (r *rig) copyOf(place Folder) Folder {
	folder := r.TempDir()
	r.must(os.CopyFS(folder, os.DirFS(string(place))))
	return Folder(folder)
}

func (r *rig) fullJob() *Backup {
	job := r.job()
	job.Full = true
	return job
}

// followAdvice deletes the objects that a refusal names, and reports whether it named any.
func (r *rig) followAdvice(refusal error, place Place) bool {
	prefix := regexp.MustCompile(`names begin with (\S+)`).FindStringSubmatch(fmt.Sprint(refusal))
	if prefix != nil {
		r.must(place.Remove(r.Context(), slices.DeleteFunc(r.names(place), func(name string) bool { return !strings.HasPrefix(name, prefix[1]) })...))
	}
	return prefix != nil
}

func TestARunFreesABucketWhoseQuotaAKilledRunHasFilled(t *testing.T) {
	t.Parallel()
	r, start := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), start)
	r.must(start.Put(t.Context(), objectName(1, 1), []byte("garbage")))
	r.backUp(r.job(), overQuotaPlace{start, objectName(1, 1)})

	asked := 0
	for changes, killed := int64(0), true; killed; changes++ {
		mortal := &mortalPlace{Place: r.copyOf(start)}
		mortal.changes.Store(changes)
		killed = errors.Is(second(r.fullJob().To(t.Context(), mortal)), errKilled)
		full := quotaPlace{mortal.Place, len(r.names(start))}
		_, err := r.job().To(t.Context(), full)
		if r.followAdvice(err, full) {
			asked++
			_, err = r.job().To(t.Context(), full)
		}
		if err != nil || !maps.Equal(r.accounts(full), r.want) {
			t.Fatalf("after %d changes the next run got %v, or spoilt the backup", changes, err)
		}
	}
	if asked != 1 {
		t.Errorf("the operator was asked %d times, and only one run was killed between its claim and its commit", asked)
	}
}

func TestOnlyTheOperatorFreesWhatAnUnfinishedRunOfRelease060Left(t *testing.T) {
	t.Parallel()
	r, folder := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), folder)
	full, begun := quotaPlace{folder, len(r.names(folder))}, r.open(folder).root
	begun.Run++
	left := objectName(begun.Run, permitNumber)
	r.must(errors.Join(folder.Put(t.Context(), rootName, begun.encode()), folder.Put(t.Context(), left, []byte("a chunk"))))
	if _, err := r.job().To(t.Context(), full); !slices.Contains(r.names(full), left) || !r.followAdvice(err, full) {
		t.Fatalf("the run got %v, or removed what a paused run could still commit", err)
	}
	r.backUp(r.job(), full)
}

// haltingPlace has its process paused just before one of its calls.
type haltingPlace struct {
	Place
	pause func()

	mu    sync.Mutex
	calls int // that come before the pause
}

func (p *haltingPlace) enter() (leave func()) {
	p.mu.Lock()
	if p.calls--; p.calls == -1 {
		p.pause()
	}
	return p.mu.Unlock
}

func (p *haltingPlace) Get(ctx context.Context, name string) ([]byte, error) {
	defer p.enter()()
	return p.Place.Get(ctx, name)
}

func (p *haltingPlace) Put(ctx context.Context, name string, content []byte) error {
	defer p.enter()()
	return p.Place.Put(ctx, name, content)
}

func (p *haltingPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	defer p.enter()()
	return p.Place.Swap(ctx, name, old, content)
}

func (p *haltingPlace) Remove(ctx context.Context, names ...string) error {
	defer p.enter()()
	return p.Place.Remove(ctx, names...)
}

// runUntil starts a backup, and returns once it has ended or is paused. Finish lets it end.
func (r *rig) runUntil(calls int, place Place) (paused bool, finish func() error) {
	halted, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		ended <- second(r.fullJob().To(r.Context(), &haltingPlace{Place: place, calls: calls, pause: func() { close(halted); <-resume }}))
	}()
	select {
	case <-halted:
		return true, func() error { close(resume); return <-ended }
	case err := <-ended:
		return false, func() error { return err }
	}
}

// A run is paused at each call. Another, whose writes are refused, is then paused at each of its own, and the first goes on.
func TestMakingRoomTakesNothingFromARunThatCommits(t *testing.T) {
	t.Parallel()
	r, start := startRig(t, local.Shape{Logs: 1, PartitionBits: 1}), Folder(t.TempDir())
	r.backUp(r.job(), start)
	for first, firstPaused := 0, true; firstPaused; first++ {
		for other, otherPaused := 0, true; otherPaused; other++ {
			var finishFirst, finishOther func() error
			place := r.copyOf(start)
			firstPaused, finishFirst = r.runUntil(first, unlockedPlace{place})
			otherPaused, finishOther = r.runUntil(other, quotaPlace{Place: place})
			errFirst, errOther := finishFirst(), finishOther()
			if errFirst != nil && !errors.Is(errFirst, ErrBusy) {
				t.Fatalf("paused after %d and %d calls, the first run got %v", first, other, errFirst)
			}
			if err := join(t.Context(), place, r.open(place).manifest.objects(), io.Discard); err != nil {
				t.Fatalf("paused after %d and %d calls, the runs got %v and %v, and then: %v", first, other, errFirst, errOther, err)
			}
		}
	}
}

// pausedRun returns a run that has written one chunk, and a function that brings its permit back and has it commit.
func (r *rig) pausedRun(place Place) (chunk object, resume func() error) {
	ctx := r.Context()
	paused, err := openRun(ctx, place)
	r.must(errors.Join(err, paused.begin(ctx), paused.putMark(ctx, permitNumber)))
	chunk, err = paused.putAndCheck(ctx, []byte("a chunk"))
	r.must(err)
	return chunk, func() error {
		r.must(paused.putMark(ctx, permitNumber))
		return paused.commit(ctx, &manifest{erasures: chunk})
	}
}

func (r *rig) makeRoomIn(place Place) {
	later, err := openRun(r.Context(), place)
	if r.must(err); !errors.Is(later.makeRoom(r.Context(), errQuota), errRoomMade) {
		r.Fatal("no room was made")
	}
}

func TestAPermitThatArrivesTwiceLetsNoEmptiedRunCommit(t *testing.T) {
	r, place := &rig{T: t}, Folder(t.TempDir())
	_, resume := r.pausedRun(place)
	r.makeRoomIn(place)
	if err := resume(); !errors.Is(err, ErrBusy) {
		t.Errorf("the commit gave %v", err)
	}
}

// warningPlace makes a call just before it removes one object.
type warningPlace struct {
	Place
	name string
	warn func()
}

func (p warningPlace) Remove(ctx context.Context, names ...string) error {
	if slices.Contains(names, p.name) {
		p.warn()
	}
	return p.Place.Remove(ctx, names...)
}

func TestAPermitThatAProxyRepeatsWhileRoomIsMadeCostsNoBackup(t *testing.T) {
	knownbug.Expect(t, "the committed backup lacks its chunk")
	r, place := &rig{T: t}, Folder(t.TempDir())
	chunk, resume := r.pausedRun(place)
	var refusal error
	r.makeRoomIn(warningPlace{place, chunk.Name, func() { refusal = resume() }})
	if _, err := place.Get(t.Context(), chunk.Name); refusal == nil && err != nil {
		t.Errorf("the committed backup lacks its chunk: %v", err)
	}
}
