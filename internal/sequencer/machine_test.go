package sequencer

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/kt"
)

// pausingHost is stopped for an hour just after each reading of its uptime.
type pausingHost struct {
	host.Host
	now    time.Duration
	during func()
}

func (h *pausingHost) Uptime() time.Duration {
	read := h.now
	h.now += time.Hour
	h.during()
	return read
}

// A long lease may have been granted just before the declaration, and the fence has to outlast that.
func TestAMoveIsNeverDatedBeforeItWasDeclared(t *testing.T) {
	h, cluster := &pausingHost{}, &layout.Cluster{Logs: []*layout.Log{{Period: time.Second}}}
	m := &machine{env: &role.Env{Host: h, Layout: func() *layout.Cluster { return cluster }}}
	before := *state.Genesis(kt.Hash{}, 0, nil, kt.LogFrontier{})
	declared := before
	declared.Plan.Successor = kt.Hash{1}
	m.latest.Store(&view{Snapshot: before})
	h.during = func() { m.latest.Store(&view{Snapshot: declared}) }
	m.noteMove()
	m.noteMove()
	if first := m.pacer.notes[0].at; first < time.Hour || m.pacer.idle.at < time.Hour {
		t.Errorf("a move that was declared after an hour is dated %v", min(first, m.pacer.idle.at))
	}
}
