package present

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// version is a value that a node had until some entry, since the one at which its previous version ended.
type version struct {
	hash  kt.Hash
	until stamp
}

// versionList locates a node's versions, oldest first. Its low bits count them.
type versionList uint32

const (
	countBits = 6
	// mostVersions is more than the entries that are ever kept: a frontier of 32, and a few.
	mostVersions = 1<<countBits - 1
)

// versions holds the lists of one shard.
type versions struct {
	all []version
	// free has a chain of unused lists for each length, linked through their first versions.
	free [mostVersions + 1]versionList
}

func (v *versions) list(l versionList) []version {
	return v.all[l>>countBits:][:l&mostVersions]
}

// supersede gives a node a new value from an entry on. Of its earlier values it keeps those that
// it had at a kept entry.
func (v *versions) supersede(n *node, hash kt.Hash, entry stamp, kept []stamp) {
	var room [mostVersions + 1]version
	candidates := append(append(room[:0], v.list(n.older)...), version{n.hash, entry})
	needed := candidates[:0]
	for _, candidate := range candidates {
		covered, _ := slices.BinarySearch(kept, candidate.until)
		if covered > 0 {
			needed = append(needed, candidate)
		}
		kept = kept[covered:]
	}
	n.hash, n.older = hash, v.resize(n.older, len(needed))
	copy(v.list(n.older), needed)
}

func (v *versions) resize(l versionList, count int) versionList {
	had := int(l & mostVersions)
	if had == count {
		return l
	}
	if had > 0 {
		v.list(l)[0].until, v.free[had] = stamp(v.free[had]), l
	}
	switch l = v.free[count]; {
	case count == 0:
	case l != 0:
		v.free[count] = versionList(v.list(l)[0].until)
	default:
		l = versionList(len(v.all)<<countBits | count)
		v.all = grow(v.all, count)
	}
	return l
}
