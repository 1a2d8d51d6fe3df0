package phone

import (
	"keyferry.example/keyferry/client"
)

// Moves guesses which labels have left the first log, so that a phone asks the next one at the same
// time for those and no others. It spares no server any search: the first log is always asked.
type Moves struct {
	// Unswept reports whether the sweep of a move has yet to pass a label.
	Unswept func(label []byte) bool

	early labelMap // those that an update moved before their turn, which are the popular ones
}

// Likely is a client.Options.Moved.
func (m *Moves) Likely(log client.Log, label []byte) bool {
	return log.Index == 0 && (!m.Unswept(label) || m.early.get(label) > 0)
}

// note records that a lookup has followed a label out of the first log.
func (m *Moves) note(label []byte) {
	if m.Unswept(label) {
		m.early.raise(label, 1)
	}
}
