package api

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

const (
	// PipelineProtocol is what a caller offers in the TLS handshake, in place of HTTP, to get a pipeline.
	PipelineProtocol = "keyferry-pipeline/1"
	// NamedPipelineProtocol is like PipelineProtocol, except that the caller's hello holds its name. Servers before 0.7.0 lack it.
	NamedPipelineProtocol = "keyferry-pipeline/2"
	// TimedPipelineProtocol is like NamedPipelineProtocol, except that each request starts with its terms. Servers before 0.8.0 lack it.
	TimedPipelineProtocol = "keyferry-pipeline/3"
	// MaxPipedRequest bounds a request on a pipeline, its token included.
	MaxPipedRequest = 8 << 10
)

const (
	flagThenSearch = 2      // of a request
	flagPath       = 4      // says that a request has a Path, or Signatures
	flagCompact    = 8      // asks for the compact encoding, or says that a reply is in it
	flagCrossing   = 16     // counts only with flagShort, since edge servers of 0.2.0 set it for another purpose
	flagOperation  = 64     // says that a request names its operation, and so need not be a search
	flagAttached   = 128    // says that a reply is as AppendAttached writes it
	flagOutcome    = 128    // asks for an update's outcome
	flagCut        = 64     // says that a reply, or a result in a batch, lacks signatures that its receiver holds
	outcomeBits    = 4 | 16 // of a reply
)

// pipedOutcomes is indexed by a reply's outcomeBits.
var pipedOutcomes = [outcomeBits + 1]Outcome{4: OutcomeSaved, 16: OutcomeConflict, 20: OutcomeMoved}

// ErrMalformedPiped reports a request or a reply on a pipeline that cannot be parsed.
var ErrMalformedPiped = Errorf(Invalid, "malformed search on a pipeline")

// PipedRequest is a Request as it travels on a pipeline.
type PipedRequest struct {
	// Path is the path of the log's URL, such as "/old". It chooses among the logs of one server.
	Path                  []byte
	Op                    Op
	Body, Token           []byte
	Nonce                 string
	MinSize               uint64
	Closing, ThenSearch   bool
	Compact, WantsOutcome bool
	Crossing              bool // only if Short
	// Short asks for the short form, without the hashes in Tops.
	Short bool
	Tops  kt.HeldTops
	// Signatures may be left out of the reply. A server before 0.7.0 refuses any as malformed.
	Signatures SignatureNames
}

// Slow reports whether the request may take much longer than a round trip.
func (q *PipedRequest) Slow() bool { return q.Closing || q.Op != OpSearch && q.Op != OpHead }

// Append appends the encoded request.
func (q *PipedRequest) Append(out []byte) []byte {
	flags := flagIf(q.Closing, flagClosing) | flagIf(q.ThenSearch, flagThenSearch)
	named := q.Op != OpSearch || q.Nonce != "" || flags != 0
	flags |= flagIf(q.Compact, flagCompact) | flagIf(q.Short, flagShort) | flagIf(q.Short && q.Crossing, flagCrossing) | flagIf(named, flagOperation)
	flags |= flagIf(len(q.Path)+len(q.Signatures) > 0, flagPath) | flagIf(q.WantsOutcome, flagOutcome)
	out = appendBody(binary.BigEndian.AppendUint64(append(out, flags), q.MinSize), q.Token)
	if q.Short {
		out = appendBody(out, q.Tops)
	}
	if named {
		out = appendBody(appendBody(out, []byte(q.Op)), []byte(q.Nonce))
	}
	if len(q.Signatures) > 0 { // no flag is left, so an empty path announces them
		out = appendBody(appendBody(out, nil), q.Signatures)
	}
	if flags&flagPath != 0 {
		out = appendBody(out, q.Path)
	}
	return append(out, q.Body...)
}

