package deploy

import (
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt/chain"
)

func TestOnlyADirectoryThatThisReleaseMadeIsKnownToHaveEveryCohort(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		dir := deployed(t)
		if earlier {
			must(0, durable.Save(filepath.Join(dir, manifestFile), asLastRelease(files(dir)[manifestFile])))
		}
		for range 3 {
			if f := open(t, dir); f.MayHaveLostCohorts(f.Layout().Logs[0]) != earlier {
				t.Errorf("made by an earlier release: %v, but not so at revision %d", earlier, f.Revision())
			}
			must(0, asking.RenewCertificates(dir))
		}
	}
}

func TestARecoveryMayHaveLostOnlyTheCohortsOfTheLogsThatItEnds(t *testing.T) {
	f := open(t, deployed(t, addSuccessor...))
	logs := f.Layout().Logs
	notice := chain.Notice{Number: 1, Ends: []chain.End{{Log: logs[0].ID()}}, Successor: operator.AsSuccessor(logs[1])}
	must(0, f.ChangeRecovery(func(r *Recovery) { r.RecoveryKeys, r.Notice = keysOf(1), must(notice.Encode()) }))
	if !f.MayHaveLostCohorts(logs[0]) || f.MayHaveLostCohorts(logs[1]) {
		t.Error("the wrong log needs a count")
	}
}
