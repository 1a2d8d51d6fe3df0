package importer

import (
	"errors"
	"fmt"
	"io"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt/chain"
)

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
