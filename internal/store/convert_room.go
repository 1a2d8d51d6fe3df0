package store

import (
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/legacy"
)

// partitionOverhead is how much more disk a small partition may take in the new form, which has more files.
const partitionOverhead = 32 << 10

// roomToConvert returns the most disk that a partition's new files take, given the length of its old ones.
func roomToConvert(length int64) int64 { return length*5/4 + 1 }

// unconvertedLengths returns, by partition, the length of the files that have yet to be converted.
func unconvertedLengths(disk host.Disk, bits epoch.Bits, names []string) (lengths map[epoch.Partition]int64, err error) {
	lengths = map[epoch.Partition]int64{}
	for p := epoch.Partition(0); p < bits.All().End && err == nil; p++ {
		if isUnconverted(p, names) {
			lengths[p], err = lengthOf(disk, legacy.Files(p, names))
		}
	}
	return lengths, err
}

// conversionNeeds is the disk that converting a folder takes.
type conversionNeeds struct {
	lengths map[epoch.Partition]int64 // see unconvertedLengths
	growth  int64                     // for good
	passing int64                     // for each partition that is under way
	replay  int64                     // for the journal's writes, once every partition is converted
}

// needsToConvert also counts, while the manifest is an earlier release's, the files that the journal's writes will go into.
// The journal stays until those are saved, and any of its writes may be beyond its partition's files.
func needsToConvert(disk host.Disk, m manifest, earlier bool, names []string) (n conversionNeeds, err error) {
	if n.lengths, err = unconvertedLengths(disk, m.bits, names); err != nil {
		return n, err
	}
	for _, length := range n.lengths {
		n.growth, n.passing = n.growth+partitionOverhead, max(n.passing, roomToConvert(length))
	}
	if !earlier {
		return n, nil
	}
	journaled, err := lengthOf(disk, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !journal.IsSegment(name) }))
	for p := m.held.First; p < m.held.End; p++ {
		if len(PartitionFiles(p, names)) == 0 {
			n.growth += partitionOverhead
		}
	}
	n.replay = roomToConvert(journaled)
	return n, err
}

func (n conversionNeeds) check(free int64) error {
	if needed := n.growth + max(n.passing, n.replay); free < needed {
		return fmt.Errorf("converting the files of an earlier release needs %d MiB of free disk, and there are %d: make room, and start the node again", needed>>20+1, free>>20)
	}
	return nil
}

// CheckRoomToConvert refuses a folder that an earlier release left, if its conversion would not fit. It changes nothing.
func CheckRoomToConvert(disk host.Disk) error {
	m, earlier, _ := readAnyManifest(disk) // Open reports any failure
	if !earlier {
		return nil
	}
	names, err := ownFiles(disk)
	if err != nil {
		return err
	}
	finished := slices.DeleteFunc(slices.Clone(names), isUnfinished)
	litter := append(conversionLitter(finished, earlier), slices.DeleteFunc(names, func(name string) bool { return !isUnfinished(name) })...)
	freed, err := lengthOf(disk, litter)
	if err != nil {
		return err
	}
	needs, err := needsToConvert(disk, m, earlier, slices.DeleteFunc(finished, func(name string) bool { return slices.Contains(litter, name) }))
	if err != nil {
		return err
	}
	free, err := disk.Free()
	if err != nil {
		return err
	}
	return needs.check(free + freed)
}

// scratchNeeds is the room under TMPDIR that each partition of a folder takes, if it is opened without a change.
type scratchNeeds struct {
	held  epoch.Range
	bytes map[epoch.Partition]int64
}

// needsOfScratch leaves any failure for the opening of the folder to report.
func needsOfScratch(disk host.Disk) scratchNeeds {
	names, _ := ownFiles(disk)
	m, err := readManifest(disk)
	if err != nil {
		return scratchNeeds{}
	}
	bytes, _ := unconvertedLengths(disk, m.bits, names)
	for p, length := range bytes {
		bytes[p] = roomToConvert(length) + partitionOverhead
	}
	return scratchNeeds{m.held, bytes}
}

// runs cuts the partitions into runs that each fit some room, or else have only one to convert. There is at least one run.
func (n scratchNeeds) runs(room int64) []epoch.Range {
	runs, taken := []epoch.Range{n.held}, int64(0)
	for p := n.held.First; p < n.held.End; p++ {
		if taken > 0 && n.bytes[p] > 0 && taken+n.bytes[p] > room {
			runs[len(runs)-1].End = p
			runs, taken = append(runs, epoch.Range{First: p, End: n.held.End}), 0
		}
		taken += n.bytes[p]
	}
	return runs
}

// check refuses to open all the partitions at once in less room than they need.
func (n scratchNeeds) check(room int64) error {
	var needed int64
	for p := n.held.First; p < n.held.End; p++ {
		needed += n.bytes[p]
	}
	if needed > room {
		return fmt.Errorf("reading the files of an earlier release needs %d MiB under TMPDIR, and there are %d: set TMPDIR to a folder on a larger volume", needed>>20+1, room>>20)
	}
	return nil
}

func scratchRoom() int64 {
	free, _ := host.NewScratch().Free() // a folder that is not there has no room
	return free
}
