package kt

import "crypto/sha256"

// The requests of section 13, and of our extensions.
//
// Last is the size of the user's view, or zero if it has none. Encode panics if a label, a map or a
// list of values has more than 255 elements. A parsed request shares memory with its bytes.

// Ticket shows that its bearer has been answered about one label. A commitment alone does not, since proofs of absence show
// those of other labels. It is a digest of the VRF proof of version 0, which is in no answer about another label.
// An owner may not have that proof, so the opening of a version that ends the label serves too: see Source.Ends.
type Ticket [16]byte

// TicketOf returns the ticket for such a proof or opening.
func TicketOf(secret []byte) Ticket {
	digest := sha256.Sum256(secret)
	return Ticket(digest[:])
}

// SearchRequest asks for one version of a label, or for its greatest.
type SearchRequest struct {
	Last    Size
	Label   []byte
	Version Optional[Version]
	// Seen is an extension: the commitment to the label's greatest version, or zero. See [ErrUnseen].
	Seen Hash
	// Ticket may go with Seen, or is zero.
	Ticket Ticket
}

// Encode returns the request's bytes.
func (q SearchRequest) Encode() []byte {
	return appendSeen(appendOptional(encodeSubject(q.Last, q.Label), q.Version), q.Seen, q.Ticket)
}

// ParseSearchRequest is the inverse of Encode.
func ParseSearchRequest(in []byte) (SearchRequest, error) {
	r := reader{rest: in}
	q := SearchRequest{Last: readLast(&r), Label: readOpaque[uint8](&r), Version: readOptional[Version](&r)}
	q.Seen, q.Ticket = readSeen(&r)
	return q, r.end()
}

// MapEntry says that a version of a label is in the prefix tree of a log entry.
type MapEntry struct {
	Position Position
	Version  Version
}

// ContactMonitorRequest asks for proof that versions which a user was shown are still in the log.
type ContactMonitorRequest struct {
	Last    Size
	Label   []byte
	Entries []MapEntry
	// Seen is an extension: the commitment to the greatest version among the entries, or zero. See [ErrUnseen].
	Seen Hash
	// Ticket may go with Seen, or is zero.
	Ticket Ticket
}

// Encode returns the request's bytes.
func (q ContactMonitorRequest) Encode() []byte {
	return appendSeen(appendMap(encodeSubject(q.Last, q.Label), q.Entries), q.Seen, q.Ticket)
}

// ParseContactMonitorRequest is the inverse of Encode.
func ParseContactMonitorRequest(in []byte) (ContactMonitorRequest, error) {
	r := reader{rest: in}
	q := ContactMonitorRequest{Last: readLast(&r), Label: readOpaque[uint8](&r), Entries: readMap(&r)}
	q.Seen, q.Ticket = readSeen(&r)
	return q, r.end()
}

// OwnerInitRequest asks for a label's state at a distinguished entry or, without one, before entry 0.
type OwnerInitRequest struct {
	Last  Size
	Label []byte
	Start Optional[Position]
}

// Encode returns the request's bytes.
func (q OwnerInitRequest) Encode() []byte {
	return appendOptional(encodeSubject(q.Last, q.Label), q.Start)
}

// ParseOwnerInitRequest is the inverse of Encode.
func ParseOwnerInitRequest(in []byte) (OwnerInitRequest, error) {
	r := reader{rest: in}
	q := OwnerInitRequest{readLast(&r), readOpaque[uint8](&r), readOptional[Position](&r)}
	return q, r.end()
}

// OwnerMonitorRequest asks for proof that the distinguished entries after Start hold no version
// that the owner does not know.
type OwnerMonitorRequest struct {
	Last     Size
	Label    []byte
	Entries  []MapEntry
	Start    Optional[Position]
	Greatest Optional[Version]
}

// Encode returns the request's bytes.
func (q OwnerMonitorRequest) Encode() []byte {
	return appendOptional(appendOptional(appendMap(encodeSubject(q.Last, q.Label), q.Entries), q.Start), q.Greatest)
}

