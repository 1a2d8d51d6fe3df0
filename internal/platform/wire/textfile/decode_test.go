package textfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf16"
	"unicode/utf8"
)

func TestUTF16IsDecodedWithoutLossOrIsInvalid(t *testing.T) {
	random, some := rand.New(rand.NewPCG(1, 2)), []uint16{'a', '\n', 0xeb, 0xfffd, 0xfeff, 0xd83d, 0xde00}
	for i := range 2000 {
		units, order := make([]uint16, random.IntN(6)), []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian}[i%2]
		file := order.AppendUint16(nil, 0xfeff)
		for j := range units {
			units[j] = some[random.IntN(len(some))]
			file = order.AppendUint16(file, units[j])
		}
		want := utf16.Decode(units)
		sound := slices.Equal(utf16.Encode(want), units)
		got, err := io.ReadAll(Decode(iotest.OneByteReader(bytes.NewReader(file))))
		if err != nil || utf8.Valid(got) != sound || HasHalfAPair(got) == sound || sound && string(got) != string(want) {
			t.Fatalf("%x gave %q and %v", file, got, err)
		}
	}
}
