package kt_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

var auditorKey = kt.NewSigningKey(kt.Ed25519, [32]byte{9})

func auditedLog(maxLag time.Duration, start kt.Position) *kttest.Log {
	log := kttest.New(kt.Ed25519, 1, window)
	log.Config.Auditor = &kt.Auditing{MaxLag: maxLag, Start: start, Key: auditorKey.Public()}
	return log
}

// replay audits a log's entries after those that audit has, up to a size.
func replay(audit kt.Audit, log *kttest.Log, size kt.Size) (_ kt.Audit, err error) {
	for audit.Log.Size < size && err == nil {
		audit, err = audit.Next(log.AuditorUpdate(kt.Position(audit.Log.Size)))
	}
	return audit, err
}

func auditorHead(log *kttest.Log, size kt.Size) kt.AuditorHead {
	audit := must(replay(kt.Audit{}, log, size))
	return auditorKey.SignAudit(log.Config, audit.Last.Timestamp, size, audit.Log.Root())
}

func TestAnAuditFollowsAnHonestLog(t *testing.T) {
	r, log := rand.New(rand.NewPCG(3, 4)), auditedLog(time.Hour, 0)
	var audit kt.Audit
	for log.Commit(0); log.Size() < 200; grow(r, log, 500) {
		audit = must(replay(audit, log, log.Size()))
		if audit.Log.Root() != log.Head().Root {
			t.Fatalf("another root at size %d", log.Size())
		}
	}
}

// However the leaves are cut into parts, the update holds the PrefixProof that any search would have.
func TestAnUpdateHoldsTheDraftsProof(t *testing.T) {
	r, log := rand.New(rand.NewPCG(5, 6)), auditedLog(time.Hour, 0)
	for log.Commit(0); log.Size() < 40; grow(r, log, 500) {
		added := randomLeaves(r, 1+r.IntN(60))
		queries, paths, searches := make([]kt.PathQuery, len(added)), make([]kt.Path, len(added)), make([]kt.KeyPath, len(added))
		want := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, 7), uint32(len(added)))
		for i, leaf := range added {
			queries[i], searches[i] = kt.PathQuery{Key: leaf.Key, Entry: log.Size().Last()}, kt.KeyPath{Key: leaf.Key, Path: &paths[i]}
			want = slices.Concat(want, leaf.Key[:], leaf.Commitment[:])
		}
		source, _ := log.Readers(nil)
		check(t, source.Prefix.ReadPaths(queries, paths))
		want = kt.ProvePrefix(append(want, make([]byte, 8)...), searches)
		cut := r.IntN(len(added))
		parts := []kt.UpdatePart{kt.ProveAdded(added, 0, paths[:cut]), kt.ProveAdded(added, cut, paths[cut:])}
		if !bytes.Equal(kt.EncodeAuditorUpdate(7, kt.Hash{}, added, parts), want) {
			t.Fatalf("other bytes at size %d", log.Size())
		}
	}
}

