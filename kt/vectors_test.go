package kt

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt/internal/vectors"
)

// The vectors, ours and any outside ones, for the trees, the ladders and the cryptography.

type hex = vectors.Hex

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if g, w := reflect.ValueOf(got), reflect.ValueOf(want); g.Kind() == reflect.Slice && g.Len()+w.Len() == 0 {
		return
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %x\nwant %x", what, any(got), any(want))
	}
}

func noError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func each[A, B any](in []A, f func(A) B) (out []B) {
	for _, a := range in {
		out = append(out, f(a))
	}
	return out
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func hashes(in []hex) []Hash { return each(in, func(h hex) Hash { return Hash(h) }) }

func optional[T any](p *T) Optional[T] {
	if p == nil {
		return Optional[T]{}
	}
	return Some(*p)
}

func optionalIf[T any](v T, ok bool) (o Optional[T]) {
	if ok {
		o = Some(v)
	}
	return o
}

// oneEntry is a transcript of a log whose entries all hold the same versions.
type oneEntry struct {
	transcript
	greatest Version
	asked    []Version
}

func (e *oneEntry) endProof() {}

func (e *oneEntry) lookup(_ Position, v Version) bool {
	e.asked = append(e.asked, v)
	return v <= e.greatest
}

type ladderInput struct {
	Kind             string
	Target, Greatest Version
	Left             []Version `json:"left_inclusion"`
	Right            []Version `json:"right_non_inclusion"`
	Ladder           []Version
}

func (in ladderInput) search() (asked []Version, result verdict) {
	entry := &oneEntry{greatest: in.Greatest}
	w := walk{proof: entry}
	for i, v := range AppendLadder(nil, in.Target) {
		if seen := w.sighting(i, v); slices.Contains(in.Left, v) {
			seen.includedBy = 1
		} else if slices.Contains(in.Right, v) {
			seen.missingAt = 2
		}
	}
	result = w.searchLadder(1, in.Target)
	return entry.asked, result
}

func TestVectorsLadders(t *testing.T) {
	vectors.Run(t, "binary-ladder", func(t *testing.T, in ladderInput, want struct{ Versions []Version }) {
		if slices.ContainsFunc(in.Right, func(v Version) bool { return v <= in.Greatest }) {
			t.Skip("no log has a version that an entry to its right lacks")
		}
		search, _ := in.search()
		got := map[string][]Version{
			"base": AppendLadder(nil, in.Greatest), "monitoring": appendMonitoringLadder(nil, in.Target), "search": search,
		}
		same(t, "ladder", got[in.Kind], want.Versions)
	})
	vectors.Run(t, "ladder-interpretation", func(t *testing.T, in ladderInput, want struct{ Verdict verdict }) {
		asked, result := in.search()
		same(t, "ladder", asked, in.Ladder)
		same(t, "verdict", result, want.Verdict)
	})
}

func TestVectorsImplicitTree(t *testing.T) {
	type expect struct {
		Root     Position
		Frontier []Position
		Nodes    []struct {
			Index       Position
			Left, Right *Position
		}
	}
	vectors.Run(t, "ibst", func(t *testing.T, in struct{ Size Size }, want expect) {
		same(t, "root", in.Size.root(), want.Root)
		same(t, "frontier", Frontier(in.Size), want.Frontier)
		for _, n := range want.Nodes {
			same(t, "left", optionalIf(n.Index.left()), optional(n.Left))
			same(t, "right", optionalIf(in.Size.right(n.Index)), optional(n.Right))
			same(t, "on frontier", in.Size.onFrontier(n.Index), slices.Contains(want.Frontier, n.Index))
		}
	})
}

// sliceLog is a log tree that computes every head from its entries.
type sliceLog []LogEntry

func (l sliceLog) Entry(p Position) LogEntry { return l[p] }

func (l sliceLog) Subtree(level int, index uint64) Hash {
	if level == 0 {
		return l[index].Value()
	}
	left, right := l.Subtree(level-1, 2*index), l.Subtree(level-1, 2*index+1)
	return LogParent(level-1, &left, &right)
}

func timedLog(timestamps []Timestamp) sliceLog {
	return each(timestamps, func(t Timestamp) LogEntry { return LogEntry{Timestamp: t} })
}

func TestVectorsDistinguished(t *testing.T) {
	type input struct {
		Size       Size
		Window     int64
		Timestamps []Timestamp
	}
	type expect struct {
		Rightmost *Position
		Previous  *Position `json:"previous_rightmost"`
	}
	vectors.Run(t, "distinguished", func(t *testing.T, in input, want expect) {
		log, window := timedLog(in.Timestamps), milliseconds(in.Window)
		var rightmost, previous Optional[Position]
		for p := range Position(in.Size) {
			if previous = rightmost; Distinguished(log, in.Size, window, p) {
				rightmost = Some(p)
			}
		}
		same(t, "rightmost", rightmost, optional(want.Rightmost))
		same(t, "rightmost before the last entry", previous, optional(want.Previous))
		if line := newTimeline(&logClock{Log: log}, in.Size, window); in.Size > 0 {
			same(t, "rightmost by the frontier", line.rightmostDistinguished(), rightmost)
		}
	})
}

type vectorEntry struct {
	Timestamp Timestamp
	Root      hex `json:"prefix_tree"`
}

func (e vectorEntry) entry() LogEntry { return LogEntry{e.Timestamp, Hash(e.Root)} }

type logExpect struct {
	Root     hex
	Subtrees []hex `json:"full_subtrees"`
	Values   []hex `json:"leaf_values"`
	Proofs   []struct{ Proof hex }
}

func TestVectorsLogAppend(t *testing.T) {
	type input struct {
		Size    Size
		Entries []vectorEntry
		Leaves  []hex
	}
	vectors.Run(t, "log-append", func(t *testing.T, in input, want logExpect) {
		before := LogClaim{Size: in.Size - 1}
		for p, value := range in.Leaves[:before.Size] {
			before.Leaves = append(before.Leaves, LogLeaf{Position(p), Hash(value)})
		}
		f, err := CheckLog(nil, before)
		same(t, "empty", err != nil, before.Size == 0)
		f.Append(in.Entries[len(in.Entries)-1].entry())
		same(t, "full subtrees", f.Heads, hashes(want.Subtrees))
		same(t, "root", f.Root(), Hash(want.Root))
	})
}

// nodeRecorder notes the flat index of each subtree that it is asked for.
type nodeRecorder struct {
	LogReader
	indices []uint64
}

func (r *nodeRecorder) Subtree(level int, index uint64) Hash {
	r.indices = append(r.indices, (2*index+1)<<level-1)
	return Hash{}
}

func TestVectorsLogMath(t *testing.T) {
	type input struct {
		Kind     string
		Size     Size
		Retained Size `json:"retained_size"`
		Leaves   []Position
	}
	vectors.Run(t, "log-math", func(t *testing.T, in input, want struct{ Indices []uint64 }) {
		var log nodeRecorder
		if in.Kind == "full-subtrees" {
			ReadLogFrontier(&log, in.Size)
		} else {
			ProveLog(nil, &log, in.Retained, in.Size, in.Leaves)
		}
		same(t, "nodes", log.indices, want.Indices)
	})
}

func TestVectorsLogTree(t *testing.T) {
	type input struct {
		Entries  []vectorEntry
		Requests []struct {
			Leaves   []Position `json:"proven_leaves"`
			Retained Size       `json:"retained_size"`
		}
	}
	vectors.Run(t, "log-tree", func(t *testing.T, in input, want logExpect) {
		log, size := sliceLog(each(in.Entries, vectorEntry.entry)), Size(len(in.Entries))
		same(t, "leaves", each(log, LogEntry.Value), hashes(want.Values))
		same(t, "root", LogRoot(log, size), Hash(want.Root))
		for i, q := range in.Requests {
			same(t, "proof", ProveLog(nil, log, q.Retained, size, q.Leaves), want.Proofs[i].Proof)
			proof, _, err := ReadInclusionProof(want.Proofs[i].Proof)
			noError(t, err)
			leaves := each(q.Leaves, func(p Position) LogLeaf { return LogLeaf{p, log[p].Value()} })
			f, err := CheckLog(proof, LogClaim{ReadLogFrontier(log, q.Retained), size, leaves})
			noError(t, err)
			same(t, "full subtrees", f.Heads, hashes(want.Subtrees))
		}
	})
}

type vectorLeaf struct {
	Version    Version
	Key        hex `json:"vrf_output"`
	Commitment hex
}

func (l vectorLeaf) leaf() (leaf Leaf) {
	copy(leaf.Key[:], l.Key)
	copy(leaf.Commitment[:], l.Commitment)
	return leaf
}

type vectorPrefixProof struct {
	Results []struct {
		Type  byte `json:"result_type"`
		Depth byte
		Leaf  vectorLeaf
	}
	Elements []hex
}

// encode uses the 32-bit counts of -06, which the vectors predate.
func (p vectorPrefixProof) encode() []byte {
	out := appendCount[uint32](nil, len(p.Results))
	for _, r := range p.Results {
		out = slices.Concat(out, []byte{r.Type}, r.Leaf.Key, r.Leaf.Commitment, []byte{r.Depth})
	}
	return appendVector[uint32](out, hashes(p.Elements), appendHash)
}

// widen re-encodes a PrefixProof that has 8- and 16-bit counts.
func widen(old []byte) []byte {
	end := 1
	for range old[0] {
		end += resultSize(old[end])
	}
	return slices.Concat([]byte{0, 0, 0}, old[:end], []byte{0, 0}, old[end:])
}

// searchLeaves is the prefix tree by its definition. It returns the value of the subtree over some
// leaves, and completes the path if there is one.
func searchLeaves(leaves []Leaf, depth int, key *SearchKey, path *Path) Hash {
	switch len(leaves) {
	case 0:
		return Hash{}
	case 1:
		path.Leaf, path.HasLeaf = leaves[0], true
		return leaves[0].Value()
	}
	var halves [2][]Leaf
	for _, leaf := range leaves {
		halves[leaf.Key.Bit(depth)] = append(halves[leaf.Key.Bit(depth)], leaf)
	}
	var children [2]Hash
	side := key.Bit(depth)
	children[1-side] = searchLeaves(halves[1-side], depth+1, key, new(Path))
	path.Siblings = append(path.Siblings, children[1-side])
	children[side] = searchLeaves(halves[side], depth+1, key, path)
	return PrefixParent(&children[0], &children[1])
}

func TestVectorsPrefixTree(t *testing.T) {
	type input struct {
		Entries  []vectorLeaf
		Searches []hex
	}
	type expect struct {
		vectorPrefixProof
		Root, Proof hex
		Encoded     hex // ours give the proof only so, as -06 encodes it
	}
	vectors.Run(t, "prefix-tree", func(t *testing.T, in input, want expect) {
		var (
			searches []KeyPath
			lookups  []PrefixLookup
		)
		for _, key := range in.Searches {
			s := KeyPath{SearchKey(key), new(Path)}
			same(t, "root", searchLeaves(each(in.Entries, vectorLeaf.leaf), 0, &s.Key, s.Path), Hash(want.Root))
			searches = append(searches, s)
			lookups = append(lookups, PrefixLookup{Leaf{s.Key, s.Path.Leaf.Commitment}, s.Path.Includes(&s.Key)})
		}
		if want.Encoded == nil {
			want.Encoded = want.encode()
			same(t, "re-encoding", widen(want.Proof), want.Encoded)
		}
		same(t, "proof", ProvePrefix(nil, searches), want.Encoded)
		noError(t, CheckPrefix(want.Encoded, lookups, Hash(want.Root)))
	})
}

// vectorConfig is a Configuration as the vectors give it.
type vectorConfig struct {
	Mode         int
	SignatureKey hex      `json:"signature_public_key"`
	VRFKey       hex      `json:"vrf_public_key"`
	MaxAhead     int64    `json:"max_ahead"`
	MaxBehind    int64    `json:"max_behind"`
	Window       int64    `json:"reasonable_monitoring_window"`
	ShortWindow  int64    `json:"monitoring_window"`
	Lifetime     uint64   `json:"maximum_lifetime"`
	AuditorKey   hex      `json:"auditor_public_key"`
	AuditorLag   int64    `json:"max_auditor_lag"`
	AuditorStart Position `json:"auditor_start_pos"`
}

func (c vectorConfig) config(t *testing.T) *Configuration {
	if c.Mode != contactMonitoringMode && c.Mode != auditingMode || c.Lifetime != 0 {
		t.Skip("we support contact monitoring and auditing, without a maximum lifetime")
	}
	var auditor *Auditing
	if c.Mode == auditingMode {
		auditor = &Auditing{milliseconds(c.AuditorLag), c.AuditorStart, c.AuditorKey}
	}
	const bound = 10_000 // what the files that give no bounds were signed with
	return &Configuration{
		Ed25519, c.SignatureKey, c.VRFKey, milliseconds(cmp.Or(c.MaxAhead, bound)),
		milliseconds(cmp.Or(c.MaxBehind, bound)), milliseconds(c.Window + c.ShortWindow), auditor,
	}
}

// claim is the input of any case that a primitive must accept or reject.
type claim struct {
	vectorConfig
	Kind                                               string
	Label, Opening, Commitment, Proof, Root, Signature hex
	Version                                            Version
	Update                                             struct{ Value hex }
	Private                                            hex  `json:"private_key"`
	Public                                             hex  `json:"public_key"`
	TreeSize                                           Size `json:"tree_size"`
	RetainedSize                                       Size `json:"retained_size"`
	Size                                               Size
	Searches                                           []vectorLeaf
	Entries                                            []Position
	Elements, Values, Retained                         []hex
}

type claimExpect struct {
	Error                                               bool
	Commitment, Output, Proof, Configuration, Signature hex
	TBS                                                 hex `json:"tree_head_tbs"`
	Updated                                             hex `json:"full_tree_head_updated"`
	Same                                                hex `json:"full_tree_head_same"`
	AuditorHead                                         hex `json:"auditor_tree_head"`
	AuditorTBS                                          hex `json:"auditor_tree_head_tbs"`
}

func (c claim) commit() Hash { return Commit(Opening(c.Opening), c.Label, c.Version, c.Update.Value) }

func (c claim) searchKey(t *testing.T) (SearchKey, error) {
	verifier, err := NewVRFVerifier(&Configuration{Suite: Ed25519, VRFKey: c.Public})
	noError(t, err)
	return verifier.Verify(c.Label, c.Version, c.Proof)
}

func (c claim) head() SignedRoot { return SignedRoot{TreeHead{c.TreeSize, c.Signature}, Hash(c.Root)} }

func (c claim) holds(t *testing.T) bool {
	switch c.Kind {
	case "commitment":
		return c.commit() == Hash(c.Commitment)
	case "vrf":
		_, err := c.searchKey(t)
		return err == nil
	case "tree-head":
		return c.config(t).VerifyHead(c.head()) == nil
	case "prefix-tree":
		lookups := each(c.Searches, func(l vectorLeaf) PrefixLookup { return PrefixLookup{l.leaf(), l.Commitment != nil} })
		return CheckPrefix(widen(c.Proof), lookups, Hash(c.Root)) == nil
	case "log-tree":
		log := LogClaim{Retained: LogFrontier{c.RetainedSize, hashes(c.Retained)}, Size: c.Size}
		for i, p := range c.Entries {
			log.Leaves = append(log.Leaves, LogLeaf{p, Hash(c.Values[i])})
		}
		f, err := CheckLog(bytes.Join(each(c.Elements, func(h hex) []byte { return h }), nil), log)
		return err == nil && f.Root() == Hash(c.Root)
	}
	t.Fatalf("unknown kind %q", c.Kind)
	return false
}

func TestVectorsTampered(t *testing.T) {
	vectors.Run(t, "tampered", func(t *testing.T, in claim, want claimExpect) { same(t, "holds", in.holds(t), !want.Error) })
}

func TestVectorsCommitment(t *testing.T) {
	vectors.Run(t, "commitment", func(t *testing.T, in claim, want claimExpect) {
		same(t, "opens", in.commit() == Hash(slices.Concat(in.Commitment, want.Commitment)), !want.Error)
	})
}

func TestVectorsSearchKeys(t *testing.T) {
	vectors.Run(t, "vrf", func(t *testing.T, in claim, want claimExpect) {
		if in.Kind = "vrf"; want.Error {
			same(t, "holds", in.holds(t), false)
			return
		}
		private := NewVRFKey(Ed25519, [32]byte(in.Private))
		same(t, "public key", private.Public(), in.Public)
		same(t, "step", private.Step(in.Label, in.Version), Step{in.Version, SearchKey(want.Output), want.Proof})
		same(t, "key alone", private.Key(in.Label, in.Version), SearchKey(want.Output))
		in.Proof = want.Proof
		key, err := in.searchKey(t)
		noError(t, err)
		same(t, "verified key", key, SearchKey(want.Output))
	})
}

func TestVectorsTreeHead(t *testing.T) {
	vectors.Run(t, "tree-head", func(t *testing.T, in claim, want claimExpect) {
		config := in.config(t)
		if in.Kind = "tree-head"; !want.Error {
			in.Signature = want.Signature
			parsed, err := ParseConfiguration(want.Configuration)
			noError(t, err)
			same(t, "parsed configuration", parsed, config)
			same(t, "configuration", config.Encode(), want.Configuration)
			same(t, "signed bytes", config.treeHeadTBS(in.TreeSize, Hash(in.Root)), want.TBS)
			updated := appendTreeHead([]byte{headUpdated}, in.head().TreeHead)
			if config.Auditor != nil {
				audited := readAuditorHead(&reader{rest: want.AuditorHead})
				audited.Root = Hash(in.Root)
				same(t, "auditor's signed bytes", config.auditorHeadTBS(audited.Timestamp, audited.Size, audited.Root), want.AuditorTBS)
				noError(t, config.VerifyAuditorHead(*audited))
				updated = appendAuditorHead(updated, audited)
			}
			same(t, "updated head", updated, want.Updated)
			same(t, "same head", []byte{headSame}, want.Same)
		}
		same(t, "holds", in.holds(t), !want.Error)
	})
}
