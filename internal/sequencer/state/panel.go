package state

import (
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Seat is one run of a witness, from its start until it stops. A disk can go back, or be copied,
// only between two runs, so the witness in a seat has forgotten nothing.
type Seat struct {
	Name        string
	Incarnation uint64 // zero while the seat is vacant
}

// Panel is the witnesses that must reserve each head before it is signed.
//
// The invariant: once a log has signed past all that some earlier state of it had committed, the
// seats that hold nothing beyond that state are not a Quorum of that state's panel. So a backup's
// own panel exposes it, however the witnesses have changed since.
type Panel struct {
	// Reserving is false in a log of an earlier release, until a leader has committed StartReserving.
	Reserving bool
	Seats     []Seat
	// Outgoing is the seats before the last change. They reserve too, up to the head of size Until,
	// which no state from before that change had committed.
	Outgoing []Seat
	Until    kt.Size
}

// Quorum reports whether some witnesses are a majority of the seats, and of any outgoing ones. A head may be signed
// once a quorum has reserved it. A restarted witness never stands in for its old seat, except by the operator's word,
// since it may have lost the heads that another copy of the log has signed.
func (p Panel) Quorum(witnesses []Seat) bool {
	return mostOf(p.Seats, witnesses) && (len(p.Outgoing) == 0 || mostOf(p.Outgoing, witnesses))
}

// Counts reports whether a witness counts in every majority that the next head needs.
func (p Panel) Counts(witness Seat) bool {
	return slices.Contains(p.Seats, witness) && (len(p.Outgoing) == 0 || slices.Contains(p.Outgoing, witness))
}

// Seating returns a seat for each name: that of a witness which takes reservations, or else the one that the name has.
func (p Panel) Seating(names []string, willing []Seat) []Seat {
	seats := make([]Seat, len(names))
	for i, name := range names {
		seats[i] = find(slices.Concat(willing, p.Seats), name)
	}
	return seats
}

// After returns the panel after an appointment, without its Until. An appointment during a hand-over
// replaces the incoming seats, which have yet to consent to anything alone.
func (p Panel) After(m *Appoint) Panel {
	next := Panel{Reserving: true, Seats: m.Seats, Outgoing: slices.Clone(p.Outgoing)}
	if len(p.Outgoing) == 0 {
		next.Outgoing = slices.Clone(p.Seats)
	}
	for i := 0; m.Vouched && i < len(next.Outgoing); i++ {
		next.Outgoing[i] = find(slices.Concat(m.Seats, next.Outgoing), next.Outgoing[i].Name)
	}
	return next
}

// Reconvene gives a resumed log what only its witnesses remember: that it reserves, and the padding that
// it was committed to. It seats those that took a reservation from the lost sequencers, and have run since.
func (s *Snapshot) Reconvene(names []string, witnesses []*protocol.WitnessState) {
	seats := make([]Seat, len(names))
	for i, w := range witnesses {
		if seats[i].Name = names[i]; w.Warm {
			seats[i].Incarnation = w.Incarnation
		}
		if w.Reserved.Size > 0 {
			s.Panel = Panel{Reserving: true, Seats: seats}
		}
		if w.Reserved.Size > s.Horizon() {
			s.Padded = w.Reserved.Size
		}
	}
}

func mostOf(seats, witnesses []Seat) bool {
	present := 0
	for _, seat := range seats {
		if seat.Incarnation != 0 && slices.Contains(witnesses, seat) {
			present++
		}
	}
	return 2*present > len(seats)
}

// find returns the first seat with a name, or a vacant one.
func find(seats []Seat, name string) Seat {
	if i := slices.IndexFunc(seats, func(s Seat) bool { return s.Name == name }); i >= 0 {
		return seats[i]
	}
	return Seat{Name: name}
}

func codeSeats(c *wire.Codec, seats *[]Seat) {
	wire.Slice(c, seats, func(s *Seat, c *wire.Codec) {
		wire.String(c, &s.Name)
		wire.Uint(c, &s.Incarnation)
	})
}

// StartReserving makes a log of an earlier release ask its witnesses from now on. No earlier release can read it.
type StartReserving struct{}

// Code implements wire.Message.
func (*StartReserving) Code(*wire.Codec) {}

func (*StartReserving) apply(s *State) Outcome {
	s.Panel.Reserving = true
	return Outcome{}
}

// Appoint changes the panel's seats.
type Appoint struct {
	Seats []Seat
	// Vouched is the operator's word that no witness still runs beside its successor. Each successor then hands
	// over in its predecessor's place. A witness that has only left the list has none, and may still be running.
	Vouched bool
}

// Code implements wire.Message.
func (m *Appoint) Code(c *wire.Codec) {
	codeSeats(c, &m.Seats)
	c.Bool(&m.Vouched)
}

func (m *Appoint) apply(s *State) Outcome {
	if !s.Panel.Reserving {
		return refuse(api.Invalid, "the log does not reserve its heads yet")
	}
	s.Panel = s.Panel.After(m)
	s.Panel.Until = s.Horizon() + 1
	return Outcome{}
}
