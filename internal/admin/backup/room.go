package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// A run that seems killed may only be paused. Replacing the root keeps it from committing, but a bucket that is over its quota
// takes nothing except removals. So a run can also be stopped by removing its permit:
//
//	the run:     writes its claim,    and commits only if it then finds its permit
//	a later run: removes that permit, and removes the rest only if it then finds no claim, and then the same root
//
// Each writes before it reads, so at most one of them goes on.

// The numbers of a run's objects lie in a span of its own, and begin with those of its permit and its claim.
const (
	permitNumber = 1
	claimNumber  = 2
	spanLength   = 1 << 32
	firstSpan    = 1 << 62 // lower numbers are of release 0.6.0, whose runs need no permit
)

func drawSpan() uint64 { return firstSpan + rand.Uint64N(firstSpan/spanLength)*spanLength }

func (r *run) putMark(ctx context.Context, number uint64) error {
	return r.place.Put(ctx, objectName(r.root.Run, r.span+number), []byte("keyferry backup mark 1\n"))
}

// putPermit gives each attempt a span of its own. One that seemed to fail could otherwise arrive late, and bring back a permit
// that has been removed.
func (r *run) putPermit(ctx context.Context) error {
	return r.putMark(WithRenaming(ctx, func() string {
		r.span = drawSpan()
		return objectName(r.root.Run, r.span+permitNumber)
	}), permitNumber)
}

func (r *run) hasMark(ctx context.Context, span, number uint64) (bool, error) {
	_, err := r.place.Get(ctx, objectName(r.root.Run, span+number))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// isRevoked reports whether another run has removed this one's permit, which explains any object that it finds missing.
func (r *run) isRevoked(ctx context.Context) bool {
	permitted, err := r.hasMark(ctx, r.span, permitNumber)
	return !permitted && err == nil
}

// claim must succeed before the run commits a manifest that names some objects.
func (r *run) claim(ctx context.Context, named []object) error {
	if err := r.putMark(ctx, claimNumber); err != nil {
		return err
	}
	if permitted, err := r.hasMark(ctx, r.span, permitNumber); !permitted {
		return cmp.Or[error](err, ErrBusy)
	}
	// A proxy may send an upload twice, and so bring the permit back after the other objects have gone.
	listed, err := r.place.List(ctx)
	if err == nil && slices.ContainsFunc(named, func(o object) bool { _, found := listed[o.Name]; return !found && r.wrote(o.Name) }) {
		return ErrBusy
	}
	return err
}

func spanOf(name string) uint64 {
	_, number, _ := parseObjectName(name)
	return number - number%spanLength
}

func (r *run) wrote(name string) bool { return spanOf(name) == r.span }

var errRoomMade = errors.New("what earlier runs had left has been removed, so run this again")

// makeRoom is for a run that could not begin, because the place refused a write. It removes all that no run can still commit,
// and needs no lock for that. It returns the refusal with the way on, which is errRoomMade if it removed all that was left.
func (r *run) makeRoom(ctx context.Context, refusal error) error {
	switch removed, kept, err := r.removeLeftovers(ctx); {
	case err != nil:
		return fmt.Errorf("%w, and what earlier runs left could not be removed: %w", refusal, err)
	case kept > 0:
		return fmt.Errorf("%w\nIf it is full, raise its quota. Or free what an unfinished run has left, which could still commit if it is only paused: "+
			"end every backup to this place and run this again. If you then get this same message, delete the objects whose names begin with %08d-", refusal, r.root.Run)
	case removed > 0:
		return fmt.Errorf("%w\nIn case it is full, %w", refusal, errRoomMade)
	}
	return fmt.Errorf("%w\nWhatever earlier runs had left there has been removed. A store can take minutes to count freed room, so run this again later. If it stays full, raise its quota", refusal)
}

func (r *run) removeLeftovers(ctx context.Context) (removed, kept int, _ error) {
	listed, err := r.place.List(ctx)
	if err != nil {
		return 0, 0, err
	}
	committed, _, _ := parseObjectName(r.root.Manifest.Name)
	var names []string
	revoked := map[uint64]bool{} // by span
	for _, name := range garbage(listed, r.root.Run, append(r.last.objects(), r.root.Manifest)) {
		// Only the run that the root numbers can commit, and only once.
		if wrote, _, _ := parseObjectName(name); wrote == r.root.Run && wrote != committed {
			span := spanOf(name)
			if _, tried := revoked[span]; !tried {
				if revoked[span], err = r.revoke(ctx, span); err != nil {
					return 0, 0, err
				}
			}
			if !revoked[span] {
				kept++
				continue
			}
		}
		names = append(names, name)
	}
	// A run removes its claim once it has committed. The empty removal makes the root that was read durable.
	if _, encoded, err := readRoot(ctx, r.place); err != nil || !bytes.Equal(encoded, r.encoded) {
		return 0, 0, cmp.Or[error](err, ErrBusy)
	}
	if err := r.place.Remove(ctx); err != nil {
		return 0, 0, err
	}
	return len(names), kept, r.place.Remove(ctx, names...)
}

// revoke removes the permit of a span, and reports whether its run has yet to make its claim.
func (r *run) revoke(ctx context.Context, span uint64) (bool, error) {
	if span < firstSpan {
		return false, nil
	}
	if err := r.place.Remove(ctx, objectName(r.root.Run, span+permitNumber)); err != nil {
		return false, err
	}
	claimed, err := r.hasMark(ctx, span, claimNumber)
	return !claimed && err == nil, err
}
