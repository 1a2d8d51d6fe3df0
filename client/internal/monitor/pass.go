package monitor

import (
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt/chain"
)

// Pass is all the monitoring of one log. Its tasks share round trips.
type Pass struct {
	survey   *Round            // the last that began by asking for the seal
	owners   map[string]*Owner // by label
	contacts contacts
	pace     Pace
	queued   bool
	surveyed bool   // by a pass that this one resumes
	last     *Round // the latest that was planned
	answered bool   // some round has committed since a label was last set aside
}

// mostAside bounds the contacts that one pass goes on without, since each costs several round trips.
const mostAside = 16

// Pace is how a call goes about a pass.
type Pace uint8

// The paces.
const (
	Whole   Pace = iota // it checks every contact
	InParts             // it checks those that a paused pass has left
	Hurried             // the same, and from its first round on
)

// NewPass returns one that is ready for Due and Queue.
func NewPass(pace Pace) *Pass {
	return &Pass{pace: pace, owners: map[string]*Owner{}, contacts: contacts{
		inParts: pace != Whole, aside: map[string]bool{}, watched: map[string]bool{},
		switches: map[string]int{}, forbidden: map[string]*api.Error{}, binder: binder{},
	}}
}

// EndPass makes the next pass in parts check every contact of a log again.
func EndPass(s *state.State, l *state.Log) {
	if l.PausedPass > 0 {
		l.PausedPass = 0
		s.TouchLog(l)
	}
}

// Due returns, in no order, the contacts for the next Queue. In a running log that is those which are due as the pass
// begins, and no more, since lookups can bring new ones for ever. A sealed log's must all be seen to.
func (p *Pass) Due(s *state.State, l *state.Log) (labels []string) {
	if p.contacts.pass == 0 {
		p.contacts.begin(l)
	} else if l.Final == nil || l.History != state.Open {
		return nil
	}
	for label, known := range l.Contacts {
		if search, watch := p.contacts.due(s, l, label, known); search || watch {
			labels = append(labels, label)
		}
	}
	return labels
}

// Queue takes what Due returned, and reports whether there is anything to Plan. It needs no lock, and may be slow.
func (p *Pass) Queue(labels []string) bool {
	slices.Sort(labels)
	first := !p.queued
	p.contacts.queue, p.queued = labels, true
	return first || len(labels) > 0
}

// LastOwner returns the label whose token the last round needed, or nil, and whether the log has been answering.
func (p *Pass) LastOwner() (label []byte, answered bool) {
	if p.last == nil {
		return nil, false
	}
	return p.last.Owner, p.answered || p.last.committed()
}

// SetAside leaves a label out of the rest of the pass, with its duties undone. It reports whether that is worth going on for.
func (p *Pass) SetAside(s *state.State, label []byte) bool {
	aside := p.contacts.aside
	if aside[string(label)] || s.Accounts[string(label)] == nil && len(aside) >= len(s.Accounts)+mostAside {
		return false
	}
	aside[string(label)], p.answered, p.last = true, false, nil
	return true
}

// Plan is the pass's Task.
func (p *Pass) Plan(r *Round) error {
	if r.Log.History != state.Open {
		return nil
	}
	p.answered, p.last = p.answered || p.last.committed(), r
	if !p.survey.committed() && !p.sparesSurvey(r) {
		p.survey = r
		r.askSeal()
	}
	// Closing a log costs far less than monitoring it as if it ran on. A sealed log may say so itself, but after a long
	// sleep it pays to make sure.
	sealFirst := asks[*sealSearch](r) && r.Basis.View != nil && r.age() > 2*r.Log.Config.Window
	r.Crossing = asks[*sealSearch](r) && !sealFirst
	for _, label := range monitoredLabels(r.State, r.Log) {
		if p.contacts.aside[label] || sealFirst && r.State.Accounts[label] != nil { // an ownership can begin meanwhile
			continue
		}
		if p.owners[label] == nil {
			p.owners[label] = monitoring([]byte(label))
			p.owners[label].alwaysSearches = p.pace == Hurried
		}
		if err := p.owners[label].Plan(r); err != nil {
			return err
		}
	}
	// Had the log been sealed meanwhile, monitoring contacts before knowing it would be done twice.
	if p.survey != r || r.Basis.Closing || p.pace == Hurried {
		p.contacts.plan(r)
	}
	return nil
}

// monitoredLabels returns the device's own labels and the log's links to its neighbours, in order.
func monitoredLabels(s *state.State, l *state.Log) []string {
	labels := append(slices.Collect(maps.Keys(s.Accounts)), string(chain.TopicSuccessor.Label(l.ID)))
	if l.Index > 0 {
		labels = append(labels, string(chain.TopicFinal.Label(s.Logs[l.Index-1].ID)))
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// Left counts the contacts, and the user's own labels, that the pass has yet to see to.
func (p *Pass) Left(s *state.State, l *state.Log) (contacts, owned int) {
	for label, o := range p.owners {
		if a := s.Accounts[label]; a != nil && !a.Reserved() && a.Track(l.Index) != nil && !o.monitored {
			owned++
		}
	}
	return len(p.contacts.queue), owned
}

// Advanced reports whether this call has checked some contact.
func (p *Pass) Advanced() bool { return p.contacts.advanced }

// Rechecked reports whether this call has checked a contact that an earlier pass had. A pass has only so many of
// those, while lookups can bring new ones for ever.
func (p *Pass) Rechecked() bool { return p.contacts.rechecked }

// Outcome returns the current values of the owned labels that live in the log, and whether it has pointed to a next one.
func (p *Pass) Outcome(s *state.State, log int) (owned []Sighting, sendsOn bool) {
	successor := s.Accounts[string(chain.TopicSuccessor.Label(s.Logs[log].ID))]
	sendsOn = s.Logs[log].Final != nil || successor != nil && successor.Settled
	for _, label := range slices.Sorted(maps.Keys(p.owners)) {
		if a := s.Accounts[label]; a != nil && !a.Reserved() && a.Track(log+1) != nil {
			sendsOn = true
		}
		if current, ok := p.owners[label].Current(s, log); ok && !p.contacts.aside[label] {
			owned = append(owned, current)
		}
	}
	return owned, sendsOn
}

// OwnersMark changes when the device learns of a version of an owned label, or monitors a further entry.
func OwnersMark(s *state.State) (sum uint64) {
	for _, a := range s.Accounts {
		for _, t := range a.Tracks {
			if t.Retract(); t.Owner != nil { // on a copy: what may yet be taken back is no progress
				sum += t.Versions() + uint64(t.Owner.Verified().Value)
			}
		}
	}
	return sum
}

// MovesMark changes when the device learns of a log, a seal or its record, or an owned label goes on to the next log.
func MovesMark(s *state.State) (sum int) {
	for _, l := range s.Logs {
		if sum++; l.Final != nil {
			sum++
		}
		if l.Recorded != nil {
			sum++
		}
	}
	for _, a := range s.Accounts {
		if !a.Reserved() {
			sum += a.Home().Log
		}
	}
	return sum
}
