package api

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

var errMalformedShort = Errorf(Invalid, "malformed body in the short form")

// Decode sets Body and Attached from the body of an HTTP reply to op, given its Content-Encoding.
// They share memory with body only if that has no encoding.
func (r *Reply) Decode(op Op, encoding string, body []byte) (err error) {
	switch {
	case encoding == CompactEncoding:
		r.Body, err = Expand(body, MaxReply)
	case encoding == AbsenceEncoding:
		if err = r.readAttached(body); err == nil {
			err = r.ExpandSearch(nil)
		}
	case encoding != ShortEncoding:
		r.Body = body
	case op == OpBatch:
		r.Body = body
		_, err = r.ExpandBatch(nil)
	default:
		r.Body = body
		err = r.ExpandSearch(nil)
	}
	return err
}

// ExpandSearch restores the draft's bytes of a search in the short form, given the tops that its request listed.
func (r *Reply) ExpandSearch(tops []*kt.Top) (err error) {
	if r.Short = false; len(r.Attached) > 0 {
		r.Attached, _ = kt.ExpandSearch(r.Attached, tops, MaxRequest) // a client that lacks it asks for itself
	}
	r.Body, err = kt.ExpandSearch(r.Body, tops, MaxReply)
	return err
}

// RestoreTops is ExpandSearch for an edge. It leaves the search in the short form, as a phone that holds no top
// would get that. The body goes in room, if it fits.
func (r *Reply) RestoreTops(room []byte, tops []*kt.Top) (err error) {
	if r.Short = true; len(r.Attached) > 0 {
		r.Attached, _ = kt.RestoreTops(nil, r.Attached, tops, MaxRequest) // likewise
	}
	r.Body, err = kt.RestoreTops(room[:0], r.Body, tops, MaxReply)
	return err
}

// AppendAttached appends a Short reply's Attached and its Body.
func AppendAttached(out []byte, reply Reply) []byte {
	return append(appendBody(out, reply.Attached), reply.Body...)
}

func (r *Reply) readAttached(in cryptobyte.String) error {
	if !readBody(&in, &r.Attached) {
		return errMalformedShort
	}
	r.Body = in
	return nil
}

// AppendShortBatch appends the short form of the answer to a batch. The tops are responses to OpTop,
// and the results are the plain answer, except that any of them may be short, and rely on the tops.
func AppendShortBatch(out []byte, tops [][]byte, results []BatchResult) []byte {
	size := 1
	for _, top := range tops {
		size += 4 + len(top)
	}
	room := borrow(size + resultsLen(results))
	defer giveBack(room)
	body := append(*room, byte(len(tops)))
	for _, top := range tops {
		body = appendBody(body, top)
	}
	return AppendCompact(out, AppendBatchResults(body, results))
}

// ExpandBatch restores the plain answer to a batch, given the landmarks that its request listed. It returns those that it names.
func (r *Reply) ExpandBatch(landmarks []*kt.Top) (named []kt.TopName, err error) {
	return r.ExpandBatchIn(nil, landmarks)
}

// ExpandBatchIn is ExpandBatch, and puts the body in room if it fits.
func (r *Reply) ExpandBatchIn(room []byte, landmarks []*kt.Top) (named []kt.TopName, err error) {
	r.Body, err = expandBatch(room[:0], r.Body, MaxReply, landmarks, &named)
	r.Short = false
	return named, err
}

// BatchRefusals returns the refusal, or nil, of each result in the answer to a batch. The answer may be in the short form.
func (r *Reply) BatchRefusals() (refusals []*Error, err error) {
	body := r.Body
	if r.Short {
		room := borrow(0)
		defer giveBack(room)
		if _, body, err = splitShortBatch(room, body, MaxReply); err != nil {
			return nil, err
		}
	}
	results, err := ParseBatchResults(body)
	for _, result := range results {
		refusals = append(refusals, result.Err)
	}
	return refusals, err
}

// splitShortBatch returns the encoded tops and results that AppendShortBatch joined. They are in room, which it may replace by a larger one.
func splitShortBatch(room *[]byte, short []byte, limit int) (tops [][]byte, results []byte, _ error) {
	body, err := expandIn(*room, short, limit)
	if err != nil {
		return nil, nil, err
	}
	*room = body
	in, count := cryptobyte.String(body), uint8(0)
	if !in.ReadUint8(&count) {
		return nil, nil, errMalformedShort
	}
	tops = make([][]byte, count)
	for i := range tops {
		if !readBody(&in, &tops[i]) {
			return nil, nil, errMalformedShort
		}
	}
	return tops, in, nil
}

func expandBatch(out, short []byte, limit int, landmarks []*kt.Top, named *[]kt.TopName) ([]byte, error) {
	sent, expanded := borrow(0), borrow(0)
	defer giveBack(expanded)
	defer giveBack(sent)
	encodedTops, in, err := splitShortBatch(sent, short, limit)
	if err != nil {
		return nil, err
	}
	tops, err := parseTops(encodedTops)
	if err != nil {
		return nil, err
	}
	results, err := ParseBatchResults(in)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(results, func(r BatchResult) bool { return r.Short }) {
		return append(out, in...), nil
	}
	for i := range results {
		r := &results[i]
		if r.Short {
			held, before := tops, len(*named)
			if *named = kt.LandmarkNames(*named, r.Body); len(*named) > before {
				held = landmarks
			}
			start := len(*expanded)
			*expanded, err = kt.AppendExpanded(*expanded, r.Body, held, start+limit)
			r.Body, r.Short = (*expanded)[start:], false
		}
		limit -= len(r.Body)
		if err != nil || limit < 0 {
			return nil, errMalformedShort
		}
	}
	return AppendBatchResults(out, results), nil
}

func parseTops(encoded [][]byte) (tops []*kt.Top, err error) {
	tops = make([]*kt.Top, len(encoded))
	for i := range tops {
		if tops[i], err = kt.ParseTop(encoded[i]); err != nil {
			return nil, err
		}
	}
	return tops, nil
}
