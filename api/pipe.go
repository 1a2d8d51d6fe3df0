package api

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// PipelineProtocol is what a caller offers in the TLS handshake, in place of HTTP, to get a pipeline.
	PipelineProtocol = "keyferry-pipeline/1"
	// MaxPipedRequest bounds a search on a pipeline, its token included.
	MaxPipedRequest = 8 << 10
)

const (
	flagCompact = 8  // asks for the compact encoding, or says that a reply is in it
	flagPacked  = 16 // is accepted from edge servers of 0.2.0, and means nothing
)

var errMalformedPiped = Errorf(Invalid, "malformed search on a pipeline")

// PipedSearch is a search as it travels on a pipeline.
type PipedSearch struct {
	Body, Token []byte
	MinSize     uint64
	Compact     bool
}

// Len returns the length of the encoded search.
func (s *PipedSearch) Len() int { return 1 + 8 + 4 + len(s.Token) + len(s.Body) }

// Append appends the encoded search.
func (s *PipedSearch) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(append(out, flagIf(s.Compact, flagCompact)), s.MinSize)
	return append(appendBody(out, s.Token), s.Body...)
}

// ParsePipedSearch is the inverse of Append. The search shares memory with in.
func ParsePipedSearch(in []byte) (s PipedSearch, err error) {
	var flags uint8
	rest := cryptobyte.String(in)
	if !rest.ReadUint8(&flags) || flags&^(flagCompact|flagPacked) != 0 || !rest.ReadUint64(&s.MinSize) || !readBody(&rest, &s.Token) {
		return s, errMalformedPiped
	}
	s.Body, s.Compact = rest, flags&flagCompact != 0
	return s, nil
}

// AppendPipedReply appends the answer to a PipedSearch.
func AppendPipedReply(out []byte, reply Reply, compact bool) []byte {
	out = append(out, flagIf(reply.Absent, flagAbsent)|flagIf(reply.Sealed, flagSealed)|flagIf(compact, flagCompact))
	if compact {
		return AppendCompact(out, reply.Body)
	}
	return append(out, reply.Body...)
}

// ParsePipedReply is the inverse of AppendPipedReply. The reply may share memory with in.
func ParsePipedReply(in []byte) (reply *Reply, err error) {
	if len(in) == 0 || in[0]&^(flagAbsent|flagSealed|flagCompact) != 0 {
		return nil, errMalformedPiped
	}
	reply = &Reply{Body: in[1:], Absent: in[0]&flagAbsent != 0, Sealed: in[0]&flagSealed != 0}
	if in[0]&flagCompact != 0 {
		reply.Body, err = Expand(reply.Body, MaxReply)
	}
	return reply, err
}
