package client

import (
	"bytes"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// Report is what Monitor found. Its lists may be empty and are never nil.
type Report struct {
	Logs []LogReport
	// Owned holds the current value of each owned label.
	Owned []Answer
	// Changes holds, oldest first, every change that has not been acknowledged.
	Changes []Change

	through kt.Optional[uint64] // the serial of the last change, or zero; it is set in every report that Monitor returns
}

// Closed reports whether the device has closed the history of the log with this index.
func (r Report) Closed(log int) bool {
	return log >= 0 && log < len(r.Logs) && r.Logs[log].History == HistoryClosed
}

// LogReport is where a device stands with one log.
type LogReport struct {
	Head
	History History
	// Unconfirmed says that the device has no proof that other phones were shown this log's move.
	// See [CaveatSeal].
	Unconfirmed bool
	// Compared is the size up to which Monitor has found this device's history to be the one that an
	// anonymous request is shown. It stays zero in a log whose auditor the app trusts.
	Compared kt.Size
	// Uncompared is why Monitor's last comparison could not be made, or nil. It lasts until one is made, also
	// over a restart and in a closed log. It is no alarm, but a log could hide a fork behind it, so warn the
	// user if it lasts for several windows.
	Uncompared error
}

// History says how much of a log's history a device has checked.
type History uint8

const (
	// HistoryOpen says that the log is in use, or that the device has yet to finish with it.
	HistoryOpen History = iota
	// HistoryClosed says that the log is sealed, that the device has monitored it to its final
	// head, and that its successor records the same head.
	HistoryClosed
	// HistoryUnverified says that the log was retired first. The device's head is proven consistent
	// with the final one, but what the log showed others while the device slept is not checked.
	// Each Monitor tries the log again, and checks the rest if it answers. The history is then closed,
	// unless Monitor or Own has meanwhile read an owned label in the next log, since its copy can no longer be checked.
	HistoryUnverified
	// HistoryNone says that the log was retired before this device had seen it or any earlier one.
	// The device was shown nothing there, so there is nothing to verify.
	HistoryNone
)

func (h History) String() string {
	return [...]string{"open", "closed", "history unverified", "none"}[h]
}

// Change is a version of an owned label that this device neither wrote nor expected. The log cannot prove who
// wrote it, so only the user can tell another of their devices from a forgery.
//
// If Lie is set, it is an alarm that some call has raised, about an owned label, a contact or a whole log.
// If Caveat is set, it is something that the user should know about a whole log, or about one label.
type Change struct {
	Log     Log
	Label   []byte
	Version kt.Version
	Value   []byte
	// Erased says that the version marks an erasure, or that it has no value and the device has verified a later mark.
	Erased bool
	// Withheld says that the version came without its value, and that no mark of erasure accounts for that yet.
	// Each later Monitor asks for the value, and reports the version again if it gets that.
	Withheld bool
	// Lie is set if the change is one that no honest log makes, whoever asks. It is an alarm.
	Lie    Lie
	Caveat Caveat
	// Evidence is set for a fork. See [Change.OfLog] and [CheckEvidence].
	Evidence []byte
}

// OfLog reports whether a change is an alarm about a whole log, and so has no user's label, version or value.
func (c Change) OfLog() bool { return (&state.Notice{Label: c.Label, Lie: state.Lie(c.Lie)}).OfLog() }

// Logs returns where the device stands with each log that it knows. It makes no request.
func (c *Client) Logs() []LogReport { return read(c.d, logReports) }

func logReports(s *state.State) (logs []LogReport) {
	began := false
	for _, l := range s.Logs {
		history := History(l.History)
		if began = began || l.Used(); history == HistoryUnverified && !began { // it was retired before the device began
			history = HistoryNone
		}
		logs = append(logs, LogReport{headOf(l), history, l.History != state.Open && l.Unconfirmed(), l.Compared, l.Cache.Uncompared})
	}
	return logs
}

func reportOf(s *state.State, owned []Answer) Report {
	report := Report{Logs: logReports(s), Owned: append([]Answer{}, owned...), Changes: []Change{}, through: kt.Some[uint64](0)}
	for _, n := range s.Notices {
		change := Change{Log(n.Log), bytes.Clone(n.Label), n.Version, bytes.Clone(n.Value), n.Erased, n.Withheld, Lie(n.Lie), Caveat(n.Caveat), bytes.Clone(n.Evidence)}
		report.Changes, report.through.Value = append(report.Changes, change), n.Serial
	}
	return report
}
