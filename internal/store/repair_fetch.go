package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// stage is where a partition is copied to. It is the same folder, under names that count as unfinished.
type stage struct{ host.Disk }

func staged(name string) string { return name + ".copy" + checked.Unfinished }

func (s stage) Open(name string) (host.File, error)   { return s.Disk.Open(staged(name)) }
func (s stage) Create(name string) (host.File, error) { return s.Disk.Create(staged(name)) }
func (s stage) Rename(from, to string) error          { return s.Disk.Rename(staged(from), staged(to)) }
func (s stage) Remove(name string) error              { return s.Disk.Remove(staged(name)) }

// filesOf lists a partition's files on the stage.
func (s stage) filesOf(p epoch.Partition) (files []string, err error) {
	names, err := s.List()
	for depth := range mostLayers {
		if _, found := slices.BinarySearch(names, staged(layerFile(p, depth))); found {
			files = append(files, layerFile(p, depth))
		}
	}
	return files, err
}

func (s stage) clear(p epoch.Partition) error {
	files, err := s.filesOf(p)
	if err != nil || len(files) == 0 {
		return err
	}
	return remove(s, files...)
}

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

// needMoreRoom is for a merge that has filled the disk and been abandoned. It always fails.
func (r *repair) needMoreRoom(estimate int64) error {
	free, err := r.disk.Free()
	if err != nil {
		return err
	}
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
// if it replaces some, for one base made of them.
func (r *repair) planRoom(ctx context.Context, missing []epoch.Partition, donors []string) (workers int, err error) {
	names, err := ownFiles(r.disk)
	if err != nil {
		return 0, err
	}
	theirs, own := make([]int64, len(missing)), make([]int64, len(missing))
	err = host.Each(r.host, len(missing), r.config.Workers+1, func(i int) (err error) {
		if own[i], err = lengthOf(r.disk, filesOf(missing[i], names)); err == nil {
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
	return int(min(max((free-growth)/max(passing, 1), 1), int64(r.config.Workers+1))), err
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
func (r *repair) lengthAt(ctx context.Context, donor string, p epoch.Partition) (total int64, err error) {
	for depth := range uint8(mostLayers) {
		part, err := CallDonor(ctx, r.donors, layerCall, donor, &layerRequest{p, depth, math.MaxInt64})
		if rpc.Answered(err) && err != nil { // its files are damaged, as the copy will find
			break
		} else if err != nil {
			return 0, err
		}
		if total += part.id.length; part.above == 0 {
			break
		}
	}
	return total, nil
}

// pin has a donor keep its journal until the attempt ends. A salvage refuses, and trims nothing anyway.
func (r *repair) pin(ctx context.Context, donor string) {
	if slices.Contains(r.pinned, donor) {
		return
	}
	r.pinned = append(r.pinned, donor)
	r.host.Go(func() {
		for ctx.Err() == nil {
			_, _ = offerCall.Call(ctx, r.Net, donor, &rpc.None{}, cloneLimit) // the next round tries again
			_ = host.Sleep(ctx, r.host, keepForClone/4)                       // the loop sees ctx end
		}
	})
}

// fetch copies a partition to the stage, verifies it, and puts it in place if it is no step back.
func (r *repair) fetch(ctx context.Context, donor string, p epoch.Partition, workers int) error {
	stage := stage{r.disk}
	names, err := r.downloadLayers(ctx, donor, p)
	for attempt := 1; attempt < cloneAttempts && errors.Is(err, errReplaced); attempt++ {
		if err := stage.clear(p); err != nil {
			return err
		}
		names, err = r.downloadLayers(ctx, donor, p)
	}
	if err == nil {
		w := &walk{repair: r, shelf: shelf{host: r.host, disk: stage, config: r.config}}
		w.config.Range, w.config.Budget = p.Range(), r.config.Budget/int64(workers)
		defer w.closePartitions()
		err = r.adopt(ctx, w, names)
	}
	if !isDiskError(err) && (errors.Is(err, ErrDamaged) || rpc.Answered(err)) { // another donor may do better
		return nil
	}
	return fmt.Errorf("partition %d: %w", p, err)
}

// adopt replaces sound files only with later ones. Damaged ones may have been of any size that the
// store had reached. A copy that is older than that must first be brought to the head.
func (r *repair) adopt(ctx context.Context, w *walk, names []string) error {
	p := w.config.Range.First
	c, err := openContent(w.disk, r.bits, p, names)
	if err != nil {
		return err
	}
	size, least := c.size(), r.sizes[r.index(p)]
	err = c.verify()
	if c.release(); err != nil {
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
	return r.install(w.partitions[0].content.Load(), size)
}

// install moves a partition, which is as of the given size, off the stage. If it replaces files, it does
// so as a single base. That takes one rename, after which the deltas above it are litter.
func (r *repair) install(c *content, size kt.Size) error {
	stage, p := stage{r.disk}, c.partition
	names, err := ownFiles(r.disk)
	if err != nil {
		return err
	}
	old := filesOf(p, names)
	if size > c.size() || len(old) > 0 && len(c.layers) > 1 {
		if err := c.draft(size, 0).write(stage); err != nil {
			return err
		}
	}
	files, err := stage.filesOf(p)
	for _, name := range files {
		if old = slices.DeleteFunc(old, func(other string) bool { return other == name }); err == nil {
			err = r.disk.Rename(staged(name), name)
		}
		if err == nil {
			err = r.disk.Sync()
		}
	}
	if err == nil {
		err = remove(r.disk, old...)
	}
	r.change(func() { r.sound[p] = err == nil })
	return err
}

// downloadLayers copies layers from the base up, until it has one that was the donor's top one.
func (r *repair) downloadLayers(ctx context.Context, donor string, p epoch.Partition) (names []string, err error) {
	var below layerID
	for depth := range uint8(mostLayers) {
		q := layerRequest{partition: p, depth: depth}
		first, err := CallDonor(ctx, r.donors, layerCall, donor, &q)
		switch {
		case err != nil:
			return nil, err
		case first.below != below:
			return nil, errReplaced
		case first.id.length == 0:
			return nil, nil // the partition has no files yet
		}
		name := layerFile(p, int(depth))
		if err := r.download(ctx, donor, name, q, first); err != nil {
			return nil, err
		}
		names, below = append(names, name), first.id
		if first.above == 0 {
			return names, nil
		}
	}
	return nil, fmt.Errorf("%s has more than %d files for partition %d", donor, mostLayers, p)
}

func (r *repair) download(ctx context.Context, donor, name string, q layerRequest, first *layerPart) error {
	return checked.Replace(stage{r.disk}, name, func(w *checked.Writer) error {
		for w.Add(first.data); w.Offset() < first.id.length && w.Err() == nil; {
			q.offset = w.Offset()
			part, err := CallDonor(ctx, r.donors, layerCall, donor, &q)
			if err != nil {
				return err
			} else if part.id != first.id || len(part.data) == 0 {
				return errReplaced
			}
			w.Add(part.data)
		}
		return nil
	})
}
