package kt

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"

	"keyferry.example/keyferry/kt/internal/nodehash"
)

const hashSize = len(Hash{})

// Value returns the value of the entry's leaf in the log tree.
func (e LogEntry) Value() Hash {
	var buf [8 + hashSize]byte
	binary.BigEndian.PutUint64(buf[:], uint64(e.Timestamp))
	copy(buf[8:], e.PrefixRoot[:])
	return sha256.Sum256(buf[:])
}

// LogParent returns the head of the balanced subtree whose halves, of 2^childLevel entries each,
// have the given heads.
func LogParent(childLevel int, left, right *Hash) Hash {
	return hashLogNodes(left, childLevel == 0, right, childLevel == 0)
}

func hashLogNodes(left *Hash, leftIsLeaf bool, right *Hash, rightIsLeaf bool) Hash {
	return nodehash.Log(logNodeTag(leftIsLeaf), (*[hashSize]byte)(left), logNodeTag(rightIsLeaf), (*[hashSize]byte)(right))
}

func logNodeTag(isLeaf bool) byte {
	if isLeaf {
		return 0
	}
	return 1
}

// subtree is the balanced subtree over the 2^level entries that start at index<<level.
type subtree struct {
	level int
	index uint64
}

func (s subtree) start() Position { return Position(s.index << s.level) }
func (s subtree) end() Size       { return Size((s.index + 1) << s.level) }
func (s subtree) left() subtree   { return subtree{s.level - 1, 2 * s.index} }
func (s subtree) right() subtree  { return subtree{s.level - 1, 2*s.index + 1} }

// cutBy reports whether a log of the given size ends strictly inside s.
func (s subtree) cutBy(size Size) bool { return Size(s.start()) < size && size < s.end() }

// fullIn reports whether s is one of the full subtrees of a log of the given size.
func (s subtree) fullIn(size Size) bool {
	return s.index%2 == 0 && uint64(size)>>s.level == s.index+1
}

// fullSubtrees yields the largest balanced subtrees of a log, left to right: one for each bit of its size.
func fullSubtrees(size Size) iter.Seq[subtree] {
	return func(yield func(subtree) bool) {
		for rest := uint64(size); rest != 0; {
			level := bits.Len64(rest) - 1
			rest -= 1 << level
			if !yield(subtree{level, uint64(size)>>level - 1}) {
				return
			}
		}
	}
}

func countFullSubtrees(size Size) int { return bits.OnesCount64(uint64(size)) }

// LogFrontier is all of a log tree that is needed to extend it. The zero value is the empty log.
type LogFrontier struct {
	Size Size
	// Heads holds the head of each full subtree, left to right.
	Heads []Hash
}

// ReadLogFrontier returns the frontier that a log had at the given size.
func ReadLogFrontier(r LogReader, size Size) LogFrontier {
	f := LogFrontier{size, make([]Hash, 0, countFullSubtrees(size))}
	for s := range fullSubtrees(size) {
		f.Heads = append(f.Heads, r.Subtree(s.level, s.index))
	}
	return f
}

// LogRoot returns the root that a log had at the given size.
func LogRoot(r LogReader, size Size) Hash { return ReadLogFrontier(r, size).Root() }

// Append adds an entry. Copies of f keep their value.
func (f *LogFrontier) Append(entry LogEntry) {
	head, kept := entry.Value(), len(f.Heads)
	for level := 0; f.Size>>level&1 == 1; level++ {
		kept--
		head = LogParent(level, &f.Heads[kept], &head)
	}
	f.Size, f.Heads = f.Size+1, append(append(make([]Hash, 0, kept+1), f.Heads[:kept]...), head)
}

// Root returns the root of the log tree, or zeros for the empty log.
func (f LogFrontier) Root() Hash {
	if len(f.Heads) == 0 {
		return Hash{}
	}
	root, isLeaf := f.Heads[len(f.Heads)-1], f.Size%2 == 1
	for i := len(f.Heads) - 2; i >= 0; i-- {
		root, isLeaf = hashLogNodes(&f.Heads[i], false, &root, isLeaf), false
	}
	return root
}
