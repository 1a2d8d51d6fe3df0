package kt

import (
	"slices"
	"sync/atomic"
)

// Every phone that closes a sealed log proves its label at the same few dozen entries: the distinguished ones, and
// the frontier. Those are its landmarks, and have tops too.

const (
	// LandmarkDepth is the depth of a landmark's top, which takes 8,192 paths to read.
	LandmarkDepth = 14
	// mostLandmarks is how many of the last distinguished entries have one.
	mostLandmarks = 128
	// One of these starts a response of OwnerCloseShort. No frontier has so many names.
	closingForm, linkedForm = 0xff, 0xfe
)

// OwnerCloseShort is OwnerClose, with the response in the short form if it can be.
func (p *Prover) OwnerCloseShort(out []byte, source *Source, q OwnerCloseRequest, label LabelReader, held HeldTops) (response []byte, short bool, err error) {
	s := &p.recorder.short
	response = append(out, closingForm, 0, 0, 0, 0)
	if held.linked() {
		response[len(out)] = linkedForm
	}
	s.on, s.lead, s.closing = true, len(response), held
	s.tops, s.landmarks = s.tops[:0], s.landmarks[:0]
	response, err = p.OwnerClose(response, source, q, label)
	short, s.on, s.closing = s.on, false, nil
	switch {
	case err != nil:
		return out, false, err
	case !short:
		return slices.Delete(response, len(out), s.lead), false, nil
	}
	return response, true, nil
}

// notePassed is told of each entry that a closing has inspected, so it asks for no new timestamp.
func (p *Prover) notePassed(at Position) {
	s := &p.recorder.short
	if _, proved := p.recorder.ledger.find(at); s.closing != nil && proved && (p.size.onFrontier(at) || p.distinguished(at)) {
		s.landmarks = append(s.landmarks, at)
	}
}

// appendLandmarks names those that were passed, and notes which of them are held.
func (r *recorder) appendLandmarks(out []byte) []byte {
	s := &r.short
	return appendVector[uint8](out, s.landmarks, func(out []byte, p Position) []byte {
		name := landmarkOf(p, s.closing.linked()).nameIn(r.source.Log)
		s.tops = append(s.tops, s.closing.find(name))
		return append(out, name[:]...)
	})
}

// landmarkTops keeps the lowest level of each landmark's top.
type landmarkTops [64 + mostLandmarks]struct {
	top     atomic.Pointer[landmarkTop]
	reading atomic.Bool
}

type landmarkTop struct {
	root   Hash
	lowest []Hash
}

// appendLandmark appends a landmark's top, by either of its names. While another request reads it, it has no depth.
func (c *TopCache) appendLandmark(out []byte, source *Source, name TopName) ([]byte, error) {
	all := append(Frontier(source.Head.Size), LastDistinguished(source.Log, source.Head.Size, source.Window, mostLandmarks)...)
	var named subtree
	i := slices.IndexFunc(all, func(p Position) bool {
		if named = landmarkOf(p, true); named.nameIn(source.Log) != name {
			named = landmarkOf(p, false)
		}
		return named.nameIn(source.Log) == name
	})
	if i < 0 {
		return out, ErrNotFound
	}
	entry, slot := source.Log.Entry(all[i]), &c.landmarks[i]
	lowest := []Hash{entry.PrefixRoot}
	if top := slot.top.Load(); top != nil && top.root == entry.PrefixRoot {
		lowest = top.lowest
	} else if slot.reading.CompareAndSwap(false, true) {
		defer slot.reading.Store(false)
		nodes, err := readPrefixTop(source.Prefix, all[i], entry.PrefixRoot, min(LandmarkDepth, c.depth))
		if err != nil {
			return out, err
		}
		lowest = slices.Clone(nodes[len(nodes)/2:])
		slot.top.Store(&landmarkTop{entry.PrefixRoot, lowest})
	}
	return encodeTop(out, source.Log, named, 0, lowest), nil
}