// ParsePipedRequest is the inverse of Append. The request shares memory with in.
func ParsePipedRequest(in []byte) (q PipedRequest, err error) {
	var flags uint8
	rest, known := cryptobyte.String(in), uint8(flagCompact|flagCrossing|flagShort|flagPath)
	ok := rest.ReadUint8(&flags) && rest.ReadUint64(&q.MinSize) && readBody(&rest, &q.Token)
	q.Op, q.Closing, q.ThenSearch = OpSearch, flags&flagClosing != 0, flags&flagThenSearch != 0
	q.Compact, q.Short = flags&flagCompact != 0, flags&flagShort != 0
	if q.Short {
		q.Crossing = flags&flagCrossing != 0
		ok = ok && readBody(&rest, (*[]byte)(&q.Tops))
	}
	if flags&flagOperation != 0 {
		var op, nonce []byte
		ok = ok && readBody(&rest, &op) && readBody(&rest, &nonce)
		if string(op) != string(OpSearch) { // which then needs no copy
			q.Op = Op(op)
		}
		q.Nonce, known = string(nonce), known|flagOperation|flagClosing|flagThenSearch|flagOutcome
		q.WantsOutcome = flags&flagOutcome != 0
	}
	if flags&flagPath != 0 {
		if ok = ok && readBody(&rest, &q.Path); ok && len(q.Path) == 0 {
			ok = readBody(&rest, (*[]byte)(&q.Signatures)) && len(q.Signatures) > 0 && readBody(&rest, &q.Path)
		}
	}
	if q.Body = rest; !ok || flags&^known != 0 {
		return q, ErrMalformedPiped
	}
	return q, nil
}

// TermsSize is the length of a request's terms.
const TermsSize = 3

// termDirect is the bit of the terms' last byte that the attempt leaves.
const termDirect = 128

// AppendTerms appends a request's Within, Attempt and Direct.
func AppendTerms(out []byte, q *Request) []byte {
	out = binary.BigEndian.AppendUint16(out, uint16(min((q.Within+time.Millisecond-1).Milliseconds(), math.MaxUint16)))
	return append(out, min(q.Attempt, termDirect-1)|flagIf(q.Direct, termDirect))
}

// CutTerms is the inverse of AppendTerms. It returns what follows the terms, which is nothing if they are cut short.
func CutTerms(in []byte, q *Request) (rest []byte) {
	if len(in) < TermsSize {
		return nil
	}
	q.Within, q.Attempt, q.Direct = time.Duration(binary.BigEndian.Uint16(in))*time.Millisecond, in[2]&^termDirect, in[2]&termDirect != 0
	return in[TermsSize:]
}

// PipedReply returns the flags with which the answer to a PipedRequest starts, and the body that follows them.
// That is the reply's own, or else is appended to spare, which is empty. The reply must have no Outcome unless the request wanted one.
func PipedReply(spare *[]byte, reply Reply, compact bool) (flags byte, body []byte) {
	flags = reply.flags() | byte(max(slices.Index(pipedOutcomes[:], reply.Outcome), 0))
	switch {
	case len(reply.Attached) > 0:
		*spare = AppendAttached(*spare, reply)
		return flags | flagAttached, *spare
	case compact && !reply.Short:
		*spare = AppendCompact(*spare, reply.Body)
		return flags | flagCompact, *spare
	}
	return flags, reply.Body
}

// ParsePipedReply reads the flags and the body of PipedReply, given the signatures that the request listed.
// The reply may be Short, and share memory with in.
func ParsePipedReply(in []byte, held HeldSignatures) (reply *Reply, err error) {
	reply = new(Reply)
	if len(in) == 0 || !reply.setFlags(in[0]&^(flagCompact|flagAttached|flagCut|outcomeBits)) {
		return nil, ErrMalformedPiped
	}
	reply.Body, reply.Outcome = in[1:], pipedOutcomes[in[0]&outcomeBits]
	switch in[0] & (flagCompact | flagAttached) {
	case flagCompact:
		reply.Body, err = Expand(reply.Body, MaxReply)
	case flagAttached:
		err = reply.readAttached(reply.Body)
	case flagCompact | flagAttached:
		err = ErrMalformedPiped
	}
	if err == nil && in[0]&flagCut != 0 && !held.restore(reply) {
		err = ErrMalformedPiped
	}
	return reply, err
}
