package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/protocol"
)

const good = `{"label": "zoë", "value": "AP8="}` + "\n"

func TestFilesAsPeopleSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(good)
	for _, text := range []string{
		good, "\uFEFF" + good, strings.TrimSpace(good), "\r\n" + strings.TrimSpace(good) + " \r\n\r\n", utf16,
		`{"id": 7, "value": "AP8\u003d", "label": "zo\u00eb"}`,
	} {
		var got []string
		err := scan(strings.NewReader(text), func(r record) error {
			got = append(got, string(r.label), string(r.value))
			return nil
		})
		if want := `["zoë" "\x00\xff"]`; err != nil || fmt.Sprintf("%q", got) != want {
			t.Errorf("%q gave %q and %v", text, got, err)
		}
	}
}

func TestBadRecordsAreNamedWithTheirLine(t *testing.T) {
	for line, want := range map[string]string{
		good:                                     "line 1 has the same label",
		`label,value`:                            "not one JSON object",
		`[{"label": "a", "value": ""}]`:          "turns an array",
		`{"label": "a", "value": ""},`:           "remove the comma",
		`{"label": "a"}`:                         `"value" is missing`,
		`{"label": "a", "value": null}`:          `"value" must be a string`,
		`{"label": 15551234, "value": ""}`:       `"label" must be a string`,
		`{"label": "a", "label": "b"}`:           `"label" appears twice`,
		`{"label": "\ud83d", "value": ""}`:       "surrogate",
		"{\"label\": \"\xe9\", \"value\": \"\"}": "not UTF-8",
		`{"label": "a", "value": "AP8"}`:         "not standard base64",
		`{"value": "", "label": "` + strings.Repeat("é", 128) + `"}`:             "256 bytes",
		`{"label": "", "value": "` + strings.Repeat("AAAA", api.MaxValue) + `"}`: "the limit is 65536",
		strings.Repeat("x", maxLine+1):                                           "longer than",
	} {
		_, err := Check(t.Context(), strings.NewReader(good+"\n"+line))
		if bad, ok := errors.AsType[*LineError](err); !ok || bad.Line != 3 || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q gave %v", line, err)
		}
	}
}

func TestLoadOutlastsRefusalsAndCountsEachRecordOnce(t *testing.T) {
	const records = 2*batchItems + 1
	var (
		text    strings.Builder
		refused sync.Map
		done    int
	)
	for i := range records {
		fmt.Fprintf(&text, `{"label": "%d", "value": ""}`+"\n", i+1)
	}
	result, err := Load(t.Context(), strings.NewReader(text.String()), func(_ context.Context, items []protocol.Item) ([]protocol.Outcome, error) {
		if _, again := refused.LoadOrStore(string(items[0].Label), true); !again {
			return nil, api.Errorf(api.Overloaded, "later")
		}
		outcomes := make([]protocol.Outcome, len(items))
		outcomes[len(items)-1] = protocol.Differs
		return outcomes, nil
	}, func(n int) { done = n })
	if want := (Result{records - 3, 3, batchItems}); err != nil || result != want || done != records {
		t.Errorf("got %+v and %v after %d records", result, err, done)
	}
}

func FuzzScan(f *testing.F) {
	f.Add([]byte(good + `{"label": "\ufffd\\ufffd\ud83d\ude00", "value": ""}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		scan(bytes.NewReader(text), func(r record) error {
			if len(r.label) > api.MaxLabel || len(r.value) > api.MaxValue {
				t.Errorf("line %d is past the limits", r.line)
			}
			return nil
		})
	})
}
