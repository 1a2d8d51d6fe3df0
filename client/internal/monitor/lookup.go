package monitor

import (
	"crypto/sha256"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// searchPage is how many labels one round looks up.
const searchPage = 500

// Query is one label on its way along the chain.
type Query struct {
	Label []byte
	Log   int             // the next to ask
	Left  chain.Tombstone // what sent it there; zero if a seal did
	Owned bool            // it comes alone, from a call of the owner's, whose lookup token may not cover the label
	// Once Done, it has either an error or the sighting of its current value.
	Done     bool
	Err      error
	Sighting Sighting
	Reverted bool // see JudgeLosses
	listed   bool // by the directory, as replaced: see Doubts
	// Distrusted flags the answer too, but raises no caveat. See JudgeDistrust.
	Distrusted bool

	copyAsked, copyWithheld bool // see CompareCopies
}

// Fail ends a query.
func (q *Query) Fail(err error) { q.Done, q.Err, q.Sighting = true, err, Sighting{} }

func (q *Query) moveOn(tombstone chain.Tombstone) {
	q.Log, q.Left, q.Sighting = q.Log+1, tombstone, Sighting{}
}

// At reports whether a query has yet to be answered or sent on by a log.
func (q *Query) At(log int) bool { return !q.Done && q.Log == log }

// Stage is what a device knows of a log's end.
type Stage uint8

// The stages.
const (
	Running Stage = iota // it has seen no seal
	Sealed               // it has looked in vain for the record of the final head
	Passed               // the seal stands
)

// LookUp finishes each query that has come to a log, or moves it on to the next. If a running log turns out to
// be sealed it leaves the rest, since the record of the final head would spare them their searches.
func LookUp(queries []*Query, stage Stage) Task {
	return func(r *Round) error {
		for _, q := range queries {
			if q.At(r.Log.Index) && len(r.questions) < searchPage {
				q.plan(r, stage)
			}
		}
		if len(r.questions) > 1 { // in a batch it costs no round trip, and any absence would need it
			r.askSeal()
		}
		return nil
	}
}

func (q *Query) plan(r *Round, stage Stage) {
	known := r.Log.Contacts[string(q.Label)]
	switch err := r.requireArrival(q.Label, q.Left); {
	case err != nil:
		q.Fail(err)
	case stage == Passed || known.Moved() || r.Log.Retired:
		q.moveOn(known.Tombstone)
	case q.Sighting.Found != nil:
		q.planAbsent(r, q.Sighting.View.Size())
	case stage == Sealed || r.Basis.Final == nil:
		r.Crossing = r.Basis.Final == nil && len(r.State.Logs) > r.Log.Index+1 && !chain.IsReserved(q.Label)
		r.ask(&lookup{greatest(q.Label), q, known.Versions})
	}
}

// planAbsent decides what follows a proof that a label is absent at some size. The absence is the answer only if the
// log had no seal then, since a label that is made after the seal is absent from it too.
func (q *Query) planAbsent(r *Round, at kt.Size) {
	switch final := r.Basis.Final; {
	case at <= r.Log.Cache.Unsealed || final != nil && at < final.Size:
		q.Done = true
	case final != nil:
		q.moveOn(chain.Tombstone{})
	default:
		r.askSeal()
	}
}

// lookup is a query's search in one log.
type lookup struct {
	search
	query *Query
	known uint64 // how many versions the log has shown before
}

func (q *lookup) judge(r *Round) error {
	s := q.found
	switch {
	case s.Absent && q.query.Left.CopiedBy > 0:
		return lied(r.Log, state.LieCopy, q.label, "it lacks a label that the previous log says was copied")
	case s.Versions() < q.known:
		return lied(r.Log, state.LieRewritten, q.label, "its greatest version is lower than one it showed before")
	}
	shown := state.Contact{Watch: s.Watch, Ticket: s.Ticket, Versions: s.Versions(), Tombstone: s.Opened.Tombstone}
	if shown.Moved() {
		shown.Seen = s.Commitment
	}
	r.note(q.label, s.withValue(shown, r.State.Trust))
	if !s.Absent && chain.IsReserved(q.label) {
		return r.keepRecord(s)
	}
	return nil
}

// withValue adds the value to what a contact keeps. An app that follows no recovery saves the space, and after a loss has to doubt every label.
func (s Sighting) withValue(shown state.Contact, trust *state.Trust) state.Contact {
	if !s.Absent && trust.Recoverable {
		shown.Value, shown.Copy = sha256.Sum256(s.Value), s.keptPrint(trust)
	}
	return shown
}

func (q *lookup) apply(_ *state.State, l *state.Log) {
	s, moved := q.found, q.found.Opened.Tombstone != chain.Tombstone{}
	if guesses := &l.Cache.Guesses; guesses.Set && !s.Absent {
		guesses.Value = guessesAfter(guesses.Value, moved)
	}
	if moved || s.Sealed {
		q.query.moveOn(s.Opened.Tombstone)
	} else {
		q.query.Sighting, q.query.Done = s, !s.Absent
	}
}

func (q *lookup) refused(r *Round, refusal *api.Error) error {
	r.find(failed{q.query, refusal})
	return nil
}

// failed is the finding that a log will not answer one query. The others of its round go on.
type failed struct {
	query   *Query
	refusal *api.Error
}

func (f failed) apply(*state.State, *state.Log) { f.query.Fail(f.refusal) }

// LookUpVersion puts one version of a label in found.
func LookUpVersion(label []byte, version kt.Version, found *Sighting) Task {
	return once(func(r *Round) {
		if r.State.Accounts[string(label)] != nil { // a lookup token may be for the latest values only
			r.claimToken(label)
		}
		r.ask(&versionSearch{exactly(label, version), found})
	})
}

type versionSearch struct {
	search
	into *Sighting
}

func (q *versionSearch) judge(r *Round) error {
	r.note(q.label, state.Contact{Watch: q.found.Watch, Ticket: q.found.Ticket})
	return nil
}

func (q *versionSearch) apply(s *state.State, l *state.Log) {
	if *q.into = q.found; s.Trust.Recoverable && !q.found.Absent && q.found.Opened.Kind != chain.KindTombstone {
		state.SeeVersion(s, l, string(q.label), q.found.withValue(state.Contact{Versions: q.found.Versions()}, s.Trust))
	}
}

// A device that cannot tell which labels have moved goes by the ones that it has met. A tombstone
// earns it some searches ahead, and each label that is still in the old log uses one up. So it wastes
// none before a move reaches its contacts, and asks both logs for every label once about a third have moved.
const (
	guessesPerTombstone = 2
	mostGuesses         = 8
)

// GuessesMoved reports whether a label that the device has yet to look up has probably left a log.
func GuessesMoved(l *state.Log) bool {
	if guesses := &l.Cache.Guesses; !guesses.Set {
		guesses.Set = true
		for _, known := range l.Contacts {
			if known.Moved() {
				guesses.Value = guessesAfter(guesses.Value, true)
			}
		}
	}
	return l.Cache.Guesses.Value > 0
}

func guessesAfter(left int, moved bool) int {
	if moved {
		return min(left+guessesPerTombstone, mostGuesses)
	}
	return max(left-1, 0)
}
