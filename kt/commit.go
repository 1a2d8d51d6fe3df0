package kt

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// commitmentKey is Kc, which both suites share.
var commitmentKey = []byte("\xd8\x21\xf8\x79\x0d\x97\x70\x97\x96\xb4\xd7\x90\x33\x57\xc3\xf5")

// Commit returns the commitment to the value of one version of a label.
// The label must be at most 255 bytes long.
func Commit(opening Opening, label []byte, version Version, value []byte) Hash {
	header := appendLabelVersion(append(make([]byte, 0, 96), opening[:]...), label, version)
	header = binary.BigEndian.AppendUint32(header, uint32(len(value)))
	mac := hmac.New(sha256.New, commitmentKey)
	mac.Write(header)
	mac.Write(value)
	return Hash(mac.Sum(header[:0]))
}

// appendLabelVersion encodes the pair that is the VRF's input and is bound by a commitment.
func appendLabelVersion(out, label []byte, version Version) []byte {
	if len(label) > math.MaxUint8 {
		panic("kt: label longer than 255 bytes")
	}
	out = append(append(out, byte(len(label))), label...)
	return binary.BigEndian.AppendUint32(out, uint32(version))
}
