package sequencer

import (
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const (
	// A trim keeps this many epochs for the cells that are a little behind. It is due at twice as many.
	keptEpochs = 8
	// stallTime is the time between looks at a feed that needs no trim. It is longer than any period.
	stallTime = 10 * time.Second
	// pageBytes ends the answer to a Pull, which always has room for one epoch.
	pageBytes = 4 << 20
)

// feed is the epochs and heads that the untrimmed Raft log holds, ready for replicas to pull.
type feed struct {
	grown host.Signal
	// keptBytes is to the epochs' bytes what keptEpochs is to their number.
	keptBytes int

	mu    sync.Mutex
	start epoch.Cursor // what precedes the lists
	ended []ended
	heads []*epoch.Head

	erasedBy kt.Size // the last epoch that erases a value
	halted   bool
	// lookedAt is the log's size at the last call of noteStall, and stalledAt the last size at which that reported a stall.
	lookedAt, stalledAt kt.Size
}

type ended struct {
	*encodedEpoch
	bytes int // in the Raft log
	after *checkpoint
}

// checkpoint is the state just after an epoch ended. Once that epoch has its head, a majority of
// the voting cells hold it and all before it on disk, and the Raft log can be trimmed to here.
type checkpoint struct {
	at    wal.ID
	state state.Snapshot
}

func (f *feed) change(do func()) {
	f.mu.Lock()
	do()
	f.mu.Unlock()
	f.grown.Fire()
}

func (f *feed) reset(start epoch.Cursor) {
	f.change(func() { f.start, f.ended, f.heads = start, nil, nil })
}

func (f *feed) addEpoch(e *encodedEpoch, bytes int, after *checkpoint) {
	f.change(func() { f.ended = append(f.ended, ended{e, bytes, after}) })
}

func (f *feed) noteErasure(size kt.Size) { f.change(func() { f.erasedBy = size }) }

func (f *feed) halt() { f.change(func() { f.halted = true }) }

func (f *feed) addHead(head *epoch.Head) { f.change(func() { f.heads = append(f.heads, head) }) }

// noteStall reports, once for each stall, that no head has come since the last call, and that the files may still hold an erased value.
func (f *feed) noteStall() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	size, before := f.size(), f.lookedAt
	if f.lookedAt = size; size != before || size == f.stalledAt || f.erasedBy == 0 || f.erasedBy+2*keptEpochs <= f.start.Epochs {
		return false
	}
	f.stalledAt = size
	return true
}

func (f *feed) size() kt.Size { return f.start.Heads + kt.Size(len(f.heads)) }

// trim drops the start of the feed if that is due, and returns the checkpoint where it now begins.
func (f *feed) trim() *checkpoint {
	f.mu.Lock()
	defer f.mu.Unlock()
	// A sealed log keeps only its final head, since no later epoch would push the last values out.
	sealed := len(f.heads) > 0 && f.heads[len(f.heads)-1].Final
	// Nor would one in a halted or stalled log, which keeps all that follows its last erasure for the cells that may lack it.
	erases := func() bool { return (f.halted || f.stalledAt == f.size()) && f.start.Epochs < f.erasedBy }
	if !sealed && !erases() && len(f.ended) < 2*keptEpochs && weigh(f.ended) < 2*f.keptBytes {
		return nil
	}
	var cut *checkpoint
	for (sealed || erases()) && len(f.ended) > 0 || len(f.ended) > keptEpochs || weigh(f.ended) > f.keptBytes {
		if f.start.Epochs >= f.size() {
			break // the first epoch awaits its head
		}
		cut = f.ended[0].after
		next := cut.state.Cursor()
		f.ended = slices.Delete(f.ended, 0, 1)
		f.start, f.heads = next, slices.Delete(f.heads, 0, int(next.Heads-f.start.Heads))
	}
	return cut
}

func weigh(epochs []ended) (bytes int) {
	for _, e := range epochs {
		bytes += e.bytes
	}
	return bytes
}

func (f *feed) bytes() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return weigh(f.ended)
}

// read returns a page of what a request asks for.
func (f *feed) read(q *protocol.PullRequest, yield func()) (*page, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if q.After.Epochs < f.start.Epochs || q.After.Heads < f.start.Heads {
		return nil, api.Errorf(api.NotFound, "the sequencers have trimmed what precedes epoch %d", f.start.Epochs)
	}
	p := &page{yield: yield}
	for _, e := range from(f.ended, q.After.Epochs-f.start.Epochs) {
		part := e.part(q)
		if p.bytes > 0 && p.bytes+part.size() > pageBytes {
			break
		}
		p.epochs, p.bytes = append(p.epochs, part), p.bytes+part.size()
	}
	for _, head := range from(f.heads, q.After.Heads-f.start.Heads) {
		if head.Size() <= q.After.Epochs+kt.Size(len(p.epochs)) {
			p.heads = append(p.heads, *head)
		}
	}
	return p, nil
}

func from[T any](list []T, skip kt.Size) []T { return list[min(skip, kt.Size(len(list))):] }
