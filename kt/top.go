package kt

import "encoding/binary"

// MaxTopDepth and MaxTopSpan bound a TopShape, to 128 and 4 MiB of hashes. At an entry a second,
// the span covers a head that is a day and a half old.
const (
	MaxTopDepth = 22
	MaxTopSpan  = 17
)

// Top is the hashes that all searches share for one frontier entry: the upper levels of its prefix
// tree, and the end of the full subtree of the log whose last leaf it is. It never changes, and is
// named by that subtree's head, which covers all of it. So one server's top serves for any other's responses.
type Top struct {
	name   TopName
	shape  TopShape
	prefix []Hash   // the root is node 1, and the children of node i are 2i and 2i+1
	log    [][]Hash // by level, the last heads of the full subtree
}

// TopName is the start of a full subtree's head.
type TopName [8]byte

func nameOf(head Hash) TopName { return TopName(head[:]) }

func readTopName(r *reader) (name TopName) {
	r.fill(name[:])
	return name
}

// TopShape says how much a top holds.
type TopShape struct {
	// Depth is the levels of the prefix tree below its root. No search ends above the lowest.
	Depth uint8
	// Span is the level of the subtree, ending at the entry, of which every head is held.
	// Above that level only the left siblings on the way up from the entry are.
	Span uint8
	held bool
}

// Name returns the name that the top's hashes add up to.
func (t *Top) Name() TopName { return t.name }

// Shape returns how much the top holds, which may be less than was asked for.
func (t *Top) Shape() TopShape { return t.shape }

// TopRequest asks for a top of the latest frontier, of at most some shape. It is an extension.
type TopRequest struct {
	Name TopName
	TopShape
	// Branch, unless it is zero, asks only for the nodes at exactly Depth under one node of the prefix tree.
	// The root is node 1, and the children of node i are 2i and 2i+1.
	Branch uint32
}

const topRequestSize = len(TopName{}) + 2

// Encode returns the request's bytes.
func (q TopRequest) Encode() []byte {
	if q.Branch == 0 {
		return q.append(nil)
	}
	return appendNumber(q.append(nil), q.Branch)
}

func (q TopRequest) append(out []byte) []byte {
	return append(append(out, q.Name[:]...), q.Depth, q.Span)
}

// ParseTopRequest is the inverse of Encode.
func ParseTopRequest(in []byte) (TopRequest, error) {
	r := reader{rest: in}
	q := TopRequest{Name: readTopName(&r), TopShape: readTopShape(&r)}
	if len(r.rest) > 0 {
		q.Branch = readNumber[uint32](&r)
		levels := branchLevels(int(q.Branch), q.Depth)
		r.require(q.Branch > 0 && levels >= 0 && levels <= BranchLevels)
	}
	return q, r.end()
}

func readTopShape(r *reader) TopShape {
	shape := TopShape{Depth: readNumber[uint8](r), Span: readNumber[uint8](r)}
	r.require(shape.Depth <= MaxTopDepth && shape.Span <= MaxTopSpan)
	return shape
}

// HeldTops tells a prover which tops the receiver has: a count, and then each one's name and shape as in
// a TopRequest. It is empty if the receiver keeps none, and so has no use for their names.
// Any bytes are safe to pass, since a false claim spoils only the claimant's response.
type HeldTops []byte

// ListTops returns the list of up to 255 tops.
func ListTops(tops []*Top) HeldTops {
	list := append(make([]byte, 0, 1+len(tops)*topRequestSize), byte(len(tops)))
	for _, t := range tops {
		list = TopRequest{Name: t.name, TopShape: t.shape}.append(list)
	}
	return list
}

func (h HeldTops) find(name TopName) TopShape {
	for h = h[1:]; len(h) >= topRequestSize; h = h[topRequestSize:] {
		if TopName(h) == name {
			return TopShape{h[len(name)], h[len(name)+1], true}
		}
	}
	return TopShape{}
}

