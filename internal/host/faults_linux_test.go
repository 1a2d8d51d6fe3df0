package host

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungPage returns a page whose first read waits, as on a hung disk, until the test ends.
func hungPage(t *testing.T) []byte {
	const api, ioctlAPI, ioctlRegister, missing = 0xaa, 0xc018aa3f, 0xc020aa00, 1 // of userfaultfd(2)
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		t.Skipf("this system has no userfaultfd for this user: %v", errno)
	}
	t.Cleanup(func() { unix.Close(int(fd)) })
	page, err := unix.Mmap(-1, 0, pageSize, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	ioctl := func(request uintptr, arguments [4]uintptr) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&arguments))); errno != 0 {
			t.Fatal(errno)
		}
	}
	ioctl(ioctlAPI, [4]uintptr{api})
	ioctl(ioctlRegister, [4]uintptr{addressOf(page), uintptr(len(page)), missing})
	return page
}

// waiters returns a group for the tasks that will wait for hung pages, and how many others are blocked for good. Call it before
// hungPage. The test then ends only once those tasks have, so the next does not count them.
func waiters(t *testing.T) (tasks *sync.WaitGroup, others int64) {
	tasks, others = new(sync.WaitGroup), Blocked()
	t.Cleanup(tasks.Wait)
	for range 100 { // a survey may be in a system call for a moment
		time.Sleep(time.Millisecond)
		others = min(others, Blocked())
	}
	return tasks, others
}

// A failure shows as a hang, since nothing in the process can run any more.
func TestAWaitForADiskHoldsNoProcessorAndStopsNoCollection(t *testing.T) {
	waiting, before := waiters(t)
	known, unforeseen := hungPage(t), hungPage(t)
	survey(pagesOf(known))
	if Cached(known) || !Cached(unforeseen) {
		t.Fatal("the pages are not in the states that this test needs")
	}
	defer guarding.Store(guarding.Swap(true))
	guarded.setAll(unforeseen, true)
	tasks := runtime.GOMAXPROCS(0)
	for range tasks {
		waiting.Go(func() { Resident(known) })
		waiting.Go(func() { Resident(unforeseen) })
		waiting.Go(func() { AllResident([][]byte{unforeseen}) })
	}
	for Blocked() < before+int64(3*tasks) || PageWaits() < int64(tasks) {
		time.Sleep(time.Millisecond)
	}
	runtime.GC()
}

func TestEveryGuardedPageOfALongBatchIsAwaitedInASystemCall(t *testing.T) {
	_, view := mapFile(t, 2*pagesPerCall)
	defer guarding.Store(guarding.Swap(true))
	guarded.setAll(view, true)
	defer guarded.setAll(view, false)
	waiting, before := waiters(t)
	places := []int{0, 1, pagesPerCall - 1, pagesPerCall, 2*pagesPerCall - 1}
	for _, place := range places {
		hung, pieces := hungPage(t), slices.Collect(slices.Chunk(view, pageSize))
		guarded.setAll(hung, true)
		pieces[place] = hung
		waiting.Go(func() { AllResident(pieces) })
	}
	for deadline := time.Now().Add(time.Minute); Blocked() < before+int64(len(places)); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a page was passed over")
		}
	}
	runtime.GC()
}

// A wait for a page maps it, which /proc/self/pagemap shows.
func TestExactlyTheGuardedPiecesPagesAreAwaited(t *testing.T) {
	const pages = 3 * pagesPerCall
	defer guarding.Store(guarding.Swap(true))
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		view, err := unix.Mmap(-1, 0, pages*pageSize, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // whose faults map no neighbours
		if err != nil {
			t.Fatal(err)
		}
		unix.Madvise(view, unix.MADV_NOHUGEPAGE)
		guarded.setAll(view, true)
		var pieces [][]byte
		var wanted [pages]bool
		for range random.IntN(pagesPerCall) {
			from := random.IntN(len(view))
			to := min(from+random.IntN(3*pageSize), len(view))
			pieces = append(pieces, view[from:to])
			for at := from; at < to; at++ {
				wanted[at/pageSize] = true
			}
		}
		AllResident(pieces)
		for page := range wanted {
			if isMapped(t, view[page*pageSize:]) != wanted[page] {
				t.Errorf("page %d should be mapped: %v", page, wanted[page])
			}
		}
		guarded.setAll(view, false)
		unix.Munmap(view)
	}
}

