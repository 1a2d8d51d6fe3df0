package retire_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

type backup = map[string][]byte

// restore starts the registrar on a copy of an earlier disk. A nil one is empty.
func (c *cluster) restore(disk backup) {
	c.machine.Kill()
	c.machine.Disk.Wipe()
	c.machine.Disk.Restore(disk)
	c.start()
	c.must(c.exit)
}

func (c *cluster) closeAll(cohort string, devices int) error {
	var err error
	done, h := false, c.machine.Env().Host
	h.Go(func() {
		err = host.Each(h, devices, devices, func(i int) error {
			_, err := c.registrar.Answer(c.ctx, &api.Request{Op: api.OpStatement, Body: c.statement(cohort, i).Encode()})
			return err
		})
		done = true
	})
	c.world.Until(time.Minute, func() bool { return done })
	return err
}

// After each step the disk goes back to each earlier one, and to none.
func TestAnOldOrEmptyDiskLosesNothing(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.seal("old")
	steps, backups := c.steps(), []backup{nil}
	for i, s := range steps {
		c.must(s.do())
		backups = append(backups, c.machine.Disk.Snapshot())
		for age, disk := range slices.Backward(backups) {
			c.restore(disk)
			for j, earlier := range steps[:i+1] {
				if !earlier.held() {
					t.Fatalf("on the disk of step %d, after step %d, step %d was lost", age, i+1, j+1)
				}
			}
		}
	}
	c.must(c.record())
	c.restore(nil)
	c.must(host.Sleep(c.ctx, c.Host, time.Second)) // the statements are put in order again
	if got := c.standing("phones", 1); len(got) != 1 || got[0].Exception != "" {
		t.Errorf("after the receipt, an empty disk gave %v", got)
	}
}

func TestAForgottenCohortStillBlocksRetirement(t *testing.T) {
	c := newCluster(t, 2, "old", "new")
	c.must(c.enrol("android", 1))
	before := c.machine.Disk.Snapshot()
	c.must(c.enrol("ios", 1))
	c.seal("old")
	c.must(c.enrol("late", 1)) // is recorded in the new log
	c.restore(before)
	c.refused(c.enrol("ios", 2), api.Invalid, "another roster")
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.closeAll("android", 1)))
	c.restore(before)
	c.refused(c.enrol("after the freeze", 1), api.Invalid, "frozen")
	for _, cohort := range []string{"ios", "late"} {
		c.refused(c.record(), api.Unfinished, fmt.Sprintf("cohort %q is neither", cohort))
		c.refused(c.Retire(c.ctx, "old", t.TempDir()), api.Unfinished, cohort)
		c.must(c.closeAll(cohort, 1))
	}
	c.must(errors.Join(c.record(), c.Retire(c.ctx, "old", t.TempDir())))
}

func TestStatementsShareRecordsAndFollowTheChain(t *testing.T) {
	const devices = 2100 // two records of keys, and three of statements
	c := newCluster(t, 3, "old", "new", "third")
	c.must(c.enrol("phones", devices))
	c.seal("old")
	size := c.logs["new"].Head().Size
	c.must(c.closeAll("phones", devices-1))
	if written := c.logs["new"].Head().Size - size; written > 10 {
		t.Errorf("the statements took %d records", written)
	}
	c.seal("new")
	c.must(c.send(c.statement("phones", devices-1)))
	c.restore(nil)
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.record()))
}

func TestNothingIsAcknowledgedWithoutTheLog(t *testing.T) {
	c := newCluster(t, 4, "old", "new")
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 3), c.send(c.statement("phones", 0))))
	for i, lost := range []lostCall{lostRequest, lostReply} {
		c.lost = lost
		c.refused(c.send(c.statement("phones", 1+i)), api.Unavailable, "could not save")
		c.refused(c.enrol("tablets", 1), api.Unavailable, "lost")
		c.refused(c.Except(c.ctx, "old", "phones", "late"), api.Unavailable, "lost")
	}
	c.lost = 0
	// The next batch finds its place taken by the one whose reply was lost.
	c.must(errors.Join(c.send(c.statement("phones", 1)), c.enrol("tablets", 1)))
	c.restore(nil)
	if got := c.progress("phones"); got.Closed != 3 || c.progress("tablets").Devices != 1 {
		t.Errorf("got %+v", got)
	}
}

// olderDisk returns a disk as release 0.2.0 left it, of which a new cluster's logs know nothing.
func olderDisk(t *testing.T) (disk backup, list []byte) {
	c := newCluster(t, 5, "old", "new")
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 3), c.enrol("drawer", 1), c.closeAll("phones", 2)))
	c.must(errors.Join(c.Except(c.ctx, "old", "drawer", "lost"), c.Freeze(c.ctx, "old")))
	return c.machine.Disk.Snapshot(), c.logs["new"].Value(chain.TopicEnrolment.Label(c.logs["old"].Config.Hash()), 0)[1:]
}

