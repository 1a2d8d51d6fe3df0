package paged

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
)

// watchedDisk takes time to make a file, and knows which files are open.
type watchedDisk struct {
	*sim.Disk
	host     host.Host
	creating time.Duration
	open     map[string]int
}

type watchedFile struct {
	host.File
	closed func()
}

func (f watchedFile) Close() error {
	f.closed()
	return f.File.Close()
}

func (d *watchedDisk) watch(name string, open func(string) (host.File, error)) (host.File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	d.open[name]++
	return &watchedFile{file, func() { d.open[name]-- }}, nil
}

func (d *watchedDisk) Open(name string) (host.File, error) { return d.watch(name, d.Disk.Open) }

func (d *watchedDisk) Create(name string) (host.File, error) {
	if d.creating > 0 {
		_ = host.Sleep(context.Background(), d.host, d.creating) // nothing cancels it
	}
	return d.watch(name, d.Disk.Create)
}

// openThoughRemoved returns the files whose bytes a process could still read, though they have no name.
func (d *watchedDisk) openThoughRemoved() (names []string) {
	listed := must(d.List())
	for name, count := range d.open {
		if count > 0 && !slices.Contains(listed, name) {
			names = append(names, name)
		}
	}
	return names
}

// newWatchedServer returns a server that holds every label, on one disk.
func newWatchedServer(t *testing.T, bits epoch.Bits) (*server, *watchedDisk) {
	s := newServer(t, 8, bits)
	disk := &watchedDisk{Disk: sim.NewDisk(1), host: s.host, open: map[string]int{}}
	s.config.Disk, s.config.Share.Partitions = disk, nil
	for p := range bits.All().End {
		s.config.Share.Partitions = append(s.config.Share.Partitions, p)
	}
	return s, disk
}

// signUp returns the first writes of some new labels.
func (s *server) signUp(count int) (writes []epoch.Write) {
	for range count {
		s.counts = append(s.counts, 0)
		writes = append(writes, s.write(len(s.counts)-1, epoch.Value, 1))
	}
	return writes
}

// Twenty erasures a second touch the shards faster than the disk can rewrite them.
func TestAStreamOfErasuresStallsNoEpochAndPassesOverNoPartition(t *testing.T) {
	const perSecond, seconds = 20, 60
	s, disk := newWatchedServer(t, 4)
	s.config.Memory = 3 << 20
	first := len(s.counts)
	leavers := s.signUp(perSecond * seconds)
	s.commit(slices.Clone(leavers)...)
	s.catchUp()
	defer s.stop()
	disk.creating = 100 * time.Millisecond
	var waited time.Duration
	for second := range seconds {
		writes := s.signUp(perSecond)
		for i := range perSecond {
			writes = append(writes, s.write(first+second*perSecond+i, epoch.Erase, 1))
		}
		s.commit(writes...)
		began := s.host.Uptime()
		must(0, s.try())
		waited += s.host.Uptime() - began
		s.world.Sleep(time.Second)
	}
	if waited > time.Second {
		t.Errorf("epochs waited for %v", waited)
	}
	for name, data := range disk.Snapshot() {
		if slices.ContainsFunc(leavers[:3*perSecond], func(w epoch.Write) bool { return bytes.Contains(data, w.Values[0].Opening[:]) }) {
			t.Fatalf("%s still has a value that was erased in the first seconds", name)
		}
	}
}

// A shard that stays open keeps its erased values, and the heap of the writes that it took.
func TestASlowScrubKeepsNoShardThatHasBeenReplaced(t *testing.T) {
	const filesOfAShard = 3
	s, disk := newWatchedServer(t, 0)
	s.catchUp()
	defer s.stop()
	stalled, atLastStep := false, []string(nil)
	must(0, s.store.tree.Check(0, func(int) error {
		if atLastStep = disk.openThoughRemoved(); stalled {
			return nil
		}
		stalled = true
		for range 10 {
			s.commit(s.write(0, epoch.Value, 1))
			s.commit(s.write(0, epoch.Erase, 1))
			s.live(8)
		}
		if s.world.Sleep(15 * time.Second); len(disk.openThoughRemoved()) > filesOfAShard {
			t.Errorf("a scrub that has stalled keeps %d removed files", len(disk.openThoughRemoved()))
		}
		return nil
	}))
	if !stalled || len(atLastStep) > 0 {
		t.Errorf("a scrub that went on kept %d removed files to its end", len(atLastStep))
	}
}

// A purge waits for the scrub to let go of a shard, which the scrub does only between its rests.
func TestALargeAccountEarnsTheScrubNoLongRest(t *testing.T) {
	const versions, valueBytes = 200, 60_000
	s, _ := newWatchedServer(t, 0)
	s.catchUp()
	defer s.stop()
	s.valueBytes = valueBytes
	for range versions / 10 {
		s.commit(s.write(0, epoch.Value, 10))
		s.live(1)
	}
	s.world.Sleep(15 * time.Second)
	must(0, s.store.tree.Save())
	var read, most int
	for p := range s.bits.All().End {
		must(0, s.store.tree.Check(p, func(bytes int) error {
			read, most = read+bytes, max(most, bytes)
			return nil
		}))
	}
	if read < versions*valueBytes/2 || most > checked.Stretch+2*valueBytes {
		t.Errorf("the scrub rested for %d bytes in all, and for %d at once", read, most)
	}
}
