package keyferry

import (
	"encoding/hex"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/sdk/internal/facade"
)

// Head is a signed tree head that is consistent with every other that the device has accepted.
type Head struct {
	Log         int    // its place in the directory's chain, from zero
	LogID, Root string // in hex
	Size        int64
	TimestampMs int64 // zero for a head from an archive
	Sealed      bool
}

func headOf(h client.Head) *Head {
	return &Head{h.Log.Index, hex.EncodeToString(h.Log.ID[:]), hex.EncodeToString(h.Root[:]), int64(h.Size), int64(h.Timestamp), h.Sealed}
}

// Answer is a verified statement about a label. If Found, Erased and Moved are all false, it is proven absent.
// Empty bytes, here as everywhere, arrive as null. To repeat a Replace after a crash, store every field, and build it again.
type Answer struct {
	Head                 *Head
	Label, Value         []byte
	Version              int64
	Found, Erased, Moved bool
	Reverted             bool   // a recovery may have taken the label back from what this device last saw; set until the label is checked
	Unconfirmed          bool   // always false: after an unconfirmed seal, a call fails with KindUnsupported
	Outcome              string // in hex; it names the update that ended with this answer, or the check that KindReverted asks for
}

func answerOf(a client.Answer) *Answer {
	return &Answer{headOf(a.Head), a.Label, a.Value, int64(a.Version), a.Found, a.Erased, a.Moved, a.Reverted, false, hex.EncodeToString(a.Outcome[:])}
}

// unwrapped undoes answerOf.
func (a *Answer) unwrapped() (client.Answer, error) {
	if a == nil || a.Head == nil {
		return client.Answer{}, api.Errorf(api.Invalid, "the call needs an answer, with its head")
	}
	h := a.Head
	return facade.Flattened{LogID: h.LogID, Root: h.Root, Outcome: a.Outcome, Size: h.Size, Version: a.Version}.Into(client.Answer{
		Head:  client.Head{Log: client.Log{Index: h.Log}, Timestamp: kt.Timestamp(h.TimestampMs), Sealed: h.Sealed},
		Label: own(a.Label), Value: own(a.Value), Found: a.Found, Erased: a.Erased, Moved: a.Moved, Reverted: a.Reverted,
	})
}

// serials numbers the objects that have no other exported field. Java's equals compares only those, so without one
// every Report would equal every other.
var serials atomic.Int64

func answered(a client.Answer, err error) (*Answer, error) {
	if err != nil {
		return nil, err
	}
	return answerOf(a), nil
}

// Labels is a list of labels for Sync.
type Labels struct {
	Serial int64 // tells it from any other

	labels [][]byte
}

// NewLabels returns an empty list.
func NewLabels() *Labels { return &Labels{Serial: serials.Add(1)} }

// Add appends a label.
func (l *Labels) Add(label []byte) { l.labels = append(l.labels, own(label)) }

// Results holds the outcome for each label of a Sync, in order.
type Results struct {
	Serial int64 // tells it from any other

	results []client.Result
}

// Count returns the number of labels.
func (r *Results) Count() int { return len(r.results) }

// Get returns one label's answer, or its error.
func (r *Results) Get(i int) (*Answer, error) {
	if i < 0 || i >= len(r.results) {
		return nil, api.Errorf(api.Invalid, "there is no result %d", i)
	}
	return answered(r.results[i].Answer, r.results[i].Err)
}

// Report is what Monitor found. Its lists return null for an index past their end.
type Report struct {
	Serial int64 // tells it from any other

	from   *Client
	report client.Report
	err    error
}

// Failure returns why Monitor did not finish, or an alarm among the changes. It is null if all is well.
func (r *Report) Failure() *Failure { return Explain(r.err) }

// LogCount returns the number of logs that the device knows.
func (r *Report) LogCount() int { return len(r.report.Logs) }

// LogAt returns where the device stands with one log.
func (r *Report) LogAt(i int) *LogStatus {
	return at(r.report.Logs, i, func(l client.LogReport) *LogStatus {
		return &LogStatus{headOf(l.Head), facade.History(l.History), l.Unconfirmed, int64(l.Compared), facade.Text(l.Uncompared)}
	})
}

// OwnedCount returns the number of owned labels whose values were checked.
func (r *Report) OwnedCount() int { return len(r.report.Owned) }

// OwnedAt returns the current value of an owned label.
func (r *Report) OwnedAt(i int) *Answer { return at(r.report.Owned, i, answerOf) }

// ChangeCount returns the number of changes that have not been acknowledged.
func (r *Report) ChangeCount() int { return len(r.report.Changes) }

// ChangeAt returns a change, oldest first.
func (r *Report) ChangeAt(i int) *Change {
	return at(r.report.Changes, i, func(c client.Change) *Change {
		return &Change{c.Log.Index, c.Label, c.Value, int64(c.Version), c.Erased, c.Withheld, string(c.Lie), string(c.Caveat), c.Evidence}
	})
}

// at checks the index, since a panic would end the app.
func at[From, To any](list []From, i int, convert func(From) *To) *To {
	if i < 0 || i >= len(list) {
		return nil
	}
	return convert(list[i])
}

// LogStatus is where a device stands with one log.
type LogStatus struct {
	Head        *Head
	History     string // "open", "closed", "unverified" or "none"
	Unconfirmed bool   // the device has no proof that other phones were shown this log's move
	Compared    int64  // the size up to which an anonymous request was shown the same history
	Uncompared  string // if it is not empty, why the last such comparison could not be made
}

// Change is a version of an owned label that this device did not write, or a caveat about a whole log.
type Change struct {
	Log          int
	Label, Value []byte
	Version      int64
	Erased       bool
	Withheld     bool   // the value is missing, with no proof of an erasure; a later Monitor may report it
	Lie          string // if it is not empty, this is an alarm
	Caveat       string // if it is not empty, the device took this on the operator's word; most have no label
	Evidence     []byte // of a fork
}
