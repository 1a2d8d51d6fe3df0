package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestLabelsNeedNoValues(t *testing.T) {
	labels, err := Labels(strings.NewReader("\uFEFF" + `{"label": "zoë"}` + "\r\n\r\n" + `{"label_hex": "00ff", "value": 7}`))
	if got := fmt.Sprintf("%q", labels); err != nil || got != `["zoë" "\x00\xff"]` {
		t.Errorf("got %s and %v", got, err)
	}
}

func TestABadListOfLabelsIsRefusedWhole(t *testing.T) {
	const first = `{"label": "a"}` + "\n"
	for text, want := range map[string]string{
		"\n":                      "no label",
		first + "private":         `line 2: it is not one JSON object of the form {"label": "text"}`,
		first + `{"name": "b"}`:   `line 2: "label" is missing`,
		first + `{"label": 1555}`: "must be a string",
		first + `{"label_hex": "ff6b657966657272792f"}`: "reserved",
	} {
		if _, err := Labels(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "private") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
