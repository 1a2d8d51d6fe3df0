package retire_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

func (c *cluster) refused(err error, code api.Code, text string) {
	if c.t.Helper(); !api.Is(err, code) || !strings.Contains(err.Error(), text) {
		c.t.Fatalf("got %v, want %s with %q", err, code, text)
	}
}

func (c *cluster) record() error {
	dir := c.t.TempDir()
	if _, err := c.Record(c.ctx, "old", dir); err != nil {
		return err
	}
	_, err := receipt.Verify(os.DirFS(dir), c.configs(), nil)
	return err
}

func (c *cluster) standing(cohort string, i int) []receipt.Standing {
	c.t.Helper()
	r, err := receipt.ParseRecord(c.logs["new"].Value(chain.TopicReceipt.Label(c.logs["old"].Config.Hash()), 0)[1:])
	c.must(err)
	return c.standingIn(r, cohort, i)
}

func (c *cluster) standingIn(r *receipt.Summary, cohort string, i int) []receipt.Standing {
	c.t.Helper()
	log, device := r.Log, receipt.KeyOf(deviceKey(cohort, i))
	reply, err := c.ask(api.OpStanding, receipt.Inquiry{Log: log, Device: device}.Encode())
	c.must(err)
	standings, err := r.Standing(device, reply.Body)
	c.must(err)
	return standings
}

func TestRetirementWaitsForEveryCohort(t *testing.T) {
	c, dir := newCluster(t, 1, "old", "new"), t.TempDir()
	c.refused(c.Retire(c.ctx, "old", dir), api.Unfinished, "no cohort is enrolled")
	c.refused(c.Freeze(c.ctx, "old"), api.Unfinished, "no cohort is enrolled")
	c.must(errors.Join(c.enrol("phones", 300), c.enrol("drawer", 2)))
	c.refused(c.send(c.statement("phones", 0)), api.Unavailable, "final head")
	c.refused(c.record(), api.Unfinished, "not sealed")
	c.logs["old"].Advance(300, time.Second)
	c.seal("old")
	c.refused(c.record(), api.Unfinished, "not frozen")
	c.must(c.Freeze(c.ctx, "old"))
	c.refused(c.enrol("late", 1), api.Invalid, "frozen")
	for i := range 299 {
		c.must(c.send(c.statement("phones", i)))
	}
	c.must(c.Except(c.ctx, "old", "drawer", "out of support"))
	c.refused(c.record(), api.Unfinished, `cohort "phones" is neither finished nor excepted: 299 of 300`)
	c.refused(c.Retire(c.ctx, "old", dir), api.Unfinished, `cohort "phones"`)
	c.must(c.send(c.statement("phones", 299)))
	c.refused(c.Retire(c.ctx, "old", dir), api.Unfinished, "no receipt is recorded")
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Fatal("a refused retirement wrote files")
	}
	c.must(c.record())

	log := c.logs["old"]
	for _, i := range []int{0, 150, 299} {
		if got := c.standing("phones", i); !slices.Equal(got, []receipt.Standing{{Log: log.Config.Hash(), Cohort: "phones"}}) {
			t.Errorf("phone %d: %v", i, got)
		}
	}
	if got := c.standing("drawer", 1); len(got) != 1 || got[0].Exception != "out of support" || len(c.standing("stranger", 0)) > 0 {
		t.Errorf("in the drawer: %v", got)
	}

	c.machine.Kill() // the log holds all that retirement needs
	c.must(c.Retire(c.ctx, "old", dir))
	a, err := archive.Open(c.ctx, archive.FS(os.DirFS(dir)), log.Config)
	c.must(err)
	c.must(a.Prove(c.ctx, 7, log.At(7).Head().Root))
}

