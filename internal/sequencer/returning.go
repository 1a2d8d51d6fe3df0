package sequencer

import (
	"sync"
	"time"

	"keyferry.example/keyferry/internal/sequencer/state"
)

// A renewal can wait in a paused relay, and reach the leader after its server has resigned. To enrol that server again
// would hold up the next move for a process that has gone. But a server that was released may also run on, and must then
// be enrolled. Late renewals come in one burst, and a running server keeps asking, so the leader refuses it for a moment.

const (
	// returnTime is how long a released server must go on asking. If it has resigned, only a second process under its name can be asking.
	returnTime, resignedReturnTime = time.Second, 5 * time.Second
	// returnGap is a silence after which it starts again. A server that is refused asks more often than that.
	returnGap = 3 * time.Second
)

// returns is what a leader has heard of released servers. Its zero value is ready for use.
type returns struct {
	mu     sync.Mutex
	byName map[string]returning
}

type returning struct {
	resigned    uint64        // the last process to have resigned to this leader, or zero
	first, last time.Duration // the uptimes of its latest run of renewals
}

// resign notes that a process has resigned.
func (r *returns) resign(name string, process uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.set(name, returning{resigned: process})
}

func (r *returns) set(name string, heard returning) {
	if r.byName == nil {
		r.byName = map[string]returning{}
	}
	r.byName[name] = heard
}

// admits notes a renewal for a server that is not enrolled, and reports whether to enrol it.
// A process that names no number has had a lease, and so was released since.
func (r *returns) admits(server state.Leaseholder, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := r.byName[server.Name]
	if server.Process != 0 && server.Process != heard.resigned {
		return true
	}
	if heard.last == 0 || now-heard.last > returnGap {
		heard.first = now
	}
	heard.last = now
	r.set(server.Name, heard)
	if heard.resigned != 0 {
		return now-heard.first >= resignedReturnTime
	}
	return now-heard.first >= returnTime
}
