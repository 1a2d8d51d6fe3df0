package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A replica gives a partition up only here and in Resharding.handOver, by one rule. The partition must not be one that it
// keeps, and its new holder must just have vouched for every epoch that the replica had while it kept it.

// claim is some partitions that one replica says it keeps.
type claim struct {
	keeper source
	part   epoch.Range
	least  kt.Size
}

// handOver drops what it can from the ends of what the folder has. If that is nothing, it says why.
func (r *repair) handOver(ctx context.Context, have epoch.Range, names []string, cell []source) (dropped bool, err error) {
	var claims []claim
	var waits error
	needed := have.Intersect(r.Salvage.config.Range)
	for p := have.First; p < have.End; p++ {
		if r.Salvage.config.Range.Contains(p) {
			continue
		}
		least, err := r.sizeOf(p, names)
		if err != nil {
			return false, err
		}
		if heir := holderIn(r.Cell, p, cell); heir.offers(p.Range(), least) {
			claims = append(claims, claim{heir, p.Range(), least})
		} else {
			needed = needed.Span(p.Range())
			waits = cmp.Or(waits, errAwaitsHeir(p, heir, least))
		}
	}
	if needed == have {
		return false, waits
	}
	claims = slices.DeleteFunc(claims, func(c claim) bool { return needed.Covers(c.part) })
	if err := r.askToVouch(ctx, historyOf(r.Head(), r.Cursor(), r.Chain()), claims, longestVouch); err != nil {
		return false, err
	}
	if err = r.dropOutside(needed, names); errors.Is(err, syscall.ENOSPC) {
		err = r.needMoreRoom(0)
	}
	return true, err
}

// sizeOf returns the number of epochs that the folder may have of a partition.
func (r *repair) sizeOf(p epoch.Partition, names []string) (kt.Size, error) {
	size, err := r.sizeOfCopy(p, names)
	return max(size, r.Cursor().Epochs), err
}

// sizeOfCopy returns the number of epochs that a partition's own files have. That is 1 if they are damaged.
func (r *repair) sizeOfCopy(p epoch.Partition, names []string) (kt.Size, error) {
	c, err := r.shelf().openContent(p, names)
	if errors.Is(err, ErrDamaged) {
		return 1, nil
	} else if err != nil {
		return 0, err
	}
	defer c.close()
	return max(1, c.size), nil
}

// holderIn returns the replica that a cell gives a partition to. One that was silent has nothing.
func holderIn(cell *layout.Cell, p epoch.Partition, sources []source) source {
	name := cell.Holder(p).Name
	if i := slices.IndexFunc(sources, func(s source) bool { return s.name == name }); i >= 0 {
		return sources[i]
	}
	return source{name, new(stock)}
}

// joinClaims makes one of each run of a keeper's, up to what one call takes.
func joinClaims(claims []claim) (joined []claim) {
	for _, c := range claims {
		i := slices.IndexFunc(joined, func(j claim) bool {
			return j.keeper == c.keeper && j.part.End == c.part.First && j.part.Len() < c.keeper.held.Len()/vouchShare
		})
		if i < 0 {
			joined = append(joined, c)
		} else {
			joined[i].part.End, joined[i].least = c.part.End, max(joined[i].least, c.least)
		}
	}
	return joined
}

func errAwaitsHeir(p epoch.Partition, heir source, least kt.Size) error {
	return fmt.Errorf("it keeps partition %d until %s, the new holder, has that up to size %d", p, heir.name, least)
}

// askToVouch fails unless the keeper of each claim bears it out, for a replica with some history.
func (r *copier) askToVouch(ctx context.Context, own history, claims []claim, limit time.Duration) error {
	for _, c := range joinClaims(claims) {
		if err := r.ask(ctx, vouchCall, own, c, limit); err != nil {
			return fmt.Errorf("it keeps partition %d until %s finds its copy sound: %w", c.part.First, c.keeper.name, err)
		}
	}
	return nil
}

func (r *copier) ask(ctx context.Context, call rpc.Method[vouchRequest, rpc.None], own history, c claim, limit time.Duration) error {
	q := &vouchRequest{part: c.part, least: c.least, history: own}
	_, err := call.Call(rpc.WhileHeard(ctx, limit), r.Net, c.keeper.name, q, cloneLimit)
	return err
}

// dropOutside leaves the store only some of its partitions. The manifest commits that, and the next
// Open takes the others out of the journal. So it needs next to no room, and the store is whole throughout.
func (r *repair) dropOutside(kept epoch.Range, names []string) error {
	narrow := r.config
	if narrow.Range = r.held.Intersect(kept); narrow.Range.Len() == 0 {
		narrow.Range = epoch.Range{First: r.held.First, End: r.held.First}
	}
	var files []string
	for p := range r.bits.All().End {
		if !kept.Contains(p) {
			files = append(files, PartitionFiles(p, names)...)
		}
	}
	if narrow.Range != r.held && r.Cursor().Epochs > 0 {
		// With no room even for that, the files go first. A crash then leaves a store that lacks them, which needs this repair again.
		if err := writeManifest(r.disk, narrow); errors.Is(err, syscall.ENOSPC) {
			return cmp.Or(remove(r.disk, files...), writeManifest(r.disk, narrow))
		} else if err != nil {
			return err
		}
	}
	return remove(r.disk, files...)
}

// isWide reports whether the journal still has partitions that were dropped, since Open had no room to rewrite it.
func (s *Salvage) isWide() bool {
	return s.journal.Widest.Len() > 0 && !s.held.Covers(s.journal.Widest)
}

// canNarrow reports whether Open is worth trying again, which takes less room than the repair that has lacked it.
func (r *repair) canNarrow() bool {
	if r.wanted == 0 || !r.isWide() {
		return false
	}
	free, err := r.disk.Free()
	return err == nil && free >= 2*int64(r.journal.Longest) && r.isWhole()
}