func TestOnlyAnEnrolledDevicesOwnStatementCountsAndOnlyOnce(t *testing.T) {
	c := newCluster(t, 2, "old", "new")
	c.must(c.enrol("phones", 3))
	c.seal("old")
	forged, elsewhere := c.statement("stranger", 0), c.logs["new"].Config.Hash()
	forged.Device = c.statement("phones", 0).Device
	c.refused(c.send(forged), api.Invalid, "not signed")
	c.refused(c.send(c.statement("stranger", 0)), api.Forbidden, "no cohort")
	c.refused(c.send(receipt.Sign(deviceKey("phones", 0), elsewhere, c.logs["old"].Head())), api.Forbidden, "no cohort")
	c.refused(c.send(receipt.Sign(deviceKey("phones", 0), c.logs["old"].Config.Hash(), c.logs["old"].At(9).Head())), api.Invalid, "another head")
	for _, op := range []api.Op{api.OpStatement, api.OpStanding, api.OpSearch} {
		_, err := c.ask(op, []byte("nonsense"))
		c.refused(err, api.Invalid, "")
	}
	c.must(host.Each(c.Host, 20, 20, func(int) error { return c.send(c.statement("phones", 1)) }))
	c.start()
	c.must(c.send(c.statement("phones", 1)))
	if got := c.progress("phones"); got.Closed != 1 {
		t.Errorf("%d devices were counted", got.Closed)
	}
	c.refused(c.send(forged), api.Invalid, "not signed")
}

func TestRosterIsASetThatNeverChanges(t *testing.T) {
	c := newCluster(t, 3, "old", "new")
	keys := roster("phones", 5)
	enrolled, err := c.Enrol(c.ctx, "old", "phones", retire.Keys(slices.Concat(keys, keys[:2])))
	if c.must(err); enrolled.Devices != 5 {
		t.Errorf("%d devices", enrolled.Devices)
	}
	c.must(c.enrol("phones", 5))
	c.refused(c.enrol("phones", 4), api.Invalid, "another roster")
	c.refused(c.enrol("empty", 0), api.Invalid, "no keys")
	c.refused(c.enrol("two\nlines", 1), api.Invalid, "one line")
	c.refused(c.Except(c.ctx, "old", "nobody", "why"), api.NotFound, "nobody")
	c.refused(c.Except(c.ctx, "old", "phones", ""), api.Invalid, "blank")
	_, err = c.Enrol(c.ctx, "old", "half", retire.ReadRoster(strings.NewReader(keys[0].String()+"\nnonsense")))
	if err == nil || c.progress("half").Devices > 0 {
		t.Errorf("a roster with a bad line: %v", err)
	}
}

func TestPartsOfUploadsAreMergedAndNeverMixed(t *testing.T) {
	c := newCluster(t, 4, "old", "new")
	keys, id := roster("phones", 4), protocol.CohortID{Log: c.logs["old"].Config.Hash(), Name: "phones"}
	upload := func(attempt string, part int, a, b receipt.DeviceKey) error {
		q := protocol.RosterPart{Uploaded: protocol.Uploaded{CohortID: id, Attempt: attempt, Parts: part}, Keys: slices.Concat(a[:], b[:])}
		_, err := protocol.Upload.Call(c.ctx, c.Net, "registrar", &q, time.Second)
		return err
	}
	stranger := roster("stranger", 1)[0]
	c.must(errors.Join(upload("first", 0, stranger, stranger), upload("second", 0, keys[3], keys[0])))
	c.refused(upload("first", 1, stranger, stranger), api.Unavailable, "interrupted")
	c.refused(upload("second", 2, stranger, stranger), api.Unavailable, "interrupted")
	c.must(errors.Join(upload("second", 1, keys[1], keys[3]), upload("second", 1, keys[1], keys[3]), upload("second", 2, keys[2], keys[0])))
	_, err := protocol.Enrol.Call(c.ctx, c.Net, "registrar", &protocol.Uploaded{CohortID: id, Attempt: "second", Parts: 3}, time.Second)
	c.must(err)
	c.must(c.enrol("phones", 4)) // is refused unless the roster is the same
}

func TestOnlyTheFreezingKeySignsExceptions(t *testing.T) {
	c := newCluster(t, 5, "old", "new")
	other := c.Operator
	other.Key = deviceKey("operator", 1)
	c.must(errors.Join(c.enrol("drawer", 1), other.Except(c.ctx, "old", "drawer", "too soon"), c.Freeze(c.ctx, "old")))
	c.refused(other.Except(c.ctx, "old", "drawer", "too late"), api.Forbidden, "another operator key")
	c.refused(other.Freeze(c.ctx, "old"), api.Forbidden, "another operator key")
	if c.progress("drawer").Settled() {
		t.Error("another key's exception stands")
	}
}

