package paged

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

var firstSeed, seedCount = flag.Uint64("seed", 0, "the first seed of TestFaultSeeds"), flag.Uint64("seeds", 24, "how many it runs")

// server does with a store what a follower does, in simulated time.
type server struct {
	*model
	world  *sim.World
	config Config
	store  *Store // nil while it is closed
	close  func()
	calls  map[string]int // that loading has made
}

func newServer(t *testing.T, seed uint64, bits epoch.Bits) *server {
	s := &server{model: newModel(t, byte(seed), bits).grow(9, 30), world: sim.New(t, seed), calls: map[string]int{}}
	s.host, s.config = s.world.Operator.Host, s.model.config()
	s.tamper = func(method string, answer []byte) {
		if answer != nil {
			s.calls[method]++
		}
	}
	return s
}

func (s *server) disks() []*sim.Disk {
	return []*sim.Disk{s.config.Disk.(*sim.Disk), s.config.Mirror.(*sim.Disk)}
}

func (s *server) stop() {
	if s.store != nil {
		s.close()
		s.store = nil
	}
}

// try makes one attempt to have an open store at the log's last head.
func (s *server) try() (err error) {
	if s.store == nil {
		if s.store, err = Open(s.host, s.config); err == nil {
			s.close = s.run(s.store)
		}
	}
	for err == nil && s.store.Head().Size() < s.frontier.Size {
		if size := s.store.Head().Size(); size < s.trimmed {
			err = store.ErrClosed
		} else {
			err = s.follow(s.store, s.feed[size].epoch, s.feed[size].head)
		}
	}
	if err == nil {
		if err = s.store.Err(); err == nil {
			return nil
		}
	}
	s.stop()
	if !slices.ContainsFunc([]error{ErrIncomplete, ErrFull, store.ErrDamaged, store.ErrDiverged, store.ErrClosed}, func(kind error) bool { return errors.Is(err, kind) }) {
		return err // the process would exit
	}
	if failure := Discard(s.config, err); failure != nil {
		return failure
	}
	return errors.Join(err, Load(s.Context(), s.host, s.config, s.donors()))
}

// catchUp requires the store to mend itself, and then to answer as the replica does.
func (s *server) catchUp() {
	s.Helper()
	for attempt := 0; ; attempt++ {
		err := s.try()
		for label := 0; err == nil && label < len(s.counts)+3; label += 1 + s.IntN(1+label/8) {
			if s.store.Holds(hashOf(label)) {
				err = s.tryLabel(s.store, label, s.frontier.Size)
			}
		}
		if err == nil {
			return
		} else if attempt == 20 {
			s.Fatalf("the store does not mend itself: %v", err)
		}
	}
}

// live follows an epoch a second.
func (s *server) live(seconds int) {
	for range seconds {
		s.grow(1, 12)
		s.try()
		s.world.Sleep(time.Second)
	}
}

func (s *server) onDisk(secret []byte) (names []string) {
	for _, disk := range s.disks() {
		for name, data := range disk.Snapshot() {
			if bytes.Contains(data, secret) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (s *server) cutPower() {
	for _, disk := range s.disks() {
		disk.PowerCut()
	}
}

func TestFaultSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newServer(t, seed, epoch.Bits(seed%3))
			draw, backups := s.world.Rand.IntN, map[*sim.Disk]sim.Snapshot{}
			s.config.Memory = 1 << (10 + draw(14))
			var erased [][]byte
			for range 12 {
				switch disk := s.disks()[draw(2)]; draw(10) {
				case 0:
					disk.FailFrom(sim.Write|sim.Sync, draw(40)) // so that the power fails between any two writes
					s.live(draw(8))
					s.stop()
					s.cutPower()
				case 1:
					disk.FailOnce(sim.Read|sim.Write|sim.Sync, draw(40))
				case 2:
					disk.Fill(draw(20_000))
				case 3:
					disk.FlipAnyBit()
				case 4:
					s.stop()
					disk.Restore(backups[disk])
				case 5:
					s.stop()
					s.trimmed = s.grow(draw(3), 12).frontier.Size
				case 6:
					s.stop()
					s.config.Share.Partitions = slices.DeleteFunc([]epoch.Partition{0, 1, 2, 3}[:1<<s.bits], func(epoch.Partition) bool { return draw(2) == 0 })
				case 7:
					label := draw(len(s.counts))
					secret := s.write(label, epoch.Value, 1)
					s.commit(secret)
					s.live(draw(40))
					s.commit(s.write(label, epoch.Erase, 1))
					erased = append(erased, secret.Values[0].Opening[:])
				default:
					backups[disk] = disk.Snapshot()
				}
				s.live(draw(12))
				for _, disk := range s.disks() {
					disk.Mend()
				}
				if draw(2) == 0 {
					s.catchUp()
				}
			}
			for quiet := 0; quiet < 15; quiet++ { // the scrub may yet find damage
				if s.try() != nil {
					s.catchUp()
					quiet = 0
				}
				s.world.Sleep(time.Second)
			}
			for _, secret := range erased {
				if names := s.onDisk(secret); len(names) > 0 {
					t.Errorf("%v still have an erased value's opening", names)
				}
			}
			s.catchUp()
		})
	}
}

