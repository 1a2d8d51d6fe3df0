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

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keyferry.example/keyferry/kt/receipt"
)

const maxRosterLine = 64 << 10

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
// It skips blank lines, and everything from a # on.
func ReadRoster(text io.Reader) Roster {
	return func(yield func(receipt.DeviceKey, error) bool) {
		lines := bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(transform.Nop)))
		lines.Buffer(make([]byte, maxRosterLine), maxRosterLine)
		number := 1
		for ; lines.Scan(); number++ {
			field, _, _ := bytes.Cut(lines.Bytes(), []byte("#"))
			if field = bytes.TrimSpace(field); len(field) == 0 {
				continue
			}
			if key, err := parseKey(field); !yield(key, atLine(number, err)) || err != nil {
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

func atLine(number int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", number, err)
}

func parseKey(field []byte) (receipt.DeviceKey, error) {
	decode := base64.RawStdEncoding.AppendDecode
	if len(field) == hex.EncodedLen(receipt.KeyRow) {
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
