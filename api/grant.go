package api

import (
	"encoding/binary"
	"math"
)

// grantMark starts a grant. No reply starts so, since none is both compact and attached.
const grantMark = flagCompact | flagAttached

// AppendGrant appends what a busy server puts before its answer to an edge's search, on a pipeline of
// NamedPipelineProtocol: how many searches that edge may have in progress there. Zero means no limit, and is left out.
func AppendGrant(out []byte, searches int) []byte {
	if searches <= 0 {
		return out
	}
	return binary.BigEndian.AppendUint16(append(out, grantMark), uint16(min(searches, math.MaxUint16)))
}

// CutGrant returns the grant with which an answer starts, or zero, and the reply that follows.
func CutGrant(answer []byte) (searches int, reply []byte) {
	if len(answer) < 3 || answer[0] != grantMark {
		return 0, answer
	}
	return int(binary.BigEndian.Uint16(answer[1:])), answer[3:]
}
