package retire_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/receipt"
)

// partlyClosed returns a cluster whose receipt counts two of three phones.
func partlyClosed(t *testing.T, logs ...string) *cluster {
	c := newCluster(t, 1, logs...)
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 3), c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost")))
	c.must(errors.Join(c.send(c.statement("phones", 0)), c.send(c.statement("phones", 1)), c.record()))
	return c
}

func TestADamagedStatementComesBackInItsPlace(t *testing.T) {
	c := partlyClosed(t, "old", "new")
	c.must(c.send(c.statement("phones", 2)))
	c.machine.Kill()
	for name := range c.machine.Disk.Snapshot() {
		if strings.HasSuffix(name, ".statements") {
			c.machine.Disk.FlipBit(name, 8*20)
		}
	}
	c.start()
	c.verified()
	for device, exception := range []string{"", "", "lost"} {
		c.wantStanding("phones", device, exception)
	}
}

func TestAnExceptionCannotChangeAfterTheReceipt(t *testing.T) {
	c := partlyClosed(t, "old", "new")
	c.refused(c.Except(c.ctx, "old", "phones", "another reason"), api.Invalid, "can no longer change")
	if c.must(c.Except(c.ctx, "old", "phones", "lost")); c.progress("phones").Exception != "lost" {
		t.Errorf("the list says %+v", c.progress("phones"))
	}
}

func TestTheRegistrarIsReadyOnceItHasCaughtUp(t *testing.T) {
	c := partlyClosed(t, "old", "new")
	c.world.Net.Isolate(c.machine)
	c.restore(nil)
	if c.world.Until(time.Minute, c.registrar.Ready); c.registrar.Ready() {
		t.Error("it was ready with no records")
	}
	c.world.Net.Heal()
	if c.world.Until(time.Minute, c.registrar.Ready); !c.registrar.Ready() {
		t.Error("it never got ready")
	}
}

func TestWhatHasGoneWithALogIsALastingAnswerAboutThatLog(t *testing.T) {
	c := partlyClosed(t, "old", "new", "third")
	_, err := c.Enrol(c.ctx, "new", "later", retire.Keys(roster("later", 1)))
	c.must(err)
	c.seal("new")
	for _, log := range c.world.Layout.Logs[:2] {
		log.Cells = nil
	}
	c.restore(nil)
	_, err = c.ask(api.OpStanding, receipt.Inquiry{Log: c.logs["old"].Config.Hash(), Device: receipt.KeyOf(deviceKey("phones", 0))}.Encode())
	c.refused(err, api.Retired, "published folder")
	c.refused(c.send(c.statement("phones", 0)), api.Retired, "published folder")
	if c.world.Until(time.Minute, c.registrar.Ready); !c.registrar.Ready() {
		t.Error("one log that is gone kept it from being ready")
	}
}

func TestARosterThatWasLostWithItsLogIsALastingAnswer(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.must(c.enrol("phones", 1))
	c.seal("old")
	c.must(c.Freeze(c.ctx, "old"))
	c.world.Layout.Logs[0].Cells = nil
	c.restore(nil)
	c.refused(c.send(c.statement("phones", 0)), api.Retired, "no longer has")
}

func TestStatementsGoToTheLogThatReplacedTheSuccessor(t *testing.T) {
	c := newCluster(t, 1, "old", "wrong")
	c.must(c.enrol("phones", 1))
	c.world.Layout.Logs = c.world.Layout.Logs[:1]
	c.addLog("new", "old")
	c.seal("old")
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.send(c.statement("phones", 0)), c.record()))
}

// spoiling changes the last byte of all evidence that the registrar sends.
type spoiling struct{ rpc.Network }

func (s spoiling) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	answer, err := s.Network.Call(ctx, node, method, request, limit)
	if err == nil && method == protocol.Evidence.Name {
		answer[len(answer)-1]++
	}
	return answer, err
}

