// Package kttest is a log in memory, for tests. It answers with the real kt.Prover, and has the
// means to lie: it can fork, lag, and remove versions that it has shown.
package kttest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/kt"
)

// Start is when every log's clock starts.
var Start = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Log is a log that is safe for concurrent use. A new one has no entry until the first Commit.
type Log struct {
	Config *kt.Configuration
	keys   *keys

	mu      sync.Mutex
	entries entries
	tree    *node           // for the next entry
	changes []change        // all that were ever made, in order
	audited *kt.AuditorHead // shown in responses, if the log has an auditor
	replay  []byte          // a closing auditor's signature, or nil
}

// change replaces a label's versions.
type change struct {
	label    string
	versions []version
}

type version struct {
	position kt.Position
	opening  kt.Opening
	value    []byte
	leaf     kt.Leaf
	erased   bool
}

// keys is shared by a log and its forks. It remembers what it has computed, to keep tests quick.
type keys struct {
	signer *kt.SigningKey
	vrf    *kt.VRFKey
	steps  sync.Map
	heads  sync.Map
}

func remember[K comparable, V any](m *sync.Map, key K, compute func() V) V {
	stored, _ := m.Load(key)
	value, ok := stored.(V)
	if !ok {
		value = compute()
		m.Store(key, value)
	}
	return value
}

func (k *keys) step(label string, v kt.Version) kt.Step {
	return remember(&k.steps, [2]any{label, v}, func() kt.Step { return k.vrf.Step([]byte(label), v) })
}

// New returns an empty log whose keys follow from the seed. It has the usual bounds on a head's age:
// five minutes ahead and an hour behind.
func New(suite kt.Suite, seed byte, window time.Duration) *Log {
	k := &keys{signer: kt.NewSigningKey(suite, [32]byte{1, seed}), vrf: kt.NewVRFKey(suite, [32]byte{2, seed})}
	return &Log{keys: k, Config: &kt.Configuration{
		Suite: suite, SignatureKey: k.signer.Public(), VRFKey: k.vrf.Public(),
		MaxAhead: 5 * time.Minute, MaxBehind: time.Hour, Window: window,
	}}
}

// Put adds versions to a label, from the next entry on.
func (l *Log) Put(label []byte, values ...[]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.put(label, values, nil)
}

// Copy adds a version with the value and the opening of the label's last one in another log, from the next entry on.
func (l *Log) Copy(label []byte, from *Log) {
	from.mu.Lock()
	versions := from.versions(label, len(from.changes))
	from.mu.Unlock()
	last := versions[len(versions)-1]
	l.mu.Lock()
	defer l.mu.Unlock()
	l.put(label, [][]byte{last.value}, []kt.Opening{last.opening})
}

// put draws the openings, unless they are given.
func (l *Log) put(label []byte, values [][]byte, openings []kt.Opening) {
	versions := slices.Clip(l.versions(label, len(l.changes)))
	for i, value := range values {
		v := kt.Version(len(versions))
		random := sha256.Sum256(fmt.Appendf(nil, "%x %d %d", label, v, len(l.changes)))
		opening := kt.Opening(random[:])
		if openings != nil {
			opening = openings[i]
		}
		leaf := kt.Leaf{Key: l.keys.step(string(label), v).Key, Commitment: kt.Commit(opening, label, v, value)}
		l.tree = l.tree.with(&leaf.Key, &leaf, 0)
		versions = append(versions, version{kt.Position(len(l.entries)), opening, slices.Clone(value), leaf, false})
	}
	l.changes = append(l.changes, change{string(label), versions})
}

// Remove takes all but the first keep versions of a label out of the next entry and those after it,
// as no honest log does. Earlier entries still hold them.
func (l *Log) Remove(label []byte, keep int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	versions := l.versions(label, len(l.changes))
	for _, v := range versions[keep:] {
		l.tree = l.tree.with(&v.leaf.Key, nil, 0)
	}
	l.changes = append(l.changes, change{string(label), versions[:keep]})
}

// LeaveOut takes one version out of the next entry and those after it. The label's record goes on listing it.
func (l *Log) LeaveOut(label []byte, v kt.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tree = l.tree.with(&l.versions(label, len(l.changes))[v].leaf.Key, nil, 0)
}

// Swap gives one version another value from the next entry on, as no honest log does. The label's
// record then says that this entry added it, and the versions after it.
func (l *Log) Swap(label []byte, v kt.Version, value []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	versions := l.replace(label, v, value)
	for i := range versions[v:] {
		versions[int(v)+i].position = kt.Position(len(l.entries))
	}
	l.changes = append(l.changes, change{string(label), versions})
}

