package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/dump"
)

// run is one backup's use of a place. Nothing else writes to a place, or removes anything from it.
type run struct {
	place   Place
	root    root
	encoded []byte   // the root, as the place has it
	last    manifest // of the backup that the root names, or zero
	// found is the place's listing from just before the run first read the root.
	found map[string]int64
	// now is when the run began.
	now moment
	// committing says that the run has sent a root that names its own manifest. That may take effect even if the call failed.
	committing bool
	// flaws are what the run reports once it has committed, since a backup with them is still better than the last.
	flaws []error

	// The numbers of its objects follow a random one, since those of runs start again if a place is emptied.
	span       uint64
	objects    atomic.Uint64 // that it has written
	bytes      atomic.Int64
	unreadable atomic.Int64 // how often mayKeep has refused
}

// The numbers of a run's objects lie in a span of its own, above those of release 0.6.0. They stay below spansEnd,
// since release 0.6.1 takes a run with greater numbers to need a permit, and at a quota removes its objects.
const spanLength, spansEnd = 1 << 32, 1 << 62

// wrote reports whether an object is this run's own.
func (r *run) wrote(name string) bool {
	_, number, _ := parseObjectName(name)
	return number-number%spanLength == r.span
}

// openRun reads the last backup, and changes nothing.
func openRun(ctx context.Context, place Place) (*run, error) {
	listed, err := place.List(ctx)
	if err != nil {
		return nil, err
	}
	r := &run{place: place, found: listed, span: (1 + rand.Uint64N(spansEnd/spanLength-1)) * spanLength}
	if r.root, r.encoded, err = readRoot(ctx, place); err != nil {
		return nil, err
	}
	for name := range listed { // a run takes its number before it writes, so the root is lost or was put back
		if wrote, _, ours := parseObjectName(name); ours && wrote > r.root.Run {
			return nil, fmt.Errorf("%w: %s is missing, or older than %s", ErrDamaged, rootName, name)
		}
	}
	if r.root.Manifest.Name != "" {
		err = r.root.readManifest(ctx, place, &r.last)
	}
	if errors.Is(err, ErrDamaged) && r.isOvertaken(ctx) {
		return nil, ErrBusy
	}
	return r, err
}

// begin takes the next number, after which no earlier run can commit. It removes what killed runs have left.
func (r *run) begin(ctx context.Context) error {
	return r.advance(ctx, root{r.root.Format, r.root.Run + 1, r.root.Manifest}, &r.last)
}

// isOvertaken reports whether the root has changed since this run saw it, which explains any object that this one finds missing.
func (r *run) isOvertaken(ctx context.Context) bool {
	_, encoded, err := readRoot(ctx, r.place)
	return err == nil && !bytes.Equal(encoded, r.encoded)
}

// adviseOnRoom returns the refusal of a run that could not begin, with the way on. It removes the objects that earlier replacements
// of the root have made garbage. It leaves those of an unfinished run, since that may only be paused, and can still commit.
func (r *run) adviseOnRoom(ctx context.Context, refusal error) error {
	needed, settled := append(r.last.objects(), r.root.Manifest), r.root.Run
	if committed, _, _ := parseObjectName(r.root.Manifest.Name); committed < settled {
		settled--
	}
	names := garbage(r.found, settled, needed)
	if err := r.place.Remove(ctx); err != nil { // which makes the root that was read durable
		return errors.Join(refusal, err)
	}
	if err := r.place.Remove(ctx, names...); err != nil {
		return fmt.Errorf("%w, and what earlier runs left could not be removed: %w", refusal, err)
	}
	if len(garbage(r.found, r.root.Run, needed)) > len(names) {
		return fmt.Errorf("%w\nIf it is full, raise its quota. Or free what an unfinished run has left, which could still commit if it is only paused: "+
			"end every backup to this place and run this again. If you then get this same message, delete the objects whose names begin with %08d-", refusal, r.root.Run)
	}
	return fmt.Errorf("%w\nWhatever earlier runs had left there has been removed. A store can take minutes to count freed room, so run this again later. If it stays full, raise its quota", refusal)
}

// commit makes a manifest the place's backup, and then removes what only the last one needed.
func (r *run) commit(ctx context.Context, m *manifest) error {
	written, err := r.putAndCheck(ctx, wire.Append(nil, formatted{m, currentFormat}))
	if err != nil {
		return err
	}
	r.committing = true
	return r.advance(ctx, root{currentFormat, r.root.Run, written}, m)
}

