package monitor

import (
	"maps"
	"slices"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt/chain"
)

// Pass is all the monitoring of one log. Its tasks share round trips.
type Pass struct {
	survey   *Round            // the last that began by asking for the seal
	owners   map[string]*Owner // by label
	contacts contacts
}

// NewPass returns one that checks every contact or, in parts, those that a paused pass has left.
func NewPass(inParts bool) *Pass {
	return &Pass{owners: map[string]*Owner{}, contacts: contacts{inParts: inParts}}
}

// EndPass makes the next pass in parts check every contact of a log again.
func EndPass(s *state.State, l *state.Log) {
	if l.PausedPass > 0 {
		l.PausedPass = 0
		s.TouchLog(l)
	}
}

// Plan is the pass's Task.
func (p *Pass) Plan(r *Round) error {
	if r.Log.History != state.Open {
		return nil
	}
	if p.contacts.pass == 0 {
		p.contacts.begin(r.Log)
	}
	if !p.survey.committed() {
		p.survey = r
		r.askSeal()
	}
	// Closing a log costs far less than monitoring it as if it ran on. A sealed log may say so itself, but after a long
	// sleep it pays to make sure.
	sealFirst := asks[*sealSearch](r) && r.Basis.View != nil && r.age() > 2*r.Log.Config.Window
	r.Crossing = asks[*sealSearch](r) && !sealFirst
	for _, label := range monitoredLabels(r.State, r.Log) {
		if sealFirst && r.State.Accounts[label] != nil { // an ownership can begin meanwhile
			continue
		}
		if p.owners[label] == nil {
			p.owners[label] = monitoring([]byte(label))
		}
		if err := p.owners[label].Plan(r); err != nil {
			return err
		}
	}
	// Had the log been sealed meanwhile, monitoring contacts before knowing it would be done twice.
	if p.survey != r || r.Basis.Closing {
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

// Left counts the checks of contacts, and the user's own labels, that the pass has yet to see to.
func (p *Pass) Left(s *state.State, l *state.Log) (contacts, owned int) {
	searches, watches := p.contacts.due(s, l)
	for label, o := range p.owners {
		if a := s.Accounts[label]; a != nil && !a.Reserved() && a.Track(l.Index) != nil && !o.monitored {
			owned++
		}
	}
	return len(searches) + len(watches), owned
}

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
		if current, ok := p.owners[label].Current(s, log); ok {
			owned = append(owned, current)
		}
	}
	return owned, sendsOn
}

// OwnersMark changes when the device learns of a version of an owned label, or monitors a further entry.
func OwnersMark(s *state.State) (sum uint64) {
	for _, a := range s.Accounts {
		for _, t := range a.Tracks {
			if t.Owner != nil {
				sum += t.Versions() + uint64(t.Owner.Verified().Value)
			}
		}
	}
	return sum
}
