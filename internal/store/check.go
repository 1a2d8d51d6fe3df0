package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
)

// Report describes a store that passed its check.
type Report struct {
	Range  epoch.Range
	Cursor epoch.Cursor
	Head   *epoch.Head  // the last one, or nil; its signature is the caller's to check
	Census epoch.Census // of the range
	// Withheld has the labels of a sealed log that lack values. Only the later logs can tell whether they were erased.
	Withheld []epoch.LabelHash
	// Blanks comes with ErrBlanks, if all else is sound.
	Blanks []Blank

	usage usage
}

// ErrNoStore reports a folder with none of a store's files.
var ErrNoStore = errors.New("the folder holds no replica's store")

// Check verifies a store that no process has open, and changes nothing. Beyond every checksum, it
// recomputes every stored hash from the leaves, every commitment from its value, the digests from
// the records and the log tree from its entries, and compares them with the last head.
func Check(h host.Host, disk host.Disk, workers int) (Report, error) {
	return checkInRuns(h, disk, workers, needsOfScratch(disk).runs(scratchRoom()/2))
}

// checkInRuns opens one run of partitions at a time, so that TMPDIR never has the others' converted files.
func checkInRuns(h host.Host, disk host.Disk, workers int, runs []epoch.Range) (all Report, _ error) {
	for _, run := range runs {
		part := &run
		if len(runs) == 1 { // as when the manifest could not be read
			part = nil
		}
		r, err := checkPart(h, disk, workers, part)
		if err != nil {
			return r, err
		}
		all = r.after(all)
	}
	if len(all.Blanks) > 0 {
		return all, ErrBlanks
	}
	return all, nil
}

// after adds to a report that of the same store's earlier partitions.
func (r Report) after(earlier Report) Report {
	both := epoch.Head{States: []epoch.State{{Census: earlier.Census}, {Census: r.Census}}}
	r.Range, r.Census = earlier.Range.Span(r.Range), both.Census()
	r.Withheld, r.Blanks = slices.Concat(earlier.Withheld, r.Withheld), slices.Concat(earlier.Blanks, r.Blanks)
	r.usage.held, r.usage.files, r.usage.changes = r.Range, earlier.usage.files+r.usage.files, earlier.usage.changes+r.usage.changes
	r.usage.shard = max(r.usage.shard, earlier.usage.shard)
	maps.Copy(r.usage.each, earlier.usage.each)
	return r
}

func checkPart(h host.Host, disk host.Disk, workers int, part *epoch.Range) (Report, error) {
	s, err := openReadOnly(h, disk, workers, part)
	if err != nil {
		return Report{}, err
	}
	found := make([]record.Findings, len(s.partitions))
	r, err := s.report(), s.verifyEach(func(i int, c *content) (err error) {
		found[i], err = c.verifyButForBlanks()
		return err
	})
	if err = errors.Join(err, s.Close()); err != nil {
		return r, err
	}
	for i := range found {
		if r.Blanks = append(r.Blanks, found[i].Blanks...); r.Head != nil && r.Head.Final {
			r.Withheld = append(r.Withheld, found[i].Withheld...)
		}
	}
	return r, nil
}

// listStore returns the finished files of the store in a folder, and its manifest.
func listStore(disk host.Disk) (names []string, m manifest, err error) {
	names, err = ownFiles(disk)
	names = slices.DeleteFunc(names, isUnfinished)
	switch {
	case err != nil:
	case len(names) == 0:
		err = ErrNoStore
	case !slices.Contains(names, manifestFile):
		err = errUnfinished
	default:
		m, err = readManifest(disk)
	}
	return names, m, err
}

// openReadOnly opens a part of the store in a folder, or all if that is nil.
func openReadOnly(h host.Host, disk host.Disk, workers int, part *epoch.Range) (*Store, error) {
	names, m, err := listStore(disk)
	if err != nil {
		return nil, err
	}
	if part = cmp.Or(part, &m.held); !m.held.Covers(*part) {
		return nil, checked.Damaged("the file %q has other partitions", manifestFile)
	}
	return load(h, disk, Config{Bits: m.bits, Range: *part, Workers: workers}, names, false)
}

func (s *Store) verify() error {
	return s.verifyEach(func(_ int, c *content) error { return c.verify() })
}

// verifyEach checks the log tree, and has verify check each partition.
func (s *Store) verifyEach(verify func(int, *content) error) error {
	return host.Each(s.host, 1+len(s.partitions), s.config.Workers, func(i int) error {
		if i == 0 {
			return s.verifyLog(s.config.pace())
		}
		return verify(i-1, s.partitions[i-1])
	})
}

func (s *Store) report() Report {
	held := epoch.Head{States: s.States()}
	return Report{Range: s.config.Range, Cursor: s.Cursor(), Head: s.Head(), Census: held.Census(), usage: s.usage()}
}
