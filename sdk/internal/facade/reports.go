package facade

import (
	"bytes"
	"reflect"
	"sync"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// Every report repeats the changes that are not acknowledged, which a thief can make 24 MiB for each label.
// The app's collector does not see Go's memory, so a wrapper must not hold a copy of them for each report.

// Stub returns only what it takes to acknowledge a report.
func Stub(r client.Report) client.Report {
	r.Logs, r.Owned, r.Changes = nil, nil, nil
	return r
}

// SharedChanges lets one client's reports share their memory. Its zero value is ready for use.
type SharedChanges struct {
	mu   sync.Mutex
	last []client.Change
}

// Share returns an equal report that uses the last one's memory where it can. Nothing may change either afterwards.
func (s *SharedChanges) Share(r client.Report) client.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reflect.DeepEqual(r.Changes, s.last) {
		r.Changes = s.last
		return r
	}
	type version struct {
		log    kt.Hash
		label  string
		number kt.Version
	}
	values := map[version][]byte{}
	for _, c := range s.last {
		values[version{c.Log.ID, string(c.Label), c.Version}] = c.Value
	}
	for i, c := range r.Changes {
		if value := values[version{c.Log.ID, string(c.Label), c.Version}]; len(value) > 0 && bytes.Equal(value, c.Value) {
			r.Changes[i].Value = value
		}
	}
	s.last = r.Changes
	return r
}
