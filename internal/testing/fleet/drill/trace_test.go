package drill

import (
	"strings"
	"testing"
)

const lookup = `{"t": 1, "op": "lookup", "client": "d", "label": "a"}`

func TestATraceIsReadAsEditorsSaveIt(t *testing.T) {
	trace, err := ReadTrace(strings.NewReader("\uFEFF" + `{"t": -9.5, "op": "update", "client": "d", "label": "", "value": ""}` + "\r\n\r\n" + lookup))
	if before, live := trace.split(); err != nil || len(before) != 1 || len(live) != 1 || string(live[0].labels()[0]) != "a" {
		t.Errorf("%+v, %v", trace, err)
	}
}

var mistakes = map[string]string{
	`{"t": 2, "op": "lookup"`:                                                "JSON",
	`{"op": "migrate"}`:                                                      `"t"`,
	`{"t": 1e300, "op": "migrate"}`:                                          `"t"`,
	`{"t": 0, "op": "migrate"}`:                                              "sort",
	`{"t": 2, "op": "delete"}`:                                               "not one of",
	`{"t": 2, "op": "seal"}`:                                                 `"migrate"`,
	`{"t": 2, "op": "monitor"}`:                                              `"client"`,
	`{"t": 2, "op": "lookup", "client": "d"}`:                                `"label"`,
	`{"t": 2, "op": "update", "client": "d", "label": "a"}`:                  `"value"`,
	`{"t": 2, "op": "update", "client": "d", "label": "a", "value": "*"}`:    "base64",
	`{"t": 2, "op": "fault", "kind": "melt", "target": "old-any"}`:           "kind",
	`{"t": 2, "op": "fault", "kind": "kill", "target": "old"}`:               "target",
	`{"t": 2, "op": "fault", "kind": "cut", "target": "new-all", "for": -1}`: `"for"`,
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	for line, want := range mistakes {
		_, err := ReadTrace(strings.NewReader(lookup + "\n\n" + line + "\n"))
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	for line := range mistakes {
		f.Add(lookup + "\n" + line)
	}
	f.Fuzz(func(t *testing.T, text string) {
		trace, _ := ReadTrace(strings.NewReader(text))
		for i, e := range trace {
			if i > 0 && e.T < trace[i-1].T || (e.Op == OpUpdate || e.Op == OpLookup) && len(e.labels()) != 1 {
				t.Errorf("accepted %+v", e)
			}
		}
	})
}
