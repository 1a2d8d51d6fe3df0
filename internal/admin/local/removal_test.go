package local_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// dryInit makes every check of init on the cluster file with an edit. It has the operator's word that silent nodes are down.
func (r *rig) dryInit(edit func(*deploy.Spec)) error {
	spec, err := deploy.ReadSpec(filepath.Join(r.Dir, "local.toml"))
	r.must(err)
	edit(spec)
	_, err = deploy.DryRun(r.Dir, spec, deploy.Options{AskNodes: true, NodesDown: true})
	return err
}

func (r *rig) initRefuses(why string, edit func(*deploy.Spec)) {
	r.Helper()
	if err := r.dryInit(edit); err == nil || !strings.Contains(err.Error(), why) {
		r.Fatalf("init gave %v, and not %q", err, why)
	}
}

func withoutFirstCell(s *deploy.Spec) { s.Logs[0].Cells = s.Logs[0].Cells[1:] }

const unshown = "no replica that stays has shown"

func TestAStoppedLogLosesNoReplica(t *testing.T) {
	r := up(t, local.Shape{Cells: 3})
	r.must(r.Stop(t.Context(), "old-a-1"))
	r.must(r.dryInit(withoutFirstCell))
	r.must(r.Stop(t.Context(), "old-seq-1"))
	r.must(r.dryInit(withoutFirstCell))
	r.must(r.Stop(t.Context(), "old-b-1")) // the one that is left cannot tell how far the others came
	r.initRefuses(unshown, withoutFirstCell)
	r.must(r.Down(t.Context()))
	r.initRefuses(unshown, withoutFirstCell)
	r.must(r.dryInit(func(s *deploy.Spec) {
		s.Logs[0].Cells = append(s.Logs[0].Cells, &deploy.CellSpec{Name: "d", Replicas: []*deploy.NodeSpec{{Name: "d-1", Address: "127.0.0.1:1", Public: "127.0.0.1:2"}}})
	}))
}

// sealOld adds a log, and moves into it.
func (r *rig) sealOld() operator.Operator {
	r.must(r.AddLog(r.Context()))
	r.change(func(l *deploy.LogSpec) { l.Movers = []*deploy.NodeSpec{{Name: "ferry"}} })
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(r.Context(), "old", operator.Pace{}))
	_, err := o.Await(r.Context(), "old", func(operator.Progress) {})
	r.must(err)
	_, err = o.SealNow(r.Context(), "old")
	r.must(err)
	return o
}

func TestASealedLogKeepsItsLastWholeCell(t *testing.T) {
	r := up(t, local.Shape{Cells: 2})
	r.sealOld()
	r.must(r.Stop(t.Context(), "old-seq-1", "old-witness-1", "ferry"))
	r.change(func(l *deploy.LogSpec) { l.Sealed, l.Sequencers, l.Witnesses, l.Movers = true, nil, nil, nil })
	r.must(r.Wipe("old-b-1"))
	r.initRefuses(unshown, withoutFirstCell)
	r.settle()
	r.must(r.Stop(t.Context(), "old-a-1"))
	r.must(r.dryInit(withoutFirstCell))
}

func TestAllLookupServersGoAtOnceOnlyIfTheyAreDead(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Lookups: 2})
	renamed := func(s *deploy.Spec) {
		for _, n := range s.Lookups {
			n.Name = "other-" + n.Name
		}
	}
	r.initRefuses("the only lookup servers", renamed)
	r.must(r.Stop(t.Context(), "lookup-1", "lookup-2"))
	r.must(r.dryInit(renamed))
	r.must(r.Stop(t.Context(), "old-a-1"))
	r.initRefuses(unshown, renamed)
}

