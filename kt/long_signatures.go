package kt

import "encoding/binary"

// LongSignatures appends the offset of each signature of MaxSignatureSize bytes that a response begins with: a closing
// auditor's word, the head's and the auditor's. A response may be in the short form. It is not checked in any other way.
func LongSignatures(offsets []int, response []byte, short bool) []int {
	in := reader{rest: response}
	if short {
		if !skipClosingForm(&in) {
			in.take(uint64(int(readNumber[uint8](&in)) * len(TopName{})))
		}
		readNumber[uint32](&in)
	}
	// next steps over some bytes and a long signature, if one follows them.
	next := func(before int) bool {
		end := before + 2 + MaxSignatureSize
		if in.failed || len(in.rest) < end || binary.BigEndian.Uint16(in.rest[before:]) != MaxSignatureSize {
			return false
		}
		in.rest = in.rest[end:]
		offsets = append(offsets, len(response)-len(in.rest)-MaxSignatureSize)
		return true
	}
	const timestampLength, sizeLength = 8, 8
	next(0) // a long signature's length begins with a byte that is no type of head
	if readNumber[uint8](&in) == headUpdated && next(sizeLength) {
		next(timestampLength + sizeLength)
	}
	return offsets
}
