package kt

// View is what a user retains of the last head that it verified (section 4.2).
// It is immutable. A nil View is a user that has seen no head.
type View struct {
	head     SignedRoot
	subtrees []Hash       // the heads of the full subtrees
	frontier []LogEntry   // one for each of those, since each ends at a frontier entry
	audited  *AuditorHead // nil unless the log has an auditor
}

// Size returns the size of the head, or zero for a nil View.
func (v *View) Size() Size {
	if v == nil {
		return 0
	}
	return v.head.Size
}

// Head returns the signed head. Its signature must not be modified.
func (v *View) Head() SignedRoot { return v.head }

// Audited returns the size of the auditor's head that came with the view's, or zero if the log has no auditor.
func (v *View) Audited() Size {
	if v.audited == nil {
		return 0
	}
	return v.audited.Size
}

// Timestamp returns the time of the head's last entry.
func (v *View) Timestamp() Timestamp { return v.frontier[len(v.frontier)-1].Timestamp }

// Predates reports whether v is longer than another view, and yet has an entry from that one's end on which is older
// than that end. A log's timestamps never go back, so v cannot then extend it.
func (v *View) Predates(shorter *View) bool {
	for i, p := range Frontier(v.Size()) {
		if p.Size() >= shorter.Size() {
			return v.Size() > shorter.Size() && v.frontier[i].Timestamp < shorter.Timestamp()
		}
	}
	return false
}

func (v *View) logFrontier() LogFrontier {
	if v == nil {
		return LogFrontier{}
	}
	return LogFrontier{v.head.Size, v.subtrees}
}

// appendLedger appends the retained entries.
func (v *View) appendLedger(l ledger) ledger {
	i := 0
	for s := range fullSubtrees(v.Size()) {
		l = append(l, ledgerEntry{s.end().Last(), v.frontier[i], true, true})
		i++
	}
	return l
}

// Each kind of stored state starts with its own magic, which ends in the format's version.
const (
	viewMagic        = "ktv\x01"
	auditedViewMagic = "kta\x01"
	contactMagic     = "ktc\x01"
	ownerMagic       = "kto\x01"
)

func stateReader(in []byte, magic string) *reader {
	r := &reader{rest: in}
	r.require(string(r.take(uint64(len(magic)))) == magic)
	return r
}

// Encode returns the view as bytes to store.
func (v *View) Encode() []byte {
	out := []byte(viewMagic)
	if v.audited != nil {
		out = appendHash(appendAuditorHead([]byte(auditedViewMagic), v.audited), v.audited.Root)
	}
	out = appendTreeHead(out, v.head.TreeHead)
	for i, entry := range v.frontier {
		out = appendHash(appendNumber(appendHash(out, v.subtrees[i]), entry.Timestamp), entry.PrefixRoot)
	}
	return out
}

// ParseView is the inverse of Encode. It trusts the bytes: it does not check the signature.
func ParseView(in []byte) (*View, error) {
	v, r := new(View), stateReader(in, viewMagic)
	if r.failed {
		r = stateReader(in, auditedViewMagic)
		v.audited = readAuditorHead(r)
		v.audited.Root = readHash(r)
	}
	v.head.TreeHead = readTreeHead(r)
	for range countFullSubtrees(v.head.Size) {
		v.subtrees = append(v.subtrees, readHash(r))
		v.frontier = append(v.frontier, LogEntry{readNumber[Timestamp](r), readHash(r)})
	}
	if err := r.end(); err != nil {
		return nil, err
	}
	v.head.Root = v.logFrontier().Root()
	return v, nil
}