// ParseOwnerMonitorRequest is the inverse of Encode.
func ParseOwnerMonitorRequest(in []byte) (OwnerMonitorRequest, error) {
	r := reader{rest: in}
	q := OwnerMonitorRequest{
		readLast(&r), readOpaque[uint8](&r), readMap(&r), readOptional[Position](&r), readOptional[Version](&r),
	}
	return q, r.end()
}

// OwnerCloseRequest asks a sealed log for the versions after Greatest, and for all the proof that an
// owner needs of the entries after Start. It is an extension.
type OwnerCloseRequest struct {
	Last     Size
	Label    []byte
	Start    Optional[Position]
	Greatest Optional[Version]
	// Replayed asks for an auditor's word in place of the proof of the entries before the last.
	Replayed bool
	// Descent asks instead for a page of a descent, which a running log gives too. It excludes Replayed.
	// Read is then an entry, no earlier than Start, in which Greatest is the greatest version.
	Descent bool
	Read    Optional[Position]
	// Wanted lets that page end at this version, once it is past the distinguished entries. So an owner can catch up
	// with a search that it has made, however fast the label is written.
	Wanted Optional[Version]
}

// The byte that may follow an OwnerCloseRequest.
const (
	modeReplayed = 1
	modeDescent  = 2
)

// Encode returns the request's bytes.
func (q OwnerCloseRequest) Encode() []byte {
	out := appendOptional(appendOptional(encodeSubject(q.Last, q.Label), q.Start), q.Greatest)
	if q.Descent {
		out = appendOptional(appendOptional(append(out, modeDescent), q.Read), q.Wanted)
	} else if q.Replayed {
		out = append(out, modeReplayed)
	}
	return out
}

// ParseOwnerCloseRequest is the inverse of Encode.
func ParseOwnerCloseRequest(in []byte) (OwnerCloseRequest, error) {
	r := reader{rest: in}
	q := OwnerCloseRequest{Last: readLast(&r), Label: readOpaque[uint8](&r), Start: readOptional[Position](&r), Greatest: readOptional[Version](&r)}
	if len(r.rest) > 0 {
		mode := readNumber[uint8](&r)
		q.Replayed, q.Descent = mode == modeReplayed, mode == modeDescent
		r.require(q.Replayed || q.Descent)
	}
	if q.Descent {
		q.Read, q.Wanted = readOptional[Position](&r), readOptional[Version](&r)
	}
	return q, r.end()
}

// UpdateRequest adds values after a label's greatest version. If the label already has later
// versions, or there are no values, it asks for the next of those instead.
type UpdateRequest struct {
	Last     Size
	Label    []byte
	Greatest Optional[Version]
	Values   [][]byte
	// Nonce is an extension: random bytes from which the log derives each value's opening, or zero. See [UpdateRequest.Opening].
	Nonce Hash
}

// Opening returns the opening that the log with a given name must give Values[i], if the request has a nonce. It
// depends on the log and the version, so nobody can give a later version the opening of an earlier one.
func (q UpdateRequest) Opening(log Hash, i int) Opening {
	in := appendHash(appendHash([]byte("keyferry opening 1\n"), q.Nonce), log)
	in = appendLabelVersion(in, q.Label, Version(q.Next())+Version(i))
	sum := sha256.Sum256(append(in, q.Values[i]...))
	return Opening(sum[:])
}

// Next returns the first version that the request would add, or asks about.
func (q UpdateRequest) Next() uint64 { return countThrough(q.Greatest) }

// Encode returns the request's bytes.
func (q UpdateRequest) Encode() []byte {
	out := appendVector[uint8](appendOptional(encodeSubject(q.Last, q.Label), q.Greatest), q.Values, appendOpaque[uint32])
	return appendTrailer(out, q.Nonce)
}

// ParseUpdateRequest is the inverse of Encode.
func ParseUpdateRequest(in []byte) (UpdateRequest, error) {
	r := reader{rest: in}
	q := UpdateRequest{
		readLast(&r), readOpaque[uint8](&r), readOptional[Version](&r), readVector[uint8](&r, nil, readOpaque[uint32]), readTrailer(&r),
	}
	r.require(len(q.Values) > 0 || q.Nonce == Hash{})
	return q, r.end()
}