// heldSubtree is a full subtree of a log, and the shape of its top.
type heldSubtree struct {
	full subtree
	TopShape
}

// has reports whether the top gives the head of s, which is in the full subtree.
func (h heldSubtree) has(s subtree) bool {
	after := uint64(h.full.end()) - uint64(s.start())
	return h.held && (after <= 1<<h.Span || after <= 2<<s.level)
}

func (t *Top) subtree(full, s subtree) Hash {
	heads := t.log[s.level]
	return heads[len(heads)-int(uint64(full.end())>>s.level-s.index)]
}

// descend fills in the first siblings of a path, and returns how many.
func (t *Top) descend(key *SearchKey, siblings []Hash) int {
	siblings = siblings[:min(len(siblings), int(t.shape.Depth))]
	node := lowestNode(key) >> (MaxTopDepth - len(siblings))
	for depth := len(siblings) - 1; depth >= 0; depth-- {
		siblings[depth], node = t.prefix[node^1], node>>1
	}
	return len(siblings)
}

// lowestNode returns the number of a key's node at MaxTopDepth.
func lowestNode(key *SearchKey) uint32 {
	return 1<<MaxTopDepth | binary.BigEndian.Uint32(key[:])>>(32-MaxTopDepth)
}

// touch brings a key's lower siblings into the processor's cache. Their loads overlap when all of a response's paths
// are touched in a row, as they do not when each path is used in turn. The caller keeps the sum, so that the loads are compiled.
func (t *Top) touch(key *SearchKey) (sum byte) {
	const cachedNodes = 1 << 7 // every lookup keeps these warm
	for node := lowestNode(key) >> (MaxTopDepth - t.shape.Depth); node >= cachedNodes; node >>= 1 {
		sum += t.prefix[node^1][0]
	}
	return sum
}

// ParseTop decodes a response of Prover.Top. The caller must compare its name with the one it asked for.
func ParseTop(response []byte) (*Top, error) {
	r := reader{rest: response}
	t := &Top{shape: readTopShape(&r)}
	level, timestamp := int(readNumber[uint8](&r)), readNumber[Timestamp](&r)
	depth, span := int(t.shape.Depth), int(t.shape.Span)
	r.require(span <= level && level < 64 && len(r.rest) == (1<<depth+1<<span-1+level-span)*hashSize)
	if r.failed {
		return nil, ErrMalformed
	}
	t.prefix = readHashes(&r, make([]Hash, 1<<depth, 2<<depth), 1<<depth)
	joinPrefix(t.prefix, 1, depth)
	heads := append(readHashes(&r, make([]Hash, 0, 1<<span), 1<<span-1), LogEntry{timestamp, t.prefix[1]}.Value())
	for l := range level {
		if l >= span {
			heads = []Hash{readHash(&r), heads[0]}
		}
		t.log, heads = append(t.log, heads), joinLog(l, heads)
	}
	t.log, t.name, t.shape.held = append(t.log, heads), nameOf(heads[0]), true
	return t, nil
}

func readHashes(r *reader, hashes []Hash, n int) []Hash {
	for range n {
		hashes = append(hashes, readHash(r))
	}
	return hashes
}

// joinPrefix computes a node of a prefix tree, and those under it, from the ones that are some levels lower.
func joinPrefix(nodes []Hash, root, levels int) {
	var batch PrefixBatch
	for level := levels - 1; level >= 0; level-- {
		for i := (root+1)<<level - 1; i >= root<<level; i-- {
			batch.Parent(1, &nodes[i], &nodes[2*i], &nodes[2*i+1])
			if i%64 == 0 || i == root<<level {
				batch.Run()
			}
		}
	}
}

func joinLog(level int, heads []Hash) []Hash {
	parents := make([]Hash, len(heads)/2)
	for i := range parents {
		parents[i] = LogParent(level, &heads[2*i], &heads[2*i+1])
	}
	return parents
}
