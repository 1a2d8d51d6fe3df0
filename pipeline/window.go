package pipeline

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
)

// longestHold is how long a search waits for a place. It covers a server's stall, and is well within a phone's patience.
const longestHold = 500 * time.Millisecond

var errShed = &api.Error{Code: api.Overloaded, Message: "the server has no time for more of this edge's lookups", RetryAfter: 100 * time.Millisecond}

// window keeps the searches in progress at one server, under one token, within the server's grant. So an excess
// waits here, where a search that is shed, or whose caller has gone, costs the server nothing.
type window struct {
	mu     sync.Mutex
	token  string        // of the last search that got a grant
	places int           // zero for no limit
	taken  int           // by searches under that token, whether or not there is a limit
	held   []*heldSearch // oldest first, and empty while there is a free place
	shed   time.Time     // when a held search last expired
}

type heldSearch struct {
	urgent time.Time     // when it is about to expire
	placed chan struct{} // closed once it has a place
}

// place is one search's passage through a window.
type place struct {
	*window
	token   string
	counted bool
	held    time.Duration
}

func (w *window) hasRoom() bool { return w.places == 0 || w.taken < w.places }

// full reports whether a search would have to wait.
func (w *window) full() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.hasRoom()
}

// enter waits until a search may be sent, for some time at most. After a nil error the caller must call leave.
func (w *window) enter(ctx context.Context, token string, hold time.Duration) (place, error) {
	p := place{window: w, token: token}
	w.mu.Lock()
	if p.counted = token == w.token; !p.counted || w.hasRoom() {
		if p.counted {
			w.taken++
		}
		w.mu.Unlock()
		return p, nil
	}
	since := time.Now()
	search := &heldSearch{since.Add(hold * 3 / 4), make(chan struct{})}
	w.held = append(w.held, search)
	w.mu.Unlock()
	err := w.await(ctx, search, hold)
	p.held = time.Since(since)
	return p, err
}

func (w *window) await(ctx context.Context, search *heldSearch, hold time.Duration) (err error) {
	limit := time.NewTimer(hold)
	defer limit.Stop()
	select {
	case <-search.placed:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-limit.C:
		err = errShed
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if errors.Is(err, errShed) {
		w.shed = time.Now()
	}
	if i := slices.Index(w.held, search); i == 0 {
		w.held = w.held[1:]
	} else if i > 0 {
		w.held = slices.Delete(w.held, i, i+1)
	} else { // it has been given a place meanwhile
		w.taken--
		w.fill()
	}
	return err
}

// leave frees a search's place. If the search was answered, the answer's grant replaces the last.
func (p place) leave(answered bool, grant int) {
	w := p.window
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.counted {
		w.taken--
	}
	if answered && (grant > 0 || p.token == w.token) {
		w.token, w.places = p.token, grant
	}
	w.fill()
}

// fill gives the free places to the searches that are held. The oldest go first, so a stall's backlog is sent whole.
// The newest do once some expire, so that those which are answered under a lasting excess are prompt.
func (w *window) fill() {
	for ; len(w.held) > 0 && w.hasRoom(); w.taken++ {
		if last, now := len(w.held)-1, time.Now(); now.After(w.held[0].urgent) || now.Sub(w.shed) < longestHold {
			close(w.held[last].placed)
			w.held = w.held[:last]
		} else {
			close(w.held[0].placed)
			w.held = w.held[1:]
		}
	}
}

func (t *Transport) windowOf(server string) *window {
	w, known := t.windows.Load(server)
	if !known {
		w, _ = t.windows.LoadOrStore(server, new(window))
	}
	return w.(*window)
}

// Full reports whether a search under an edge's token would now have to wait, because a log's server has
// as many in progress as it has granted. A caller that knows another server for the search should prefer that.
func (t *Transport) Full(replica string) bool {
	server, _ := splitURL(replica)
	return t.windowOf(server).full()
}
