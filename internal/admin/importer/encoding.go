package importer

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

var lineBreaks = strings.NewReplacer("\r", "", "\n", "")

// decodeBase64 takes either alphabet, with or without padding, and wrapped in lines or not.
// No text means different bytes in two of those.
func decodeBase64(text string) ([]byte, error) {
	text = lineBreaks.Replace(strings.TrimSpace(text))
	if strings.HasPrefix(text, "-----BEGIN") {
		return nil, errors.New("is PEM: give only the base64 between its BEGIN and END lines")
	}
	encoding := base64.StdEncoding
	switch urlSafe := strings.ContainsAny(text, "-_"); {
	case len(text)%4 != 0 && urlSafe:
		encoding = unpaddedURL
	case len(text)%4 != 0:
		encoding = unpadded
	case urlSafe:
		encoding = base64.URLEncoding
	}
	decoded, err := encoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("is not base64: %w", err)
	}
	return decoded, nil
}

// Without padding, only the zero bits that an encoder ends with tell base64 from a word, or from base64 cut short.
var unpadded, unpaddedURL = base64.RawStdEncoding.Strict(), base64.RawURLEncoding.Strict()

func decodeHex(text string) ([]byte, error) {
	decoded, err := hex.DecodeString(hexDigits(text))
	if err != nil {
		return nil, errors.New("is not hex, with two digits for each byte")
	}
	return decoded, nil
}

var hexSeparators = strings.NewReplacer(":", "", "-", "", " ", "", "\r", "", "\n", "")

// hexDigits drops what people put around and between the digits.
func hexDigits(text string) string {
	text = strings.TrimSpace(text)
	for _, prefix := range []string{"0x", "0X", `\x`} {
		text = strings.TrimPrefix(text, prefix)
	}
	return hexSeparators.Replace(text)
}

// Hex and base32 also parse as base64, to other bytes, and an import cannot be undone. So a "value"
// is refused if base64 would hardly ever look like it: under once in 10^13 values, for random bytes.
// Zero bytes are not random, and come out as a run of A.
const (
	sureHex    = 32
	sureBase32 = 48
	// Shorter values are refused only if the file has no others, and they add up to sureHexInAll digits.
	likelyHex    = 8
	sureHexInAll = 16
)

var errHex = errors.New(`looks like hex, which as base64 would give other bytes: name the field "value_hex", or "value_base64" if it is base64`)

// countHex returns the number of digits in a text that could be hex, and otherwise zero.
func countHex(text string) int {
	if !only(text, "0123456789abcdefABCDEFxX\\:- \r\n") { // nearly all base64 ends here
		return 0
	}
	digits := hexDigits(text)
	if !only(digits, "0123456789abcdefABCDEF") || only(digits, "A") {
		return 0
	}
	return len(digits)
}

func only(text, alphabet string) bool { return strings.TrimLeft(text, alphabet) == "" }

// refuseLookalike fails for a text that is surely not base64, though it may parse as that.
func refuseLookalike(text string) error {
	switch {
	case strings.Contains(text, "AAAAAAAA"):
	case countHex(text) >= sureHex:
		return errHex
	case len(text) >= sureBase32 && (only(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567=") || only(text, "abcdefghijklmnopqrstuvwxyz234567=")) &&
		strings.ContainsAny(text, "234567"):
		return errors.New(`looks like base32: convert it, or name the field "value_base64" if it is base64`)
	}
	return nil
}

// hexTally judges a file's values together.
type hexTally struct {
	firstLine, digits int
	disproved         bool // some value is not hex
}

func (t *hexTally) add(r record) {
	if t.disproved || r.undeclared == "" {
		return
	}
	digits := countHex(r.undeclared)
	t.disproved = digits == 0
	if digits >= likelyHex {
		t.firstLine, t.digits = cmp.Or(t.firstLine, r.line), t.digits+digits
	}
}

func (t *hexTally) err() error {
	if t.disproved || t.digits < sureHexInAll {
		return nil
	}
	return &LineError{t.firstLine, fmt.Errorf("the value, like every other in the file, %w", errHex)}
}
