package kt

import (
	"cmp"
	"slices"
)

// keyring holds what a user knows about some versions of one label, in ascending order of version.
type keyring []knownVersion

type knownVersion struct {
	version   Version
	leaf      Leaf
	committed bool // the leaf has its commitment, and not only its key
	// unbound says that the commitment was only sent, and that no proof has covered it. Anything on the way could have changed it.
	unbound bool
}

func (k keyring) find(v Version) (int, bool) {
	return slices.BinarySearchFunc(k, v, func(known knownVersion, v Version) int { return cmp.Compare(known.version, v) })
}

// proven reports whether the version has a commitment that is not unbound.
func (k knownVersion) proven() bool { return k.committed && !k.unbound }

// add records a version. It reports false if that contradicts what was known. An unbound commitment contradicts nothing,
// and gives way to any later one.
func (k *keyring) add(known knownVersion) bool {
	i, ok := k.find(known.version)
	if !ok {
		*k = slices.Insert(*k, i, known)
		return true
	}
	old := &(*k)[i]
	if old.leaf.Key != known.leaf.Key || old.proven() && known.proven() && old.leaf != known.leaf {
		return false
	}
	if known.committed && !old.proven() {
		*old = known
	}
	return true
}

// commit records the commitment of a version whose key is known.
func (k keyring) commit(v Version, commitment Hash) {
	if i, ok := k.find(v); ok {
		k[i].leaf.Commitment, k[i].committed, k[i].unbound = commitment, true, false
	}
}

// forgetAfter drops the commitments of the versions after the greatest one. A page may send those without proving them,
// and any later page that needs one sends it again.
func (k keyring) forgetAfter(greatest Optional[Version]) {
	for i := range k {
		if uint64(k[i].version) >= countThrough(greatest) {
			k[i].leaf.Commitment, k[i].committed = Hash{}, false
		}
	}
}

// only returns a copy that has none but the given versions. It sorts them.
func (k keyring) only(versions []Version) keyring {
	slices.Sort(versions)
	return slices.DeleteFunc(slices.Clone(k), func(known knownVersion) bool {
		_, wanted := slices.BinarySearch(versions, known.version)
		return !wanted
	})
}

func appendKeyring(out []byte, k keyring) []byte {
	return appendVector[uint32](out, k, func(out []byte, known knownVersion) []byte {
		out = appendHash(appendNumber(out, known.version), Hash(known.leaf.Key))
		if !known.committed {
			return append(out, 0)
		}
		return appendHash(append(out, 1), known.leaf.Commitment)
	})
}

func readKeyring(r *reader) keyring {
	k := readVector[uint32](r, nil, func(r *reader) knownVersion {
		known := knownVersion{version: readNumber[Version](r), leaf: Leaf{Key: SearchKey(readHash(r))}}
		known.committed = r.flag()
		if known.committed {
			known.leaf.Commitment = readHash(r)
		}
		return known
	})
	for i := 1; i < len(k); i++ {
		r.require(k[i-1].version < k[i].version)
	}
	return k
}
