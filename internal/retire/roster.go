package retire

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"unicode/utf8"

	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/kt/receipt"
)

const (
	maxRosterLine = 64 << 10
	// lineBreaks is all that Unicode counts as one. A comment must end at any, or it would hide keys.
	lineBreaks = "\n\r\v\f\u0085\u2028\u2029"
	// byteOrderMark starts a line where two files were joined.
	byteOrderMark = "\ufeff"
)

// Roster yields a cohort's device keys in any order, or an error that ends it.
type Roster = iter.Seq2[receipt.DeviceKey, error]

// Keys returns the roster with the given keys.
func Keys(keys []receipt.DeviceKey) Roster {
	return func(yield func(receipt.DeviceKey, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
	}
}

// ReadRoster reads text with one Ed25519 public key on each line, in base64 or hex.
// It skips blank lines, and everything from a # on. A cohort can never change, so a line that may
// hide a key is an error.
func ReadRoster(text io.Reader) Roster {
	return func(yield func(receipt.DeviceKey, error) bool) {
		lines := bufio.NewScanner(textfile.Decode(text))
		lines.Buffer(make([]byte, maxRosterLine), maxRosterLine)
		lines.Split(scanLine)
		number := 1
		for ; lines.Scan(); number++ {
			key, found, err := parseLine(lines.Bytes())
			if err != nil {
				yield(key, atLine(number, textfile.Explain(lines.Bytes(), "text with one key on each line", err)))
				return
			}
			if found && !yield(key, nil) {
				return
			}
		}
		if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(receipt.DeviceKey{}, atLine(number, errors.New("too long: put each key on a line of its own")))
		} else if err != nil {
			yield(receipt.DeviceKey{}, err)
		}
	}
}

func atLine(number int, err error) error { return fmt.Errorf("line %d: %w", number, err) }

// scanLine is bufio.ScanLines for every kind of line break.
func scanLine(text []byte, atEOF bool) (advance int, line []byte, err error) {
	end := bytes.IndexAny(text, lineBreaks)
	switch {
	case end < 0 && atEOF && len(text) > 0:
		return len(text), text, nil
	case end < 0, end == len(text)-1 && !atEOF: // it may be the first half of CR LF
		return 0, nil, nil
	case bytes.HasPrefix(text[end:], []byte("\r\n")):
		return end + 2, text[:end], nil
	}
	_, size := utf8.DecodeRune(text[end:])
	return end + size, text[:end], nil
}

func parseLine(line []byte) (key receipt.DeviceKey, found bool, err error) {
	if bytes.ContainsFunc(line, func(r rune) bool { return r < ' ' && r != '\t' }) {
		return key, false, errors.New("it has a control character: save the roster as plain text in UTF-8")
	}
	field, comment, _ := bytes.Cut(line, []byte("#"))
	field = bytes.TrimSpace(bytes.TrimPrefix(field, []byte(byteOrderMark)))
	if len(field) == 0 {
		return key, false, nil
	}
	key, err = parseKey(field)
	if err == nil && hidesKey(comment, len(field)) {
		err = errors.New("its comment holds another key, as if a line break were lost: put that on a line of its own, after a # if it is not to be enrolled")
	}
	return key, true, err
}

// hidesKey reports whether a word of a comment ends in a key that is written in so many bytes.
func hidesKey(comment []byte, length int) bool {
	for word := range bytes.FieldsSeq(comment) {
		if len(word) >= length {
			if _, err := parseKey(word[len(word)-length:]); err == nil {
				return true
			}
		}
	}
	return false
}

func parseKey(field []byte) (receipt.DeviceKey, error) {
	decode := base64.RawStdEncoding.AppendDecode
	if len(bytes.TrimLeft(field, "0123456789abcdefABCDEF")) == 0 { // a hex key that was cut short can pass for base64
		decode = hex.AppendDecode
	} else if bytes.ContainsAny(field, "-_") {
		decode = base64.RawURLEncoding.AppendDecode
	}
	decoded, err := decode(nil, bytes.TrimSuffix(field, []byte("=")))
	if err != nil || len(decoded) != receipt.KeyRow {
		return receipt.DeviceKey{}, errors.New("expected one 32-byte Ed25519 public key, in base64 or hex")
	}
	if key := receipt.DeviceKey(decoded); key.Usable() {
		return key, nil
	}
	return receipt.DeviceKey{}, errors.New("these 32 bytes are not an Ed25519 public key that only its device could sign for")
}
