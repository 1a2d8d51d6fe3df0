package kt

import (
	"math"
	"slices"
)

// maxLadder is the length of the longest binary ladder.
const maxLadder = 64

// AppendLadder appends the versions that are looked up, in order, to show that a version is the
// greatest that exists (section 5).
func AppendLadder(dst []Version, greatest Version) []Version {
	var lower, upper uint64
	for ; upper <= uint64(greatest); lower, upper = upper, 2*upper+1 {
		dst = append(dst, Version(upper))
	}
	if upper > math.MaxUint32 {
		return dst
	}
	dst = append(dst, Version(upper))
	for lower+1 < upper {
		middle := (lower + upper) / 2
		dst = append(dst, Version(middle))
		if middle <= uint64(greatest) {
			lower = middle
		} else {
			upper = middle
		}
	}
	return dst
}

// climbLadder counts the versions that something holds, by asking about those on the ladder of the greatest.
func climbLadder(holds func(v uint64) bool) (count uint64) {
	var missing uint64
	for holds(missing) {
		count, missing = missing+1, 2*missing+1
	}
	for count < missing {
		if middle := (count - 1 + missing) / 2; holds(middle) {
			count = middle + 1
		} else {
			missing = middle
		}
	}
	return count
}

// appendMonitoringLadder appends the steps of a ladder that are no greater than its target (section 8.1).
func appendMonitoringLadder(dst []Version, target Version) []Version {
	var buf [maxLadder]Version
	for _, v := range AppendLadder(buf[:0], target) {
		if v <= target {
			dst = append(dst, v)
		}
	}
	return dst
}

func inLadder(v, greatest Version) bool {
	var buf [maxLadder]Version
	return slices.Contains(AppendLadder(buf[:0], greatest), v)
}

// appendInitVersions appends the versions whose search keys an OwnerInitResponse gives.
func appendInitVersions(dst, greatest []Version) []Version {
	dst = append(dst, 0)
	for _, v := range greatest {
		dst = AppendLadder(dst, v)
	}
	slices.Sort(dst)
	return slices.Compact(dst)
}

// AppendNewSteps appends, in ascending order, the versions for which a log should evaluate the VRF
// when a label that has some versions gains more. No version comes up twice in a label's life.
// A log that keeps them all does no curve arithmetic for greatest-version searches, updates or
// monitoring.
func AppendNewSteps(dst []Version, had, adding int) []Version {
	if had == 0 {
		dst = append(dst, 0)
	}
	return appendUpdateVersions(dst, greatestOf(had), Version(had+adding-1))
}

// appendUpdateVersions appends the versions whose search keys an UpdateResponse gives.
// All are greater than previous: a ladder shares its lesser steps with the ladders of the versions
// in between.
func appendUpdateVersions(dst []Version, previous Optional[Version], greatest Version) []Version {
	start := len(dst)
	dst = AppendLadder(dst, greatest)
	for v := successor(previous); v < greatest; v++ {
		dst = append(dst, v)
	}
	slices.Sort(dst[start:])
	added := slices.DeleteFunc(slices.Compact(dst[start:]), func(v Version) bool {
		return v == 0 || previous.Set && inLadder(v, previous.Value)
	})
	return dst[:start+len(added)]
}

// greatestOf returns the greatest version of a label that has count of them.
func greatestOf(count int) Optional[Version] {
	if count == 0 {
		return Optional[Version]{}
	}
	return Some(Version(count - 1))
}

// successor returns the version that follows a label's greatest.
func successor(greatest Optional[Version]) Version {
	if !greatest.Set {
		return 0
	}
	return greatest.Value + 1
}
