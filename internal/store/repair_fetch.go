package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// donorOf returns the best source of a partition that has not been tried, or nil.
func (r *repair) donorOf(p epoch.Partition) *source {
	for i, s := range r.sources {
		if s.name != "" && s.lends(p) && !slices.Contains(r.tried[r.index(p)], s.name) {
			return &r.sources[i]
		}
	}
	return nil
}

func (r *repair) needDonors(missing []epoch.Partition) error {
	for _, p := range missing {
		if r.donorOf(p) == nil {
			return fmt.Errorf("no replica that answers has a sound copy of partition %d that is recent enough", p)
		}
	}
	return nil
}

// needRoom fails, now and at the start of later attempts, until the disk has so many bytes free.
func (r *repair) needRoom(bytes int64) error {
	free, err := r.disk.Free()
	if err != nil {
		return err
	}
	if r.wanted = 0; free >= bytes {
		return nil
	}
	return r.lackRoom(free, bytes)
}

// fullRest is how long a repair waits for more free bytes after a write has found the disk full. The disk may have lacked
// inodes instead, or been full only for a moment. It is long enough for the donors to trim their journals.
const fullRest = 5 * time.Minute

// needMoreRoom returns the error for a sweep that has filled the disk and been abandoned. It never returns nil.
func (r *repair) needMoreRoom(estimate int64) error {
	free, err := r.disk.Free()
	if err != nil {
		return err
	}
	r.guessedAt = r.host.Uptime()
	return r.lackRoom(free, max(estimate, free+1))
}

func (r *repair) lackRoom(free, bytes int64) error {
	if r.wanted = bytes; r.log != nil { // which the end of the attempt frees
		r.wanted += logfile.Length(r.log.Size())
	}
	return fmt.Errorf("the disk has %d MiB free, and the copy needs %d", free>>20, (bytes+1<<20-1)>>20)
}

// fetchAll copies each partition from its best donor. One whose copy turns out to be of no use stays
// as it was, and gets the next donor in the next round.
func (r *repair) fetchAll(ctx context.Context, missing []epoch.Partition) error {
	if err := r.needDonors(missing); err != nil {
		return err
	}
	donors := make([]string, len(missing))
	for i, p := range missing {
		donors[i] = r.donorOf(p).name
		r.tried[r.index(p)] = append(r.tried[r.index(p)], donors[i])
	}
	workers, err := r.planRoom(ctx, missing, donors)
	if err != nil {
		return err
	}
	for _, donor := range donors {
		r.pin(ctx, donor)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = host.Each(r.host, len(missing), workers, func(i int) error { // the first failure is the cause
		if ctx.Err() == nil {
			if err := errors.Join(r.fetch(ctx, donors[i], missing[i], workers), stage{r.disk}.clear(missing[i])); err != nil {
				cancel(err)
			}
		}
		return nil
	})
	return context.Cause(ctx)
}

// planRoom returns how many partitions may be copied at once. Each needs room for the donor's files and,
// if it replaces some, for the sweeps that bring it to the head. One that must be converted is there in both forms for a time.
func (r *repair) planRoom(ctx context.Context, missing []epoch.Partition, donors []string) (workers int, err error) {
	names, err := ownFiles(r.disk)
	if err != nil {
		return 0, err
	}
	theirs, own := make([]int64, len(missing)), make([]int64, len(missing))
	err = host.Each(r.host, len(missing), r.config.Workers+1, func(i int) (err error) {
		if own[i], err = lengthOf(r.disk, PartitionFiles(missing[i], names)); err == nil {
			theirs[i], err = r.lengthAt(ctx, donors[i], missing[i])
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	var growth, passing int64
	for i := range missing {
		if growth += max(theirs[i]-own[i], 0); own[i] > 0 {
			passing = max(passing, theirs[i]+own[i])
		}
	}
	if err := r.needRoom(growth + passing); err != nil {
		return 0, err
	}
	free, err := r.disk.Free()
	// One more than the cores, so that the network is busy while they verify.
	return int(min(max((free-growth)/max(passing, 1), 1), int64(r.config.hashers(r.head, r.config.Workers+1)))), err
}

func lengthOf(disk host.Disk, names []string) (total int64, err error) {
	for _, name := range names {
		file, err := disk.Open(name)
		if err != nil {
			return 0, err
		}
		length, err := file.Size()
		if err = errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
		total += length
	}
	return total, nil
}

// lengthAt returns the length of a partition's files at a donor.
func (r *copier) lengthAt(ctx context.Context, donor string, p epoch.Partition) (int64, error) {
	switch length, err := CallDonor(ctx, r.donors, lengthCall, donor, &p); {
	case err == nil:
		return *length, nil
	case rpc.Answered(err): // its files are damaged, as the copy will find
		return 0, nil
	default:
		return 0, err
	}
}

// pin has a donor keep its journal until the attempt ends. A salvage refuses, and trims nothing anyway.
func (r *repair) pin(ctx context.Context, donor string) {
	if slices.Contains(r.pinned, donor) {
		return
	}
	r.pinned = append(r.pinned, donor)
	r.donors.pin(ctx, donor)
}

// fetch copies a partition to the stage, verifies it, and puts it in place if it is no step back.
func (r *repair) fetch(ctx context.Context, donor string, p epoch.Partition, workers int) error {
	stage := stage{r.disk}
	staged, err := stage.shelf(r.host, r.config, p)
	if err != nil {
		return err
	}
	staged.config.Budget /= int64(workers)
	err = r.download(ctx, donor, staged)
	for attempt := 1; attempt < cloneAttempts && errors.Is(err, errReplaced); attempt++ {
		if err := stage.clear(p); err != nil {
			return err
		}
		err = r.download(ctx, donor, staged)
	}
	if err == nil {
		w := &walk{from: &r.copier, shelf: staged}
		defer w.closePartitions()
		err = r.adopt(ctx, w)
	}
	if !isDiskError(err) && (errors.Is(err, ErrDamaged) || rpc.Answered(err)) { // another donor may do better
		return nil
	}
	return fmt.Errorf("partition %d: %w", p, err)
}

// adopt replaces sound files only with later ones. Damaged ones may have been of any size that the
// store had reached. A copy that is older than that must first be brought to the head.
func (r *repair) adopt(ctx context.Context, w *walk) error {
	p := w.config.Range.First
	names, err := w.disk.List()
	if err != nil {
		return err
	}
	c, err := w.openContent(p, names)
	if err != nil {
		return err
	}
	size, least := c.size, r.sizes[r.index(p)]
	err = c.verify()
	if c.close(); err != nil {
		return err
	}
	r.change(func() {
		if !r.sound[p] {
			least = max(r.Cursor().Heads, 1)
		}
	})
	if size >= least {
		err = w.openPartitions(names)
	} else {
		size, err = r.head.Size(), w.run(ctx, names)
	}
	if err != nil || len(w.missing) > 0 {
		return err
	}
	if err := w.saveNow(size, func() []plan { return w.some(func(c *content) bool { return c.size < size }) }); err != nil {
		return err
	}
	err = stage{r.disk}.install(w.partitions[0])
	r.change(func() { r.sound[p] = err == nil })
	return err
}
