package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
)

// A segment is a run of frames. Each frame is synced before the next is written, so a power cut
// can tear only the last. A frame is the magic, the body's length, the body's checksum, a checksum
// of those three, and the body.
const (
	frameMagic = "KFE1"
	headerSize = 16
)

// generation names the segments written since the log was last replaced. It is random and seeds
// their checksums, so that no user's value can pass for a frame.
type generation uint32

func (g generation) sum(data []byte) uint32 { return crc32.Update(uint32(g), durable.Castagnoli, data) }

// batch is the body of a frame.
type batch []Entry

func (b *batch) Code(c *wire.Codec) { wire.Slice(c, (*[]Entry)(b), (*Entry).Code) }

// frame encodes entries, reusing the memory of buf.
func (g generation) frame(buf []byte, entries batch) []byte {
	out := wire.Append(append(buf[:0], make([]byte, headerSize)...), &entries)
	copy(out, frameMagic)
	binary.BigEndian.PutUint32(out[4:], uint32(len(out)-headerSize))
	binary.BigEndian.PutUint32(out[8:], g.sum(out[headerSize:]))
	binary.BigEndian.PutUint32(out[12:], g.sum(out[:12]))
	return out
}

func (g generation) startsFrame(in []byte) bool {
	return len(in) >= headerSize && binary.BigEndian.Uint32(in[12:]) == g.sum(in[:12])
}

// readFrame decodes the frame at the start of in.
func (g generation) readFrame(in []byte) (entries batch, rest []byte, ok bool) {
	if !g.startsFrame(in) {
		return nil, in, false
	}
	end := headerSize + int(binary.BigEndian.Uint32(in[4:]))
	if end > len(in) || binary.BigEndian.Uint32(in[8:]) != g.sum(in[headerSize:end]) {
		return nil, in, false
	}
	if wire.Parse(in[headerSize:end], &entries) != nil {
		return nil, in, false
	}
	return entries, in[end:], true
}

// followed reports whether another frame starts after the bad one at the start of in.
// If so, the bad one had been synced, and is damaged rather than torn.
func (g generation) followed(in []byte) bool {
	for {
		next := bytes.Index(in[1:], []byte(frameMagic))
		if next < 0 {
			return false
		}
		in = in[1+next:]
		if g.startsFrame(in) {
			return true
		}
	}
}
