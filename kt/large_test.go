package kt

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"
)

// largeSize is 18 months of one-second entries, with a frontier of the average length, 12.
const largeSize Size = 47_300_097

// largeLog is a log of millions of entries, of which only those on the way to some sizes are real.
// Every other subtree has an arbitrary head. All entries have one prefix tree, as deep as one of 200
// million leaves, with one label.
type largeLog struct {
	config *Configuration
	signer *SigningKey
	real   []Position // ascending
	heads  map[subtree]Hash

	root   Hash
	count  int
	steps  []Step // by version
	leaves []Leaf // by version
	paths  map[SearchKey]Path
}

var (
	largeLabel = []byte("+15555550100")
	largeValue = make([]byte, 120)
)

func newLargeLog(suite Suite, versions int, sizes ...Size) *largeLog {
	key := NewVRFKey(suite, [32]byte{1})
	l := &largeLog{signer: NewSigningKey(suite, [32]byte{2}), heads: map[subtree]Hash{}, count: versions, paths: map[SearchKey]Path{}}
	l.config = &Configuration{suite, l.signer.Public(), key.Public(), time.Minute, time.Hour, 7 * 24 * time.Hour, nil}
	for _, size := range sizes {
		l.real = append(l.real, Frontier(size)...)
		for p, ok := size.Last(), true; ok; p, ok = largeSize.rightAncestor(p) {
			l.real = append(l.real, p)
		}
	}
	slices.Sort(l.real)
	l.plant(key.Steps(largeLabel, AppendLadder(nil, Version(max(versions, 1)-1))))
	return l
}

// plant makes a prefix tree in which each step's search passes 28 siblings.
func (l *largeLog) plant(ladder []Step) {
	var tree []Leaf
	l.steps, l.leaves = make([]Step, 2*l.count+2), make([]Leaf, l.count)
	for _, step := range ladder {
		if l.steps[step.Version] = step; int(step.Version) < l.count {
			l.leaves[step.Version] = Leaf{step.Key, Commit(Opening{}, largeLabel, step.Version, largeValue)}
			tree = append(tree, l.leaves[step.Version])
		}
		for depth := range 28 {
			neighbour := step.Key
			neighbour[depth/8] ^= 0x80 >> (depth % 8)
			tree = append(tree, Leaf{Key: neighbour})
		}
	}
	for _, step := range ladder {
		var path Path
		l.root = searchLeaves(tree, 0, &step.Key, &path)
		l.paths[step.Key] = path
	}
}

func (l *largeLog) Entry(p Position) LogEntry {
	return LogEntry{1_700_000_000_000 + 1000*Timestamp(p), l.root}
}

func (l *largeLog) Subtree(level int, index uint64) Hash {
	s := subtree{level, index}
	head, ok := l.heads[s]
	if ok {
		return head
	}
	switch i, _ := slices.BinarySearch(l.real, s.start()); {
	case level == 0:
		head = l.Entry(s.start()).Value()
	case i < len(l.real) && l.real[i].Size() <= s.end():
		head = LogParent(level-1, new(l.Subtree(level-1, 2*index)), new(l.Subtree(level-1, 2*index+1)))
	default:
		head = sha256.Sum256(fmt.Append(nil, s))
	}
	l.heads[s] = head
	return head
}

func (l *largeLog) ReadPaths(queries []PathQuery, paths []Path) error {
	for i := range queries {
		if paths[i] = paths[max(i-1, 0)]; i == 0 || queries[i].Key != queries[i-1].Key {
			paths[i] = l.paths[queries[i].Key]
		}
	}
	return nil
}

func (l *largeLog) Count() int                            { return l.count }
func (l *largeLog) Position(Version) Position             { return 0 }
func (l *largeLog) Commitment(v Version) Hash             { return l.leaves[v].Commitment }
func (l *largeLog) Value(Version) (Opening, []byte, bool) { return Opening{}, largeValue, true }
func (l *largeLog) Step(v Version) Step                   { return l.steps[v] }

func (l *largeLog) head(size Size) SignedRoot { return l.signer.Sign(l.config, size, LogRoot(l, size)) }

func (l *largeLog) source(size Size) *Source {
	return &Source{Head: l.head(size).TreeHead, Window: l.config.Window, Log: l, Prefix: l}
}

func (l *largeLog) search(tb testing.TB, view *View, source *Source) []byte {
	response, _, err := new(Prover).Search(nil, source, SearchRequest{Last: view.Size(), Label: largeLabel}, l)
	noError(tb, err)
	return response
}

func (l *largeLog) view(tb testing.TB, verifier *Verifier, from *View, source *Source) *View {
	found, err := verifier.Search(Basis{View: from, AnyAge: true}, SearchRequest{Label: largeLabel}, l.search(tb, from, source), l.count == 0)
	noError(tb, err)
	return found.View
}

