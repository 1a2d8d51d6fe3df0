package simtest

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	backups "keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
)

var (
	namedLoss   = regexp.MustCompile(`(?s)lack the current values of \[(.*?)\], .*--accept-loss (\w+)`)
	quotedLabel = regexp.MustCompile(`"[^"]*"`)
)

// lossIn returns the accounts that a refusal names as lost, and the digest that accepts it.
func lossIn(refusal error) (labels []string, digest string) {
	named := namedLoss.FindStringSubmatch(fmt.Sprint(refusal))
	if named == nil {
		return nil, ""
	}
	for _, quoted := range quotedLabel.FindAllString(named[1], -1) {
		label, _ := strconv.Unquote(quoted)
		labels = append(labels, label)
	}
	return labels, named[2]
}

// accepting checks that a recovery names just some accounts as lost, and accepts that.
func (r *rescue) accepting(job *recovery.Recovery, labels ...string) *recovery.Recovery {
	r.t.Helper()
	r.refuses(job, fmt.Sprintf("lack the current values of %q", labels))
	_, job.Accepted = lossIn(second(job.Preview(ctx, true)))
	return job
}

// stealAway erases labels from a thief's folder, and has the operator withdraw that.
func (r *rescue) stealAway(labels ...string) {
	id, err := r.eraseOver(r.operator.Net, r.colleague(), labels...)
	r.need(err)
	r.withdraw(id)
}

func startVault(t *testing.T) *vault {
	return &vault{rescue: startRescue(t, 1), objects: map[string][]byte{}, retaining: true}
}

// fromPlace gives a job the backup.
func (v *vault) fromPlace(job *recovery.Recovery, then func(*recovery.Recovery)) {
	v.read(func(_ *backups.Summary, copies map[string][]recovery.Copy) {
		job.Copies = copies
		then(job)
	})
}

func TestAValueThatOnlyAnEarlierLogsBackupHasIsRestored(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			v := startVault(t)
			v.set("alice", "first")
			v.set("alice", "hers")
			v.need(v.run(v.soundPlace()))
			if v.moveAll("old"); sealed {
				v.migrate("old", operator.Pace{Percent: 100})
			}
			inOld, inNew := v.backUp("old"), v.backUp("new")
			v.stealAway("alice")
			v.need(v.run(v.soundPlace()))
			v.stop("old", "new")
			v.fromPlace(stolen(stolen(v.job(v.addLog()), inOld), inNew), func(job *recovery.Recovery) { v.recover(job) })
			v.expect("alice", "hers")
		})
	}
}

func TestAfterATheftTheFoldersOwnErasuresAreAskedAboutToo(t *testing.T) {
	r := startRescue(t, 1)
	ids := map[string]string{}
	erase := func(label string) {
		id, err := r.eraseOver(r.operator.Net, r.folder, label)
		r.need(err)
		ids[label] = id
	}
	for _, label := range []string{"earlier", "robbed", "leaver"} {
		r.set(label, secretOf(label))
	}
	erase("earlier")
	trusted := r.backUp("old")
	erase("robbed")
	erase("leaver")
	job := stolen(r.job("new", trusted, r.kill("old")), trusted)
	r.refuses(job, ids["robbed"]+` are ["robbed"]`)
	r.withdraw(ids["robbed"])
	r.refuses(job, "--erasure "+ids["leaver"])
	r.recover(wanting(job, ids["leaver"]))
	r.expect("robbed", secretOf("robbed"))
	r.expect("leaver", "erased")
	r.expect("earlier", "erased")
}

// The target keeps whatever has moved to it, so the recovery can only say what is lost there.
func TestAThiefsErasureThatTheTargetHoldsIsNamed(t *testing.T) {
	for name, steal := range map[string]func(*rescue){
		"after the move":  func(r *rescue) { r.moveAll("old"); r.stealAway("alice") },
		"with no record":  func(r *rescue) { r.moveAll("old"); r.mustErase("alice") },
		"before the move": func(r *rescue) { r.stealAway("alice"); r.moveAll("old") },
	} {
		for _, moved := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", moved by the head: ", moved), func(t *testing.T) {
				r := startRescue(t, 1)
				r.set("alice", "hers")
				r.set("bob", "his")
				r.set("cy", "gone")
				if r.erase("cy"); moved {
					r.moveAll("old")
				}
				trusted := r.backUp("old")
				steal(r)
				r.stop("old")
				job := stolen(r.job("new", trusted), trusted)
				r.refuses(job, "recover --to a log after it")
				r.recover(r.accepting(job, "alice"))
				r.expect("bob", "his")
			})
		}
	}
}

func TestAThiefsMarkThatALaterLogsHeadHoldsIsNamed(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	trusted := r.backUp("old")
	r.stealAway("alice")
	r.moveAll("old")
	late := r.kill("new")
	r.stop("old")
	r.recover(r.accepting(stolen(stolen(r.job(r.addLog(), trusted, late), trusted), late), "alice"))
}

func TestAValueThatNoCopyHasIsGivenUpOnlyByAcceptingItsName(t *testing.T) {
	for _, theft := range []bool{true, false} {
		t.Run(fmt.Sprint("theft=", theft), func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "hers")
			r.set("bob", "his")
			trusted := r.backUp("old")
			r.stealAway("alice")
			first := r.backUp("old")
			r.stealAway("bob")
			last := r.kill("old")
			job := func(copied backup) *recovery.Recovery {
				job := trusting(r.job("new", copied), trusted)
				job.Stolen = theft
				return job
			}
			both := job(last)
			both.Accepted = r.accepting(job(first), "alice").Accepted
			resumed := job(last)
			resumed.Accepted = r.accepting(both, "alice", "bob").Accepted
			r.killFill(both, 2)
			r.recover(resumed)
			r.expect("alice", "erased")
		})
	}
}
