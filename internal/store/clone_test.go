package store

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// startDonors starts a cell of n replicas that begin at a size, and then take an epoch a second.
func (m *model) startDonors(t *testing.T, w *sim.World, n int, size kt.Size, budget int64) (nodes []*layout.Node) {
	for i := range n {
		config := Config{Bits: m.bits, Range: m.bits.All().Cut(i, n), Budget: budget}
		nodes = append(nodes, &layout.Node{Identity: layout.Identity{Name: fmt.Sprint("donor", i), Role: layout.Replica}})
		w.Add(nodes[i].Identity).Start(func(ctx context.Context, env *role.Env) error {
			s, err := Open(env.Host, env.Disk, config)
			must(t, errors.Join(err, m.feed(s, size)))
			ServeClones(env.Mux, func() *Store { return s })
			return host.All(ctx, env.Host, s.Run, func(ctx context.Context) error {
				for s.Cursor().Heads < m.size() && host.Sleep(ctx, env.Host, w.Between(0, time.Second)) == nil {
					must(t, errors.Join(m.next(s), s.Sync()))
				}
				return nil
			})
		})
	}
	w.Sleep(time.Second)
	return nodes
}

// clone repairs a folder, with a few attempts for a network that loses calls.
func clone(t *testing.T, w *sim.World, net rpc.Network, disk host.Disk, config Config, donors []*layout.Node) error {
	s, err := OpenSalvage(w.Operator.Host, disk, config)
	if err != nil {
		return err
	}
	policy := retry.Policy{Attempts: 8, If: func(err error) bool { return !errors.Is(err, ErrUnusable) }}
	err = retry.Run(t.Context(), w.Operator.Host, policy, func(int) error { return s.Repair(t.Context(), sourcesOf(net, donors)) })
	return errors.Join(err, s.Close())
}

func sourcesOf(net rpc.Network, donors []*layout.Node) Sources {
	return Sources{Net: net, Replicas: donors, Cell: &layout.Cell{Replicas: donors}, VerifyHead: func(kt.SignedRoot) error { return nil }}
}

func TestCloneFromARunningCellThatIsCutDifferently(t *testing.T) {
	m := newModel(30, 3).grow(90, 8)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, disk := sim.New(t, seed), sim.NewDisk(seed)
			donors := m.startDonors(t, w, 3, 30, 8<<10<<(2*seed))
			w.Net.Loss, w.Net.Straggle = 0.1, 0.1
			config := Config{Bits: m.bits, Range: epoch.Range{First: 1, End: 7}, Budget: 16 << 10, Workers: 2}
			must(t, clone(t, w, w.Operator.Net, disk, config, donors))
			disk.PowerCut()
			must(t, second(Check(host.OS{}, disk, 1)))
			s := open(t, disk, config)
			if s.Cursor().Heads < 30 {
				t.Fatalf("the copy is at %+v", s.Cursor())
			}
			must(t, m.feed(s, m.size()))
			must(t, m.compare(t, s, 2))
		})
	}
}

// slowNetwork takes a long time to get round to each call for a page.
type slowNetwork struct{ *role.Env }

func (n slowNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == pageCall.Name {
		host.Sleep(ctx, n.Host, 2*feedKept)
	}
	return n.Net.Call(ctx, node, method, request, limit)
}

func TestDonorsKeepTheirJournalsForASlowClone(t *testing.T) {
	m := newModel(32, 1).grow(60, 8)
	w, disk := sim.New(t, 1), sim.NewDisk(1)
	donors := m.startDonors(t, w, 2, 10, 8<<10)
	must(t, clone(t, w, slowNetwork{w.Operator}, disk, m.config(0), donors))
	must(t, m.compare(t, open(t, disk, m.config(0)), 2))
}

func TestACopyOutlastsABusyDonorButNotABrokenOne(t *testing.T) {
	const refusals = 10 * cloneAttempts
	m := newModel(32, 1).grow(4, 8)
	for code, want := range map[api.Code]int{api.Overloaded: refusals + 1, api.Behind: cloneAttempts} {
		w, calls := sim.New(t, 1), 0
		call := rpc.Method[rpc.None, rpc.None]{Name: "copy", Callers: replicas}
		w.Add(layout.Identity{Name: "donor", Role: layout.Replica}).Start(func(ctx context.Context, env *role.Env) error {
			s, err := Open(env.Host, env.Disk, m.config(0))
			must(t, errors.Join(err, m.feed(s, m.size())))
			Donate(env.Mux, func() *Store { return s }, call, func(*Store, *rpc.None) (*rpc.None, error) {
				if calls++; calls <= refusals {
					return nil, api.Errorf(code, "not now")
				}
				return &rpc.None{}, nil
			})
			return s.Run(ctx)
		})
		w.Sleep(time.Second)
		_, err := CallDonor(t.Context(), Donors{Host: w.Operator.Host, Net: w.Operator.Net}, call, "donor", &rpc.None{})
		if calls != want || (err == nil) != (code == api.Overloaded) {
			t.Errorf("a donor that is %s got %d calls, and the copy %v", code, calls, err)
		}
	}
}