func TestRecordedReceiptOutlivesLaterStatements(t *testing.T) {
	c := newCluster(t, 6, "old", "new")
	c.seal("old")
	_, err := c.Enrol(c.ctx, "old", "also", retire.Keys(roster("drawer", 1)))
	c.must(errors.Join(err, c.enrol("drawer", 2), c.Except(c.ctx, "old", "drawer", "lost"), c.Except(c.ctx, "old", "also", "unneeded")))
	c.must(errors.Join(c.send(c.statement("drawer", 0)), c.Freeze(c.ctx, "old"), c.record()))
	c.must(errors.Join(c.send(c.statement("drawer", 1)), c.record()))
	log := c.logs["old"].Config.Hash()
	if got := c.standing("drawer", 0); !slices.Equal(got, []receipt.Standing{{Log: log, Cohort: "also"}, {Log: log, Cohort: "drawer"}}) {
		t.Errorf("in time: %v", got)
	}
	if got := c.standing("drawer", 1); !slices.Equal(got, []receipt.Standing{{Log: log, Cohort: "drawer", Exception: "lost"}}) {
		t.Errorf("too late: %v", got)
	}
}

func TestReceiptIsRecordedAtTheEndOfAChain(t *testing.T) {
	c := newCluster(t, 7, "old", "new", "third", "fourth")
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 1), c.Freeze(c.ctx, "old"), c.send(c.statement("phones", 0))))
	c.seal("new")
	c.must(c.record())
	if label := chain.TopicReceipt.Label(c.logs["old"].Config.Hash()); c.logs["third"].Count(label) != 1 {
		t.Error("the first log that is not sealed lacks the receipt")
	}
}

func TestRetireRefusesAReceiptForAnotherList(t *testing.T) {
	c := newCluster(t, 9, "old", "new")
	c.seal("old")
	c.must(errors.Join(c.enrol("drawer", 1), c.Freeze(c.ctx, "old")))
	short := receipt.Receipt{Final: c.logs["old"].Head(), Outcomes: make([]receipt.Outcome, 1)}
	short.Log, short.Cohorts = c.logs["old"].Config.Hash(), []receipt.Cohort{{Name: "other", Devices: 1}}
	put(c.logs["new"], protocol.RecordItem(chain.TopicReceipt, short.Log, short.Encode()))
	if err := c.Retire(c.ctx, "old", t.TempDir()); !errors.Is(err, receipt.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func TestAReceiptIsProvedPastAStaleReplica(t *testing.T) {
	c := newCluster(t, 7, "old", "new")
	c.seal("old")
	c.must(errors.Join(c.enrol("phones", 1), c.Freeze(c.ctx, "old"), c.send(c.statement("phones", 0))))
	stale, home := &layout.Node{Identity: layout.Identity{Name: "stale", Role: layout.Replica, Log: "new"}}, c.world.Layout.Log("new")
	home.Cells = slices.Insert(home.Cells, 0, &layout.Cell{Name: "stale", Replicas: []*layout.Node{stale}})
	c.world.Add(stale.Identity).Start(func(ctx context.Context, env *role.Env) error {
		behind := api.Errorf(api.Behind, "it applies nothing")
		protocol.ReadRecord.Handle(env.Mux, func(context.Context, *protocol.Labels) (*protocol.Item, error) { return nil, behind })
		protocol.Put.Handle(env.Mux, func(context.Context, *protocol.Puts) (*protocol.PutResults, error) { return nil, behind })
		protocol.Ask.Handle(env.Mux, func(context.Context, *protocol.Question) (*protocol.Answer, error) {
			return &protocol.Answer{Body: api.AppendBatchResult(nil, api.BatchResult{Reply: api.Reply{Absent: true}})}, nil
		})
		return env.Host.Wait(ctx, nil, -1)
	})
	c.must(c.record())
}
