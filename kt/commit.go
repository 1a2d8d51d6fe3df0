package kt

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
	"sync"
)

// commitmentKey is Kc, which both suites share.
var commitmentKey = []byte("\xd8\x21\xf8\x79\x0d\x97\x70\x97\x96\xb4\xd7\x90\x33\x57\xc3\xf5")

// Commit returns the commitment to the value of one version of a label.
// The label must be at most 255 bytes long.
func Commit(opening Opening, label []byte, version Version, value []byte) Hash {
	c := committers.Get().(*committer)
	defer committers.Put(c)
	header := appendLabelVersion(append(c.buf[:0], opening[:]...), label, version)
	header = binary.BigEndian.AppendUint32(header, uint32(len(value)))
	c.mac.Reset()
	c.mac.Write(header)
	c.mac.Write(value)
	return Hash(c.mac.Sum(c.buf[:0]))
}

// committer is reused, since keying an HMAC allocates and costs as much as using it.
type committer struct {
	mac hash.Hash
	buf [len(Opening{}) + 1 + math.MaxUint8 + 4 + 4]byte
}

var committers = sync.Pool{New: func() any { return &committer{mac: hmac.New(sha256.New, commitmentKey)} }}

// appendLabelVersion encodes the pair that is the VRF's input and is bound by a commitment.
func appendLabelVersion(out, label []byte, version Version) []byte {
	if len(label) > math.MaxUint8 {
		panic("kt: label longer than 255 bytes")
	}
	out = append(append(out, byte(len(label))), label...)
	return binary.BigEndian.AppendUint32(out, uint32(version))
}
