package importer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const good = `{"label": "zoë", "value": "AP8="}` + "\n"

func TestFilesAsPeopleSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(good)
	for _, text := range []string{
		good, "\uFEFF" + good, strings.TrimSpace(good), "\r\n" + strings.TrimSpace(good) + " \r\n\r\n", utf16,
		`{"id": 7, "value": "AP8\u003d", "label": "zo\u00eb"}`,
		`{"label_base64": "em_Dqw", "value": "AP8"}`, `{"label_hex": "7a6fc3ab", "value_hex": "0x00FF"}`,
		`{"label": "zoë", "value_base64": " AP\r\n8=\n"}`,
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
		good:                         "line 1 has the same label",
		`label,value`:                "this is CSV",
		"\x1f\x8b\x08":               "gzip",
		`-----BEGIN PUBLIC KEY-----`: "this is PEM",
		`{"label": "a", "value": "-----BEGIN PUBLIC KEY-----\nMFkw"}`:             "the value is PEM",
		`{"label": "a", "value": "", "Value": ""}`:                                `"value" appears twice`,
		`{"label": "a", "value": "", "value_hex": ""}`:                            `both "value" and "value_hex"`,
		`{"label": "a", "value_hex": "abc"}`:                                      "not hex",
		`{"label": "a", "value": "+/-_"}`:                                         "not base64",
		`{"label": "a", "value": "a2V5 a2V5"}`:                                    "not base64",
		`{"label": "a", "value": "secret"}`:                                       "not base64",
		`{"label_hex": "ff6b657966657272792f78", "value": ""}`:                    "reserved",
		`[{"label": "a", "value": ""}]`:                                           "turns an array",
		`{"label": "a", "value": ""},`:                                            "remove the comma",
		`{"label": "a", "value": "", }`:                                           "remove the comma",
		`# exported, today`:                                                       "no comments",
		`{"label": "", "value": "a2V5"}`:                                          "the label is empty",
		`{"label": "a"}`:                                                          `"value" is missing`,
		`{"label": "a", "value": null}`:                                           `"value" must be a string`,
		`{"label": 15551234, "value": ""}`:                                        `"label" must be a string`,
		`{"label": "a", "label": "b"}`:                                            `"label" appears twice`,
		`{"label": "\ud83d", "value": ""}`:                                        "surrogate",
		"{\"label\": \"\xe9\", \"value\": \"\"}":                                  "not UTF-8",
		`{"label": "a", "value": "A"}`:                                            "not base64",
		`{"value": "", "label": "` + strings.Repeat("é", 128) + `"}`:              "256 bytes",
		`{"label": "a", "value": "` + strings.Repeat("AAAA", api.MaxValue) + `"}`: "the limit is 65536",
		strings.Repeat("x", maxLine+1):                                            "longer than",
	} {
		_, err := Check(t.Context(), strings.NewReader(good+"\n"+line))
		if bad, ok := errors.AsType[*LineError](err); !ok || bad.Line != 3 || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q gave %v", line, err)
		}
	}
}

func TestEverySpellingOfBase64GivesTheSameBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := range 300 {
		value := make([]byte, n)
		random.Read(value)
		for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.URLEncoding, base64.RawStdEncoding, base64.RawURLEncoding} {
			if got, err := decodeUndeclared(encoding.EncodeToString(value)); err != nil || !bytes.Equal(got, value) {
				t.Errorf("%x came back as %x and %v", value, got, err)
			}
		}
	}
}

func TestOtherEncodingsAreNotTakenForBase64(t *testing.T) {
	key := sha256.Sum256(nil)
	digits := hex.EncodeToString(key[:])
	for _, test := range []struct {
		values []string
		want   string
	}{
		{[]string{"eA==", digits}, "line 2: the value looks like hex"},
		{[]string{strings.ToUpper(digits)}, "hex"},
		{[]string{"0x" + digits}, "hex"},
		{[]string{digits[1:]}, "hex"},
		{[]string{"123e4567-e89b-42d3-a456-426614174000"}, "hex"},
		{[]string{"", digits[:8], digits[8:16]}, "line 2: the value, like every other in the file, looks like hex"},
		{[]string{base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(key[:])}, "base32"},
		{[]string{digits[:16], "eA=="}, "<nil>"},
		{[]string{"abcd", "AAEC", "1234", "cafe", "beef"}, "<nil>"},
		{[]string{strings.Repeat("A", 64)}, "<nil>"},
	} {
		var text strings.Builder
		for i, value := range test.values {
			fmt.Fprintf(&text, `{"label": "%d", "value": %q}`+"\n", i, value)
		}
		if _, err := Check(t.Context(), strings.NewReader(text.String())); !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("%q gave %v", test.values, err)
		}
	}
	if _, err := Check(t.Context(), strings.NewReader(`{"label": "a", "value_base64": "`+digits+`"}`)); err != nil {
		t.Errorf("a value that is declared to be base64 gave %v", err)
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
		outcomes[0] = protocol.Present
		outcomes[len(items)-1] = protocol.Differs
		return outcomes, nil
	}, func(n int) { done = n })
	if want := (Result{records - 3, 2, 3, batchItems}); err != nil || result != want || done != records {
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

func TestHalfAPairInAUTF16FileIsNotTakenForAnotherLabel(t *testing.T) {
	text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(good + `{"label": "cut?", "value": "AP8="}`)
	_, err := Check(t.Context(), strings.NewReader(strings.Replace(text, "?\x00", "\x3d\xd8", 1)))
	if bad, ok := errors.AsType[*LineError](err); !ok || bad.Line != 2 || !strings.Contains(err.Error(), "surrogate") {
		t.Errorf("got %v", err)
	}
}
