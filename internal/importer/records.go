package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keyferry.example/keyferry/api"
)

// maxLine is room for the longest label and value, with every character escaped.
const maxLine = 1 << 20

// LineError is a fault in one record. Its text holds neither the label nor the value.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

type record struct {
	line         int
	label, value []byte
}

// scan calls visit with each record. It skips a byte order mark and blank lines.
func scan(in io.Reader, visit func(record) error) error {
	lines := bufio.NewScanner(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 64<<10), maxLine)
	r := record{line: 1}
	for ; lines.Scan(); r.line++ {
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		if err := r.parse(text); err != nil {
			return &LineError{r.line, err}
		}
		if err := visit(r); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{r.line, fmt.Errorf("it is longer than %d bytes; each line must hold one record", maxLine)}
	}
	return lines.Err()
}

// field is a string that must appear once, and decode without loss.
type field struct {
	text string
	seen bool
	err  error
}

func (f *field) UnmarshalJSON(raw []byte) error {
	switch {
	case f.seen:
		f.err = errors.New("appears twice")
	case raw[0] != '"':
		f.err = errors.New("must be a string, in double quotes")
	case bytes.IndexByte(raw, '\\') < 0:
		f.text = string(raw[1 : len(raw)-1])
	default:
		if f.err = json.Unmarshal(raw, &f.text); replacements(f.text) > replacements(string(raw))+bytes.Count(bytes.ToLower(raw), []byte(`\ufffd`)) {
			f.err = errors.New("holds half of a surrogate pair")
		}
	}
	f.seen = true
	return nil
}

func replacements(s string) int { return strings.Count(s, string(utf8.RuneError)) }

func (f *field) check(name string) error {
	switch {
	case !f.seen:
		return fmt.Errorf("%q is missing", name)
	case f.err != nil:
		return fmt.Errorf("%q %w", name, f.err)
	}
	return nil
}

func (r *record) parse(text []byte) (err error) {
	var fields struct{ Label, Value field }
	if !utf8.Valid(text) {
		return errors.New("it is not UTF-8; save the file as UTF-8")
	}
	if text[0] != '{' || json.Unmarshal(text, &fields) != nil {
		return notARecord(text)
	}
	if err := cmp.Or(fields.Label.check("label"), fields.Value.check("value")); err != nil {
		return err
	}
	if r.label = []byte(fields.Label.text); len(r.label) > api.MaxLabel {
		return fmt.Errorf("the label has %d bytes, and the limit is %d", len(r.label), api.MaxLabel)
	}
	if r.value, err = base64.StdEncoding.DecodeString(fields.Value.text); err != nil {
		return fmt.Errorf("the value is not standard base64 with padding: %w", err)
	}
	if len(r.value) > api.MaxValue {
		return fmt.Errorf("the value has %d bytes, and the limit is %d", len(r.value), api.MaxValue)
	}
	return nil
}

func notARecord(text []byte) error {
	var advice string
	switch {
	case text[0] == '[':
		advice = "; `jq -c '.[]'` turns an array into one record a line"
	case bytes.IndexByte(text, '\r') >= 0:
		advice = "; lines must end in LF or CRLF, not CR alone"
	case bytes.HasSuffix(text, []byte(",")):
		advice = "; remove the comma at its end"
	}
	return fmt.Errorf(`it is not one JSON object of the form {"label": "text", "value": "base64"}%s`, advice)
}
