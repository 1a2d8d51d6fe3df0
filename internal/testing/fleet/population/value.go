package population

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"
)

// Serial tells an account's values apart, and rises with their versions. A past version's serial
// is its version number. A value written since has the time of its writing: see SerialAt.
type Serial uint64

// SerialAt returns the serial of a value written at t. It is above that of any past version.
func SerialAt(t time.Time) Serial { return Serial(t.UnixMicro()) }

// Past reports whether the serial is that of a past version.
func (s Serial) Past() bool { return s < MaxVersions }

// Value returns the user's bytes, without an envelope, that an account has under a serial.
// They start with the serial, so a value can be checked with nothing but the seed.
func (p Population) Value(a Account, s Serial) []byte {
	state := p.draw(a, aboutValue, uint64(s))
	size := valueSize(state)
	value := binary.BigEndian.AppendUint64(make([]byte, 0, size+8), uint64(s))
	for len(value) < size {
		state = mix(state)
		value = binary.LittleEndian.AppendUint64(value, state)
	}
	return value[:size]
}

// MeanValueSize is the mean length of a Value.
const MeanValueSize = 141.5

// valueSize is 100 to 150 bytes. One value in fifty holds many devices' keys, up to 3,000 bytes.
func valueSize(draw uint64) int {
	if draw%50 != 0 {
		return 100 + int(draw>>8%51)
	}
	return int(150 * math.Pow(20, unit(draw)))
}

// SerialOf returns a value's serial, and reports whether the value is really the account's.
func (p Population) SerialOf(a Account, value []byte) (Serial, bool) {
	if len(value) < 8 {
		return 0, false
	}
	s := Serial(binary.BigEndian.Uint64(value))
	return s, bytes.Equal(value, p.Value(a, s))
}
