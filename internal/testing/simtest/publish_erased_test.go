package simtest

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// successions are the ways in which the labels of one log come to the next, which must exist.
var successions = map[string]func(r *rescue, from, to string){
	"a move":              func(r *rescue, from, _ string) { r.migrate(from, operator.Pace{}) },
	"a lossless recovery": func(r *rescue, from, to string) { r.recover(r.job(to, r.kill(from))) },
	"a lossy recovery": func(r *rescue, from, to string) {
		earlier := r.backUp(from)
		r.set("bystander", from)
		r.stop(from)
		r.recover(r.job(to, earlier))
	},
}

func TestALabelStaysErasedInEveryLaterLogUntilARowNamesThat(t *testing.T) {
	for firstName, first := range successions {
		for thenName, then := range successions {
			t.Run(firstName+" and then "+thenName, func(t *testing.T) {
				r := startWitnessedRescue(t, 1, 3)
				r.expectRows("published A 1 = saved old:0", "unwritten A 1 = saved old:0", "returned A 1 = saved old:0")
				r.set("unpublished", "A")
				r.mustErase("published", "unwritten", "returned", "unpublished", "absent")
				r.expectRows("returned B 2 old:1 = saved old:2")
				for _, label := range []string{"published", "returned", "unpublished", "absent"} {
					r.set(label, "P")
				}
				first(r, "old", "new")
				r.expectRows("published A 2 = conflict erased new:0", "unpublished A 2 = conflict erased new:0", "absent A 2 = conflict erased new:0")
				r.set("published", "Q")
				r.set("unwritten", "Q")
				then(r, "new", r.addLog())
				for _, label := range []string{"published", "unwritten", "unpublished", "absent"} {
					r.expectRows(label + " A 2 = conflict erased third:0")
					r.expectRows(label + " B 2 third:0 = saved third:1")
					r.set(label, "R")
					r.expectRows(label + " C 3 = conflict written third:2")
				}
				r.expectRows("returned C 3 = conflict written third:0")
			})
		}
	}
}

func TestARecoveryThatFlagsAValueKeepsItsLabelErased(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 1 = saved old:0")
	r.mustErase("alice")
	r.set("alice", "P")
	trusted := r.backUp("old")
	r.set("alice", "Q")
	r.recover(trusting(r.job("new", r.kill("old")), trusted))
	r.expectFlagged("alice", true)
	r.expectRows("alice A 2 = conflict erased new:0")
	r.expectRows("alice P 2 new:0 = saved new:1")
	r.expectFlagged("alice", false)
}

func TestAThiefsRowEndsNoErasure(t *testing.T) {
	for _, movedOn := range []bool{false, true} {
		r := startRescue(t, 1)
		r.expectRows("alice A 1 = saved old:0")
		r.erase("alice")
		r.set("alice", "P")
		r.migrate("old", operator.Pace{})
		trusted := r.backUp("new")
		r.expectRows("alice forged 9 new:0 = saved new:1")
		if r.addLog(); movedOn {
			r.moveAll("new")
		}
		r.recover(stolen(r.job("third", r.kill("new")), trusted))
		r.expectRows("alice A 2 = conflict erased third:0")
	}
}

func TestARecoveryKeepsALabelErasedWhoseErasureOnlyTheTrailShows(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 1 = saved old:0")
	earlier := r.backUp("old")
	r.erase("alice")
	r.rewind(earlier)
	r.set("alice", "P")
	last := r.kill("old")
	r.recover(trusting(r.job("new", last), last))
	r.expect("alice", "P")
	r.expectRows("alice A 2 = conflict erased new:0")
}

// Release 0.6.1 gave a copy only its revision, whether a phone's write or an erasure had followed the last row.
func TestALabelThatRelease061MovedOutOfStepCountsAsErased(t *testing.T) {
	r := startRescue(t, 1)
	r.migrate("old", operator.Pace{})
	copied := protocol.Item{Label: []byte("alice"), Value: chain.Value{Bytes: []byte("P")}.Encode(), Published: epoch.Publication{Next: 2}}
	r.need(second(r.operator.Put(ctx, "new", protocol.Copy, []protocol.Item{copied})))
	r.expectRows("alice A 2 = conflict erased new:0")
	r.addLog()
	r.migrate("new", operator.Pace{})
	r.expectRows("alice A 2 = conflict erased third:0")
	r.expectRows("alice B 2 third:0 = saved third:1")
}

