package gateway

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// For headers well past its limit, net/http ends the whole connection, which a proxy shares among phones. It cannot just
// skip them, since each block of headers changes the table by which later ones are decoded. So a trimmer decodes every
// block first, and passes it on as one frame that refers to no table. RFC 9113 has the frames, and RFC 7541 the fields.

const (
	prefaceLength, frameHeaderLength = 24, 9
	// longestFrame is the longest payload that a caller may send.
	longestFrame = 16 << 10
	// longestBlock bounds the work for one request before its token is seen. A longer block does end the connection.
	longestBlock = 8 << 20

	dataFrame, headersFrame, continuationFrame      = 0, 1, 9
	endStream, endHeaders, paddedFlag, priorityFlag = 1, 4, 8, 32
)

var (
	errHeaderBlock = errors.New("malformed block of headers")
	// filler stands for a string that is too long to hold. Like that, it gets its request refused, and empties the table if it is indexed.
	filler = strings.Repeat("x", maxHeader+1)
	// tooLongBlock stands for a block that does not fit in a frame: POST, https, /, and a header with the filler.
	tooLongBlock = appendField([]byte{0x83, 0x87, 0x84}, "x", filler)
	// malformedBlock stands for one with a forbidden character. For that, net/http resets the stream without noting that
	// it was opened, and then ends the connection when its body comes. A method alone has only the stream reset.
	malformedBlock = []byte{0x83}
)

type frameHeader [frameHeaderLength]byte

