package cli

import (
	"errors"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
)

func TestFsckFailsValuesThatNobodyErased(t *testing.T) {
	for _, test := range []struct {
		lost    int
		silence error
		want    string // empty for a failure
	}{{0, nil, "were erased after"}, {1, errors.New("down"), "NOT CHECKED"}, {1, nil, ""}} {
		d := &checkedDisk{
			unerased:        func([]epoch.LabelHash) (int, error) { return test.lost, test.silence },
			unerasedByPeers: func([]store.Blank) (int, error) { return test.lost, test.silence },
		}
		said, err := d.judgeBlanks(make([]store.Blank, 2))
		if want := strings.Replace(test.want, "were erased after", "yet to reach", 1); (err != nil) != (want == "") || !strings.Contains(said, want) {
			t.Errorf("%+v gave %q and %v of blanks", test, said, err)
		}
		if said, err := d.judgeWithheld(make([]epoch.LabelHash, 2)); (err != nil) != (test.want == "") || !strings.Contains(said, test.want) {
			t.Errorf("%+v gave %q and %v", test, said, err)
		}
	}
}
