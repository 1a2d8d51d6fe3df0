package kt

// An owner that is new to a log can ask for its first page of monitoring in the very batch that begins its ownership
// and tells it of version 0. It cannot yet name that version's entry, so the log fills that in. This is an extension of
// the request alone: the response is the draft's.

// whereAdded stands, as the position of a map's only entry, for the map that an update of that version leaves.
const whereAdded = ^Position(0)

// FirstMonitorRequest returns the request of an owner that will have begun at start, and will know of no version or, with
// hasFirst, of version 0 alone. It must learn of that version by its initialisation or by an update, and not by a recap.
func FirstMonitorRequest(view *View, label []byte, start Optional[Position], hasFirst bool) OwnerMonitorRequest {
	q := OwnerMonitorRequest{Last: view.Size(), Label: label, Start: start}
	if hasFirst {
		q.Entries, q.Greatest = []MapEntry{{whereAdded, 0}}, Some[Version](0)
	}
	return q
}

// Foreseen reports whether the owner has turned out as a FirstMonitorRequest assumed, so that OwnerMonitor can check the answer.
func (o *Owner) Foreseen(q OwnerMonitorRequest) bool {
	return o != nil && o.verified == q.Start && o.Greatest() == q.Greatest
}

// placedEntries returns a request's map, with whereAdded resolved. Finding out adds no timestamp to the response.
func (p *Prover) placedEntries(q *OwnerMonitorRequest) []MapEntry {
	if len(q.Entries) != 1 || q.Entries[0].Position != whereAdded || !p.recorder.exists(q.Entries[0].Version) {
		return q.Entries
	}
	added := MapEntry{p.recorder.label.Position(q.Entries[0].Version), q.Entries[0].Version}
	if unrecorded := p.unrecorded(); !added.Position.after(q.Start) || unrecorded.distinguished(added.Position) {
		return nil
	}
	return []MapEntry{added}
}