// DistinguishedRequest asks for the recent distinguished entries to the right of Stop.
type DistinguishedRequest struct {
	Last Size
	Stop Optional[Position]
}

// Encode returns the request's bytes.
func (q DistinguishedRequest) Encode() []byte { return appendOptional(appendLast(nil, q.Last), q.Stop) }

// ParseDistinguishedRequest is the inverse of Encode.
func ParseDistinguishedRequest(in []byte) (DistinguishedRequest, error) {
	r := reader{rest: in}
	q := DistinguishedRequest{readLast(&r), readOptional[Position](&r)}
	return q, r.end()
}

// HeadRequest asks for nothing but a newer view. It is an extension.
type HeadRequest struct{ Last Size }

// Encode returns the request's bytes.
func (q HeadRequest) Encode() []byte { return appendLast(nil, q.Last) }

// ParseHeadRequest is the inverse of Encode.
func ParseHeadRequest(in []byte) (HeadRequest, error) {
	r := reader{rest: in}
	q := HeadRequest{readLast(&r)}
	return q, r.end()
}

// ConsistencyRequest asks for proof that the log extends the one it was at Size, for a user that
// kept only a signed root. It is an extension.
type ConsistencyRequest struct{ Size Size }

// Encode returns the request's bytes.
func (q ConsistencyRequest) Encode() []byte { return appendNumber(nil, q.Size) }

// ParseConsistencyRequest is the inverse of Encode.
func ParseConsistencyRequest(in []byte) (ConsistencyRequest, error) {
	r := reader{rest: in}
	q := ConsistencyRequest{readNumber[Size](&r)}
	r.require(q.Size > 0)
	return q, r.end()
}

// encodeSubject starts a request that is about one label.
func encodeSubject(last Size, label []byte) []byte {
	return appendOpaque[uint8](appendLast(make([]byte, 0, 32+len(label)), last), label)
}

func appendLast(out []byte, last Size) []byte {
	return appendOptional(out, Optional[Size]{last, last > 0})
}

// readLast refuses an advertised size of zero, since no head has that size.
func readLast(r *reader) Size {
	last := readOptional[Size](r)
	r.require(last.Set == (last.Value > 0))
	return last.Value
}

// appendTrailer leaves the draft's request as it is unless there is a commitment.
func appendTrailer(out []byte, seen Hash) []byte {
	if seen == (Hash{}) {
		return out
	}
	return appendHash(out, seen)
}

func readTrailer(r *reader) (seen Hash) {
	if len(r.rest) > 0 {
		seen = readHash(r)
		r.require(seen != Hash{})
	}
	return seen
}

// appendSeen appends the proof of an earlier search, in which a ticket needs a commitment before it.
func appendSeen(out []byte, seen Hash, ticket Ticket) []byte {
	if out = appendTrailer(out, seen); seen == (Hash{}) || ticket == (Ticket{}) {
		return out
	}
	return append(out, ticket[:]...)
}

func readSeen(r *reader) (seen Hash, ticket Ticket) {
	if seen = readTrailer(r); len(r.rest) > 0 {
		copy(ticket[:], r.take(uint64(len(ticket))))
		r.require(ticket != Ticket{})
	}
	return seen, ticket
}

func appendMapEntry(out []byte, e MapEntry) []byte {
	return appendNumber(appendNumber(out, e.Position), e.Version)
}
func readMapEntry(r *reader) MapEntry {
	return MapEntry{readNumber[Position](r), readNumber[Version](r)}
}

func appendMap(out []byte, entries []MapEntry) []byte {
	return appendVector[uint8](out, entries, appendMapEntry)
}
func readMap(r *reader) []MapEntry { return readVector[uint8](r, nil, readMapEntry) }

// countThrough returns how many versions a label has, given its greatest.
func countThrough(greatest Optional[Version]) uint64 {
	if !greatest.Set {
		return 0
	}
	return uint64(greatest.Value) + 1
}
