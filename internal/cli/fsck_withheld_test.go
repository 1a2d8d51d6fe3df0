package cli

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
)

func TestFsckFailsValuesThatNobodyErased(t *testing.T) {
	for _, test := range []struct {
		lost    int
		silence error
		want    string // empty for a failure
	}{{0, nil, "were erased after"}, {1, errors.New("down"), "NOT CHECKED"}, {1, nil, ""}} {
		d := &checkedDisk{unerased: func([]epoch.LabelHash) (int, error) { return test.lost, test.silence }}
		if said, err := d.judgeWithheld(make([]epoch.LabelHash, 2)); (err != nil) != (test.want == "") || !strings.Contains(said, test.want) {
			t.Errorf("%+v gave %q and %v", test, said, err)
		}
	}
}

func TestFsckPassesMissingValuesOnlyInANodesOwnFolderAndOnItsPeersWord(t *testing.T) {
	nodeDir, down := t.TempDir(), errors.New("down")
	own := deploy.Data(nodeDir)
	if err := os.Mkdir(own, 0o700); err != nil {
		t.Fatal(err)
	}
	lacking := func(data string, lost int, silence error) *checkedDisk {
		return &checkedDisk{
			Data: data, nodeDir: nodeDir, unerasedByPeers: func([]store.Blank) (int, error) { return lost, silence },
			check: func(d *checkedDisk) (string, error) { return d.judgeBlanks(make([]store.Blank, 2)) },
		}
	}
	for name, test := range map[string]struct {
		disks []*checkedDisk
		code  int
	}{
		"erased":               {[]*checkedDisk{lacking(own, 0, down)}, exitDone},
		"erased, in a copy":    {[]*checkedDisk{lacking(t.TempDir(), 0, nil)}, exitRefused},
		"unknown":              {[]*checkedDisk{lacking(own, 1, down)}, exitRefused},
		"lost":                 {[]*checkedDisk{lacking(own, 1, nil)}, exitError},
		"lost, beside unknown": {[]*checkedDisk{lacking(own, 1, down), lacking(own, 1, nil)}, exitError},
	} {
		err := (&app{out: io.Discard, log: io.Discard}).fsck(test.disks)
		if sound := test.code == exitDone; test.disks[0].Sound != sound || (err == nil) != sound || !sound && exitCode(err) != test.code {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
