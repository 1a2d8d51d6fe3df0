package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"keyferry.example/keyferry/api"
)

// MaxFrame bounds a request or an answer.
const MaxFrame = 256 << 20

const headerSize = 9 // length, call number, kind

type kind uint8

const (
	kindHello     kind = iota // the client's first frame: the method of every call that follows
	kindRequest               // from the client
	kindAnswer                // from the server
	kindRefusal               // likewise: an api.Error as JSON
	kindHeartbeat             // likewise: empty
)

var errFrame = errors.New("malformed frame")

type frame struct {
	kind    kind
	call    uint32
	lead    []byte // if any, is sent as the start of the payload
	payload []byte
}

func (f frame) length() int { return len(f.lead) + len(f.payload) }

func (f frame) append(out []byte) []byte { return append(f.appendHeader(out), f.payload...) }

func (f frame) appendHeader(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(f.length()))
	out = binary.BigEndian.AppendUint32(out, f.call)
	return append(append(out, byte(f.kind)), f.lead...)
}

// hasFrame reports whether a whole frame is buffered.
func hasFrame(in *bufio.Reader) bool {
	if in.Buffered() < headerSize {
		return false
	}
	header, _ := in.Peek(headerSize) // cannot fail, since it reads nothing
	return int64(in.Buffered()-headerSize) >= int64(binary.BigEndian.Uint32(header))
}

// readFrame returns the next frame, whose payload the caller owns.
func readFrame(in *bufio.Reader, limit uint32) (frame, error) {
	return watchFrame(in, limit, func(uint32) {})
}

// watchFrame is readFrame, which also names the call each time that part of a long payload has arrived.
func watchFrame(in *bufio.Reader, limit uint32, progress func(call uint32)) (frame, error) {
	header, err := in.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(header)
	f := frame{kind: kind(header[8]), call: binary.BigEndian.Uint32(header[4:])}
	if length > limit || f.kind > kindHeartbeat {
		return frame{}, errFrame
	}
	_, _ = in.Discard(headerSize) // cannot fail after Peek
	f.payload = make([]byte, length)
	for rest := f.payload; ; progress(f.call) {
		n, err := io.ReadAtLeast(in, rest, min(len(rest), api.ProgressStep))
		if rest = rest[n:]; err != nil || len(rest) == 0 {
			return f, err
		}
	}
}
