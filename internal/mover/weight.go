package mover

import (
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The sequencers pace the fence in labels, and allow for a thousand more than the movers are known to manage.
// Only movers see the values, so they cut that allowance down to a number of bytes.
const (
	// No more is frozen than has moved in the last frozenLooks looks of the guard, and spareBytes more.
	frozenLooks = 5
	spareBytes  = 4 << 20
	// A thousand labels of up to lightBytes fit spareBytes, so the sequencers' bound is enough for them.
	// A mover's is a look or two out of date, and would only slow the move.
	lightBytes = spareBytes / 1024
	// sampleLabels is about how many of the latest labels make up the mean size.
	sampleLabels = 1024
)

// weigher bounds the bytes that are frozen at once.
type weigher struct {
	moved []uint64 // labels with a tombstone at each of the guard's last looks, oldest first

	mu            sync.Mutex
	labels, bytes float64 // of the sample
}

// sample takes note of a page of frozen labels. Ranks are hashes, so any page is a fair sample.
func (w *weigher) sample(items []protocol.Item) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.labels > sampleLabels {
		w.labels, w.bytes = w.labels/2, w.bytes/2
	}
	for _, item := range items {
		w.labels++
		w.bytes += float64(len(item.Label) + len(item.Value))
	}
}

// mean returns the bytes of a label and its value, or zero before the first sample.
func (w *weigher) mean() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bytes / max(w.labels, 1)
}

// limit returns the rank that the fence may reach. The guard calls it once in each look.
// Before the first sample, only the sequencers' trial batch bounds what is frozen.
func (w *weigher) limit(state *protocol.Move, period time.Duration) epoch.Rank {
	moved, looks := state.Census.Labels-state.Census.Live, frozenLooks*int(max(time.Second/period, 1))
	w.moved = append(w.moved[max(len(w.moved)-looks, 0):], moved)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes <= lightBytes*w.labels {
		return epoch.EndRank
	}
	ranksPerLabel := float64(epoch.EndRank) / float64(max(state.Census.Labels, 1))
	cleared := max(float64(state.Marks.Swept), float64(moved)*ranksPerLabel)
	room := float64(moved-min(w.moved[0], moved)) + spareBytes*w.labels/w.bytes
	return epoch.Rank(min(cleared+room*ranksPerLabel, float64(epoch.EndRank)))
}
