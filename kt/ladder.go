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

// appendUpdateVersions appends the versions whose search keys an UpdateResponse gives.
// All are greater than previous: a ladder shares its lesser steps with the ladders of the versions
// in between.
func appendUpdateVersions(dst []Version, previous Optional[Version], greatest Version) []Version {
	dst = AppendLadder(dst, greatest)
	for v := successor(previous); v < greatest; v++ {
		dst = append(dst, v)
	}
	slices.Sort(dst)
	return slices.DeleteFunc(slices.Compact(dst), func(v Version) bool {
		return v == 0 || previous.Set && inLadder(v, previous.Value)
	})
}

// successor returns the version that follows a label's greatest.
func successor(greatest Optional[Version]) Version {
	if !greatest.Set {
		return 0
	}
	return greatest.Value + 1
}
