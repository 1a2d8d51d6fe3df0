package api

import (
	"bytes"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

var errMalformedShort = Errorf(Invalid, "malformed body in the short form")

// Decode sets Body and Unsealed from the body of an HTTP reply to op, given its Content-Encoding.
// Body shares memory with body only if that has no encoding, and Unsealed never does.
func (r *Reply) Decode(op Op, encoding string, body []byte) (err error) {
	switch {
	case encoding == CompactEncoding:
		r.Body, err = Expand(body, MaxReply)
	case encoding == AbsenceEncoding:
		if err = r.readAbsence(body); err == nil {
			r.Body, err = kt.ExpandSearch(r.Body, nil, MaxReply)
		}
	case encoding != ShortEncoding:
		r.Body = body
	case op == OpBatch:
		r.Body, err = expandBatch(body, MaxReply)
	default:
		r.Body, err = kt.ExpandSearch(body, nil, MaxReply)
	}
	return err
}

// AppendAbsence appends a Short reply's Unsealed and its Body.
func AppendAbsence(out []byte, reply Reply) []byte {
	return append(appendBody(out, reply.Unsealed), reply.Body...)
}

func (r *Reply) readAbsence(in cryptobyte.String) error {
	if !readBody(&in, &r.Unsealed) {
		return errMalformedShort
	}
	r.Body, r.Unsealed = in, bytes.Clone(r.Unsealed)
	return nil
}

// AppendShortBatch appends the short form of the answer to a batch. The tops are responses to OpTop,
// and the results are the plain answer, except that any of them may be short, and rely on the tops.
func AppendShortBatch(out []byte, tops [][]byte, results []BatchResult) []byte {
	size := 1
	for _, top := range tops {
		size += 4 + len(top)
	}
	body := append(make([]byte, 0, size+resultsLen(results)), byte(len(tops)))
	for _, top := range tops {
		body = appendBody(body, top)
	}
	return AppendCompact(out, AppendBatchResults(body, results))
}

func expandBatch(short []byte, limit int) ([]byte, error) {
	body, err := Expand(short, limit)
	if err != nil {
		return nil, err
	}
	in := cryptobyte.String(body)
	tops, err := readTops(&in)
	if err != nil {
		return nil, err
	}
	results, err := ParseBatchResults(in)
	if err != nil {
		return nil, err
	}
	for i := range results {
		r := &results[i]
		if r.Short {
			r.Short = false
			r.Body, err = kt.ExpandSearch(r.Body, tops, limit)
		}
		limit -= len(r.Body)
		if err != nil || limit < 0 {
			return nil, errMalformedShort
		}
	}
	return AppendBatchResults(nil, results), nil
}

func readTops(in *cryptobyte.String) (tops []*kt.Top, err error) {
	var count uint8
	if !in.ReadUint8(&count) {
		return nil, errMalformedShort
	}
	tops = make([]*kt.Top, count)
	for i := range tops {
		var encoded []byte
		if !readBody(in, &encoded) {
			return nil, errMalformedShort
		}
		tops[i], err = kt.ParseTop(encoded)
		if err != nil {
			return nil, err
		}
	}
	return tops, nil
}
