package query

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestAnAbsenceStandsOnlyForItsOwnVersion(t *testing.T) {
	key, q := kt.NewVRFKey(kt.Ed25519, [32]byte{1}), Query{Label: []byte("label")}
	q.Absence = new(key.Step(q.Label, 0))
	if got := q.Step(key, 0); &got.Proof[0] != &q.Absence.Proof[0] {
		t.Error("version 0 was evaluated again")
	}
	if got, want := q.Step(key, 1), key.Step(q.Label, 1); !reflect.DeepEqual(got, want) {
		t.Errorf("version 1 got %v, want %v", got, want)
	}
}
