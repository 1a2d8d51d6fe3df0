package simtest

import (
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/admin/recovery"
)

// A saga ends with one more disaster, on whatever history it has drawn. Its operator gives no flag that the command has not asked for,
// and each account must then have its latest value, unless the command named that loss.

func (s *saga) end() {
	if s.t.Failed() || s.charge+3 > len(logNames) {
		return
	}
	s.bringTrails()
	s.Sleep(refillTime)
	s.harmed = false
	pick(s.cluster, []func(){s.endInTheft, s.endInTheft, s.endWithoutWitnesses})()
}

// endInTheft has a thief erase accounts before, during or after a move, from the operator's folder or from another.
// The operator may then erase one of them too, by a command that is killed.
func (s *saga) endInTheft() {
	dead, next := []string{logNames[s.charge]}, s.next()
	moveOn := func() {
		if s.Chance(0.5) {
			s.moveAll(dead[0])
		} else if s.Chance(0.5) && len(s.logs[next].held) == 0 {
			s.moveHalf()
		}
		s.noteMoved()
	}
	early := s.backUp(dead[0])
	moveOn()
	trusted := map[string]backup{dead[0]: s.backUp(dead[0]), next: s.backUp(next)}
	robbed, folder := []string{pick(s.cluster, s.labels), pick(s.cluster, s.labels)}, s.folder
	if s.Chance(0.5) {
		folder = s.colleague()
	}
	forged, err := s.eraseOver(s.operator.Net, folder, robbed...)
	s.need(err)
	s.failed = append(s.failed, forged)
	alsoErased := s.Chance(0.4) && s.killRepeat(robbed[0]) != ""
	if alsoErased {
		s.t.Logf("  the operator's own erasure of %s is killed", robbed[0])
		s.noteErased(robbed[0])
	}
	moveOn()
	target := next
	if s.Chance(0.6) {
		dead, target = append(dead, next), s.addLog()
	}
	s.t.Logf("  a thief erases %v, and the recovery goes to %s", robbed, target)
	job, backedUp := s.job(target), s.Chance(0.6)
	for _, log := range dead {
		stolen(job, trusted[log]).Copies[log] = []recovery.Copy{s.copyOf(s.kill(log))}
	}
	if backedUp { // before the move, so only the earlier log's copy has each value
		job.Copies[dead[0]] = append(job.Copies[dead[0]], s.copyOf(early))
	}
	if s.Chance(0.5) { // the operator has seen the erasure, and does not wait to be asked
		s.withdraw(forged)
	}
	s.waiving(job)
	var named []string
	named, job.Accepted = lossIn(second(s.givingUp(job).Preview(ctx, true)))
	for _, label := range named {
		v := s.current[label]
		switch {
		case v == nil || v.erased:
		case !slices.Contains(robbed, label):
			s.t.Fatalf("the recovery cannot account for %s, which nobody erased", label)
		case backedUp && target != next && s.logs[dead[0]].held[label] == v:
			s.t.Fatalf("the recovery gives up %s, which a copy has", v)
		}
	}
	s.recover(job)
	s.expectLatest(named, robbed)
}

// expectLatest leaves out the accounts whose loss was named. An absent account that a thief erased may be either.
func (s *saga) expectLatest(named, robbed []string) {
	for _, label := range s.labels {
		if !slices.Contains(named, label) && (s.current[label] != nil || !slices.Contains(robbed, label)) {
			s.expect(label, s.current[label].String())
		}
	}
}

// endWithoutWitnesses loses or empties the witnesses. The only copy lacks the head of the last update, or is from before that update.
func (s *saga) endWithoutWitnesses() {
	log, next := logNames[s.charge], s.next()
	unmoved := slices.DeleteFunc(slices.Clone(s.labels), func(label string) bool { return s.logs[next].held[label] != nil || s.current[label] == nil })
	if len(unmoved) == 0 {
		return
	}
	last := &version{label: pick(s.cluster, unmoved), text: "<the last update>"}
	stale := s.backUp(log)
	copied := s.saveUnheaded(log, last.text, func() { s.set(last.label, last.text) })
	s.current[last.label] = last
	s.stop(log)
	witnesses, emptied := s.machines(s.Layout.Log(log).Witnesses), s.Chance(0.5)
	for _, m := range witnesses {
		if m.Kill(); emptied {
			restore(m, nil)
		}
	}
	s.harmed = true
	s.Sleep(2 * refillTime)
	if s.Chance(0.5) {
		copied = stale
		copied.running = s.Chance(0.5) // or it passes for a replica's folder
	}
	job := unnamed(s.job(next, copied))
	var named []string
	givesUpIfAsked := func() {
		if giveUp := fmt.Sprintf("To give those updates up, say --head %s=%d:", log, stale.head.Size); strings.Contains(fmt.Sprint(second(job.Preview(ctx, true))), giveUp) {
			named, job.Heads[log] = []string{last.label}, stale.head
		}
	}
	if givesUpIfAsked(); named == nil {
		keepingUnheaded(job)
	}
	s.waiving(job)
	givesUpIfAsked()
	s.recover(s.givingUp(job))
	s.expectLatest(named, nil)
}
