package check

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

func TestRecordsAreReadBackUntilABadOne(t *testing.T) {
	want := []*Record{
		{Op: Update, Client: "d1", Label: "a", Start: -9.5, End: -9, Outcome: OK, Value: []byte{0, 255}, Log: "old", TreeSize: 3},
		{Op: Lookup, Client: "d2", Label: "a", Start: 1, End: 2, Outcome: Refused, Fixed: true, Version: 7},
	}
	var file bytes.Buffer
	w := NewRecorder(&file)
	for _, r := range want {
		w.Add(r)
	}
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	file.WriteString("{broken\n")

	var got []*Record
	var last error
	for r, err := range ReadHistory(&file) {
		if last = err; err == nil {
			got = append(got, r)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v", got)
	}
	if last == nil || !strings.Contains(last.Error(), "record 3") {
		t.Errorf("error = %v, want one that names record 3", last)
	}
}
