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

// A run is killed at each write, and has then filled the quota. The next run's advice must free it, and cost no backup.
func TestARefusalSaysHowToFreeAQuotaThatAKilledRunHasFilled(t *testing.T) {
	t.Parallel()
	r, start := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), start)
	for changes, killed := int64(0), true; killed; changes++ {
		mortal := &mortalPlace{Place: r.copyOf(start)}
		mortal.changes.Store(changes)
		killed = errors.Is(second(r.fullJob().To(t.Context(), mortal)), errKilled)
		full := quotaPlace{mortal.Place, len(r.names(start))}
		_, err := r.job().To(t.Context(), full)
		if err != nil {
			r.followAdvice(err, full)
			r.must(join(t.Context(), full, r.open(full).manifest.objects(), io.Discard))
			_, err = r.job().To(t.Context(), full)
		}
		if err != nil || !maps.Equal(r.accounts(full), r.want) {
			t.Fatalf("after %d changes the next run got %v, or spoilt the backup", changes, err)
		}
	}
}

// A run that seems killed may only be paused.
func TestARunAtAQuotaRemovesNothingThatAPausedRunCanCommit(t *testing.T) {
	r, ctx, place := &rig{T: t}, t.Context(), Folder(t.TempDir())
	paused, err := openRun(ctx, place)
	r.must(errors.Join(err, paused.begin(ctx)))
	chunk, err := paused.putAndCheck(ctx, []byte("a chunk"))
	r.must(err)
	refused, err := openRun(ctx, place)
	if r.must(err); !errors.Is(refused.adviseOnRoom(ctx, errQuota), errQuota) {
		t.Error("the refusal was lost")
	}
	r.must(paused.commit(ctx, &manifest{erasures: chunk}))
	if _, err := place.Get(ctx, chunk.Name); err != nil {
		t.Errorf("the committed backup lacks its chunk: %v", err)
	}
}

// memoryPlace spares a test of thousands of runs the syncs of a Folder. Its lock has always lapsed.
type memoryPlace struct {
	unlockedPlace
	mu      sync.Mutex
	objects map[string][]byte
}

func (p *memoryPlace) Get(_ context.Context, name string) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if content, found := p.objects[name]; found {
		return slices.Clone(content), nil
	}
	return nil, os.ErrNotExist
}

func (p *memoryPlace) Put(_ context.Context, name string, content []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.objects[name] = slices.Clone(content)
	return nil
}

func (p *memoryPlace) Swap(_ context.Context, name string, old, content []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Equal(p.objects[name], old) {
		return ErrBusy
	}
	p.objects[name] = slices.Clone(content)
	return nil
}

func (p *memoryPlace) List(context.Context) (map[string]int64, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lengths := map[string]int64{}
	for name, content := range p.objects {
		lengths[name] = int64(len(content))
	}
	return lengths, nil
}

func (p *memoryPlace) Remove(_ context.Context, names ...string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, name := range names {
		delete(p.objects, name)
	}
	return nil
}

// haltingPlace has its process paused just before one of its calls.
type haltingPlace struct {
	Place
	pause func()

	mu    sync.Mutex
	calls int      // that come before the pause
	sent  []func() // each repeats one of its uploads, as a proxy may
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
	p.sent = append(p.sent, func() { _ = p.Place.Put(context.WithoutCancel(ctx), name, content) })
	return p.Place.Put(ctx, name, content)
}

func (p *haltingPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	defer p.enter()()
	p.sent = append(p.sent, func() { _ = p.Place.Swap(context.WithoutCancel(ctx), name, old, content) })
	return p.Place.Swap(ctx, name, old, content)
}

func (p *haltingPlace) List(ctx context.Context) (map[string]int64, error) {
	defer p.enter()()
	return p.Place.List(ctx)
}

func (p *haltingPlace) Remove(ctx context.Context, names ...string) error {
	defer p.enter()()
	return p.Place.Remove(ctx, names...)
}

// runUntil starts a backup, and returns once it has ended or is paused. Finish repeats its uploads, and lets it end.
func (r *rig) runUntil(calls int, place Place) (paused bool, finish func() error) {
	halted, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	halting := &haltingPlace{Place: place, calls: calls, pause: func() { close(halted); <-resume }}
	go func() { ended <- second(r.fullJob().To(r.Context(), halting)) }()
	select {
	case <-halted:
		return true, func() error {
			for _, repeat := range halting.sent {
				repeat()
			}
			close(resume)
			return <-ended
		}
	case err := <-ended:
		return false, func() error { return err }
	}
}

// A run is paused at each call. Another is then paused at each of its own, and the first goes on, with its uploads repeated.
func TestTwoRunsThatPauseAtAnyCallsLeaveAWholeBackup(t *testing.T) {
	t.Parallel()
	r, start := startRig(t, local.Shape{Logs: 1, PartitionBits: 1}), &memoryPlace{objects: map[string][]byte{}}
	r.backUp(r.job(), start)
	for name, viewOf := range map[string]func(Place) Place{
		"is at a quota": func(p Place) Place { return quotaPlace{Place: p} },
		"overtakes it":  func(p Place) Place { return p },
	} {
		for first, firstPaused := 0, true; firstPaused; first++ {
			for other, otherPaused := 0, true; otherPaused; other++ {
				var finishFirst, finishOther func() error
				place := &memoryPlace{objects: maps.Clone(start.objects)}
				firstPaused, finishFirst = r.runUntil(first, place)
				otherPaused, finishOther = r.runUntil(other, viewOf(place))
				errFirst, errOther := finishFirst(), finishOther()
				if errFirst != nil && !errors.Is(errFirst, ErrBusy) {
					t.Fatalf("paused after %d calls, and one that %s after %d, the first run got %v", first, name, other, errFirst)
				}
				if err := join(t.Context(), place, r.open(place).manifest.objects(), io.Discard); err != nil {
					t.Fatalf("paused after %d calls, and one that %s after %d, the runs got %v and %v, and then: %v", first, name, other, errFirst, errOther, err)
				}
			}
		}
	}
}

// At a quota, release 0.6.1 removes an unfinished run's objects if their numbers are 1<<62 or more, and takes that run to be stopped.
func TestARunUsesNumbersThatAnEarlierReleaseLeavesAlone(t *testing.T) {
	r := &rig{T: t}
	unfinished, err := openRun(t.Context(), Folder(t.TempDir()))
	r.must(errors.Join(err, unfinished.begin(t.Context())))
	chunk, err := unfinished.putAndCheck(t.Context(), []byte("a chunk"))
	r.must(err)
	if _, number, _ := parseObjectName(chunk.Name); number >= 1<<62 {
		t.Errorf("the run wrote %s", chunk.Name)
	}
}