func randomLeaves(r *rand.Rand, n int) []kt.Leaf {
	leaves := make([]kt.Leaf, n)
	for i := range leaves {
		binary.BigEndian.PutUint64(leaves[i].Key[:], r.Uint64())
		binary.BigEndian.PutUint64(leaves[i].Commitment[:], r.Uint64())
	}
	slices.SortFunc(leaves, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return leaves
}

func busyLog() *kttest.Log {
	log := auditedLog(time.Hour, 0)
	for i := range 12 {
		log.Put(fmt.Append(nil, i), []byte("a"), []byte("b"))
		log.Commit(time.Second)
	}
	return log
}

// Each lie either fails the audit, or leads it to a root that the log's own head lacks.
func TestAnAuditNeverReachesADishonestHead(t *testing.T) {
	for name, lie := range map[string]func(*kttest.Log) *kttest.Log{
		"remove":  func(l *kttest.Log) *kttest.Log { l.Remove([]byte("3"), 1); return l },
		"replace": func(l *kttest.Log) *kttest.Log { l.Swap([]byte("3"), 1, []byte("c")); return l },
		"reorder": func(l *kttest.Log) *kttest.Log { l.Commit(-time.Second); return l },
		"fork": func(l *kttest.Log) *kttest.Log {
			l = l.At(11)
			l.Put([]byte("other"), nil)
			l.Commit(time.Second)
			return l
		},
		"show once": func(l *kttest.Log) *kttest.Log {
			l.Put([]byte("3"), []byte("forged"))
			l.Commit(time.Second)
			l.Remove([]byte("3"), 2)
			return l
		},
	} {
		log := busyLog()
		audit := must(replay(kt.Audit{}, log, log.Size()))
		log = lie(log)
		log.Commit(time.Second)
		if audit, err := replay(audit, log, log.Size()); err == nil && audit.Log.Root() == log.Head().Root {
			t.Errorf("%s: the audit agrees with the log", name)
		}
		log.Commit(time.Second)
		if _, err := replay(audit, log, log.Size()); !errors.Is(err, kt.ErrProof) {
			t.Errorf("%s: an entry later, the audit says %v", name, err)
		}
	}
}

func TestAnAuditRefusesAlteredUpdates(t *testing.T) {
	log := busyLog()
	audit, update := must(replay(kt.Audit{}, log, 11)), log.AuditorUpdate(11)
	const added, removed = 12, 12 + 2*64
	first, second := update[added:added+64], update[added+64:removed]
	for name, altered := range map[string][]byte{
		"out of order": slices.Concat(update[:added], second, first, update[removed:]),
		"repeated":     slices.Concat(update[:added], first, first, update[removed:]),
		"removal":      slices.Concat(update[:removed], []byte{0, 0, 0, 1}, first, update[removed+4:]),
		"replayed":     log.AuditorUpdate(10),
	} {
		if _, err := audit.Next(altered); !errors.Is(err, kt.ErrProof) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for i := range update {
		if _, err := audit.Next(update[:i]); err == nil {
			t.Fatalf("the first %d bytes passed", i)
		}
		for bit := range 8 {
			altered := slices.Clone(update)
			altered[i] ^= 1 << bit
			if next, err := audit.Next(altered); err == nil && (i >= removed || next.Log.Root() == log.Head().Root) {
				t.Fatalf("bit %d of byte %d does not matter", bit, i)
			}
		}
	}
}

func FuzzAudit(f *testing.F) {
	log := busyLog()
	audit := must(replay(kt.Audit{}, log, 11))
	f.Add(log.AuditorUpdate(11))
	f.Fuzz(func(t *testing.T, update []byte) {
		if next, err := audit.Next(update); err != nil && next.Log.Size != 11 {
			t.Error("a refused update changed the audit")
		}
	})
}

func viewOf(log *kttest.Log, earlier *kt.View) (*kt.View, error) {
	response, _, err := log.Answer("head", kt.HeadRequest{Last: earlier.Size()}.Encode(), false)
	return must(kt.NewVerifier(log.Config, nil)).Head(kt.Basis{View: earlier, Now: log.Now()}, must(response, err))
}

// Every order of the user's, the auditor's and the log's sizes is tried, in both forms.
func TestResponsesCarryTheAuditorsHead(t *testing.T) {
	r, log := rand.New(rand.NewPCG(7, 8)), auditedLog(10*window, 0)
	verifier, views, heads := must(kt.NewVerifier(log.Config, kt.NewMemo(1<<10))), []*kt.View{nil}, []kt.AuditorHead(nil)
	for log.Size() < 18 {
		grow(r, log, 20)
		heads = append(heads, auditorHead(log, log.Size()))
		log.ShowAudit(heads[r.IntN(len(heads))])
		views = append(views, must(kt.ParseView(must(viewOf(log, nil)).Encode())))
		tops := fetchTops(t, r, log, kt.NewTopCache(10))
		for _, head := range heads {
			log.ShowAudit(head)
			for _, view := range views {
				q := kt.SearchRequest{Label: fmt.Append(nil, r.IntN(20)), Last: view.Size()}
				plain, absent, err := log.Answer("search", q.Encode(), false)
				found := must(verifier.Search(kt.Basis{View: view, Now: log.Now()}, q, must(plain, err), absent))
				if view.Size() < log.Size() && must(kt.ParseView(found.View.Encode())).Audited() != head.Size {
					t.Fatalf("the view has lost the auditor's size %d", head.Size)
				}
				for _, held := range []kt.HeldTops{nil, kt.ListTops(tops)} {
					if got, err := kt.ExpandSearch(shortSearch(new(kt.Prover), nil, log, q, held), tops, len(plain)); !bytes.Equal(got, plain) {
						t.Fatalf("sizes %d, %d and %d expanded to other bytes: %v", view.Size(), head.Size, log.Size(), err)
					}
				}
			}
		}
	}
}

func TestAUserRefusesAWrongAuditorsHead(t *testing.T) {
	log := busyLog()
	good, fork := auditorHead(log, 7), log.At(6)
	fork.Commit(time.Second)
	sign := func(key *kt.SigningKey, at kt.Timestamp, size kt.Size) kt.AuditorHead {
		return key.SignAudit(log.Config, at, size, good.Root)
	}
	last, hour := kt.Timestamp(log.Now().UnixMilli()), kt.Timestamp(time.Hour.Milliseconds())
	for name, c := range map[string]struct {
		head kt.AuditorHead
		want error
	}{
		"at the greatest lag": {sign(auditorKey, last-hour, 7), nil},
		"past it":             {sign(auditorKey, last-hour-1, 7), kt.ErrUnaudited},
		"later than the log":  {sign(auditorKey, last+1, 7), kt.ErrProof},
		"larger than the log": {sign(auditorKey, last, 16), kt.ErrProof},
		"another key":         {sign(kt.NewSigningKey(kt.Ed25519, [32]byte{8}), last, 7), kt.ErrProof},
		"another branch":      {auditorHead(fork, 7), kt.ErrProof},
	} {
		log.ShowAudit(c.head)
		if _, err := viewOf(log, nil); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAUsersAuditedHeadMustReachTheAuditorsStart(t *testing.T) {
	for audited, want := range map[kt.Size]error{2: kt.ErrProof, 3: nil} {
		log := auditedLog(time.Hour, 3)
		log.Advance(4, time.Second)
		log.ShowAudit(auditorHead(log, audited))
		view := must(viewOf(log, nil))
		log.ShowAudit(auditorHead(log, log.Commit(time.Second).Size))
		if _, err := viewOf(log, view); !errors.Is(err, want) {
			t.Errorf("after an auditor's head of size %d: %v", audited, err)
		}
	}
}

func TestAFinalHeadMustBeAuditedWhole(t *testing.T) {
	log, label := busyLog(), []byte("sealed")
	log.Put(label, nil)
	log.Commit(time.Second)
	for audited, want := range map[kt.Size]error{12: kt.ErrUnaudited, 13: nil} {
		log.ShowAudit(auditorHead(log, audited))
		response, _, err := log.Answer("search", kt.SearchRequest{Label: label}.Encode(), false)
		if _, err = must(kt.NewVerifier(log.Config, nil)).Final(kt.Basis{AnyAge: true}, label, must(response, err)); !errors.Is(err, want) {
			t.Errorf("with an auditor's head of size %d: %v", audited, err)
		}
	}
}

// BenchmarkAudit checks one second of a full-speed move, into a model of a tree of 2^25 or 2^28 leaves.
// Its siblings are all zero, which takes as long to hash as any other value.
func BenchmarkAudit(b *testing.B) {
	for _, depth := range []int{26, 29} {
		b.Run(fmt.Sprint("depth-", depth), func(b *testing.B) {
			added := randomLeaves(rand.New(rand.NewPCG(1, 1)), 40_000)
			paths, searches, lookups := make([]kt.Path, len(added)), make([]kt.KeyPath, len(added)), make([]kt.PrefixLookup, len(added))
			for i, leaf := range added {
				other := leaf
				clear(other.Key[4:])
				other.Key[3] &= 0xff << (32 - depth)
				other.Commitment = kt.Hash{}
				paths[i] = kt.Path{Siblings: make([]kt.Hash, depth), Leaf: other, HasLeaf: true}
				searches[i], lookups[i].Leaf = kt.KeyPath{Key: leaf.Key, Path: &paths[i]}, leaf
			}
			proof, _, err := kt.ReadPrefixProof(kt.ProvePrefix(nil, searches))
			audit := kt.Audit{Last: kt.LogEntry{PrefixRoot: must(must(proof, err).Root(lookups))}}
			update := kt.EncodeAuditorUpdate(1, kt.Hash{}, added, []kt.UpdatePart{kt.ProveAdded(added, 0, paths)})
			for b.Loop() {
				must(audit.Next(update))
			}
			b.ReportMetric(float64(len(update))/1e6, "MB/update")
			b.ReportMetric(float64(b.N*len(added))/b.Elapsed().Seconds(), "leaves/s")
		})
	}
}