func (l *largeLog) verifier(tb testing.TB, memo *Memo) *Verifier {
	verifier, err := NewVerifier(l.config, memo)
	noError(tb, err)
	return verifier
}

func TestAnyHeadOfALargeLogLeadsToItsLast(t *testing.T) {
	sizes := []Size{largeSize - 1, largeSize}
	for size := Size(2); size < largeSize; size *= 2 {
		sizes = append(sizes, size-1, size, size+1)
	}
	log := newLargeLog(Ed25519, 3, sizes...)
	verifier, final := log.verifier(t, NewMemo(1000)), log.source(largeSize)
	want := log.view(t, verifier, nil, final)
	for _, size := range sizes {
		same(t, "view from an earlier view", log.view(t, verifier, log.view(t, verifier, nil, log.source(size)), final), want)
		response, err := new(Prover).Consistency(nil, final, ConsistencyRequest{size})
		noError(t, err)
		got, err := verifier.Consistency(Basis{AnyAge: true}, log.head(size), response)
		noError(t, err)
		same(t, "view from a bare head", got, want)
	}
}

func TestProverAllocatesNothing(t *testing.T) {
	log := newLargeLog(Ed25519, 3, largeSize)
	source, prover, out := log.source(largeSize), new(Prover), make([]byte, 0, 1<<20)
	watched := []MapEntry{{largeSize.root(), 2}}
	allocations := testing.AllocsPerRun(3, func() {
		for _, version := range []Optional[Version]{{}, Some[Version](2)} {
			_, _, err := prover.Search(out, source, SearchRequest{Version: version}, log)
			noError(t, err)
		}
		answered := func(_ []byte, err error) { noError(t, err) }
		answered(prover.ContactMonitor(out, source, ContactMonitorRequest{Entries: watched}, log))
		answered(prover.OwnerInit(out, source, OwnerInitRequest{Start: Some(largeSize.root())}, log))
		answered(prover.OwnerMonitor(out, source, OwnerMonitorRequest{Greatest: Some[Version](2)}, log))
		answered(prover.Update(out, source, UpdateRequest{}, log, false))
		answered(prover.Distinguished(out, source, DistinguishedRequest{}))
		answered(prover.Head(out, source, HeadRequest{1000}))
		answered(prover.Consistency(out, source, ConsistencyRequest{1000}))
	})
	same(t, "allocations", allocations, 0)
}

// eachSearch runs a benchmark for labels of several sizes, and users with no view and the latest.
func eachSearch(b *testing.B, run func(*testing.B, *largeLog, *View)) {
	for _, versions := range []int{0, 1, 16, 1000} {
		log := newLargeLog(P256, versions, largeSize)
		for _, view := range []*View{nil, log.view(b, log.verifier(b, nil), nil, log.source(largeSize))} {
			b.Run(fmt.Sprintf("versions=%d/view=%t", versions, view != nil), func(b *testing.B) {
				b.ReportAllocs()
				run(b, log, view)
			})
		}
	}
}

func BenchmarkProveSearch(b *testing.B) {
	eachSearch(b, func(b *testing.B, log *largeLog, view *View) {
		source, prover, out := log.source(largeSize), new(Prover), []byte(nil)
		for b.Loop() {
			out, _, _ = prover.Search(out[:0], source, SearchRequest{Last: view.Size()}, log)
		}
		b.ReportMetric(float64(len(out)), "bytes")
	})
}

func benchmarkVerify(b *testing.B, memo *Memo) {
	eachSearch(b, func(b *testing.B, log *largeLog, view *View) {
		verifier, response := log.verifier(b, memo), log.search(b, view, log.source(largeSize))
		for b.Loop() {
			_, err := verifier.Search(Basis{View: view, AnyAge: true}, SearchRequest{Label: largeLabel}, response, log.count == 0)
			noError(b, err)
		}
	})
}

func BenchmarkVerifySearch(b *testing.B)         { benchmarkVerify(b, nil) }
func BenchmarkVerifySearchWithMemo(b *testing.B) { benchmarkVerify(b, NewMemo(1000)) }

func BenchmarkProveOwnerMonitor(b *testing.B) {
	log := newLargeLog(P256, 1, largeSize)
	source, prover, out := log.source(largeSize), new(Prover), []byte(nil)
	nineMonths := OwnerMonitorRequest{Start: Some(Position(largeSize / 2)), Greatest: Some[Version](0)}
	for b.Loop() {
		out, _ = prover.OwnerMonitor(out[:0], source, nineMonths, log)
	}
	b.ReportMetric(float64(len(out)), "bytes")
}

func BenchmarkProveConsistency(b *testing.B) {
	log := newLargeLog(P256, 1, largeSize)
	source, prover, out := log.source(largeSize), new(Prover), []byte(nil)
	for b.Loop() {
		out, _ = prover.Consistency(out[:0], source, ConsistencyRequest{largeSize / 3})
	}
	b.ReportMetric(float64(len(out)), "bytes")
}
