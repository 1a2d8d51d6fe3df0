package textfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// Decode skips a byte order mark, and turns UTF-16 into UTF-8 if the mark says so. What is not valid UTF-16 becomes
// invalid UTF-8. The usual decoders give U+FFFD for that, and so would make different names into one.
func Decode(in io.Reader) io.Reader { return transform.NewReader(in, new(decoder)) }

// HasHalfAPair reports whether Decode met half of a surrogate pair in some of its text.
func HasHalfAPair(text []byte) bool { return bytes.Contains(text, []byte(halfAPair)) }

// halfAPair is what U+D800 would be in UTF-8, which forbids it.
const halfAPair = "\xed\xa0\x80"

type decoder struct {
	begun bool
	order binary.ByteOrder // nil unless the text is UTF-16
}

func (d *decoder) Reset() { *d = decoder{} }

func (d *decoder) Transform(to, from []byte, atEOF bool) (written, read int, err error) {
	if !d.begun {
		switch {
		case len(from) < 3 && !atEOF:
			return 0, 0, transform.ErrShortSrc
		case bytes.HasPrefix(from, []byte("\uFEFF")):
			read = 3
		case bytes.HasPrefix(from, []byte("\xff\xfe")):
			read, d.order = 2, binary.LittleEndian
		case bytes.HasPrefix(from, []byte("\xfe\xff")):
			read, d.order = 2, binary.BigEndian
		}
		d.begun = true
	}
	if d.order == nil {
		written, copied, err := transform.Nop.Transform(to, from[read:], atEOF)
		return written, read + copied, err
	}
	for read < len(from) {
		if len(to)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		}
		r, length := d.next(from[read:])
		switch {
		case r >= 0:
			written += utf8.EncodeRune(to[written:], r)
		case len(from)-read < 4 && !atEOF:
			return written, read, transform.ErrShortSrc
		default:
			written += copy(to[written:], halfAPair)
		}
		read += length
	}
	return written, read, nil
}

// next returns the character that starts some UTF-16, or -1 if none does, and its length.
func (d *decoder) next(text []byte) (_ rune, length int) {
	if len(text) < 2 {
		return -1, 1
	}
	first := rune(d.order.Uint16(text))
	if !utf16.IsSurrogate(first) {
		return first, 2
	}
	if len(text) >= 4 {
		if r := utf16.DecodeRune(first, rune(d.order.Uint16(text[2:]))); r != utf8.RuneError {
			return r, 4
		}
	}
	return -1, 2
}
