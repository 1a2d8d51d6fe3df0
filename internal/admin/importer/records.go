package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/kt/chain"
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
	undeclared   string // the value's text, unless its field names the encoding
	revision     *uint64
	replaces     optional
	dumpedAt     field
}

// scan calls visit with each record.
func scan(in io.Reader, visit func(record) error) error {
	return scanLines(in, func(line int, text []byte) error {
		r := record{line: line}
		if err := r.parse(text, recordForm); err != nil {
			return &LineError{line, err}
		}
		return visit(r)
	})
}

// scanLines calls visit with each line and its number. It skips a byte order mark and blank lines.
func scanLines(in io.Reader, visit func(line int, text []byte) error) error {
	lines := bufio.NewReaderSize(textfile.Decode(in), maxLine+1)
	for line := 1; ; line++ {
		text, err := lines.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) { // its start is enough for parseObject to refuse it
			for text = bytes.Clone(text); errors.Is(err, bufio.ErrBufferFull); {
				_, err = lines.ReadSlice('\n')
			}
		} else {
			text = bytes.TrimSpace(text)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if len(text) > 0 {
			if err := visit(line, text); err != nil {
				return err
			}
		}
		if err != nil {
			return nil
		}
	}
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
		f.err = json.Unmarshal(raw, &f.text)
		if replacements(f.text) > replacements(string(raw))+bytes.Count(bytes.ToLower(raw), []byte(`\ufffd`)) {
			f.err = errors.New("holds half of a surrogate pair")
		}
	}
	f.seen = true
	return nil
}

func replacements(s string) int { return strings.Count(s, string(utf8.RuneError)) }

// spelling is one of the fields that can give a label or a value.
type spelling struct {
	name string
	*field
	decode func(string) ([]byte, error)
}

// decodeOne decodes the one spelling that a record has. The first is the usual one.
func decodeOne(limit int, spellings ...spelling) ([]byte, error) {
	what := spellings[0].name
	given := slices.DeleteFunc(spellings, func(s spelling) bool { return !s.seen })
	switch {
	case len(given) == 0:
		return nil, fmt.Errorf("%q is missing", what)
	case len(given) > 1:
		return nil, fmt.Errorf("it has both %q and %q; keep only one", given[0].name, given[1].name)
	case given[0].err != nil:
		return nil, fmt.Errorf("%q %w", given[0].name, given[0].err)
	}
	decoded, err := given[0].decode(given[0].text)
	if err != nil {
		return nil, fmt.Errorf("the %s %w", what, err)
	}
	if len(decoded) > limit {
		return nil, fmt.Errorf("the %s has %d bytes, and the limit is %d", what, len(decoded), limit)
	}
	return decoded, nil
}

func decodeText(text string) ([]byte, error) { return []byte(text), nil }

func decodeUndeclared(text string) ([]byte, error) {
	if err := refuseLookalike(text); err != nil {
		return nil, err
	}
	return decodeBase64(text)
}

// labelFields are the ways in which a record can give its label.
type labelFields struct {
	Label       field `json:"label"`
	LabelBase64 field `json:"label_base64"`
	LabelHex    field `json:"label_hex"`
}

func (f *labelFields) decode() ([]byte, error) {
	label, err := decodeOne(api.MaxLabel, spelling{"label", &f.Label, decodeText},
		spelling{"label_base64", &f.LabelBase64, decodeBase64}, spelling{"label_hex", &f.LabelHex, decodeHex})
	if err != nil {
		return nil, err
	}
	return label, CheckLabel(label)
}

// parseObject fills in fields from a line, which should have the given form.
func parseObject(text []byte, fields any, form string) error {
	if len(text) > maxLine {
		return fmt.Errorf("it is longer than %d bytes; each line must hold one record", maxLine)
	}
	if !utf8.Valid(text) || text[0] != '{' || json.Unmarshal(text, fields) != nil {
		return textfile.Explain(text, "JSON Lines of "+form, notARecord(text, form))
	}
	return nil
}

func (r *record) parse(text []byte, form string) (err error) {
	var f struct {
		labelFields
		Value       field    `json:"value"`
		ValueBase64 field    `json:"value_base64"`
		ValueHex    field    `json:"value_hex"`
		Revision    optional `json:"revision"`
		Replaces    optional `json:"replaces"`
		DumpedAt    field    `json:"dumped_at"`
	}
	if err := parseObject(text, &f, form); err != nil {
		return err
	}
	r.label, err = f.decode()
	if err != nil {
		return err
	}
	if len(r.label) == 0 { // most likely a field that the export left out
		return errors.New("the label is empty")
	}
	if r.revision, err = f.Revision.revision(); err != nil {
		return err
	}
	r.undeclared, r.replaces, r.dumpedAt = f.Value.text, f.Replaces, f.DumpedAt
	r.value, err = decodeOne(api.MaxValue, spelling{"value", &f.Value, decodeUndeclared},
		spelling{"value_base64", &f.ValueBase64, decodeBase64}, spelling{"value_hex", &f.ValueHex, decodeHex})
	return err
}

const recordForm = `{"label": "text", "value": "base64"}`

func notARecord(text []byte, form string) error {
	var advice string
	switch {
	case textfile.HasHalfAPair(text):
		return errors.New("it holds half of a surrogate pair")
	case !utf8.Valid(text):
		return errors.New("it is not UTF-8; save the file as UTF-8")
	case len(text) == 1 && text[0] == '{':
		advice = "; `jq -c .` puts each record on one line"
	case text[0] == '[':
		advice = "; `jq -c '.[]'` turns an array into one record a line"
	case bytes.IndexByte(text, '\r') >= 0:
		advice = "; lines must end in LF or CRLF, not CR alone"
	case bytes.HasSuffix(bytes.TrimRight(text, "} "), []byte(",")):
		advice = "; remove the comma at its end"
	case text[0] == '#' || text[0] == '/':
		advice = "; JSON has no comments"
	}
	return fmt.Errorf("it is not one JSON object of the form %s%s", form, advice)
}

// MaxLabels bounds a list of labels, which is held in memory.
const MaxLabels = 1_000_000

// Labels reads JSON Lines of {"label": text}. Other fields are
// ignored, so a file that was imported will do.
func Labels(in io.Reader) (labels [][]byte, err error) {
	err = scanLines(in, func(line int, text []byte) error {
		if len(labels) == MaxLabels {
			return fmt.Errorf("it holds more than %d labels; split it", MaxLabels)
		}
		label, err := parseLabel(text)
		if err != nil {
			return &LineError{line, err}
		}
		labels = append(labels, label)
		return nil
	})
	if err == nil && len(labels) == 0 {
		return nil, errors.New("the file holds no label")
	}
	return labels, err
}

func parseLabel(text []byte) ([]byte, error) {
	var fields labelFields
	if err := parseObject(text, &fields, `{"label": "text"}`); err != nil {
		return nil, err
	}
	return fields.decode()
}

// CheckLabel refuses a label that no account can have.
func CheckLabel(label []byte) error {
	switch {
	case len(label) > api.MaxLabel:
		return fmt.Errorf("the label has %d bytes, and the limit is %d", len(label), api.MaxLabel)
	case chain.IsReserved(label):
		return errors.New("the label is reserved for the log's own records")
	}
	return nil
}
