package gateway

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2/hpack"
)

const settingsFrame = 4

// askAfter sends two requests on one connection, as a proxy does that passes on any headers.
// The first has the given frames, and the second must be answered.
func askAfter(t *testing.T, frames []byte) {
	r := newRigOver(t, true, 2, 1<<30, mirror)
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: r.credentials.Roots(), NextProtos: []string{http2Protocol}}}
	conn := must(dialer.DialContext(t.Context(), "tcp", r.address))
	defer conn.Close()
	sent := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settingsFrame, 0, 0, nil)
	conn.Write(appendPaddedRequest(append(sent, frames...), 3, 1))
	for header := make([]byte, 9); header[3] != headersFrame || header[8] != 3; {
		if _, err := io.ReadFull(conn, header); err != nil {
			t.Fatalf("another phone's request lost its connection: %v", err)
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header)>>8))
	}
}

func appendPaddedRequest(out []byte, stream uint32, padding int) []byte {
	block := []byte{0x82, 0x87, 0x84, 0, 1, 'x', byte(min(padding, 127))} // in HPACK: GET, https, /, and a header named x
	if padding >= 127 {
		block = binary.AppendUvarint(block, uint64(padding-127))
	}
	block = append(block, strings.Repeat("x", padding)...)
	const longest = 16 << 10
	var kind, flags byte = headersFrame, endStream
	for ; len(block) > longest; kind, flags = continuationFrame, 0 {
		out, block = appendFrame(out, kind, flags, stream, block[:longest]), block[longest:]
	}
	return appendFrame(out, kind, flags|endHeaders, stream, block)
}

func TestHeadersWithinTheAnnouncedLimitCostNoOtherRequest(t *testing.T) {
	askAfter(t, appendPaddedRequest(nil, 1, 60<<10))
}

func TestHeadersPastTheAnnouncedLimitCostNoOtherRequest(t *testing.T) {
	askAfter(t, appendPaddedRequest(nil, 1, 2*decodedHeaders))
}

func TestTrailersOnlyEndTheirStream(t *testing.T) {
	opened := appendFrame(make([]byte, prefaceLength), headersFrame, endHeaders, 1, appendField(nil, "x", ""))
	sent := appendFrame(slices.Clip(opened), headersFrame, endHeaders|endStream, 1, appendField(nil, "x", ""))
	if got := must(io.ReadAll(newTrimmer(bytes.NewReader(sent)))); !bytes.Equal(got, appendFrame(opened, dataFrame, endStream, 1, nil)) {
		t.Errorf("net/http got %x", got)
	}
}

func TestACapitalInAHeadersNameCostsNoOtherRequest(t *testing.T) {
	headers := appendFrame(nil, headersFrame, endHeaders, 1, appendField([]byte{0x83, 0x87, 0x84}, "Capital", ""))
	askAfter(t, appendFrame(headers, dataFrame, endStream, 1, []byte("body")))
}

func TestAControlCharacterInAHeaderCostsNoOtherRequest(t *testing.T) {
	headers := appendFrame(nil, headersFrame, endHeaders, 1, appendField([]byte{0x83, 0x87, 0x84}, "x", "\x01"))
	askAfter(t, appendFrame(headers, dataFrame, endStream, 1, []byte("body")))
}

// appendInPieces cuts a block into frames at random, with padding and a priority in some.
func appendInPieces(out []byte, r *rand.Rand, stream uint32, block []byte) []byte {
	var before, after []byte
	kind, flags := byte(headersFrame), byte(r.Uint32())&(paddedFlag|priorityFlag)
	if flags&paddedFlag != 0 {
		after = make([]byte, r.IntN(256))
		before = []byte{byte(len(after))}
	}
	if flags&priorityFlag != 0 {
		before = append(before, 0, 0, 0, 0, 16)
	}
	for ; flags&endHeaders == 0; kind, before, after = continuationFrame, nil, nil {
		n := min(len(block), r.IntN(1<<r.IntN(14)))
		if n == len(block) && r.IntN(4) > 0 {
			flags |= endHeaders
		}
		out, block = appendFrame(out, kind, flags, stream, slices.Concat(before, block[:n], after)), block[n:]
		flags &= endHeaders
	}
	return out
}

func lengthOf(fields []hpack.HeaderField) (length int) {
	for _, f := range fields {
		length += len(f.Name) + len(f.Value)
	}
	return length
}

func TestRequestsKeepTheirHeadersBetweenOnesThatAreTooLong(t *testing.T) {
	r, block, sent := rand.New(rand.NewPCG(1, 1)), new(bytes.Buffer), make([]byte, prefaceLength)
	encoder, requests := hpack.NewEncoder(block), make([][]hpack.HeaderField, 1000)
	for i := range requests {
		if block.Reset(); i%100 == 99 {
			encoder.SetMaxDynamicTableSize(r.Uint32N(4097))
		}
		longest := []int{4, 8, 18}[r.IntN(3)]
		for range r.IntN(1 << r.IntN(8)) {
			field := hpack.HeaderField{Name: fmt.Sprint("name-", r.IntN(8)), Value: strings.Repeat([]string{"a", "~"}[r.IntN(2)], 1<<r.IntN(longest))}
			requests[i] = append(requests[i], field)
			encoder.WriteField(field)
		}
		sent = appendFrame(appendInPieces(sent, r, uint32(i), block.Bytes()), dataFrame, endStream, uint32(i), []byte("body"))
	}
	rest, decoder := must(io.ReadAll(newTrimmer(iotest.HalfReader(bytes.NewReader(sent)))))[prefaceLength:], hpack.NewDecoder(0, nil)
	for i, want := range requests {
		header, body := frameHeader(rest), appendFrame(nil, dataFrame, endStream, uint32(i), []byte("body"))
		got := must(decoder.DecodeFull(rest[frameHeaderLength:][:header.length()]))
		if header.stream() != uint32(i) || header.length() > longestFrame || !slices.Equal(got, want) && min(lengthOf(got), lengthOf(want)) <= maxHeader {
			t.Fatalf("request %d had %d bytes of headers, and got %d others", i, lengthOf(want), lengthOf(got))
		}
		var whole bool
		if rest, whole = bytes.CutPrefix(rest[frameHeaderLength+header.length():], body); !whole {
			t.Fatalf("request %d lost its body", i)
		}
	}
}

func FuzzTrimmer(f *testing.F) {
	f.Add(appendPaddedRequest(nil, 1, 200))
	f.Add(appendInPieces(nil, rand.New(rand.NewPCG(1, 1)), 1, appendField([]byte{0x3f, 1, 0x41, 1, 'a', 0xbe}, "name", "value")))
	f.Fuzz(func(_ *testing.T, frames []byte) {
		io.Copy(io.Discard, newTrimmer(bytes.NewReader(append(make([]byte, prefaceLength), frames...))))
	})
}

func TestAnEndlessBlockOfHeadersEndsItsConnection(t *testing.T) {
	sent := appendPaddedRequest(make([]byte, prefaceLength), 1, 9<<20)
	if _, err := io.ReadAll(newTrimmer(bytes.NewReader(sent))); err == nil {
		t.Error("all of it was read")
	}
}
