package textfile

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

func TestANameMayAppearOncePerObject(t *testing.T) {
	for text, repeats := range map[string]bool{
		`{"a": 1, "a": 1}`:                          true,
		`{"rate": 1, "Rate": 2}`:                    true,
		`{"a": 1, "\u0041" : 2}`:                    true,
		`{"keys": 1, "\u212aey\u017f": 2}`:          true,
		`[{"a": {"b": {}, "c": [], "b": 2}}]`:       true,
		`{"a": {"b": 1}, "a": {"c": 1}}`:            true,
		`{"a": {"a": 1}, "b": [{"a": 1}, {"a":1}]}`: false,
		`{"a": "a", "b": "\"a\": }", "c": "\\"}`:    false,
	} {
		if err := UnmarshalJSON([]byte(text), new(any)); (err != nil) != repeats || repeats && !strings.Contains(err.Error(), "twice") {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestOtherKindsOfFileAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"\x1f\x8b\x08\x00":                   "gzip",
		"```json\n{}":                        "Markdown",
		"name =\u00a0'old'":                  "no-break",
		"PK\x03\x04":                         "zip",
		"\n-----BEGIN PUBLIC KEY-----\nMFkw": "PEM",
		"label,value\r\nalice,eA==":          "CSV",
		`"alice";"eA=="`:                     "CSV",
		"alice\teA==":                        "CSV",
		"{\x00\"\x00":                        "UTF-16",
		`{"a": 1,}`:                          "the parser's",
		`"a": 1,`:                            "the parser's",
		"# one, two\nname = old":             "the parser's",
		"name = one, two":                    "the parser's",
	} {
		if err := Explain([]byte(text), "JSON", errors.New("the parser's")); !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func FuzzUnmarshalJSON(f *testing.F) {
	f.Add([]byte(`{"a": ["\\", {"b": "\":"}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if UnmarshalJSON(text, new(any)) == nil && !json.Valid(text) {
			t.Error("invalid JSON was accepted")
		}
	})
}
