package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const rowForm = `{"label": "text", "value": "base64", "revision": 1}`

// ParseValue is ParseRow for a comparison, which needs no revision.
func ParseValue(text []byte) (publish.Row, error) {
	var r record
	err := r.parse(text, recordForm)
	return publish.Row{Label: r.label, Value: r.value}, err
}

// ParseRow reads one JSON value as a row. Its error holds neither the label nor the value.
func ParseRow(text []byte) (publish.Row, error) {
	var r record
	if err := r.parse(text, rowForm); err != nil {
		return publish.Row{}, err
	}
	if r.revision == nil {
		return publish.Row{}, errors.New(`"revision" is missing`)
	}
	row := publish.Row{Label: r.label, Value: r.value, Revision: *r.revision}
	if r.dumpedAt.seen && r.dumpedAt.err == nil {
		row.DumpedAt, _ = time.Parse(time.RFC3339, r.dumpedAt.text) // a row that needs the time is told that it has none
	}
	var err error
	row.Replaces, err = r.replaces.place()
	return row, err
}

// optional is a field that may also be a number, or null, which is how a database writes one that it lacks.
type optional struct{ field }

func (o *optional) UnmarshalJSON(raw []byte) error {
	switch {
	case bytes.Equal(raw, []byte("null")):
		raw = []byte(`""`)
	case raw[0] != '"':
		raw, _ = json.Marshal(string(raw)) // any string can be encoded
	}
	return o.field.UnmarshalJSON(raw)
}

// exactFloat is the first whole number that a spreadsheet or a data frame may have rounded another to.
const exactFloat = 1 << 53

// revision returns nil if the field is empty. A string is taken too, since that is how JavaScript holds a 64-bit number.
func (o *optional) revision() (*uint64, error) {
	if o.err != nil {
		return nil, fmt.Errorf(`"revision" %w`, o.err)
	} else if o.text == "" {
		return nil, nil
	}
	whole, fraction, isFloat := strings.Cut(strings.TrimSpace(o.text), ".")
	revision, err := strconv.ParseUint(whole, 10, 63)
	if err != nil || !only(fraction, "0") || len(fraction) > 2 || isFloat && revision >= exactFloat { // 1.000 may be a thousand
		return nil, fmt.Errorf(`"revision" must be a whole number from 0 to %d, in plain digits`, uint64(protocol.MaxRevision))
	}
	return &revision, nil
}

func (o *optional) place() (place publish.Place, err error) {
	if err = o.err; err == nil && o.text != "" {
		place, err = publish.ParsePlace(o.text)
	}
	if err != nil {
		return place, fmt.Errorf(`"replaces" %w`, err)
	}
	return place, nil
}
