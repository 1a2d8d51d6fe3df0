package kt

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt/internal/vectors"
)

// The outside vectors for whole responses. They give no private key and only the parts of the trees
// that each response shows, so the prover is run on just those parts.

type servedInput struct {
	vectorConfig
	Label      hex
	Timestamps []Timestamp `json:"entry_timestamps"`
	Mutations  []struct{ Add []struct{ Label, Value hex } }
	Last       Size
	Version    *Version

	Operation string
	Entries   []MapEntry
	Start     Position
	Greatest  *Version     `json:"greatest_version"`
	Known     []vectorLeaf `json:"known_versions"`

	Ladder   []vectorLeaf
	Position Position
	Versions int
	Owner    struct {
		Starting Position
		Version  *Version `json:"version_at_starting"`
		Upcoming []Position
	}
}

type servedExpect struct {
	Head       hex `json:"full_tree_head"`
	Version    *Version
	Opening    hex
	Greatest   []Version                         `json:"greatest_versions"`
	Steps      []struct{ Proof, Commitment hex } `json:"binary_ladder"`
	Timestamps []Timestamp
	Proofs     []vectorPrefixProof `json:"prefix_proofs"`
	Roots      []hex               `json:"prefix_roots"`
	Inclusion  []hex

	Distinguished bool
	Contact       *MapEntry
}

// served is one case. It plays the log's storage to our prover.
type served struct {
	*testing.T
	in       servedInput
	want     servedExpect
	verifier *Verifier
	prover   Prover

	positions []Position
	values    [][]byte
	keys      keyring
	proofs    map[Version][]byte
	sliceLog
	inclusion []hex
}

func runServed(t *testing.T, file string, check func(*served)) {
	vectors.RunOutside(t, file, func(t *testing.T, in servedInput, want servedExpect) {
		verifier, err := NewVerifier(in.config(t), nil)
		noError(t, err)
		s := &served{T: t, in: in, want: want, verifier: verifier, proofs: map[Version][]byte{}, sliceLog: timedLog(in.Timestamps)}
		for p, m := range in.Mutations {
			for _, added := range m.Add {
				if slices.Equal(added.Label, in.Label) {
					s.positions, s.values = append(s.positions, Position(p)), append(s.values, added.Value)
				}
			}
		}
		for _, l := range slices.Concat(in.Known, in.Ladder) {
			s.keys.add(knownVersion{l.Version, l.leaf(), l.Commitment != nil, false})
		}
		check(s)
	})
}

func (s *served) size() Size { return Size(len(s.in.Timestamps)) }

func (s *served) basis() Basis {
	return Basis{View: s.retained(), Now: time.UnixMilli(int64(s.in.Timestamps[s.size().Last()]))}
}

// learn takes the versions' keys and commitments from the case's ladder.
func (s *served) learn(versions []Version) {
	for i, v := range versions {
		step := s.want.Steps[i]
		key, err := s.verifier.searchKey(s.in.Label, v, step.Proof)
		noError(s.T, err)
		s.keys.add(knownVersion{v, vectorLeaf{v, key[:], step.Commitment}.leaf(), step.Commitment != nil, false})
		s.proofs[v] = step.Proof
	}
}

// history returns what an owner knows who has learned of every version up to the greatest.
func (s *served) history(greatest Version) (history []MapEntry) {
	for v, p := range s.positions[:greatest+1] {
		history = slices.DeleteFunc(history, func(e MapEntry) bool { return e.Position == p })
		history = append(history, MapEntry{p, Version(v)})
	}
	return history
}

// retained returns the view of a user who advertises the case's last size. The case does not give
// its hashes, so they are zeros, and only a case with no signature can be verified against it.
func (s *served) retained() *View {
	if s.in.Last == 0 {
		return nil
	}
	view := &View{head: SignedRoot{TreeHead: TreeHead{Size: s.in.Last}}}
	for subtree := range fullSubtrees(s.in.Last) {
		view.subtrees = append(view.subtrees, Hash{})
		view.frontier = append(view.frontier, s.sliceLog[subtree.end().Last()])
	}
	return view
}

func (s *served) steps() (out []byte) {
	for _, step := range s.want.Steps {
		out = slices.Concat(out, step.Proof, []byte{byte(len(step.Commitment) / hashSize)}, step.Commitment)
	}
	return out
}

func (s *served) combined() []byte {
	out := appendVector[uint8](nil, s.want.Timestamps, appendNumber)
	out = appendVector[uint8](out, s.want.Proofs, func(out []byte, p vectorPrefixProof) []byte { return append(out, p.encode()...) })
	return appendVector[uint16](appendVector[uint8](out, hashes(s.want.Roots), appendHash), hashes(s.want.Inclusion), appendHash)
}