// isMapped reports whether the process's page table has the first page of some bytes.
func isMapped(t *testing.T, b []byte) bool {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		t.Skip("this needs a page map")
	}
	defer pagemap.Close()
	var entry [8]byte
	page, _ := pagesOf(b)
	if _, err := pagemap.ReadAt(entry[:], int64(8*page)); err != nil {
		t.Fatal(err)
	}
	return binary.NativeEndian.Uint64(entry[:])>>63 == 1
}

// mapFile returns a file of some pages, all of which are cached, and its view.
func mapFile(t testing.TB, pages int) (File, []byte) {
	file, err := Dir(t.TempDir()).Create("file")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	for i := range pages {
		_, failure := file.WriteAt(make([]byte, pageSize), int64(i*pageSize))
		err = errors.Join(err, failure)
	}
	view, failure := file.Map(pages * pageSize)
	if err := errors.Join(err, failure, file.Sync()); err != nil {
		t.Fatal(err)
	}
	return file, view
}

func TestAPageThatCannotBeReadIsAPanicAndNoCrash(t *testing.T) {
	file, view := mapFile(t, 2)
	if err := file.Truncate(int64(pageSize)); err != nil {
		t.Fatal(err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for name, read := range map[string]func(){
		"Resident":     func() { t.Log(Resident(view)[pageSize]) },
		"Touch":        func() { Touch([]*byte{&view[0], &view[pageSize]}) },
		"a known miss": func() { survey(pagesOf(view)); t.Log(Resident(view)[pageSize]) },
		"a plain read": func() { t.Log(view[pageSize]) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if _, ok := recover().(interface{ Addr() uintptr }); !ok {
					t.Error("there was no panic for a fault")
				}
			}()
			debug.SetPanicOnFault(true)
			read()
		})
	}
}

func TestOnlyOpenViewsOnAGuardedDiskAreGuarded(t *testing.T) {
	t.Cleanup(func() { clear(devices.guarded) }) // after the files have closed
	defer guarding.Store(guarding.Load())
	guards := func(view []byte) bool { _, end := pagesOf(view); return isGuarded(end - 1) }
	Dir("/proc").Guard()
	_, earlier := mapFile(t, 2)
	if guards(earlier) {
		t.Error("a view on another disk is guarded")
	}
	if Dir(t.TempDir()).Guard(); !guards(earlier) {
		t.Error("a view that was open before its disk was guarded is not")
	}
	file, view := mapFile(t, 2)
	if !guards(view) {
		t.Error("a view on a guarded disk is not")
	}
	if file.Close(); guards(view) {
		t.Error("a closed view's addresses stay guarded")
	}
}

func TestEvictionsByTheSystemAreNoticed(t *testing.T) {
	noticeAnEviction(t, func(page []byte) { t.Log(Resident(page)[0]) }) // a fault that nothing foresaw
}

func TestAFaultAloneCausesASurvey(t *testing.T) {
	onlyAfterFaults.Store(true)
	defer onlyAfterFaults.Store(false)
	noticeAnEviction(t, func(page []byte) { populate(page) }) // which Linux always counts
}

// That is how a fault looks if Linux has not counted it.
func TestEvictionsAreNoticedWithNoFault(t *testing.T) {
	noticeAnEviction(t, func([]byte) {})
}

func noticeAnEviction(t *testing.T, touch func(page []byte)) {
	file, view := mapFile(t, 4)
	first, last := view[:pageSize], view[3*pageSize:]
	if !Cached(view) {
		t.Fatal("pages that were just written are not cached")
	}
	var system unix.Statfs_t
	if err := unix.Statfs(os.TempDir(), &system); err != nil || system.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary folder is not on a disk")
	}
	if err := unix.Fadvise(int(file.(*osFile).Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	touch(first)
	for deadline := time.Now().Add(time.Minute); Cached(last); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("an evicted page still counts as cached")
		}
	}
	if Resident(last); !Cached(last) {
		t.Error("a page that has been read does not count as cached")
	}
}