func (c *cluster) recordList(list []byte) {
	put(c.logs["new"], protocol.RecordItem(chain.TopicEnrolment, c.logs["old"].Config.Hash(), list))
}

func TestWhatOnlyTheDiskHasIsCarriedIntoTheLogs(t *testing.T) {
	disk, list := olderDisk(t)
	for _, listed := range []bool{false, true} {
		c := newCluster(t, 6, "old", "new")
		c.seal("old")
		if listed {
			c.recordList(list)
		}
		c.restore(disk)
		c.progress("phones") // waits until they are carried
		c.restore(nil)
		c.refused(c.enrol("late", 1), api.Invalid, "frozen")
		c.must(errors.Join(c.send(c.statement("phones", 2)), c.Freeze(c.ctx, "old"), c.record()))
	}
}

func TestAFrozenListWithoutItsRostersCannotBeShortened(t *testing.T) {
	_, list := olderDisk(t)
	c := newCluster(t, 7, "old", "new")
	c.seal("old")
	c.recordList(list)
	c.restore(nil)
	c.must(c.enrol("phones", 3))
	c.wantMissingRosters(1)
	c.refused(c.enrol("drawer", 2), api.Invalid, "another roster")
	c.refused(c.send(c.statement("drawer", 0)), api.Unavailable, "lacks a roster")
	_, err := c.ask(api.OpStanding, receipt.Inquiry{Log: c.logs["old"].Config.Hash()}.Encode())
	c.refused(err, api.Unavailable, "lacks a roster")
	c.refused(c.record(), api.Unfinished, `cohort "drawer" is on the frozen list, but the registrar lacks its roster`)
	c.refused(c.Retire(c.ctx, "old", t.TempDir()), api.Unfinished, `cohort "drawer"`)
	c.must(c.Freeze(c.ctx, "old")) // the registrar has the list from the log, so it can only repeat it
	label := chain.TopicEnrolment.Label(c.logs["old"].Config.Hash())
	if c.logs["new"].Count(label) != 1 || !slices.Equal(c.logs["new"].Value(label, 0)[1:], list) {
		t.Fatal("freezing again changed the list")
	}
	c.refused(c.record(), api.Unfinished, `cohort "drawer"`)
	c.refused(c.Retire(c.ctx, "old", t.TempDir()), api.Unfinished, `cohort "drawer"`)
	c.must(errors.Join(c.enrol("drawer", 1), c.closeAll("drawer", 1), c.closeAll("phones", 3), c.Freeze(c.ctx, "old"), c.record()))
}

func TestADiskThatContradictsTheLogsIsRefusedAndKept(t *testing.T) {
	disk, _ := olderDisk(t)
	c := newCluster(t, 8, "old", "new")
	c.must(c.enrol("phones", 4))
	c.restore(disk)
	c.refused(c.Freeze(c.ctx, "old"), api.Invalid, `cohort "phones" that the logs rule out`)
	if s, err := retire.Check(c.machine.Disk); err != nil || s.Statements != 2 {
		t.Errorf("the folder now has %v, and %v", s, err)
	}
}

func TestLogsRetireOldestFirst(t *testing.T) {
	c, dir := newCluster(t, 9, "old", "new", "third"), t.TempDir()
	settle := func(log string) {
		_, err := c.Enrol(c.ctx, log, "drawer", retire.Keys(roster("drawer", 1)))
		c.must(errors.Join(err, c.Except(c.ctx, log, "drawer", "lost"), c.Freeze(c.ctx, log)))
		_, err = c.Record(c.ctx, log, t.TempDir())
		c.must(err)
	}
	c.seal("old")
	c.seal("new")
	for _, log := range []string{"new", "old"} {
		settle(log)
		c.refused(c.Retire(c.ctx, "new", dir), api.Unfinished, `the earlier log "old" must retire first`)
	}
	for _, log := range []string{"old", "new", "new"} {
		c.must(c.Retire(c.ctx, log, dir))
	}
}

// recoverWithoutRecords fills the third log from a backup that the second made just after the first's seal. The second then leaves the cluster file.
func (c *cluster) recoverWithoutRecords() {
	c.fillWithoutRecords()
	c.world.Layout.Log("new").Cells = nil
}

func (c *cluster) fillWithoutRecords() {
	old, recovered := c.logs["old"], c.logs["third"]
	put(recovered, protocol.RecordItem(chain.TopicFinal, old.Config.Hash(), chain.EncodeFinal(old.Head())))
	ends := []chain.End{{Log: old.Config.Hash(), Size: old.Head().Size, Root: old.Head().Root}, {Log: c.logs["new"].Config.Hash()}}
	notice, err := (&chain.Notice{Number: 1, Ends: ends, Successor: chain.Successor{Configuration: recovered.Config.Encode()}}).Encode()
	c.must(err)
	put(recovered, protocol.RecordItem(chain.TopicRecovery, recovered.Config.Hash(), notice))
}

