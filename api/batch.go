package api

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// batchOps lists what a batch may hold. An operation's number on the wire is its index plus one.
// An update in a batch has no values: it only asks what is new.
var batchOps = []Op{OpSearch, OpOwnerInit, OpOwnerMonitor, OpContactMonitor, OpDistinguished, OpHead, OpConsistency, OpUpdate, OpOwnerRecap, OpOwnerClose}

// The flags of a request in a batch, and of a result. A refusal has no other flag.
const (
	flagClosing = 1

	flagAbsent  = 1
	flagSealed  = 2
	flagRefused = 4
	flagShort   = 32
)

var (
	errMalformedBatch   = Errorf(Invalid, "malformed batch")
	errMalformedResults = Errorf(Invalid, "malformed answer to a batch")
)

// EncodeBatch returns the body of an OpBatch request, from each request's Op, Body and Closing.
// ParseBatch refuses the result if it holds a batch, or more than MaxBatch requests.
func EncodeBatch(requests []Request) []byte {
	var out []byte
	for _, r := range requests {
		out = append(out, byte(slices.Index(batchOps, r.Op)+1), flagIf(r.Closing, flagClosing))
		out = appendBody(out, r.Body)
	}
	return out
}

// ParseBatch decodes the body of an OpBatch request. The requests share memory with it.
func ParseBatch(body []byte) ([]Request, error) {
	count, err := BatchLen(body)
	if err != nil {
		return nil, err
	}
	requests := make([]Request, 0, count)
	err = walkBatch(body, func(op Op, item []byte, closing bool) {
		requests = append(requests, Request{Op: op, Body: item, Closing: closing})
	})
	return requests, err
}

// BatchLen returns how many requests ParseBatch would, or its error. It allocates nothing.
func BatchLen(body []byte) (count int, _ error) {
	err := walkBatch(body, func(Op, []byte, bool) { count++ })
	return count, err
}

// BatchMonitors reports whether a batch holds any monitoring, which makes all of it work that can wait. A malformed batch holds none.
func BatchMonitors(body []byte) (monitors bool) {
	err := walkBatch(body, func(op Op, _ []byte, _ bool) { monitors = monitors || op.Monitors() })
	return err == nil && monitors
}

// walkBatch shows visit each request of a batch, up to any that is malformed.
func walkBatch(body []byte, visit func(op Op, item []byte, closing bool)) error {
	if len(body) == 0 {
		return Errorf(Invalid, "a batch needs at least one request")
	}
	for in, count := cryptobyte.String(body), 0; !in.Empty(); count++ {
		var (
			op, flags uint8
			item      []byte
		)
		switch {
		case count == MaxBatch:
			return Errorf(TooLarge, "a batch holds at most %d requests", MaxBatch)
		case !in.ReadUint8(&op) || !in.ReadUint8(&flags) || flags > flagClosing || !readBody(&in, &item):
			return errMalformedBatch
		case op == 0 || int(op) > len(batchOps):
			return Errorf(Invalid, "a batch holds an unknown operation, or another batch")
		}
		visit(batchOps[op-1], item, flags == flagClosing)
	}
	return nil
}

// BatchResult answers one request in a batch, with a reply or else a refusal.
type BatchResult struct {
	Reply
	Err *Error
}

// AppendBatchResult appends one result to the answer to a batch, which is its results in order.
func AppendBatchResult(out []byte, result BatchResult) []byte {
	if e := result.Err; e != nil {
		out = appendBody(appendBody(append(out, flagRefused), []byte(e.Code)), []byte(e.Message))
		return binary.BigEndian.AppendUint64(out, uint64(max(e.RetryAfter, 0)))
	}
	return appendBody(append(out, result.flags()), result.Body)
}

// AppendBatchResults appends the whole answer to a batch. It grows out only once, since it may take megabytes.
// It leaves out each long signature that an earlier result has, or that is among those which the receiver holds.
func AppendBatchResults(out []byte, results []BatchResult, held ...[]byte) []byte {
	out, sent := slices.Grow(out, resultsLen(results)), sentSignatures(slices.Clip(held))
	for _, result := range results {
		var room [mostCuts]cut
		cuts := findCuts(room[:0], result.Body, result.Short, sent.index)
		if result.Err != nil || len(cuts) == 0 {
			out = AppendBatchResult(out, result)
		} else {
			out = append(out, result.flags()|flagCut, 0, 0, 0, 0)
			start := len(out)
			out = appendCut(out, result.Body, cuts)
			binary.BigEndian.PutUint32(out[start-4:], uint32(len(out)-start))
		}
		sent.note(&result)
	}
	return out
}

// sentSignatures has the first long signatures of a batch's answer, each once, in order.
type sentSignatures [][]byte

func (s *sentSignatures) index(signature []byte) int { return indexOfSignature(*s, signature) }

func (s *sentSignatures) note(result *BatchResult) {
	if result.Err != nil {
		return
	}
	var room [mostCuts]int
	for _, offset := range kt.LongSignatures(room[:0], result.Body, result.Short) {
		if signature := result.Body[offset:][:kt.MaxSignatureSize]; len(*s) < heldSignatures && s.index(signature) < 0 {
			*s = append(*s, signature)
		}
	}
}

// resultsLen bounds the length of an answer, but for the text of its refusals.
func resultsLen(results []BatchResult) (size int) {
	for i := range results {
		size += 1 + 4 + len(results[i].Body)
	}
	return size
}

func (r *Reply) flags() byte {
	return flagIf(r.Absent, flagAbsent) | flagIf(r.Sealed, flagSealed) | flagIf(r.Short, flagShort)
}

// setFlags is the inverse of flags, and reports whether it knew them all.
func (r *Reply) setFlags(flags byte) bool {
	r.Absent, r.Sealed, r.Short = flags&flagAbsent != 0, flags&flagSealed != 0, flags&flagShort != 0
	return r.flags() == flags
}

// ParseBatchResults is the inverse of AppendBatchResults. The replies may share memory with the answer.
// The caller must check that there is one result for each request.
func ParseBatchResults(body []byte, held ...[]byte) ([]BatchResult, error) {
	var results []BatchResult
	sent := sentSignatures(slices.Clip(held))
	for in := cryptobyte.String(body); !in.Empty(); {
		var result BatchResult
		if len(results) == MaxBatch || !result.read(&in, sent) {
			return nil, errMalformedResults
		}
		sent.note(&result)
		results = append(results, result)
	}
	return results, nil
}

func (r *BatchResult) read(in *cryptobyte.String, sent sentSignatures) bool {
	var flags uint8
	if !in.ReadUint8(&flags) {
		return false
	}
	if flags != flagRefused {
		ok := r.setFlags(flags&^flagCut) && readBody(in, &r.Body)
		if ok && flags&flagCut != 0 {
			r.Body, ok = restoreCut(r.Body, sent)
		}
		return ok
	}
	var (
		code, message []byte
		wait          uint64
	)
	ok := readBody(in, &code) && readBody(in, &message) && in.ReadUint64(&wait)
	r.Err = &Error{Code: Code(code), Message: string(message), RetryAfter: time.Duration(wait)}
	return ok && r.Err.RetryAfter >= 0
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func appendBody(out, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(out, uint32(len(body))), body...)
}

func readBody(in *cryptobyte.String, body *[]byte) bool {
	var size uint32
	ok := in.ReadUint32(&size) && in.ReadBytes(body, int(size))
	*body = slices.Clip(*body)
	return ok
}
