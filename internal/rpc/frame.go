package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"keyferry.example/keyferry/internal/recent"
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
	kindPacked                // likewise: an answer, packed by a recent.Table
)

var errFrame = errors.New("malformed frame")

type frame struct {
	kind    kind
	call    uint32
	payload []byte
	runs    []recent.Run // of an answer that may be packed
	sent    int          // the length of a payload as it arrived
}

func (f frame) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(len(f.payload)))
	out = binary.BigEndian.AppendUint32(out, f.call)
	return append(append(out, byte(f.kind)), f.payload...)
}

func (f frame) appendPacked(out []byte, table *recent.Table) []byte {
	start := len(out)
	out = table.Pack(frame{kind: kindPacked, call: f.call}.append(out), f.payload, f.runs)
	binary.BigEndian.PutUint32(out[start:], uint32(len(out)-start-headerSize))
	return out
}

// readFrame returns the next frame, whose payload the caller owns.
func readFrame(in *bufio.Reader, limit uint32) (frame, error) {
	header, err := in.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(header)
	f := frame{kind: kind(header[8]), call: binary.BigEndian.Uint32(header[4:]), sent: int(length)}
	if length > limit || f.kind > kindPacked {
		return frame{}, errFrame
	}
	_, _ = in.Discard(headerSize) // cannot fail after Peek
	f.payload = make([]byte, length)
	_, err = io.ReadFull(in, f.payload)
	return f, err
}