// advance replaces the root, and only if that succeeds removes the garbage. The manifest is the one that the new root names.
func (r *run) advance(ctx context.Context, next root, m *manifest) error {
	if err := r.place.Swap(ctx, rootName, r.encoded, next.encode()); err != nil && r.committing {
		return err
	} else if err != nil {
		return Unwritable(err)
	}
	r.root, r.encoded = next, next.encode()
	if err := r.sweep(ctx, m); err != nil {
		return fmt.Errorf("removing what earlier backups left, which may hold erased values: %w", err)
	}
	return nil
}

// abandonLimit bounds the removals of a run that has failed or was interrupted.
const abandonLimit = time.Minute

// abandon removes what a failed run wrote. That takes up room, and may hold values that were erased while the run was paused.
func (r *run) abandon(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonLimit)
	defer cancel()
	if err := r.removeOwn(ctx); err != nil {
		return fmt.Errorf("what this run wrote stays until the next run: %v", err) //nolint:errorlint // the run's own failure sets the exit code
	}
	return nil
}

// removeOwn touches no other run's object, since the place may by now hold a backup that this run knows nothing of.
func (r *run) removeOwn(ctx context.Context) error {
	var needed []object
	if r.committing {
		// The commit may have landed, or may yet, until a later run has replaced the root. That run's manifest then tells which.
		current, err := openRun(ctx, r.place)
		if err != nil || current.root.Run <= r.root.Run {
			return err
		}
		needed = append(current.last.objects(), current.root.Manifest)
	}
	listed, err := r.place.List(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(listed, func(name string, _ int64) bool { return !r.wrote(name) })
	return r.place.Remove(ctx, garbage(listed, r.root.Run, needed)...)
}

// sweep removes the objects of this run, and of earlier ones, that its root and that root's manifest do not name.
// It fails if the listing lacks the root, or a manifest that this run has just committed, since it would then lack garbage too.
func (r *run) sweep(ctx context.Context, m *manifest) error {
	listed, err := r.place.List(ctx)
	if err != nil {
		return err
	}
	written := []string{rootName}
	if r.committing {
		written = append(written, r.root.Manifest.Name)
	}
	for _, name := range written {
		if _, shown := listed[name]; !shown {
			return fmt.Errorf("the place does not list %s, which was just written. In a bucket, use a prefix with no doubled slash and no part that is only dots", name)
		}
	}
	return r.place.Remove(ctx, garbage(listed, r.root.Run, append(m.objects(), r.root.Manifest))...)
}

// garbage returns the objects of a run, and of earlier ones, that are not needed. A later manifest names only what the current one
// does, and what later runs write. So garbage stays garbage, however long its removal is delayed.
func garbage(listed map[string]int64, run uint64, needed []object) (names []string) {
	keep := make(map[string]bool, len(needed))
	for _, o := range needed {
		keep[o.Name] = true
	}
	for name := range listed {
		if wrote, _, ours := parseObjectName(name); ours && wrote <= run && !keep[name] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// mayKeep reads some objects of the last backup, and reports whether all are sound. The caller can copy their content afresh.
func (r *run) mayKeep(ctx context.Context, objects ...object) bool {
	if join(ctx, r.place, objects, io.Discard) != nil {
		r.unreadable.Add(1)
		return false
	}
	return true
}

// putAndCheck writes an object, and reads it back.
func (r *run) putAndCheck(ctx context.Context, content []byte) (object, error) {
	sum := sha256.Sum256(content)
	o := object{objectName(r.root.Run, r.span+r.objects.Add(1)), int64(len(content)), sum[:]}
	if err := r.place.Put(ctx, o.Name, content); err != nil {
		return o, fmt.Errorf("writing %s: %w", o.Name, err)
	}
	r.bytes.Add(o.Length)
	_, err := o.read(ctx, r.place)
	return o, err
}

// chunkBytes is the length at which a layer's object takes no further page.
const chunkBytes = 2 << 20

// layerWriter gathers pages into the objects of one layer.
type layerWriter struct {
	run     *run
	pending dump.Chunk
	bytes   int
	written []object
}

func (w *layerWriter) add(ctx context.Context, page *dump.Chunk) error {
	w.pending.Append(page)
	if w.bytes += len(wire.Append(nil, page)); w.bytes < chunkBytes {
		return nil
	}
	return w.flush(ctx)
}

func (w *layerWriter) flush(ctx context.Context) error {
	if w.pending.IsEmpty() {
		return nil
	}
	o, err := w.run.putAndCheck(ctx, wire.Append(nil, &w.pending))
	w.pending, w.bytes, w.written = dump.Chunk{}, 0, append(w.written, o)
	return err
}
