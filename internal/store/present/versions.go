package present

import (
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
	older := v.list(n.older)
	needed := older[:0]
	for i := range older {
		if covers(&kept, older[i].until) {
			needed = append(needed, older[i])
		}
	}
	count := len(needed)
	if covers(&kept, entry) {
		count++
	}
	n.older = v.resize(n.older, count, len(needed))
	if count > len(needed) {
		v.list(n.older)[count-1] = version{n.hash, entry}
	}
	n.hash = hash
}

// covers drops the kept entries before until, and reports whether there were any.
func covers(kept *[]stamp, until stamp) bool {
	had := len(*kept)
	for len(*kept) > 0 && (*kept)[0] < until {
		*kept = (*kept)[1:]
	}
	return len(*kept) < had
}

// resize returns a list of another length that starts with some of the versions of l.
func (v *versions) resize(l versionList, count, carried int) versionList {
	had := int(l & mostVersions)
	if had == count {
		return l
	}
	resized := v.allocate(count)
	if had > 0 {
		copy(v.list(resized), v.list(l)[:carried])
		v.list(l)[0].until, v.free[had] = stamp(v.free[had]), l
	}
	return resized
}

func (v *versions) allocate(count int) versionList {
	switch l := v.free[count]; {
	case count == 0:
		return 0
	case l != 0:
		v.free[count] = versionList(v.list(l)[0].until)
		return l
	}
	l := versionList(len(v.all)<<countBits | count)
	v.all = grow(v.all, count)
	return l
}