func TestWrongEvidenceReplacesNoGoodFolder(t *testing.T) {
	c, dir := partlyClosed(t, "old", "new"), t.TempDir()
	_, err := c.Record(c.ctx, "old", dir)
	c.must(err)
	good, _ := os.ReadDir(dir)
	c.Net = spoiling{c.Net}
	if _, err := c.Record(c.ctx, "old", dir); !errors.Is(err, receipt.ErrInvalid) {
		t.Fatalf("recording again gave %v", err)
	}
	_, err = receipt.Verify(os.DirFS(dir), c.configs(), nil)
	if left, _ := os.ReadDir(dir); err != nil || len(left) != len(good) {
		t.Errorf("the folder has %v, and gives %v", left, err)
	}
}

func TestAFolderOfTheFirstFormatIsRecordedAgainAfterItsLogHasGone(t *testing.T) {
	c, dir := partlyClosed(t, "old", "new"), t.TempDir()
	file := filepath.Join(dir, receipt.ProofsFile)
	_, err := c.Record(c.ctx, "old", dir)
	c.must(err)
	encoded, err := os.ReadFile(file)
	c.must(err)
	proofs, err := receipt.ParseProofs(encoded)
	c.must(err)
	proofs.Frozen = nil
	first := append([]byte("KFPR\x01"), proofs.Encode()[len("KFPR\x02\x00\x00"):]...)
	c.world.Layout.Logs[0].Cells = nil

	_, err = c.Record(c.ctx, "old", t.TempDir())
	c.refused(err, api.Retired, "no replica left")
	first[len(first)-1]++ // in the seal
	c.must(os.WriteFile(file, first, 0o600))
	if _, err := c.Record(c.ctx, "old", dir); !errors.Is(err, receipt.ErrInvalid) {
		t.Fatalf("a damaged seal gave %v", err)
	}
	first[len(first)-1]--
	c.must(os.WriteFile(file, first, 0o600))
	_, err = c.Record(c.ctx, "old", dir)
	c.must(err)
	if recorded, err := receipt.Verify(os.DirFS(dir), c.configs(), nil); err != nil || !recorded.ListProven {
		t.Errorf("the folder gives %+v and %v", recorded, err)
	}
}

// Release 0.2.0 told the logs nothing until the list was frozen, so the two clusters here differ in nothing but their past.
func TestAFolderThatWasOldAtTheUpgradeLosesNoCohort(t *testing.T) {
	before := newCluster(t, 5, "old", "new")
	before.must(before.enrol("phones", 3))
	old := before.machine.Disk.Snapshot()
	before.must(before.enrol("drawer", 1))

	c := newCluster(t, 6, "old", "new")
	c.seal("old")
	c.restore(old)
	c.refused(c.Freeze(c.ctx, "old"), api.Unfinished, "--cohorts")
	c.restore(nil) // the logs remember where the cohorts came from
	c.refused(c.Freeze(c.ctx, "old"), api.Unfinished, "--cohorts")
	c.refused(c.FreezeExactly(c.ctx, "old", 2), api.Unfinished, "has 1 cohorts")
	c.must(errors.Join(c.enrol("drawer", 1), c.FreezeExactly(c.ctx, "old", 2), c.Freeze(c.ctx, "old")))
	if c.progress("phones").Devices != 3 || c.progress("drawer").Devices != 1 {
		t.Error("the list was frozen without a cohort")
	}
}

// Such a folder leaves no mark in the logs, and nor does one that release 0.3.0 or 0.4.0 has copied into them.
func TestAFolderThatWentBackBeforeItsFirstCohortLosesNone(t *testing.T) {
	before := newCluster(t, 5, "old", "new")
	old := before.machine.Disk.Snapshot()
	before.must(before.enrol("drawer", 1))

	c := newCluster(t, 6, "old", "new")
	c.seal("old")
	c.restore(old)
	c.Uncounted = true // as in any directory that an earlier release made
	c.must(c.enrol("phones", 3))
	c.refused(c.Freeze(c.ctx, "old"), api.Unfinished, "--cohorts")
	c.refused(c.FreezeExactly(c.ctx, "old", 2), api.Unfinished, "has 1 cohorts")
	c.must(errors.Join(c.enrol("drawer", 1), c.FreezeExactly(c.ctx, "old", 2), c.Freeze(c.ctx, "old")))
}
