package backup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// hookedPlace lets a test stand in for some of a place's calls.
type hookedPlace struct {
	Place
	beforePut func(content []byte) error
	afterSwap func(content []byte) error
	blind     bool
}

func (p hookedPlace) Put(ctx context.Context, name string, content []byte) error {
	if p.beforePut != nil {
		if err := p.beforePut(content); err != nil {
			return err
		}
	}
	return p.Place.Put(ctx, name, content)
}

func (p hookedPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	if err := p.Place.Swap(ctx, name, old, content); err != nil || p.afterSwap == nil {
		return err
	}
	return p.afterSwap(content)
}

func (p hookedPlace) List(ctx context.Context) (map[string]int64, error) {
	if p.blind {
		return nil, nil
	}
	return p.Place.List(ctx)
}

func (r *rig) names(place Place) []string {
	listed, err := place.List(r.Context())
	r.must(err)
	return slices.Sorted(maps.Keys(listed))
}

func rotEachObject(r *rig, place Folder) {
	for _, o := range r.open(place).manifest.objects() {
		content, err := o.read(r.Context(), place)
		if r.must(err); len(content) > 0 && o.Name != r.open(place).manifest.erasures.Name {
			content[len(content)/2] ^= 1
			r.must(place.Put(r.Context(), o.Name, content))
		}
	}
	if s := r.backUp(r.job(), place); s.Mended == 0 {
		r.Error("the run said nothing of the damage")
	}
	r.must(r.open(place).Unpack(r.Context(), r.TempDir()))
}

func flipEachBitOfTheRoot(r *rig, place Folder) {
	before, path := r.names(place), filepath.Join(string(place), rootName)
	sound, err := os.ReadFile(path)
	r.must(err)
	for bit := range 8 * len(sound) {
		flipped := bytes.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		r.must(os.WriteFile(path, flipped, 0o600))
		if next, err := openRun(r.Context(), place); err == nil {
			r.must(next.begin(r.Context()))
		}
		if !slices.Equal(r.names(place), before) {
			r.Fatalf("objects were removed under the root %s", flipped)
		}
	}
}

func hideTheListing(r *rig, place Folder) {
	if _, err := r.job().To(r.Context(), hookedPlace{Place: place, blind: true}); err == nil || !strings.Contains(err.Error(), "does not list") {
		r.Errorf("a run that could see nothing to remove got %v", err)
	}
}

func fillThePlace(r *rig, place Folder) {
	job, before := r.job(), r.names(place)
	job.Full = true
	var puts atomic.Int64
	_, err := job.To(r.Context(), hookedPlace{Place: place, beforePut: func([]byte) error {
		if puts.Add(1) > 3 {
			return syscall.ENOSPC
		}
		return nil
	}})
	if after := r.names(place); !errors.Is(err, syscall.ENOSPC) || !slices.Equal(after, before) {
		r.Errorf("the run got %v, and left %v of %v", err, after, before)
	}
}

// fullPlace has no room for a root while it holds one object.
type fullPlace struct {
	Place
	filler string
}

func (p fullPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	if _, err := p.Get(ctx, p.filler); err == nil {
		return syscall.ENOSPC
	}
	return p.Place.Swap(ctx, name, old, content)
}

// A run of release 0.6.0 that filled the disk left its objects there, and no block for the next root.
func inheritAFullPlace(r *rig, place Folder) {
	failed, err := openRun(r.Context(), place)
	r.must(errors.Join(err, failed.begin(r.Context())))
	filler, err := failed.putAndCheck(r.Context(), []byte("filler"))
	r.must(err)
	full := fullPlace{place, filler.Name}
	if _, err := r.job().To(r.Context(), full); !slices.Contains(r.names(full), filler.Name) || !r.followAdvice(err, full) {
		r.Fatalf("the run got %v, or removed what a paused run could still commit", err)
	}
	r.backUp(r.job(), full)

	needed := fullPlace{place, r.open(place).root.Manifest.Name}
	if _, err := r.job().To(r.Context(), needed); !errors.Is(err, syscall.ENOSPC) || r.followAdvice(err, needed) || !maps.Equal(r.accounts(place), r.want) {
		r.Errorf("in a place that the backup itself fills, the run got %v, or spoilt that backup", err)
	}
}

func TestAFolderKeepsRoomForTheNextRoot(t *testing.T) {
	r, dir := &rig{T: t}, t.TempDir()
	r.must(Folder(dir).Swap(t.Context(), rootName, nil, []byte("root")))
	if info, err := os.Stat(filepath.Join(dir, rootName+".new")); err != nil || info.Size() == 0 {
		t.Errorf("the next draft has no block: %v", err)
	}
}

func writeAfterBeingOvertaken(r *rig, place Folder) {
	slow := r.job()
	slow.Full = true
	overtake := sync.OnceValue(func() error {
		errErase := r.erase("user3")
		_, err := r.purgingJob().To(r.Context(), unlockedPlace{place})
		return errors.Join(errErase, err)
	})
	var pause sync.Mutex // a paused process writes nothing
	_, err := slow.To(r.Context(), pausedPlace{hookedPlace{Place: place, beforePut: func(content []byte) error {
		if bytes.Contains(content, []byte(secretOf("user3"))) {
			return overtake()
		}
		return nil
	}}, &pause})
	if r.must(overtake()); err == nil || r.holds(place, secretOf("user3")) || !maps.Equal(r.accounts(place), r.want) {
		r.Errorf("the overtaken run got %v, and left the erased value or spoilt the other backup", err)
	}
}