func TestARestartCallsNobody(t *testing.T) {
	s := newServer(t, 1, 2)
	s.catchUp()
	clear(s.calls)
	for seconds := range 14 {
		s.live(seconds)
		s.cutPower()
		s.stop()
		opened := must(Open(s.host, s.config))
		if opened.Head().Size() != s.frontier.Size {
			t.Errorf("it opened at size %d of %d", opened.Head().Size(), s.frontier.Size)
		}
		s.compare(opened, s.frontier.Size, 20)
		opened.Close()
	}
	s.live(70)
	if start, _ := s.store.journal.Span(); len(s.calls) > 0 || start+45 < s.frontier.Size {
		t.Errorf("it made the calls %v, and keeps its journal from %d to %d", s.calls, start, s.frontier.Size)
	}
}

func TestOnlyWhatIsLackingIsLoaded(t *testing.T) {
	flip := func(prefix, suffix string) func(*server) {
		return func(s *server) {
			for name, data := range s.disks()[0].Snapshot() {
				if strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix) {
					s.disks()[0].FlipBit(name, min(len(data)/4, 200)*8)
				}
			}
			s.world.Sleep(6 * scrubRest)
			if !errors.Is(s.store.Err(), store.ErrDamaged) {
				s.Errorf("the scrub found %v", s.store.Err())
			}
		}
	}
	for name, c := range map[string]struct {
		harm       func(*server)
		partitions int
	}{
		"the mirror is empty":  {func(s *server) { s.stop(); s.disks()[1].Wipe() }, 2},
		"the share grows":      {func(s *server) { s.stop(); s.config.Share.Partitions = []epoch.Partition{0, 1, 2} }, 1},
		"the share shrinks":    {func(s *server) { s.stop(); s.config.Share.Partitions = []epoch.Partition{2} }, 1},
		"a partition is hurt":  {flip("tree-0002", ".hot"), 1},
		"the log tree is hurt": {flip("log-tree", ""), 0},
		"the journal is hurt":  {flip("journal", ""), 4},
		"the disk was full":    {func(s *server) { s.disks()[0].Fill(0); s.live(9); s.disks()[0].Mend() }, 0},
		"a record does not fit": {func(s *server) {
			number := slices.IndexFunc([]int{0, 1, 2, 3, 4, 5, 6, 7}, func(n int) bool { return s.store.Holds(hashOf(n)) })
			r := new(Reader)
			defer r.Close()
			must(0, r.Open(s.store, hashOf(number), s.store.Head().Size()))
			if r.Complete([]byte("another label"), nil) == nil {
				s.Error("the commitment was not checked")
			}
		}, 1},
		"the mirror is empty, and the feed has gone on": {func(s *server) {
			s.stop()
			s.disks()[1].Wipe()
			s.trimmed = s.grow(2, 9).frontier.Size
		}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t, 2, 2)
			s.live(50)
			clear(s.calls)
			c.harm(s)
			s.grow(3, 20)
			if s.catchUp(); s.calls[shardsCall.Name] != c.partitions {
				t.Errorf("it made the calls %v", s.calls)
			}
		})
	}
}

func TestAnErasedValueLeavesTheFiles(t *testing.T) {
	erase := func(s *server) { s.commit(s.write(0, epoch.Erase, 1)) }
	for when, story := range map[string]func(*server){
		"in the last epoch that ever comes": erase,
		"while the server is down":          func(s *server) { s.stop(); erase(s) },
		"and the feed has gone on":          func(s *server) { s.stop(); erase(s); s.trimmed = s.frontier.Size },
		"just before a power cut":           func(s *server) { erase(s); s.live(1); s.cutPower(); s.stop() },
		"after its tombstone": func(s *server) {
			s.commit(s.write(0, epoch.Tombstone, 1))
			s.commit(epoch.Write{Hash: hashOf(0), Kind: epoch.Erase, First: s.counts[0] - 1, Label: name(0)})
		},
		"among other erasures and writes": func(s *server) {
			erase(s)
			for range 10 {
				s.live(1)
				s.commit(s.write(1, epoch.Erase, 1))
			}
		},
		"in a sealed log, and again after a power cut": func(s *server) {
			s.sealing = true
			s.commit(s.write(0, epoch.Tombstone, 1))
			s.catchUp()
			must(0, s.store.Withhold(s.Context(), []epoch.LabelHash{hashOf(0)}))
			s.cutPower()
			s.stop()
			s.catchUp()
			must(0, s.store.Withhold(s.Context(), []epoch.LabelHash{hashOf(0)}))
		},
		"in a sealed log, which no epoch tells of": func(s *server) {
			s.sealing = true
			s.commit(s.write(0, epoch.Tombstone, 1))
			s.catchUp()
			must(0, s.store.Withhold(s.Context(), []epoch.LabelHash{hashOf(0)}))
		},
	} {
		for _, age := range []time.Duration{0, 7 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(when, " ", age), func(t *testing.T) {
				s := newServer(t, 3, 1)
				secrets := []epoch.Write{s.write(0, epoch.Value, 1), s.write(0, epoch.Value, 1)}
				for _, secret := range secrets { // the first is loaded, and the second is followed
					s.commit(secret)
					s.catchUp()
				}
				s.world.Sleep(age)
				story(s)
				s.catchUp()
				s.world.Sleep(12 * time.Second)
				s.cutPower()
				for _, secret := range secrets {
					if names := s.onDisk(secret.Values[0].Opening[:]); len(names) > 0 {
						t.Errorf("%v still have the opening", names)
					}
				}
				s.stop()
				s.catchUp()
			})
		}
	}
}