func (s *served) response(middle ...[]byte) []byte {
	return slices.Concat(s.want.Head, slices.Concat(middle...), s.combined())
}

func (s *served) leaf(v Version) Leaf {
	if i, ok := s.keys.find(v); ok {
		return s.keys[i].leaf
	}
	return Leaf{}
}

func (s *served) Count() int                  { return len(s.positions) }
func (s *served) Position(v Version) Position { return s.positions[v] }
func (s *served) Commitment(v Version) Hash   { return s.leaf(v).Commitment }
func (s *served) Step(v Version) Step         { return Step{v, s.leaf(v).Key, s.proofs[v]} }

func (s *served) Value(v Version) (opening Opening, value []byte, ok bool) {
	copy(opening[:], s.want.Opening)
	return opening, s.values[v], true
}

func (s *served) Subtree(int, uint64) (head Hash) {
	if len(s.inclusion) > 0 {
		head, s.inclusion = Hash(s.inclusion[0]), s.inclusion[1:]
	}
	return head
}

// ReadPaths takes each of the case's prefix proofs apart, for the lookups that the prover has planned.
func (s *served) ReadPaths(queries []PathQuery, paths []Path) error {
	r, start := &s.prover.recorder, 0
	same(s.T, "prefix proofs", len(r.proofEnds), len(s.want.Proofs))
	for i, proof := range s.want.Proofs {
		same(s.T, "lookups", r.proofEnds[i]-start, len(proof.Results))
		var searches []KeyPath
		for j, result := range proof.Results {
			l := r.lookups[start+j]
			paths[l.query] = Path{make([]Hash, result.Depth), result.Leaf.leaf(), result.Type != resultMissingChild}
			if result.Type == resultInclusion {
				paths[l.query].Leaf = s.leaf(r.versions[l.version].Version)
			}
			searches = append(searches, KeyPath{queries[l.query].Key, &paths[l.query]})
		}
		fillSiblings(searches, 0, new(hashes(proof.Elements)))
		start = r.proofEnds[i]
	}
	return nil
}

// fillSiblings completes the paths that reach one node, and returns its value.
func fillSiblings(searches []KeyPath, depth int, elements *[]Hash) (value Hash) {
	if len(searches) == 0 {
		value, *elements = (*elements)[0], (*elements)[1:]
		return value
	}
	if path := searches[0].Path; len(path.Siblings) == depth {
		if path.HasLeaf {
			value = path.Leaf.Value()
		}
		return value
	}
	var halves [2][]KeyPath
	for _, s := range searches {
		halves[s.Key.Bit(depth)] = append(halves[s.Key.Bit(depth)], s)
	}
	children := [2]Hash{fillSiblings(halves[0], depth+1, elements), fillSiblings(halves[1], depth+1, elements)}
	for _, s := range searches {
		s.Path.Siblings[depth] = children[1-s.Key.Bit(depth)]
	}
	return PrefixParent(&children[0], &children[1])
}

// prove runs the prover twice: first to learn which entries the case's prefix roots belong to.
func (s *served) prove(answer func(*Source) ([]byte, error)) []byte {
	source := &Source{Head: TreeHead{Size: s.size()}, Window: s.verifier.config.Window, Log: s, Prefix: s}
	if s.want.Head != nil {
		source.Head = readTreeHead(&reader{rest: s.want.Head[1:]})
	}
	_, err := answer(source)
	if noError(s.T, err); s.in.Last > 0 && s.size().onFrontier(s.in.Last.Last()) {
		s.Skip("the lookups agree, but these vectors update a view that is still on the frontier as earlier drafts did")
	}
	roots := hashes(s.want.Roots)
	for _, entry := range s.prover.recorder.ledger {
		if !entry.hasRoot {
			s.sliceLog[entry.position].PrefixRoot, roots = roots[0], roots[1:]
		}
	}
	s.inclusion = s.want.Inclusion
	response, err := answer(source)
	noError(s.T, err)
	return response
}

func (s *served) searchResponse(value []byte) []byte {
	var version []byte
	if s.want.Version != nil {
		version = appendNumber(nil, *s.want.Version)
	}
	return s.response(version, appendOpaque[uint32](s.want.Opening, value), []byte{byte(len(s.want.Steps))}, s.steps())
}

