package paged

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const window = 20 * time.Second

// model is a log in a replica's store, which is the reference for the store under test.
type model struct {
	testing.TB
	*rand.Rand
	host     host.Host
	random   *rand.ChaCha8
	bits     epoch.Bits
	replica  *store.Store
	frontier kt.LogFrontier
	counts   []kt.Version // by label
	steps    map[string]kt.Step
	// tamper, if set, may change each answer that a loader gets.
	tamper func(method string, answer []byte)
	mux    rpc.Mux
	// feed has every epoch, but a loader is told that those before trimmed have gone.
	feed       []signedEpoch
	trimmed    kt.Size
	sealing    bool // the next epoch is the last
	valueBytes int  // by which the next values are longer than usual
	// peer answers for another lookup server.
	peer rpc.Mux
}

// timeless is a host on which no head grows old, however slowly the test runs.
type timeless struct{ host.OS }

func (timeless) Uptime() time.Duration { return 0 }

func newModel(t testing.TB, seed byte, bits epoch.Bits) *model {
	m := &model{TB: t, host: timeless{}, random: rand.NewChaCha8([32]byte{seed}), bits: bits, steps: map[string]kt.Step{}}
	m.Rand = rand.New(m.random)
	m.replica = must(store.Open(host.OS{}, sim.NewDisk(1), store.Config{Bits: bits, Range: bits.All()}))
	t.Cleanup(func() { m.replica.Close() })
	store.ServeClones(&m.mux, func() *store.Store { return m.replica })
	ServeCopies(&m.mux, admission.New(host.OS{}, 2, admission.Unlimited), func() *store.Store { return m.replica })
	protocol.Pull.Handle(&m.mux, func(_ context.Context, q *protocol.PullRequest) (*epoch.Feed, error) {
		if q.After.Heads < m.trimmed {
			return nil, api.Errorf(api.NotFound, "trimmed")
		}
		return new(epoch.Feed), nil
	})
	return m
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func name(label int) []byte { return fmt.Append(nil, "label ", label) }

func hashOf(label int) epoch.LabelHash { return new(epoch.PlacementKey).Hash(name(label)) }

func (m *model) bytes(n int) []byte {
	b := make([]byte, n)
	m.random.Read(b)
	return b
}

// step stands in for the VRF. A third of the keys share a long prefix, so that trees have deep and
// lopsided parts, and a shard grows far beyond its neighbours.
func (m *model) step(label []byte, v kt.Version) kt.Step {
	id := fmt.Sprintf("%v %d", label, v)
	if _, known := m.steps[id]; !known {
		key := kt.SearchKey(m.bytes(32))
		if m.IntN(3) == 0 {
			key[0], key[1] = 0x55, key[1]>>m.IntN(9)
		}
		m.steps[id] = kt.Step{Version: v, Key: key, Proof: m.bytes(80)}
	}
	return m.steps[id]
}

func (m *model) write(label int, kind epoch.Kind, versions int) epoch.Write {
	w := epoch.Write{Hash: hashOf(label), Kind: kind, First: m.counts[label], Label: name(label)}
	for _, v := range kt.AppendNewSteps(nil, int(w.First), versions) {
		w.Steps = append(w.Steps, m.step(w.Label, v))
	}
	for range versions {
		v, opened := m.counts[label], epoch.OpenedValue{Opening: kt.Opening(m.bytes(16)), Value: m.bytes(1 + m.valueBytes + m.IntN(99))}
		w.Leaves = append(w.Leaves, kt.Leaf{Key: m.step(w.Label, v).Key, Commitment: kt.Commit(opened.Opening, w.Label, v, opened.Value)})
		w.Values = append(w.Values, opened)
		m.counts[label]++
	}
	return w
}

// writes draws some for distinct labels, of which a few are busy and about half are new.
func (m *model) writes(most int) (writes []epoch.Write) {
	written := map[int]bool{}
	for range m.IntN(most + 1) {
		label := m.IntN(1 + m.IntN(len(m.counts)+1))
		if label == len(m.counts) || m.IntN(2) == 0 {
			label, m.counts = len(m.counts), append(m.counts, 0)
		}
		if !written[label] {
			written[label], writes = true, append(writes, m.write(label, epoch.Value, 1+m.IntN(4)/3*m.IntN(9)))
		}
	}
	return writes
}

// commit adds an entry to the replica, and returns what a lookup server would pull.
func (m *model) commit(writes ...epoch.Write) (*epoch.Epoch, *epoch.Head) {
	e := &epoch.Epoch{Range: m.bits.All(), Slices: make([]epoch.Slice, m.bits.All().Len())}
	e.Position, e.Previous, e.Final = kt.Position(m.frontier.Size), m.replica.Chain(), m.sealing
	e.Timestamp = kt.Timestamp(1e12 + 1000*e.Position)
	for _, w := range writes {
		slice := &e.Slices[m.bits.OfLabel(w.Hash)]
		slice.Writes = append(slice.Writes, w)
		for _, l := range w.Leaves {
			slice = &e.Slices[m.bits.OfKey(&l.Key)]
			slice.Leaves = append(slice.Leaves, l)
		}
	}
	must(0, m.replica.Apply(e))
	head := &epoch.Head{Header: e.Header, States: m.replica.States()}
	m.frontier.Append(kt.LogEntry{Timestamp: e.Timestamp, PrefixRoot: head.Top().Root()})
	head.Root = m.frontier.Root()
	must(0, m.replica.Confirm(head))
	m.feed = append(m.feed, signedEpoch{e, head})
	return e, head
}

func (m *model) grow(epochs, most int) *model {
	for range epochs {
		m.commit(m.writes(most)...)
	}
	return m
}

// config holds every other partition's records, and the first few labels'.
func (m *model) config() Config {
	c := Config{
		VerifyHead: func(kt.SignedRoot) error { return nil }, Bits: m.bits, Window: window,
		Disk: sim.NewDisk(m.Uint64()), Mirror: sim.NewDisk(m.Uint64()), Memory: 1 << 26, Workers: 2, Loaders: 2,
	}
	for p := epoch.Partition(0); p < m.bits.All().End; p += 2 {
		c.Share.Partitions = append(c.Share.Partitions, p)
	}
	c.Share.Labels = []epoch.LabelHash{hashOf(0), hashOf(1), hashOf(2)}
	return c
}

func (m *model) donors() *Donors {
	return &Donors{
		Donors: store.Donors{Host: m.host, Net: m}, Cell: &layout.Cell{Replicas: []*layout.Node{{Partitions: m.bits.All()}}},
		Peers: func(epoch.Partition) []*layout.Node { return []*layout.Node{{Identity: layout.Identity{Name: "peer"}}} },
	}
}

// load returns a store that runs until the test ends.
func (m *model) load(c Config) (*Store, error) {
	if err := Load(m.Context(), m.host, c, m.donors()); err != nil {
		return nil, err
	}
	s, err := Open(m.host, c)
	if err == nil {
		m.Cleanup(m.run(s))
	}
	return s, err
}

// run runs a store, and returns what stops and closes it.
func (m *model) run(s *Store) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	m.host.Go(func() { s.Run(ctx); close(done) })
	return func() {
		cancel()
		m.host.Wait(context.Background(), done, host.Forever)
		s.Close()
	}
}

