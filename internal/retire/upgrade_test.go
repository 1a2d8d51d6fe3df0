package retire

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

// Release 0.2.0 wrote these files. Both devices of cohort "awake" closed. So did one of the two in
// "drawer", which was excepted.
const oldRelease = "testdata/0.2.0/"

func oldFile(t *testing.T, name string) []byte {
	content, err := os.ReadFile(oldRelease + name)
	check(t, err)
	return content
}

func oldReceipt(t *testing.T) *receipt.Receipt {
	var configs []*kt.Configuration
	for _, log := range []string{"old", "new"} {
		config, err := kt.ParseConfiguration(oldFile(t, log+".configuration"))
		check(t, err)
		configs = append(configs, config)
	}
	recorded, err := receipt.Verify(os.DirFS(oldRelease+"receipt"), configs, nil)
	check(t, err)
	return recorded.Receipt
}

func TestReceiptOfRelease020Verifies(t *testing.T) {
	r := oldReceipt(t)
	if r.Closed(0) != 2 || r.Closed(1) != 0 || r.Outcomes[1].Exception.Reason != "Out of support" {
		t.Errorf("got %+v", r.Outcomes)
	}
	if !bytes.Equal(r.Record(), oldFile(t, "receipt/receipt")) {
		t.Error("its record has changed")
	}
}

func TestFolderOfRelease020ProvesItsReceipt(t *testing.T) {
	dir, r := t.TempDir(), newRecordedReceipt(oldReceipt(t))
	check(t, os.CopyFS(dir, os.DirFS(oldRelease+"registrar")))
	disk := host.Dir(dir)
	m, err := loadManifest(disk)
	check(t, err)
	check(t, m.checkList(r.Log, r.Enrolment.Encode()))
	for i, want := range []struct {
		closed    uint32
		exception string
	}{{2, ""}, {1, "Out of support"}} {
		e := &m.Entries[i]
		check(t, e.load(disk))
		t.Cleanup(e.open.close)
		tally, err := e.open.makeTally(disk, e.Files, e.open.journal.count())
		check(t, err)
		row, err := tally.read(0, 1)
		check(t, err)
		index, _, err := e.open.roster.find(receipt.DeviceKey(row))
		check(t, err)
		answer, err := r.appendSeat(nil, seat{e, index})
		check(t, err)
		standings, err := r.Standing(receipt.DeviceKey(row), answer)
		if check(t, err); tally.rows != want.closed || len(standings) != 1 || standings[0].Exception != want.exception {
			t.Errorf("cohort %q has %d statements, and a device's standing is %v", e.Cohort.Name, tally.rows, standings)
		}
	}
}

func TestOneCohortTooManyIsRefused(t *testing.T) {
	var m manifest
	for i := range receipt.MaxCohorts {
		id := protocol.CohortID{Name: fmt.Sprintf("%05d", i)}
		check(t, m.admits(id))
		m.add(id.Log, receipt.Cohort{Name: id.Name})
	}
	if err := m.admits(protocol.CohortID{Name: "one more"}); !api.Is(err, api.TooLarge) {
		t.Errorf("got %v", err)
	}
}
