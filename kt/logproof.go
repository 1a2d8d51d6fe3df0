package kt

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// InclusionProof is the batched inclusion and consistency proof of section 12.1:
// heads of balanced subtrees, left to right and end to end.
type InclusionProof []byte

// ReadInclusionProof decodes the proof at the start of in, without copying it.
func ReadInclusionProof(in []byte) (proof InclusionProof, rest []byte, err error) {
	var count uint16
	s := cryptobyte.String(in)
	if !s.ReadUint16(&count) || !s.ReadBytes((*[]byte)(&proof), int(count)*hashSize) {
		return nil, nil, ErrMalformed
	}
	return proof, s, nil
}

// ProveLog appends an encoded InclusionProof for the given leaves of a log, to a verifier that
// holds the frontier at size retained (zero for none). The leaves must ascend and lie below size,
// and retained must not exceed it. A proof has room for the paths of a thousand leaves.
func ProveLog(out []byte, r LogReader, retained, size Size, leaves []Position) []byte {
	return proveLog(out, r, retained, 0, size, leaves)
}

// proveLog also lets the verifier compute the root at the audited size, unless that is zero.
func proveLog(out []byte, r LogReader, retained, audited, size Size, leaves []Position) []byte {
	p := logProver{out: append(out, 0, 0), log: r, retained: retained, audited: audited, leaves: leaves}
	for s := range fullSubtrees(size) {
		p.visit(s)
	}
	binary.BigEndian.PutUint16(p.out[len(out):], uint16((len(p.out)-len(out))/hashSize))
	return p.out
}

type logProver struct {
	out      []byte
	log      LogReader
	retained Size
	audited  Size
	leaves   []Position  // those not yet passed
	top      heldSubtree // whose heads are left out
}

func (p *logProver) visit(s subtree) {
	hasLeaf := len(p.leaves) > 0 && Size(p.leaves[0]) < s.end()
	switch {
	case hasLeaf && s.level == 0:
		p.leaves = p.leaves[1:]
	case hasLeaf || s.cutBy(p.retained) || s.cutBy(p.audited):
		p.visit(s.left())
		p.visit(s.right())
	case !s.fullIn(p.retained) && !p.top.has(s):
		head := p.log.Subtree(s.level, s.index)
		p.out = append(p.out, head[:]...)
	}
}

// LogLeaf is the value of one entry in the log tree.
type LogLeaf struct {
	Position Position
	Value    Hash
}

// LogClaim says that a log of some size extends a retained frontier and holds some leaves.
type LogClaim struct {
	Retained LogFrontier
	Size     Size
	Leaves   []LogLeaf // in ascending order
}

// CheckLog returns the frontier of the one log for which proof establishes claim.
// The caller must still compare its root with a signed one.
func CheckLog(proof InclusionProof, claim LogClaim) (LogFrontier, error) {
	return checkLog(proof, claim, nil, nil, nil)
}

// checkLog also fills in the root of the auditor's head, unless that is nil, and the heads of the log at each earlier
// size. Such a size must end at one of the claim's leaves or retained subtrees.
func checkLog(proof InclusionProof, claim LogClaim, audited *AuditorHead, earlier []LogFrontier, cache *hashCache) (LogFrontier, error) {
	retained := claim.Retained
	if claim.Size == 0 || claim.Size < retained.Size || len(retained.Heads) != countFullSubtrees(retained.Size) {
		return LogFrontier{}, badProof("log cannot extend the retained one")
	}
	c := logChecker{elements: proof, retained: retained, leaves: claim.Leaves, earlier: earlier, cache: cache}
	if audited != nil {
		c.audited.Size = audited.Size
	}
	f := LogFrontier{claim.Size, make([]Hash, 0, countFullSubtrees(claim.Size))}
	for s := range fullSubtrees(claim.Size) {
		f.Heads = append(f.Heads, c.visit(s))
	}
	switch {
	case c.err != nil:
		return LogFrontier{}, c.err
	case len(c.leaves) > 0:
		return LogFrontier{}, badProof("leaf beyond the end of the log")
	case len(c.elements) > 0:
		return LogFrontier{}, badProof("log proof has surplus elements")
	case c.audited.Size > claim.Size:
		return LogFrontier{}, badProof("the auditor's head is larger than the log's")
	case slices.ContainsFunc(earlier, func(f LogFrontier) bool { return len(f.Heads) != countFullSubtrees(f.Size) }):
		return LogFrontier{}, badProof("log proof does not cover an earlier size")
	case audited != nil:
		audited.Root = c.audited.Root()
	}
	return f, nil
}

type logChecker struct {
	elements []byte
	retained LogFrontier
	audited  LogFrontier   // collects its heads
	earlier  []LogFrontier // and so does each of these
	leaves   []LogLeaf     // those not yet passed
	cache    *hashCache
	err      error
}

// visit returns the head of s. It takes the log apart exactly as logProver.visit does.
func (c *logChecker) visit(s subtree) (head Hash) {
	hasLeaf := len(c.leaves) > 0 && Size(c.leaves[0].Position) < s.end()
	switch {
	case c.err != nil:
		return head
	case hasLeaf && c.leaves[0].Position < s.start():
		c.err = badProof("log leaves are repeated or out of order")
	case hasLeaf && s.level == 0:
		head, c.leaves = c.leaves[0].Value, c.leaves[1:]
	case hasLeaf || s.cutBy(c.retained.Size) || s.cutBy(c.audited.Size):
		left, right := c.visit(s.left()), c.visit(s.right())
		head = c.cache.logParent(s, &left, &right)
	case s.fullIn(c.retained.Size):
		head = c.retainedHead(s)
	case len(c.elements) < hashSize:
		c.err = badProof("log proof lacks elements")
	default:
		head, c.elements = Hash(c.elements), c.elements[hashSize:]
	}
	// A retained head with a proven leaf below it is recomputed, not used. Only this comparison
	// then ties the new log to the old.
	if c.err == nil && s.fullIn(c.retained.Size) && head != c.retainedHead(s) {
		c.err = badProof("log differs from the retained one")
	}
	c.audited.collect(s, &head)
	for i := range c.earlier {
		c.earlier[i].collect(s, &head)
	}
	return head
}

// collect keeps the head of a subtree if that is one of the frontier's. It must be shown those from left to right.
func (f *LogFrontier) collect(s subtree, head *Hash) {
	if s.fullIn(f.Size) {
		f.Heads = append(f.Heads, *head)
	}
}

func (c *logChecker) retainedHead(s subtree) Hash {
	return c.retained.Heads[bits.OnesCount64(s.index)]
}
