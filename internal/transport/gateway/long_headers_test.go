package gateway

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/knownbug"
)

// The frame types and flags of RFC 9113.
const (
	headersFrame, settingsFrame, continuationFrame = 1, 4, 9
	endStream, endHeaders                          = 1, 4
)

// askAfterHeaders sends two requests on one connection, as a proxy does that ignores the server's limit on headers.
// The first has a header of the given length, and the second must be answered.
func askAfterHeaders(t *testing.T, length int) {
	r := newRigOver(t, true, 2, 1<<30, mirror)
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: r.credentials.Roots(), NextProtos: []string{http2Protocol}}}
	conn := must(dialer.DialContext(t.Context(), "tcp", r.address))
	defer conn.Close()
	sent := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settingsFrame, 0, 0, nil)
	conn.Write(appendPaddedRequest(appendPaddedRequest(sent, 1, length), 3, 1))
	for header := make([]byte, 9); header[3] != headersFrame || header[8] != 3; {
		if _, err := io.ReadFull(conn, header); err != nil {
			t.Fatalf("another phone's request lost its connection: %v", err)
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header)>>8))
	}
}

func appendFrame(out []byte, kind, flags, stream byte, payload []byte) []byte {
	return append(append(out, 0, byte(len(payload)>>8), byte(len(payload)), kind, flags, 0, 0, 0, stream), payload...)
}

func appendPaddedRequest(out []byte, stream byte, padding int) []byte {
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
	askAfterHeaders(t, 60<<10)
}

func TestHeadersPastTheAnnouncedLimitCostNoOtherRequest(t *testing.T) {
	knownbug.Expect(t, "another phone's request lost its connection")
	askAfterHeaders(t, 2*decodedHeaders)
}