type pausedPlace struct {
	Place
	pause *sync.Mutex
}

func (p pausedPlace) Put(ctx context.Context, name string, content []byte) error {
	p.pause.Lock()
	defer p.pause.Unlock()
	return p.Place.Put(ctx, name, content)
}

// A commit that seems to have failed may have landed, and a later run may already rest on it.
func loseTheCommitsReply(r *rig, place Folder) {
	for _, overtaken := range []bool{false, true} {
		job, swaps := r.job(), 0
		job.Full = true
		_, err := job.To(r.Context(), hookedPlace{Place: place, afterSwap: func([]byte) error {
			if swaps++; swaps == 1 {
				return nil
			} else if overtaken {
				r.backUp(r.job(), unlockedPlace{place})
			}
			return ErrBusy
		}})
		if !errors.Is(err, ErrBusy) || !maps.Equal(r.accounts(place), r.want) {
			r.Errorf("overtaken %v: the run got %v, or removed what the backup needs", overtaken, err)
		}
	}
}

// The numbers of runs start again in an emptied place, so a hung run shares its own with the run that follows it.
func startAfreshBesideAHungRun(r *rig, _ Folder) {
	place := Folder(r.TempDir())
	var puts atomic.Int64
	startAfresh := sync.OnceValue(func() error {
		errMove := errors.Join(os.Rename(string(place), string(place)+".old"), os.Mkdir(string(place), 0o700))
		_, err := r.job().To(r.Context(), place)
		return errors.Join(errMove, err)
	})
	_, err := r.job().To(r.Context(), pausedPlace{hookedPlace{Place: place, beforePut: func([]byte) error {
		if puts.Add(1) <= 3 {
			return nil
		}
		return errors.Join(startAfresh(), context.Canceled)
	}}, new(sync.Mutex)})
	if r.must(startAfresh()); err == nil || !maps.Equal(r.accounts(place), r.want) {
		r.Errorf("the hung run got %v, or spoilt the new backup", err)
	}
	r.must(r.open(place).Unpack(r.Context(), r.TempDir()))
}

func copyEveryKindOfFile(r *rig, place Folder) {
	const stray = "erasures/leavers.txt"
	files := map[string][]byte{"receipts/old/large": bytes.Repeat([]byte("roster "), chunkBytes/3), "archive/log/empty": {}, "recovery/new.notice": []byte("private"), stray: []byte("<a leaver>")}
	for name, content := range files {
		path := filepath.Join(r.cluster.Dir, name)
		r.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
		defer os.Remove(path)
	}
	r.backUp(r.job(), place)
	if s := r.backUp(r.job(), place); s.Written > chunkBytes/2 || r.holds(place, "<a leaver>") {
		r.Errorf("with nothing new, a run wrote %d bytes, or the backup has the stray file", s.Written)
	}
	reader, out := r.open(place), r.TempDir()
	if slices.ContainsFunc(reader.manifest.objects(), func(o object) bool { return o.Length > chunkBytes }) {
		r.Error("an object is too long")
	}
	r.must(reader.Unpack(r.Context(), out))
	delete(files, stray)
	unpacked := os.DirFS(filepath.Join(out, "operator"))
	for name, want := range files {
		if got, err := fs.ReadFile(unpacked, name); err != nil || !bytes.Equal(got, want) {
			r.Errorf("%s has %d bytes of %d, or others: %v", name, len(got), len(want), err)
		}
		for path := name; path != "."; path = filepath.Dir(path) {
			info, err := fs.Stat(unpacked, path)
			if r.must(err); info.Mode()&0o004 == 0 != strings.HasPrefix(path, "recovery") {
				r.Errorf("%s has the mode %v", path, info.Mode())
			}
		}
	}
}

func spoilATile(r *rig, place Folder) {
	const name = "archive/ab/tile/0/000/000"
	path := filepath.Join(r.cluster.Dir, name)
	r.must(os.MkdirAll(filepath.Dir(path), 0o700))
	defer os.Remove(path)
	for _, growing := range []string{"<first hash>", "<first hash><second hash>"} {
		r.must(os.WriteFile(path, []byte(growing), 0o600))
		r.backUp(r.job(), place)
	}
	r.must(os.WriteFile(path, []byte("<first hash><rotten hash>"), 0o600))
	job := r.job()
	job.Full = true
	if _, err := job.To(r.Context(), place); err == nil || !strings.Contains(err.Error(), name) || !r.holds(place, "<second hash>") {
		r.Errorf("the run got %v, or replaced the sound copy", err)
	}
	job.GiveUp = []string{name}
	if r.backUp(job, place); !r.holds(place, "<rotten hash>") {
		r.Error("the operator's choice was not saved")
	}
}

// Release 0.6.0 took every file in erasures/.
func inheritAStrayFile(r *rig, place Folder) {
	const stray = "erasures/leavers.txt"
	path := filepath.Join(r.cluster.Dir, stray)
	r.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("<a leaver>"), 0o600)))
	defer os.Remove(path)
	earlier, err := openRun(r.Context(), place)
	r.must(err)
	r.must(earlier.begin(r.Context()))
	piece, err := earlier.putAndCheck(r.Context(), []byte("<a leaver>"))
	r.must(err)
	earlier.last.files = append(earlier.last.files, file{stray, piece})
	r.must(earlier.commit(r.Context(), &earlier.last))
	if r.backUp(r.job(), place); r.holds(place, "<a leaver>") {
		r.Error("the stray file stayed")
	}
}