func (m *model) follow(s *Store, e *epoch.Epoch, head *epoch.Head) error {
	if err := s.Apply(new(s.FeedShare().Of(*e))); err != nil {
		return err
	}
	return s.Confirm(head)
}

// reference is the replica's answer to a prover.
type reference struct {
	*model
	store.Record
	label []byte
}

func (r *reference) Step(v kt.Version) kt.Step { return r.step(r.label, v) }

func (r *reference) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	for i, q := range queries {
		roots, entry := make([]epoch.Root, r.bits.All().Len()), []kt.Position{q.Entry}
		for p := range r.bits.All().End {
			must(0, r.replica.Roots(p, entry, func(_ int, root epoch.Root) { roots[p] = root }))
		}
		if !epoch.NewTop(roots).Descend(&q.Key, &paths[i]) {
			must(0, r.replica.Paths(&q.Key, entry, paths[i:i+1]))
		}
	}
	return nil
}

func search(log kt.LogReader, size, last kt.Size, name []byte, prefix kt.PrefixReader, label kt.LabelReader) ([]byte, error) {
	source := &kt.Source{Head: kt.TreeHead{Size: size}, Window: window, Log: log, Prefix: prefix}
	response, _, err := new(kt.Prover).Search(nil, source, kt.SearchRequest{Label: name, Last: last}, label)
	return response, err
}

// prove lets the store evaluate the VRF only for an absent label.
func (m *model) prove(s *Store, label int, size, last kt.Size) ([]byte, error) {
	return prove(s, label, m.step(name(label), 0), size, last)
}

func prove(s *Store, label int, first kt.Step, size, last kt.Size) ([]byte, error) {
	var r Reader
	defer r.Close()
	if err := r.Open(s, hashOf(label), size); err != nil {
		return nil, err
	}
	if err := r.Complete(name(label), func(kt.Version) kt.Step { return first }); err != nil {
		return nil, err
	}
	return search(s.Log(), size, last, name(label), &r, &r)
}

// compare requires the store to give the replica's very bytes, for some labels, of which some are absent.
func (m *model) compare(s *Store, size kt.Size, samples int) {
	m.Helper()
	for range samples {
		if label := m.IntN(1 + m.IntN(len(m.counts)+len(m.counts)/2+4)); s.Holds(hashOf(label)) {
			m.compareLabel(s, label, size)
		}
	}
}

func (m *model) compareLabel(s *Store, label int, size kt.Size) {
	m.Helper()
	if err := m.tryLabel(s, label, size); err != nil {
		m.Fatal(err)
	}
}

// tryLabel lets the store fail, which voids its answer.
func (m *model) tryLabel(s *Store, label int, size kt.Size) error {
	m.Helper()
	r, last := &reference{model: m, label: name(label)}, kt.Size(m.Uint64N(uint64(size)+1))
	must(0, m.replica.Label(hashOf(label), size, &r.Record))
	want := must(search(m.replica.Log(), size, last, r.label, r, r))
	r.Release()
	if got, err := m.prove(s, label, size, last); s.Err() == nil && (err != nil || !bytes.Equal(got, want)) {
		m.Fatalf("label %d at size %d, from %d: got %d bytes and %v, not the replica's %d", label, size, last, len(got), err, len(want))
	}
	return s.Err()
}

// Call makes the model the network that a loader calls.
func (m *model) Call(ctx context.Context, node, method string, request []byte, _ time.Duration) ([]byte, error) {
	mux := &m.mux
	if node == "peer" {
		mux = &m.peer
	}
	answer, err := mux.Serve(ctx, layout.Identity{Role: layout.Lookup}, method, request)
	if m.tamper != nil {
		m.tamper(method, answer)
	}
	return answer, err
}