func TestOnlyManyReadsOfTheDiskCountAsMissing(t *testing.T) {
	_, view := mapFile(t, 1)
	for range missingRounds { // other tests have had misses
		ageMisses()
	}
	for range 2 * manyMisses {
		Prefetch(view)
	}
	absent.setAll(view, true)
	if Prefetch(view); Missing() {
		t.Error("cached pages and one miss count as many misses")
	}
	for range 2 * manyMisses { // a round may end meanwhile
		Prefetch(view)
	}
	if !Missing() {
		t.Error("many misses do not count")
	}
}

// Telling the system of a read maps its page, which /proc/self/pagemap shows.
func TestTheSystemIsToldOfReadsOnlyInAShortageAndOnlyOnADisk(t *testing.T) {
	if Dir(os.TempDir()).InMemory() || !Dir("/dev/shm").InMemory() {
		t.Skip("this needs a disk and a tmpfs")
	}
	for _, c := range []struct {
		folder       string
		missing      int32
		wantsTelling bool
	}{{os.TempDir(), missingRounds, true}, {os.TempDir(), 0, false}, {"/dev/shm", missingRounds, false}} {
		t.Run("", func(t *testing.T) {
			t.Setenv("TMPDIR", c.folder)
			_, view := mapFile(t, 1)
			for range 100 * piecesPerSample {
				evicting.Store(true)
				missing.Store(c.missing)
				Resident(view)
			}
			if isMapped(t, view) != c.wantsTelling {
				t.Errorf("%+v: the page table says otherwise", c)
			}
		})
	}
}

func TestTheSystemIsNotToldOfReadsOfOtherMemory(t *testing.T) {
	page := hungPage(t) // telling the system of it would never end
	absent.setAll(page, false)
	for range 100 * piecesPerSample {
		evicting.Store(true)
		missing.Store(missingRounds)
		done := make(chan struct{})
		go func() { Resident(page); AllResident([][]byte{page}); close(done) }()
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Fatal("the system was told of a page that is in no file")
		}
	}
}

func TestASurveyTellsWhetherAPageWasEvicted(t *testing.T) {
	page := hungPage(t)
	absent.setAll(page, false)
	if first, again := survey(pagesOf(page)), survey(pagesOf(page)); !first || again {
		t.Errorf("an absent page was taken for an eviction: at first %v, and again %v", first, again)
	}
}

// BenchmarkCachedPiece compares ways of making sure of a cached piece of a page and a half.
func BenchmarkCachedPiece(b *testing.B) {
	const pages = 1 << 10
	file, view := mapFile(b, pages+1)
	buffer := make([]byte, pageSize*3/2)
	for _, way := range []struct {
		name string
		use  func(offset int)
	}{
		{"Cached", func(offset int) { Cached(view[offset:][:len(buffer)]) }},
		{"Resident", func(offset int) { Resident(view[offset:][:len(buffer)]) }},
		{"mincore", func(offset int) { survey(pagesOf(view[offset:][:len(buffer)])) }},
		{"willneed", func(offset int) { _ = unix.Madvise(view[offset:][:len(buffer)], unix.MADV_WILLNEED) }},
		{"populate", func(offset int) { _ = unix.Madvise(view[offset:][:len(buffer)], unix.MADV_POPULATE_READ) }},
		{"pread", func(offset int) { _, _ = file.ReadAt(buffer, int64(offset)) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				way.use(i * 389 % pages * pageSize)
			}
		})
	}
}

func TestAFileThatIsClosedAsItIsMappedKeepsNoView(t *testing.T) {
	for range 20 {
		file, _ := mapFile(t, 1)
		mapped := make(chan struct{})
		go func() {
			defer close(mapped)
			for range 100 {
				if _, err := file.Map(1 << 28); err != nil {
					return
				}
			}
		}()
		time.Sleep(time.Millisecond)
		file.Close()
		if <-mapped; len(file.(*osFile).views) > 0 {
			t.Fatal("a view has outlived its file")
		}
	}
}
