package api

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

const (
	// PipelineProtocol is what a caller offers in the TLS handshake, in place of HTTP, to get a pipeline.
	PipelineProtocol = "keyferry-pipeline/1"
	// MaxPipedRequest bounds a search on a pipeline, its token included.
	MaxPipedRequest = 8 << 10
)

const (
	flagCompact = 8   // asks for the compact encoding, or says that a reply is in it
	flagPacked  = 16  // is accepted from edge servers of 0.2.0, and means nothing
	flagAbsence = 128 // says that a reply is as AppendAbsence writes it
)

var errMalformedPiped = Errorf(Invalid, "malformed search on a pipeline")

// PipedSearch is a search as it travels on a pipeline.
type PipedSearch struct {
	Body, Token []byte
	MinSize     uint64
	Compact     bool
	// Short asks for the short form, without the hashes in Tops.
	Short bool
	Tops  kt.HeldTops
}

// Len returns the length of the encoded search.
func (s *PipedSearch) Len() int {
	length := 1 + 8 + 4 + len(s.Token) + len(s.Body)
	if s.Short {
		length += 4 + len(s.Tops)
	}
	return length
}

// Append appends the encoded search.
func (s *PipedSearch) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(append(out, flagIf(s.Compact, flagCompact)|flagIf(s.Short, flagShort)), s.MinSize)
	out = appendBody(out, s.Token)
	if s.Short {
		out = appendBody(out, s.Tops)
	}
	return append(out, s.Body...)
}

// ParsePipedSearch is the inverse of Append. The search shares memory with in.
func ParsePipedSearch(in []byte) (s PipedSearch, err error) {
	var flags uint8
	rest := cryptobyte.String(in)
	if !rest.ReadUint8(&flags) || flags&^(flagCompact|flagPacked|flagShort) != 0 || !rest.ReadUint64(&s.MinSize) || !readBody(&rest, &s.Token) {
		return s, errMalformedPiped
	}
	s.Compact, s.Short = flags&flagCompact != 0, flags&flagShort != 0
	if s.Short && !readBody(&rest, (*[]byte)(&s.Tops)) {
		return s, errMalformedPiped
	}
	s.Body = rest
	return s, nil
}

// AppendPipedReply appends the answer to a PipedSearch.
func AppendPipedReply(out []byte, reply Reply, compact bool) []byte {
	if len(reply.Unsealed) > 0 {
		return AppendAbsence(append(out, reply.flags()|flagAbsence), reply)
	}
	if compact && !reply.Short {
		return AppendCompact(append(out, reply.flags()|flagCompact), reply.Body)
	}
	return append(append(out, reply.flags()), reply.Body...)
}

// ParsePipedReply is the inverse of AppendPipedReply. The reply may be Short, and share memory with in.
func ParsePipedReply(in []byte) (reply *Reply, err error) {
	reply = new(Reply)
	if len(in) == 0 || !reply.setFlags(in[0]&^(flagCompact|flagAbsence)) {
		return nil, errMalformedPiped
	}
	reply.Body = in[1:]
	switch in[0] & (flagCompact | flagAbsence) {
	case flagCompact:
		reply.Body, err = Expand(reply.Body, MaxReply)
	case flagAbsence:
		err = reply.readAbsence(reply.Body)
	case flagCompact | flagAbsence:
		err = errMalformedPiped
	}
	return reply, err
}
