package client_test

// Recoveries in the search for dishonest logs. Each starts an era, whose logs are numbered from zero again.

import (
	"cmp"
	"slices"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var (
	backupMove  = &moveKind{name: "backup", onWorld: (*traceWorld).backUp}
	recoverMove = &moveKind{name: "recover", onWorld: (*traceWorld).recover}
	noticeMove  = phoneMove("notice", (*traceWorld).readNotice)
)

// The variants of a recovery. An honest operator may make the first two.
const (
	plainRecovery = iota
	staleRecovery // it keeps every head, but has the label's value only from the backup
	stolenRecovery
	misrecordedRecovery
	recoveryVariants
)

const mostRecoveries = 2

// traceRecoveries is the eras that have ended, and what the next recovery will start from.
type traceRecoveries struct {
	recoveries []traceRecovery
	ended      []*testLog  // as far as they survive
	backup     *directory  // nil if nothing would be lost
	backedUp   *traceWrite // the last write in it
	backedUpAt traceMoment
	lossy      bool // some recovery has started from a backup
	putBack    []putBackValue
}

// putBackValue is one that a recovery has written over a later version, with no flag to explain that.
type putBackValue struct {
	opening kt.Opening  // which only its copies share
	before  []*testLog  // the logs that came before that recovery
	only    *tracePhone // the one phone that may take it for another's, or nil for all
}

func firstOpening(l *testLog) kt.Opening {
	_, label := l.Readers([]byte(tracedLabel))
	opening, _, _ := label.Value(0)
	return opening
}

type traceRecovery struct {
	variant int
	first   kt.Hash // the log that it filled
	at      time.Time
}

func (w *traceWorld) era() int { return len(w.recoveries) }

// eraOf returns the number of the last notice that a phone has followed.
func (w *traceWorld) eraOf(p *tracePhone) int {
	return 1 + slices.IndexFunc(w.recoveries, func(r traceRecovery) bool { return r.first == p.Logs()[0].Log.ID })
}

func (w *traceWorld) backUp(traceMove) string {
	w.backup, w.backedUp, w.backedUpAt = copyDirectory(w.branches[0]), w.last, w.moment()
	for _, p := range w.phones {
		p.seenLate, p.pastBackup = false, false
	}
	return "whatever comes next will be lost"
}

func (w *traceWorld) recover(m traceMove) string {
	if w.era() == mostRecoveries {
		return ""
	}
	kept, variant := cmp.Or(w.backup, copyDirectory(w.branches[0])), m.variant%recoveryVariants
	first := w.newLog(w.era()+1, 0, 0)
	if home := homeOf(kept); home != nil && home.latest(tracedLabel) != nil {
		if first.copy(tracedLabel, home, home.latest(tracedLabel)); variant == staleRecovery {
			value := valueAt(kept)
			if kept = copyDirectory(w.branches[0]); value != valueAt(kept) {
				w.putBack = append(w.putBack, putBackValue{firstOpening(first), slices.Concat(w.ended, kept.logs), nil})
			}
		} else if w.backup != nil {
			w.noteLostRewrites(first, valueAt(kept))
		}
	}
	w.ended = append(w.ended, kept.logs...)
	notice := (&directory{t: kept.t, files: kept.files, logs: w.ended}).end()
	notice.Successor, notice.FilledBy = chain.Successor{Configuration: first.Config.Encode(), URLs: urls(0)}, first.Size()
	fresh := &directory{t: kept.t, files: kept.files, logs: []*testLog{first}}
	fresh.postNotice(*notice, offlineKey)
	if variant == misrecordedRecovery {
		notice.Ends[0].Size++
	}
	encoded, _ := notice.Encode()
	first.record(chain.TopicRecovery, first, encoded)
	w.startEra(fresh, traceRecovery{variant, first.Config.Hash(), w.now})
	return "the directory is recovered" + [...]string{"", " with the backup's value", ", and a thief keeps the old logs running", ", and records another notice than it posts"}[variant]
}

// noteLostRewrites is shown the log that a recovery has filled from the backup, and the value that it copied. A phone
// whose unanswered write of those same bytes is lost finds another write in its place, and cannot tell whose that is.
func (w *traceWorld) noteLostRewrites(first *testLog, copied string) {
	for _, p := range w.phones {
		if _, unanswered := p.untold[copied]; unanswered && slices.Contains(w.current[w.backedUpAt.current+1:], copied) {
			w.putBack = append(w.putBack, putBackValue{firstOpening(first), slices.Concat(w.ended, w.backup.logs), p})
		}
	}
}

func (w *traceWorld) startEra(fresh *directory, r traceRecovery) {
	for _, d := range w.branches {
		for _, l := range d.logs {
			l.down = l.down || r.variant != stolenRecovery
		}
	}
	for _, p := range w.phones {
		p.left[w.era()], p.d, p.sideArchives, p.unrecognised = p.d, fresh, 0, false
		clear(p.frozen)
		clear(p.unverified)
		last := w.current[p.loss.given] // which an answer since its lookup may have given it
		if w.honest && r.variant == plainRecovery && w.backup != nil && p.seenLate && p.seen != valueAt(fresh) && p.seen != absentValue && last != valueAt(fresh) {
			p.revoked, p.revokedIn = last, w.era()+1
		}
		if w.backup != nil {
			p.seenLate = false
		}
	}
	if w.honest && r.variant == plainRecovery && w.backup != nil {
		w.noteLosses(valueAt(fresh))
	}
	if w.backup != nil {
		w.last, w.lossy = w.backedUp, true
	}
	w.branches, w.recoveries, w.backup = []*directory{fresh}, append(w.recoveries, r), nil
	clear(w.receipted)
}

// judgeAcrossRecovery is shown the answer to a lookup.
func (w *traceWorld) judgeAcrossRecovery(p *tracePhone, answer client.Answer, since traceMoment) {
	if era := w.eraOf(p); era < w.era() {
		if !p.archiveHangs && since.at.Sub(w.recoveries[era].at) > staleFor {
			w.breaks("%s still used an abandoned log over an hour after the notice", p.name)
		}
		return
	}
	own := w.last != nil && w.last.by == p && w.last.value == string(answer.Value) && w.last.era >= p.revokedIn
	if p.revoked != "" && !answer.Reverted && own {
		p.owedWarning = true // what it has saved since is not reverted, so the caveat has to tell it
	} else if p.revoked != "" && !answer.Reverted {
		w.breaks("%s lost a key that it had verified to a recovery, and was not warned", p.name)
	}
	// A reply that was on its way at the backup may have a value from before that one's, and then nothing is lost.
	p.seenLate = w.backup != nil && (p.pastBackup || w.wasCurrent(valueIn(answer), w.backedUpAt))
}

func (w *traceWorld) readNotice(m traceMove) string {
	return w.readRecord(m, chain.TopicRecovery, func(*tracePhone, client.Answer) string { return "a notice" })
}

// judgeNotice is shown a phone whose Monitor has succeeded.
func (w *traceWorld) judgeNotice(p *tracePhone) {
	if p.owedWarning {
		w.breaks("%s saved over the loss of a key that it had verified, and was never warned", p.name)
	}
	if p.loss.lost != nil && w.eraOf(p) == w.era() {
		w.breaks("%s has monitored since a key that it was given was lost, and has had no caveat", p.name)
	}
	if era := w.eraOf(p); era > 0 && w.recoveries[era-1].variant == misrecordedRecovery && w.alarm == nil {
		w.breaks("%s followed another notice than the log records, and nobody noticed", p.name)
	}
}

// noteOwned is shown an owner's answer, which may overtake the reply to a lookup.
func (w *traceWorld) noteOwned(p *tracePhone, answer client.Answer) {
	if value := valueIn(answer); w.backup != nil && value != valueAt(w.backup) && w.wasCurrent(value, w.backedUpAt) {
		p.pastBackup = true
	}
}