func TestAnotherLogsFilesAreLeftAlone(t *testing.T) {
	for name, change := range map[string]func(*server){
		"both folders": func(s *server) { s.config.VerifyHead = func(kt.SignedRoot) error { return errors.New("wrong key") } },
		"the mirror":   func(s *server) { s.config.LogID[0]++; s.disks()[0].Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t, 4, 1)
			s.live(9)
			s.stop()
			change(s)
			before := []sim.Snapshot{s.disks()[0].Snapshot(), s.disks()[1].Snapshot()}
			_, opening := Open(s.host, s.config)
			if loading := Load(t.Context(), s.host, s.config, s.donors()); !errors.Is(opening, store.ErrUnusable) || !errors.Is(loading, store.ErrUnusable) {
				t.Errorf("opening gave %v, and loading %v", opening, loading)
			}
			for i, disk := range s.disks() {
				if !maps.EqualFunc(before[i], disk.Snapshot(), bytes.Equal) {
					t.Error("a folder was changed")
				}
			}
		})
	}
}

// The head is evidence that the log was restored, so no load may replace it by one that does not extend it.
func TestAHeadThatTheReplicasLackIsKept(t *testing.T) {
	s := newServer(t, 5, 1)
	s.live(9)
	s.stop()
	must(0, Discard(s.config, store.ErrDiverged))
	restored := newModel(t, 6, 1).grow(12, 9)
	restored.host = s.host
	behind := Load(t.Context(), s.host, s.config, restored.donors())
	forked := Load(t.Context(), s.host, s.config, restored.grow(20, 9).donors())
	if head := LastHead(s.host, s.config); behind == nil || !errors.Is(forked, store.ErrForked) || head.Root != s.frontier.Root() {
		t.Errorf("the loads gave %v and %v, and left head %d", behind, forked, head.Size())
	}
	s.catchUp()
}

// Only the epochs that are not yet settled may take the heap past its budget. Fullness leaves some of those out, so this counts the bytes too.
func TestTheHeapStaysWithinItsBudget(t *testing.T) {
	const unsettled = 700 << 10 // about five of these epochs
	for _, test := range []struct {
		memory int64
		epochs int
	}{{3 << 20, 90}, {2 << 20, 60}, {1 << 20, 20}} {
		s := newServer(t, 6, 1)
		s.config.Memory = test.memory
		most := s.config.heap()
		if most < unsettled {
			most = most*3/8 + unsettled
		}
		s.catchUp()
		for range test.epochs {
			s.grow(1, 200)
			must(0, s.try())
			if s.world.Sleep(time.Second); s.store.tree.Fullness() > 1 || s.store.tree.Usage().FreshBytes > most {
				t.Fatalf("it takes %+v, and may take %d", s.store.tree.Usage(), most)
			}
		}
		if room := must(s.store.Room()); room.Held < 2*s.config.heap() {
			t.Errorf("the log is too small to show anything: %+v", room)
		}
		s.catchUp()
	}
}

func TestLargeEpochsDoNotHaveEveryShardRewrittenForEach(t *testing.T) {
	const epochs = 20
	s := newServer(t, 7, 2)
	s.config.Share.Partitions, s.config.Memory = []epoch.Partition{0, 1, 2, 3}, 3<<20
	s.catchUp()
	s.valueBytes = 5000 // so that three epochs are most of the heap
	written := map[string]bool{}
	for range epochs {
		var writes []epoch.Write
		for range 48 {
			s.counts = append(s.counts, 0)
			writes = append(writes, s.write(len(s.counts)-1, epoch.Value, 1))
		}
		s.commit(writes...)
		must(0, s.try())
		s.world.Sleep(time.Second)
		for name, data := range s.disks()[0].Snapshot() {
			if bytes.HasPrefix(data, []byte("KFFRHOT")) {
				written[name] = true
			}
		}
	}
	if len(written) > 4*epochs*3/4 {
		t.Errorf("%d epochs have had the fronts of four partitions written %d times", epochs, len(written))
	}
}