func TestARetiredLogGoesTogetherWithItsDeadSuccessor(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	o := r.sealOld()
	r.must(r.AddLog(t.Context()))
	r.settle()
	old, last := r.Layout().Logs[0].ID(), r.Layout().Logs[2]
	final, err := o.Read(t.Context(), "new", chain.TopicFinal.Label(old))
	r.must(err)
	retired := protocol.RecordItem("", old, []byte("retired"))
	retired.Label = slices.Concat([]byte(protocol.RegistrarPrefix+"retired-1/"), old[:], make([]byte, 4))
	_, err = o.Put(t.Context(), last.Name, protocol.Record, []protocol.Item{ // as a recovery leaves them
		retired, protocol.RecordItem(chain.TopicFinal, old, final), protocol.RecordItem(chain.TopicRecovery, last.ID(), []byte("a notice")),
	})
	r.must(err)
	r.must(r.Stop(t.Context(), "old-a-1", "new-a-1"))
	spec, err := deploy.ReadSpec(filepath.Join(r.Dir, "local.toml"))
	r.must(err)
	for _, l := range spec.Logs[:2] {
		l.Sealed, l.Sequencers, l.Cells, l.Movers, l.Witnesses = true, nil, nil, nil, nil
	}
	_, err = deploy.DryRun(r.Dir, spec, deploy.Options{AskLogs: true})
	r.must(err)
}

func TestNoRevisionLeavesPhonesOnlyNewLookupCells(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Lookups: 2, LookupCells: 2})
	renamed := func(cells int) func(*deploy.Spec) {
		return func(s *deploy.Spec) {
			for _, cell := range s.Logs[0].Cells[1:][:cells] {
				for _, n := range cell.Replicas {
					n.Name = "other-" + n.Name
				}
			}
		}
	}
	r.initRefuses("the only lookup servers or cells", renamed(2))
	r.must(r.dryInit(renamed(1)))
}

// The followers run on while the log stops, so they cannot tell how far its only voter came.
func TestFollowersThatAreGivenVotesDoNotSayWhereTheLogEnds(t *testing.T) {
	up(t, local.Shape{Cells: 1, Followers: 2}).promoteBesideAStoppedVoter()
}

func TestFormerVotersThatAreGivenVotesDoNotSayWhereTheLogEnds(t *testing.T) {
	r := up(t, local.Shape{Cells: 3})
	for i, voter := range []string{"old-c-1", "old-b-1"} {
		r.must(r.Change(func(s *deploy.Spec) { s.Logs[0].Cells[2-i].Upstream = "a" }))
		must(r.Reload())
		r.eventually("it is listed as a follower", func() bool { u, err := r.vitals(voter); return err == nil && u.Revision == r.Revision() })
	}
	r.promoteBesideAStoppedVoter()
}

// They see neither the revisions that take their votes, nor any between those and the last.
func TestFormerVotersThatSleptThroughTheirTimeAsFollowersDoNotSayWhereTheLogEnds(t *testing.T) {
	r, sleepers := up(t, local.Shape{Cells: 3}), []string{"old-c-1", "old-b-1"}
	for i, voter := range sleepers {
		r.must(r.Pause(voter))
		r.must(r.Change(func(s *deploy.Spec) { s.Logs[0].Cells[2-i].Upstream = "a" }))
		must(r.Reload())
	}
	r.update()
	r.must(r.Stop(r.Context(), "old-seq-1", "old-a-1"))
	for i := range sleepers {
		r.must(r.Change(func(s *deploy.Spec) { s.Logs[0].Cells[1+i].Upstream = "" }))
		must(r.Reload())
	}
	for _, voter := range sleepers {
		r.must(r.Resume(voter))
	}
	r.initRefuses(unshown, withoutFirstCell)
}

func (r *rig) promoteBesideAStoppedVoter() {
	r.must(r.Stop(r.Context(), "old-seq-1", "old-a-1"))
	for i, follower := range []string{"old-b-1", "old-c-1"} {
		r.must(r.Change(func(s *deploy.Spec) { s.Logs[0].Cells[1+i].Upstream = "" }))
		must(r.Reload())
		r.eventually("it is listed as a voter", func() bool { u, err := r.vitals(follower); return err == nil && u.Revision == r.Revision() })
		r.initRefuses(unshown, func(s *deploy.Spec) {
			s.Logs[0].Cells[0].Upstream = "b"
			s.Logs[0].Cells[2].Upstream = strings.Repeat("b", 1-i)
		})
	}
	r.initRefuses(unshown, withoutFirstCell)
}