func TestCloneSurvivesAPowerCutAnywhere(t *testing.T) {
	m, config := shortLife()
	w := sim.New(t, 1)
	donors := m.startDonors(t, w, 2, m.size(), config.Budget/2)
	for n, cut := 0, true; cut; n++ {
		disk := sim.NewDisk(uint64(n))
		attempt := func() error { return clone(t, w, w.Operator.Net, disk, config, donors) }
		disk.FailFrom(sim.Write|sim.Sync, n)
		if err := attempt(); (err != nil) != disk.Struck() {
			t.Fatalf("operation %d: %v", n, err)
		}
		cut = disk.Struck()
		disk.Mend()
		disk.PowerCut()
		if s, err := Open(new(clock), disk, config); err != nil || s.Head() == nil {
			if err != nil {
				want(t, err, ErrDamaged)
			}
			must(t, attempt())
		}
		s := open(t, disk, config)
		if must(t, m.compare(t, s, 0)); s.Cursor().Heads != m.size() {
			t.Fatalf("operation %d: the copy is at %+v", n, s.Cursor())
		}
	}
}

func TestCloneNeedsEveryPartition(t *testing.T) {
	m, config := shortLife()
	w := sim.New(t, 1)
	donors := m.startDonors(t, w, 2, m.size(), 0)
	for _, sources := range [][]*layout.Node{nil, donors[:1], donors[1:]} {
		if clone(t, w, w.Operator.Net, sim.NewDisk(1), config, sources) == nil {
			t.Fatalf("copied from %v", layout.Names(sources))
		}
	}
}

// claimingNetwork has every page claim some state.
type claimingNetwork struct {
	rpc.Network
	state epoch.State
}

func (n claimingNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	answer, err := n.Network.Call(ctx, node, method, request, limit)
	if p := new(page); err == nil && method == pageCall.Name && wire.Parse(answer, p) == nil {
		p.state = n.state
		answer = wire.Append(nil, p)
	}
	return answer, err
}

// A donor with a bug could write wrong files with right checksums, and claim the head's state.
func TestAWrongCopyWithRightChecksumsIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(s *epoch.Slice, at *kt.Position){
		"a record missing":     func(s *epoch.Slice, _ *kt.Position) { s.Writes = nil },
		"a step missing":       func(s *epoch.Slice, _ *kt.Position) { s.Writes[0].Steps = s.Writes[0].Steps[:1] },
		"a proof changed":      func(s *epoch.Slice, _ *kt.Position) { s.Writes[0].Steps[0].Proof = []byte("other") },
		"a value changed":      func(s *epoch.Slice, _ *kt.Position) { s.Writes[0].Values[0].Value = []byte("other") },
		"a value blanked":      func(s *epoch.Slice, _ *kt.Position) { s.Writes[0].Values[0].Value = nil },
		"an opening changed":   func(s *epoch.Slice, _ *kt.Position) { s.Writes[0].Values[0].Opening[0]++ },
		"a tombstone invented": func(s *epoch.Slice, _ *kt.Position) { s.Writes[0].Kind = epoch.Tombstone },
		"a leaf missing":       func(s *epoch.Slice, _ *kt.Position) { s.Leaves = nil },
		"a leaf changed":       func(s *epoch.Slice, _ *kt.Position) { s.Leaves[0].Commitment[0]++ },
		"a position changed":   func(_ *epoch.Slice, at *kt.Position) { *at++ },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(31, 0).grow(8, 6)
			m.commit(m.write(m.newLabel(), epoch.Value, 1))
			m.commit()
			w, config := sim.New(t, 1), m.config(0)
			node := &layout.Node{Identity: layout.Identity{Name: "donor", Role: layout.Replica}}
			donor, head := w.Add(node.Identity), m.heads[9]
			m.build(t, donor.Disk, config, m.size())
			wrong := &encoder{PartitionSource: new(sourceOf(m.size(), func(yield func(kt.Position, *epoch.Slice) bool) {
				for _, e := range m.epochs[:9] {
					at := e.Position
					if at == 8 {
						spoil(&e.Slices[0], &at)
					}
					yield(at, &e.Slices[0])
				}
			}))}
			files := &shelf{host: host.OS{}, disk: donor.Disk, config: config}
			must(t, errors.Join(FinishBuild(donor.Disk, config, head), tree.Remove(donor.Disk, 0)))
			must(t, files.write(outline{size: m.size()}, wrong, func() record.Tally { return m.builders[0].tally }))

			want(t, second(Check(host.OS{}, donor.Disk, 1)), ErrDamaged)
			donor.Start(func(ctx context.Context, env *role.Env) error {
				s, err := OpenSalvage(env.Host, env.Disk, config) // since Open would notice a wrong root
				must(t, err)
				ServeDonor(env.Mux, func() *Store { return nil }, func() *Salvage { return s })
				return env.Host.Wait(ctx, nil, host.Forever)
			})
			disk := sim.NewDisk(1)
			wantWait(t, clone(t, w, claimingNetwork{w.Operator.Net, head.States[0]}, disk, config, []*layout.Node{node}), "sound copy of partition 0")
			if left := disk.Snapshot(); len(left) > 0 {
				t.Fatalf("it kept %d files", len(left))
			}
		})
	}
}