func TestOnlyARowWithItsValueFollowsAnImportThatHadNoRevision(t *testing.T) {
	r := startRescue(t, 1)
	for _, label := range []string{"alice", "bob", "carol"} {
		item := protocol.Item{Label: []byte(label), Value: chain.Value{Bytes: []byte("newer")}.Encode(), Published: epoch.Publication{Versions: 1}}
		r.need(second(r.operator.Import(ctx, []protocol.Item{item})))
	}
	r.expectRows("alice older 1 = conflict written old:0", "bob newer 2 = unchanged old:0")
	r.expectRows("bob older 1 = stale")
	r.migrate("old", operator.Pace{})
	r.expectRows("alice older 1 = conflict written new:0", "bob newest 3 = saved new:1", "carol newer 2 = unchanged new:0")
	r.expectRows("alice newest 3 new:0 = saved new:1")
}

// The first erasure reached no log, so only the repeat's mark can show that the published value is gone.
func TestARepeatThatKeepsAMovedValueLeavesItsLabelErased(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 1 = saved old:0")
	r.eraseUnheard(r.folder, "alice")
	r.set("alice", "P")
	r.moveAll("old")
	r.need(r.eraseSparing(func() {}))
	r.expectRows("alice A 2 = conflict erased new:2")
}

func TestAPhonesWriteStaysWrittenInEveryLaterLog(t *testing.T) {
	for firstName, first := range successions {
		for thenName, then := range successions {
			t.Run(firstName+" and then "+thenName, func(t *testing.T) {
				r := startWitnessedRescue(t, 1, 3)
				r.expectRows("published A 1 = saved old:0", "later A 1 = saved old:0")
				r.set("published", "P")
				r.set("unpublished", "P")
				first(r, "old", "new")
				r.expectRows("published B 2 = conflict written new:0", "unpublished B 2 = conflict written new:0")
				r.set("later", "P")
				then(r, "new", r.addLog())
				for _, label := range []string{"published", "unpublished", "later"} {
					r.expectRows(label + " B 2 = conflict written third:0")
					r.expectRows(label + " P 2 third:0 = unchanged third:0")
				}
			})
		}
	}
}

func TestARecoveryThatFlagsAPhonesWriteKeepsItWritten(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("published A 5 = saved old:0")
	r.set("published", "P")
	r.set("unpublished", "P")
	trusted := r.backUp("old")
	r.set("published", "Q")
	r.set("unpublished", "Q")
	r.recover(trusting(r.job("new", r.kill("old")), trusted))
	r.expectRows("published B 6 = conflict written new:0", "unpublished B 6 = conflict written new:0")
	r.addLog()
	r.migrate("new", operator.Pace{})
	for _, label := range []string{"published", "unpublished"} {
		r.expectFlagged(label, true)
		r.expectRows(label + " A 1 = conflict written third:0")
		r.expectRows(label + " P 6 third:0 = saved third:1")
		r.expectFlagged(label, false)
	}
}

func TestAThiefsRowHidesNoPhonesWrite(t *testing.T) {
	for _, movedOn := range []bool{false, true} {
		r := startRescue(t, 1)
		r.expectRows("alice A 1 = saved old:0", "bob A 1 = saved old:0")
		for _, label := range []string{"alice", "bob", "cy"} {
			r.set(label, "P")
		}
		trusted := r.backUp("old")
		r.expectRows("alice forged 9 old:1 = saved old:2", "bob forged 1 old:1 = saved old:2", "cy forged 9 old:0 = saved old:1")
		if movedOn {
			r.moveAll("old")
		}
		r.recover(stolen(r.job("new", r.kill("old")), trusted))
		r.expectRows("alice A 2 = conflict written new:0", "bob A 2 = conflict written new:0", "cy A 2 = conflict written new:0")
	}
}