// Replace is Swap, but the label's record goes on saying that the version was added where it first was.
func (l *Log) Replace(label []byte, v kt.Version, value []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changes = append(l.changes, change{string(label), l.replace(label, v, value)})
}

// replace changes the next entry's tree, and returns the versions that go with it.
func (l *Log) replace(label []byte, v kt.Version, value []byte) []version {
	versions := slices.Clone(l.versions(label, len(l.changes)))
	swapped := &versions[v]
	swapped.value, swapped.leaf.Commitment = value, kt.Commit(swapped.opening, label, v, value)
	l.tree = l.tree.with(&swapped.leaf.Key, new(swapped.leaf), 0)
	return versions
}

// Restore undoes a Swap from the next entry on: the version is again as it was at an earlier size.
func (l *Log) Restore(label []byte, v kt.Version, size kt.Size) {
	l.mu.Lock()
	defer l.mu.Unlock()
	versions := slices.Clone(l.versions(label, len(l.changes)))
	versions[v] = l.versions(label, l.entries[size.Last()].changes)[v]
	l.tree = l.tree.with(&versions[v].leaf.Key, new(versions[v].leaf), 0)
	l.changes = append(l.changes, change{string(label), versions})
}

// Erase forgets the values and openings of a label's first versions, from the next entry on.
func (l *Log) Erase(label []byte, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	versions := slices.Clone(l.versions(label, len(l.changes)))
	for v, old := range versions[:count] {
		versions[v] = version{position: old.position, leaf: old.leaf, erased: true}
	}
	l.changes = append(l.changes, change{string(label), versions})
}

// versions returns a label's versions after some number of changes.
func (l *Log) versions(label []byte, changes int) []version {
	for _, c := range slices.Backward(l.changes[:changes]) {
		if c.label == string(label) {
			return c.versions
		}
	}
	return nil
}

// Commit adds an entry some time after the last one, and returns the new head.
func (l *Log) Commit(after time.Duration) kt.SignedRoot {
	l.Advance(1, after)
	return l.Head()
}

// Advance adds evenly spaced entries.
func (l *Log) Advance(count int, every time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range count {
		l.commit(every)
	}
}

func (l *Log) commit(after time.Duration) {
	at := kt.LogEntry{Timestamp: kt.Timestamp(l.now().Add(after).UnixMilli())}
	l.entries = l.entries.with(entry{LogEntry: at, tree: l.tree, changes: len(l.changes)})
}

// Head returns the latest head.
func (l *Log) Head() kt.SignedRoot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head()
}

func (l *Log) head() kt.SignedRoot {
	size := kt.Size(len(l.entries))
	root := kt.LogRoot(l.entries, size)
	return remember(&l.keys.heads, root, func() kt.SignedRoot { return l.keys.signer.Sign(l.Config, size, root) })
}

// Now returns the time of the last entry.
func (l *Log) Now() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.now()
}

func (l *Log) now() time.Time {
	if len(l.entries) == 0 {
		return Start
	}
	return time.UnixMilli(int64(l.entries[len(l.entries)-1].Timestamp))
}

// Size returns the number of entries.
func (l *Log) Size() kt.Size {
	l.mu.Lock()
	defer l.mu.Unlock()
	return kt.Size(len(l.entries))
}

// Count returns how many versions a label has, those waiting for the next entry included.
func (l *Log) Count(label []byte) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.versions(label, len(l.changes)))
}

// Value returns one of those versions.
func (l *Log) Value(label []byte, v kt.Version) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.versions(label, len(l.changes))[v].value
}

// Fork returns an independent copy with the same keys.
func (l *Log) Fork() *Log {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &Log{Config: l.Config, keys: l.keys, entries: slices.Clip(l.entries), tree: l.tree, changes: slices.Clip(l.changes), audited: l.audited}
}

// At returns an independent copy of the log as it was at an earlier size, which must not be zero.
func (l *Log) At(size kt.Size) *Log {
	f := l.Fork()
	last := f.entries[size.Last()]
	f.entries, f.tree, f.changes = slices.Clip(f.entries[:size]), last.tree, slices.Clip(f.changes[:last.changes])
	return f
}

// SigningKey returns the key that signs the log's heads.
func (l *Log) SigningKey() *kt.SigningKey { return l.keys.signer }
