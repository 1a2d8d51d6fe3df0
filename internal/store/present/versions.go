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
	needed := prune(v.list(n.older), &kept)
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

// prune moves the versions that cover a kept entry to the start of their list, and returns them.
func prune(list []version, kept *[]stamp) []version {
	needed := list[:0]
	for i := range list {
		if covers(kept, list[i].until) {
			needed = append(needed, list[i])
		}
	}
	return needed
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

// nearlyFull reports whether the lists are about to outgrow their memory.
func (v *versions) nearlyFull() bool { return cap(v.all)-len(v.all) < cap(v.all)/64 }

// repack moves the lists to new memory, as growing would. It drops those that are unused, and the
// versions that cover no kept entry. A node drops its own only when it changes, and most seldom do.
func (v *versions) repack(nodes []node, kept []stamp) {
	total := 0
	for i := range nodes {
		older := &nodes[i].older
		count := len(prune(v.list(*older), new(kept)))
		*older, total = *older&^mostVersions|versionList(count), total+count
	}
	fresh := versions{all: allocate[version](0, total+max(total/5, len(nodes)/4))}
	for i := range nodes {
		list := v.list(nodes[i].older)
		nodes[i].older = fresh.allocate(len(list))
		copy(fresh.list(nodes[i].older), list)
	}
	*v = fresh
}