func TestAReceiptBeforeTheDeadLogLeavesKeepsNoStatementOutOfTheLogs(t *testing.T) {
	t.Run("running", func(t *testing.T) { recordBeforeTheDeadLogLeaves(t, func(*cluster) {}) })
	t.Run("restarted", func(t *testing.T) {
		recordBeforeTheDeadLogLeaves(t, func(c *cluster) { c.restore(c.machine.Disk.Snapshot()) })
	})
}

func recordBeforeTheDeadLogLeaves(t *testing.T, then func(*cluster)) {
	c := newCluster(t, 5, "old", "new", "third")
	c.must(c.enrol("phones", 3))
	c.seal("old")
	c.must(c.closeAll("phones", 3))
	c.fillWithoutRecords()
	c.must(c.Freeze(c.ctx, "old"))
	_, err := c.Record(c.ctx, "old", t.TempDir())
	c.must(err)
	c.world.Layout.Log("new").Cells = nil
	then(c)
	c.progress("phones")
	c.restore(nil)
	roll, err := protocol.Cohorts.Call(c.ctx, c.Net, "registrar", new(c.logs["old"].Config.Hash()), time.Minute)
	if c.must(err); roll.Cohorts[0].Closed != 3 {
		t.Errorf("the logs have %d of the 3 statements", roll.Cohorts[0].Closed)
	}
}

func TestARunningRegistrarWritesBackWhatARecoveryLost(t *testing.T) {
	c := newCluster(t, 5, "old", "new", "third")
	c.must(c.enrol("phones", 4))
	c.seal("old")
	c.must(c.closeAll("phones", 3))
	c.recoverWithoutRecords()
	c.must(c.send(c.statement("phones", 3)))
	c.restore(nil)
	roll, err := protocol.Cohorts.Call(c.ctx, c.Net, "registrar", new(c.logs["old"].Config.Hash()), time.Minute)
	if c.must(err); roll.Cohorts[0].Closed != 4 {
		t.Errorf("the logs have %d of the 4 statements", roll.Cohorts[0].Closed)
	}
}

func TestARegistrarThatNobodyAsksWritesBackWhatARecoveryLost(t *testing.T) {
	c := newCluster(t, 5, "old", "new", "third")
	c.must(c.enrol("phones", 4))
	c.seal("old")
	c.must(c.closeAll("phones", 3))
	c.world.Sleep(time.Minute)
	c.recoverWithoutRecords()
	c.world.Sleep(10 * time.Second)
	c.restore(nil)
	roll, err := protocol.Cohorts.Call(c.ctx, c.Net, "registrar", new(c.logs["old"].Config.Hash()), time.Minute)
	if c.must(err); len(roll.Cohorts) != 1 || roll.Cohorts[0].Closed != 3 {
		t.Errorf("the logs have %+v, and not the 3 statements", roll.Cohorts)
	}
}

func TestALostReceiptThatCountsTooFewIsNotRecordedAgain(t *testing.T) {
	c := newCluster(t, 6, "old", "new", "third")
	c.must(c.enrol("phones", 3))
	c.seal("old")
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost"), c.closeAll("phones", 1), c.record()))
	c.must(c.send(c.statement("phones", 1)))
	c.fillWithoutRecords() // and the registrar's cluster file still has the dead log
	c.must(c.Freeze(c.ctx, "old"))
	if r, err := c.Record(c.ctx, "old", t.TempDir()); !strings.Contains(fmt.Sprint(err), "counts 1 of the 2") {
		t.Fatalf("got %v and the receipt %+v, want a refusal", err, r)
	}
	c.world.Layout.Log("new").Cells = nil
	r, err := c.Record(c.ctx, "old", t.TempDir())
	if c.must(err); r.Closed(0) != 2 {
		t.Errorf("the receipt counts %d of the 2 statements", r.Closed(0))
	}
}

func TestARunningRegistrarForgetsAReceiptThatARecoveryLost(t *testing.T) {
	c := newCluster(t, 6, "old", "new", "third")
	c.must(c.enrol("phones", 2))
	c.seal("old")
	c.must(errors.Join(c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost"), c.closeAll("phones", 1), c.record()))
	c.must(c.send(c.statement("phones", 1)))
	c.recoverWithoutRecords()
	draft, err := protocol.Draft.Call(c.ctx, c.Net, "registrar", new(c.logs["old"].Config.Hash()), time.Minute)
	c.must(err)
	r, err := receipt.Parse(*draft)
	if c.must(err); r.Closed(0) != 2 {
		t.Errorf("the draft counts %d of the 2 statements", r.Closed(0))
	}
}
