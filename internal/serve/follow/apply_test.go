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
	applying func()
}

func (s *watchedStore) Cursor() epoch.Cursor {
	return epoch.Cursor{Epochs: s.epochs, Heads: s.head.Size()}
}
func (s *watchedStore) Chain() kt.Hash    { return s.head.Chain() }
func (s *watchedStore) Head() *epoch.Head { return &s.head }

func (s *watchedStore) Range() epoch.Range     { return epoch.Range{} }
func (s *watchedStore) FeedRange() epoch.Range { return epoch.Range{} }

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
	err := l.absorb(&epoch.Feed{Epochs: []epoch.Epoch{{Header: epoch.Header{Position: 7}}}})
	if err != nil || shown == nil || shown.Size() != 7 {
		t.Errorf("meanwhile the server showed %v: %v", shown, err)
	}
}
