package follow

import (
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// watchedStore has just confirmed a head, and tells a test when it applies the next epoch.
type watchedStore struct {
	Store
	head     epoch.Head
	epochs   kt.Size
	held     epoch.Range
	applying func()
}

func (s *watchedStore) Cursor() epoch.Cursor {
	return epoch.Cursor{Epochs: s.epochs, Heads: s.head.Size()}
}
func (s *watchedStore) Chain() kt.Hash    { return s.head.Chain() }
func (s *watchedStore) Head() *epoch.Head { return &s.head }

func (s *watchedStore) Range() epoch.Range     { return s.held }
func (s *watchedStore) FeedRange() epoch.Range { return s.held }

func (s *watchedStore) Apply(*epoch.Epoch) error {
	s.applying()
	s.epochs++
	return nil
}

func TestAHeadIsShownWhileTheEpochThatCameWithItIsApplied(t *testing.T) {
	st := &watchedStore{head: epoch.Head{Header: epoch.Header{Position: 6}}, epochs: 7}
	l := &life{Follower: &Follower{env: &role.Env{Host: host.OS{}, Scheduler: admission.New(host.OS{}, 1, admission.Unlimited)}}, store: st}
	var shown *View
	st.applying = func() { shown = l.latest.Load() }
	err := l.absorb(&epoch.Feed{Epochs: []epoch.Epoch{{Header: epoch.Header{Position: 7}}}}, nil)
	if err != nil || shown == nil || shown.Size() != 7 {
		t.Errorf("meanwhile the server showed %v: %v", shown, err)
	}
}

// A lookup server may gain a partition, or open its files again, while a lookup still has the epoch in hand.
func TestAnIncomingEpochKeepsTheShareThatItWasPulledWith(t *testing.T) {
	const bits, size = epoch.Bits(1), 7
	moved := epoch.LabelHash{1}
	st := &watchedStore{head: epoch.Head{Header: epoch.Header{Position: size - 1}}, epochs: size, held: bits.All(), applying: func() {}}
	storage := &changingStorage{share: new(epoch.Share)}
	env := &role.Env{Host: host.OS{}, Scheduler: admission.New(host.OS{}, 1, admission.Unlimited)}
	f := &Follower{env: env, options: Options{Storage: storage}}
	p := &puller{life: &life{Follower: f, store: st, pulled: bits.All()}}
	e := epoch.Epoch{Header: epoch.Header{Position: size, Previous: st.Chain()}, Range: bits.All(), Slices: make([]epoch.Slice, 2)}
	e.Slices[bits.OfLabel(moved)].Writes = []epoch.Write{{Hash: moved}}

	request, feed := p.request(), &epoch.Feed{Epochs: []epoch.Epoch{e}}
	request.Select(feed)
	storage.share = &epoch.Share{Partitions: []epoch.Partition{0, 1}}
	if err := p.take(source{}, request, feed); err != nil {
		t.Fatal(err)
	}
	if !f.Incoming().MayWrite(bits, moved) {
		t.Error("the server takes a write that it had not asked for to be absent")
	}
}

type changingStorage struct {
	Storage
	share *epoch.Share
}

func (s *changingStorage) Share() *epoch.Share { return s.share }
