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
	kindHello     kind = iota // the client's first frame: the method of every call that follows, or nothing on a shared connection
	kindRequest               // from the client; on a shared connection it starts with its method, after a byte for that name's length
	kindAnswer                // from the server
	kindRefusal               // likewise: an api.Error as JSON
	kindHeartbeat             // likewise: empty, but see adviceFrame
	kindPart                  // from either end of a shared connection: the next bytes of a call's frame, from its header on
)

var errFrame = errors.New("malformed frame")

type frame struct {
	kind    kind
	call    uint32
	method  string // on a shared connection, that of the call; only a request sends it
	lead    []byte // if any, is sent as the start of the payload
	payload []byte
}

func (f frame) namesMethod() bool { return f.kind == kindRequest && f.method != "" }

func (f frame) length() int {
	if f.namesMethod() {
		return 1 + len(f.method) + len(f.lead) + len(f.payload)
	}
	return len(f.lead) + len(f.payload)
}

func (f frame) append(out []byte) []byte { return append(f.appendHeader(out), f.payload...) }

func (f frame) appendHeader(out []byte) []byte {
	if out = appendHeader(out, f.length(), f.call, f.kind); f.namesMethod() {
		out = append(append(out, byte(len(f.method))), f.method...)
	}
	return append(out, f.lead...)
}

func appendHeader(out []byte, length int, call uint32, k kind) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(length))
	return append(binary.BigEndian.AppendUint32(out, call), byte(k))
}

// cutMethod splits the payload of a request on a shared connection.
func cutMethod(payload []byte) (method, request []byte, err error) {
	if len(payload) == 0 || len(payload) <= int(payload[0]) {
		return nil, nil, errFrame
	}
	end := 1 + int(payload[0])
	return payload[1:end], payload[end:], nil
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
	return watchFrame(in, limit, unwatched)
}

func unwatched(uint32) {}

// watchFrame is readFrame, which also names the call each time that part of a long payload has arrived.
func watchFrame(in *bufio.Reader, limit uint32, progress func(call uint32)) (frame, error) {
	f, err := readHeader(in, limit)
	if err != nil {
		return f, err
	}
	for rest := f.payload; ; progress(f.call) {
		n, err := io.ReadAtLeast(in, rest, min(len(rest), api.ProgressStep))
		if rest = rest[n:]; err != nil || len(rest) == 0 {
			return f, err
		}
	}
}

// readHeader returns a frame whose payload is yet to be filled.
func readHeader(in *bufio.Reader, limit uint32) (frame, error) {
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
	return f, nil
}