func (h *frameHeader) length() int        { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) kind() byte         { return h[3] }
func (h *frameHeader) has(flag byte) bool { return h[4]&flag != 0 }
func (h *frameHeader) stream() uint32     { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

func appendFrame(out []byte, kind, flags byte, stream uint32, payload []byte) []byte {
	out = append(binary.BigEndian.AppendUint32(out, uint32(len(payload))<<8|uint32(kind)), flags)
	return append(binary.BigEndian.AppendUint32(out, stream), payload...)
}

// trimmer reads what a caller sends over HTTP/2. However long its headers are, it holds only a few frames' worth.
type trimmer struct {
	from    *bufio.Reader
	decoder *hpack.Decoder
	latest  uint32 // the highest stream that has been opened
	passing int    // bytes that go on unchanged
	ready   []byte // the rest of a frame that has been rewritten
	failure error  // once a block has failed, the place in the frames is lost
}

func newTrimmer(conn io.Reader) *trimmer {
	const tableSize = 4096 // what net/http announces
	return &trimmer{from: bufio.NewReader(conn), decoder: hpack.NewDecoder(tableSize, nil), passing: prefaceLength}
}

func (t *trimmer) Read(p []byte) (n int, err error) {
	if t.passing == 0 && len(t.ready) == 0 && t.failure == nil {
		next, err := t.from.Peek(frameHeaderLength)
		if err != nil {
			return 0, err
		}
		if header := frameHeader(next); header.kind() == headersFrame {
			t.ready, t.failure = t.rewrite(&header)
		} else {
			t.passing = frameHeaderLength + header.length()
		}
	}
	if t.passing == 0 {
		n = copy(p, t.ready)
		t.ready = t.ready[n:]
		return n, t.failure
	}
	n, err = t.from.Read(p[:min(len(p), t.passing)])
	t.passing -= n
	return n, err
}

// rewrite reads the frames of the block that comes next, and returns the frame that replaces them.
func (t *trimmer) rewrite(first *frameHeader) ([]byte, error) {
	const usualLength = 1 << 10
	block, plain, valid := headerBlock{from: t.from, stream: first.stream()}, make([]byte, 0, usualLength), true
	t.decoder.SetEmitFunc(func(f hpack.HeaderField) {
		if len(plain) <= longestFrame {
			valid = valid && isValid(f)
			plain = appendField(plain, f.Name, f.Value)
		}
	})
	defer t.decoder.SetEmitFunc(nil)
	for field := []byte(nil); block.more(); {
		field = block.appendField(field[:0])
		if _, err := t.decoder.Write(field); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(block.err, t.decoder.Close()); err != nil {
		return nil, err
	}
	if block.stream <= t.latest && first.has(endStream) { // nothing reads trailers, and on a stream that has been reset they would end the connection
		return appendFrame(nil, dataFrame, endStream, block.stream, nil), nil
	}
	t.latest = max(t.latest, block.stream)
	if len(plain) > longestFrame {
		plain = tooLongBlock
	} else if !valid {
		plain = malformedBlock
	}
	return appendFrame(nil, headersFrame, first[4]&endStream|endHeaders, block.stream, plain), nil
}

func isValid(f hpack.HeaderField) bool {
	return httpguts.ValidHeaderFieldName(strings.TrimPrefix(f.Name, ":")) && f.Name == strings.ToLower(f.Name) && httpguts.ValidHeaderFieldValue(f.Value)
}

// appendField appends a literal field that is not indexed.
func appendField(out []byte, name, value string) []byte {
	return appendString(appendString(append(out, 0), name), value)
}

func appendString(out []byte, s string) []byte {
	const prefix = 0x7f
	if out = append(out, byte(min(len(s), prefix))); len(s) >= prefix {
		out = binary.AppendUvarint(out, uint64(len(s)-prefix))
	}
	return append(out, s...)
}

// headerBlock reads the fields in a HEADERS frame and its continuations. After an error it reads nothing more.
type headerBlock struct {
	from          *bufio.Reader
	stream        uint32
	length        int  // of the frames so far
	left, padding int  // in the current frame
	begun, last   bool // a frame has been opened, and it ends the block
	err           error
}

func (b *headerBlock) require(ok bool) {
	if !ok && b.err == nil {
		b.err = errHeaderBlock
	}
}

// raw takes bytes from the connection. They are valid until the next call, and zeros after an error.
func (b *headerBlock) raw(n int) (taken []byte) {
	if b.err == nil {
		taken, b.err = b.from.Peek(n)
	}
	if b.err != nil {
		return make([]byte, n)
	}
	_, b.err = b.from.Discard(n)
	return taken
}

// more reports whether the block has another byte, and opens frames until it knows.
func (b *headerBlock) more() bool {
	for b.left == 0 && b.err == nil {
		b.raw(b.padding)
		if b.padding = 0; b.last {
			return false
		}
		b.openFrame()
	}
	return b.err == nil
}

func (b *headerBlock) openFrame() {
	const priorityLength = 5
	header := frameHeader(b.raw(frameHeaderLength))
	b.require(header.stream() == b.stream && header.length() <= longestFrame && (!b.begun || header.kind() == continuationFrame))
	b.left, b.last = header.length(), header.has(endHeaders)
	if !b.begun && header.has(paddedFlag) {
		b.padding = int(b.raw(1)[0])
		b.left -= 1 + b.padding
	}
	if !b.begun && header.has(priorityFlag) {
		b.left -= len(b.raw(priorityLength))
	}
	b.begun = true
	b.length += frameHeaderLength + header.length()
	b.require(b.left >= 0 && b.length <= longestBlock)
}

// next returns from one to n of the block's bytes, or none after an error.
func (b *headerBlock) next(n uint64) []byte {
	if b.require(b.more()); b.err != nil {
		return nil
	}
	taken := b.raw(int(min(n, uint64(b.left), uint64(b.from.Size()))))
	b.left -= len(taken)
	return taken
}

// ReadByte implements io.ByteReader.
func (b *headerBlock) ReadByte() (byte, error) {
	if taken := b.next(1); b.err == nil {
		return taken[0], nil
	}
	return 0, b.err
}

// appendField copies one field, or change of the table's size, without decoding it.
func (b *headerBlock) appendField(out []byte) []byte {
	first, _ := b.ReadByte() // b keeps the error
	prefix, literal := byte(0x0f), true
	switch {
	case first >= 0x80: // an index
		prefix, literal = 0x7f, false
	case first >= 0x40: // a literal that enters the table
		prefix = 0x3f
	case first >= 0x20: // the table's size
		prefix, literal = 0x1f, false
	}
	out, name := b.appendInteger(out, first, prefix)
	if literal && name == 0 {
		out = b.appendString(out)
	}
	if literal {
		out = b.appendString(out)
	}
	return out
}

// appendInteger copies the integer that starts in the low bits of a byte, and returns it too.
func (b *headerBlock) appendInteger(out []byte, first, prefix byte) ([]byte, uint64) {
	if out = append(out, first); first&prefix < prefix {
		return out, uint64(first & prefix)
	}
	rest, err := binary.ReadUvarint(b)
	b.require(err == nil && rest < 1<<32)
	return binary.AppendUvarint(out, rest), uint64(prefix) + rest
}

// appendString copies a string, or skips it and appends the filler. Huffman's code takes under four bytes
// for each, so a string that is skipped is longer than the table.
func (b *headerBlock) appendString(out []byte) []byte {
	first, _ := b.ReadByte() // b keeps the error
	copied, length := b.appendInteger(out, first, 0x7f)
	for left := length; left > 0 && b.err == nil; {
		taken := b.next(left)
		if left -= uint64(len(taken)); length <= longestFrame {
			copied = append(copied, taken...)
		}
	}
	if length > longestFrame {
		return appendString(out, filler)
	}
	return copied
}