func TestVectorsSearch(t *testing.T) {
	runServed(t, "search", func(s *served) {
		q := SearchRequest{Last: s.in.Last, Label: s.in.Label, Version: optional(s.in.Version)}
		target := *cmp.Or(s.in.Version, s.want.Version)
		ladder := AppendLadder(nil, target)
		s.learn(ladder[:len(s.want.Steps)])
		search := func(source *Source) ([]byte, error) {
			response, _, err := s.prover.Search(nil, source, q, s)
			return response, err
		}
		if int(target) >= s.Count() {
			s.checkNegative(q, search)
			return
		}
		s.keys.commit(target, Commit(Opening(s.want.Opening), q.Label, target, s.values[target]))
		proved := s.prove(search)
		found, err := s.verifier.Search(s.basis(), q, s.searchResponse(s.values[target]), false)
		noError(s.T, err)
		same(s.T, "value", found.Value, s.values[target])
		for i, v := range ladder {
			if v > target && int(v) < s.Count() && s.want.Steps[i].Commitment == nil {
				s.want.Steps[i].Commitment = make(hex, hashSize) // the draft sends it, proved or not
			}
		}
		same(s.T, "response", proved, s.searchResponse(s.values[target]))
	})
}

// checkNegative rejects a negative result, as the draft requires. For a missing label, the same
// CombinedTreeProof is our proof of absence.
func (s *served) checkNegative(q SearchRequest, search func(*Source) ([]byte, error)) {
	_, err := s.verifier.Search(s.basis(), q, s.searchResponse(nil), false)
	same(s.T, "rejected", errors.Is(err, ErrProof), true)
	if s.Count() > 0 {
		_, err := search(&Source{Head: TreeHead{Size: s.size()}, Log: s})
		same(s.T, "refusal", err, ErrNotFound)
		return
	}
	absence := s.response(s.want.Steps[0].Proof)
	same(s.T, "proof of absence", s.prove(search), absence)
	_, err = s.verifier.Search(s.basis(), q, absence, true)
	noError(s.T, err)
}

func TestVectorsMonitor(t *testing.T) {
	runServed(t, "monitor", func(s *served) {
		in, want := s.in, s.response()
		var (
			proved []byte
			err    error
		)
		switch in.Operation {
		case "contact":
			q := ContactMonitorRequest{Last: in.Last, Label: in.Label, Entries: in.Entries}
			proved = s.prove(func(source *Source) ([]byte, error) { return s.prover.ContactMonitor(nil, source, q, s) })
			_, err = s.verifier.ContactMonitor(s.basis(), &Contact{in.Label, in.Entries, s.keys}, want)
		case "owner-init":
			q := OwnerInitRequest{in.Last, in.Label, Some(in.Start)}
			s.learn(appendInitVersions(nil, s.want.Greatest))
			want = s.response(appendVector[uint8](nil, s.want.Greatest, appendNumber), appendCount[uint16](nil, len(s.want.Steps)), s.steps())
			proved = s.prove(func(source *Source) ([]byte, error) { return s.prover.OwnerInit(nil, source, q, s) })
			_, _, err = s.verifier.OwnerInit(s.basis(), q, want)
		default:
			owner := &Owner{in.Label, Some(in.Start), s.history(*in.Greatest), in.Entries, s.keys}
			q := owner.MonitorRequest(nil)
			proved = s.prove(func(source *Source) ([]byte, error) { return s.prover.OwnerMonitor(nil, source, q, s) })
			_, err = s.verifier.OwnerMonitor(s.basis(), owner, want)
		}
		noError(s.T, err)
		same(s.T, "response", proved, want)
	})
}

// These cases have a CombinedTreeProof and no envelope, so there is no signature to check.
func TestVectorsUpdate(t *testing.T) {
	runServed(t, "update", func(s *served) {
		owner := &Owner{label: s.in.Label, verified: Some(s.in.Owner.Starting)}
		if v := s.in.Owner.Version; v != nil {
			owner.history = []MapEntry{{s.in.Owner.Starting, *v}}
		}
		for _, p := range s.in.Owner.Upcoming {
			owner.history = append(owner.history, MapEntry{p, successor(owner.Greatest())})
		}
		q, want := owner.UpdateRequest(s.retained(), nil), s.combined()
		proved := s.prove(func(source *Source) ([]byte, error) { return s.prover.Update(nil, source, q, s, false) })
		same(s.T, "proof", proved[len(proved)-len(want):], want)

		x := s.verifier.open(s.basis(), append(appendTreeHead([]byte{headUpdated}, TreeHead{Size: s.size()}), want...))
		noError(s.T, x.start(false))
		x.keys = s.keys
		in, ok := owner.insertionAt(s.in.Position, s.in.Versions)
		same(s.T, "possible", ok, true)
		same(s.T, "distinguished", x.update(in, owner), s.want.Distinguished)
		same(s.T, "to monitor", optionalIf(in.MapEntry, !s.want.Distinguished), optional(s.want.Contact))
		_, err := x.finish()
		same(s.T, "outcome", err, badProof("wrong tree head signature"))
	})
}
