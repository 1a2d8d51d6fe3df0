package present

import (
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// slowHost finds that half a slice has passed whenever it is asked.
type slowHost struct {
	host.OS
	uptime, yields atomic.Int64
}

func (h *slowHost) Uptime() time.Duration { return time.Duration(h.uptime.Add(int64(applySlice / 2))) }

func (h *slowHost) Yield() { h.yields.Add(1) }

func TestALongEpochLetsLookupsIn(t *testing.T) {
	m := newModel(t, 1, 4).grow(2, 10)
	s, slow := must(m.load(m.config())), new(slowHost)
	s.host = slow
	e, head := m.commit(m.writes(10)...)
	if err := m.follow(s, e, head); err != nil {
		t.Fatal(err)
	}
	if yields := slow.yields.Load(); yields != 5 {
		t.Errorf("it yielded %d times in 16 partitions, and not after every third", yields)
	}
}
