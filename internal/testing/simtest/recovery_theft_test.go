package simtest

import (
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
)

// A thief replaces keys, signs up and erases, in logs of several cells, while a move goes from one share to another. An operator erases meanwhile.
// After the recovery each label has the value that it had before the theft, or is flagged, and only the operator's erasures hold.
func TestNothingThatAThiefWroteIsRecoveredUnflagged(t *testing.T) {
	const sealed = 101
	for _, target := range []string{"new", "third"} {
		for seed, shares := range [][2]float64{{0, 0}, {0, 50}, {30, 70}, {50, 100}, {0, sealed}, {50, sealed}, {100, sealed}} {
			if target == "new" && shares[1] == sealed { // that log has then taken over
				continue
			}
			t.Run(fmt.Sprint(target, shares), func(t *testing.T) {
				r := startRescueOf(t, uint64(seed), shape{logs: 2, sequencers: 1, movers: 1, witnesses: 3, cells: []int{2, 1, 1}, bits: 1})
				r.shape.witnesses = 3
				moveTo := func(share float64) {
					if share == sealed {
						r.migrate("old", operator.Pace{Percent: 100})
					} else if share > 0 {
						r.moveShare("old", share)
					}
				}
				labels, want := r.confide(18), map[string]string{}
				moveTo(shares[0])
				trusted := []backup{r.backUp("old"), r.backUp("new")}
				for i := range 6 {
					labels = append(labels, fmt.Sprint("stranger-", i))
				}
				var genuine, forged []string
				for i, label := range labels {
					found, err := r.device().Lookup(ctx, []byte(label))
					r.need(err)
					want[label] = shown(found)
					// A recovery to the new log is only for a thief who could not write there.
					switch inOld := found.Log.Index == 0 && (found.Found || shares[0] == 0); {
					case i%6 == 0 && found.Found:
						id, err := r.eraseOver(r.operator.Net, r.folder, label)
						r.need(err)
						want[label], genuine = "erased", append(genuine, id)
					case target == "new" && !inOld:
					case i%6 == 1 && found.Found:
						id, err := r.eraseOver(r.operator.Net, r.colleague(), label)
						r.need(err)
						forged = append(forged, id)
					case i%6 < 5:
						r.set(label, "the thief's")
					}
				}
				moveTo(shares[1])
				if target == "new" {
					trusted = trusted[:1]
				} else {
					r.addLog()
				}
				named := r.recoverFromTheft(target, trusted, genuine, forged)
				for i, label := range labels {
					answer, err := r.device().Lookup(ctx, []byte(label))
					movedMark := answer.Erased && target == "new" && i%6 == 1 && slices.Contains(named, label) // no recovery overwrites a moved label
					if r.need(err); shown(answer) != want[label] && (want[label] == "erased" || !answer.Reverted && !movedMark) {
						t.Errorf("%s is %q with no flag, want %q", label, shown(answer), want[label])
					}
				}
			})
		}
	}
}

// recoverFromTheft gives the recovery one cell from before the theft, and two from after it. It returns the accounts that were named as lost.
func (r *rescue) recoverFromTheft(target string, trusted []backup, genuine, forged []string) (named []string) {
	job := wanting(r.job(target), genuine...)
	for _, before := range trusted {
		after := r.kill(before.log)
		stolen(job, before).Copies[before.log] = []recovery.Copy{
			copyIn(after, before.log+"-a-1"), copyIn(after, before.log+"-a-2"), copyIn(after, before.log+"-b-1"), copyIn(before, before.log+"-a-1"), copyIn(before, before.log+"-a-2"),
		}
	}
	for _, id := range forged {
		r.refuses(job, "--withdraw "+id)
		r.withdraw(id)
	}
	named, job.Accepted = lossIn(second(job.Preview(ctx, true)))
	r.recover(job)
	return named
}
