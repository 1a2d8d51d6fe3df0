package simtest

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// askAlone has a server answer a search by itself, at a head or else at its latest. It must borrow a record that it lacks.
func (c *cluster) askAlone(server, label string, at kt.TreeHead) ([]byte, error) {
	answer, err := protocol.Ask.Call(ctx, c.Operator.Net, server, &protocol.Question{Request: plainSearch(label), Here: true, At: at}, 3*time.Second)
	if err != nil {
		return nil, err
	}
	return answer.Body, nil
}

func isLoan(m sim.Message) bool { return m.Method == paged.BorrowCall.Name && m.Answer }

func TestABorrowedRecordGivesTheHoldersAnswer(t *testing.T) {
	c := start(t, 1, eightLookups)
	labels := c.accounts(12)
	c.addVersions(labels[0], 3, []byte("\x00again"))
	c.mustErase(labels[1])
	c.moveHalf(labels)
	c.Sleep(2 * time.Second)
	for _, label := range append(labels, "nobody") {
		holders, others := c.lookupHolders(label)
		got, err := c.askAlone(others[0], label, kt.TreeHead{})
		c.must(err)
		if want, err := c.askAlone(holders[0], label, kt.UnverifiedHead(got)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s: the holder's answer differs, with %v", label, err)
		}
	}
}

func TestAPopularLabelIsBorrowedAboutOnceForEachHead(t *testing.T) {
	c := start(t, 1, eightLookups)
	label, loans := c.accounts(1)[0], 0
	_, others := c.lookupHolders(label)
	c.Sleep(2 * time.Second)
	c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, time.Millisecond
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoan(m) {
			loans++
		}
		return true
	}
	size := func() kt.Size { return status(c, protocol.ReplicaStatus, others[0]).Head.Size }
	before := size()
	c.must(host.Each(c.Operator.Host, 1000, 1000, func(int) error {
		c.Sleep(c.Between(0, 3*time.Second))
		return second(c.askAlone(others[0], label, kt.TreeHead{}))
	}))
	if heads := int(size()-before) + 1; loans == 0 || loans > 2*heads { // a search may still be at the head before
		t.Errorf("%d loans for %d heads", loans, heads)
	}
}

func TestABorrowedRecordThatDoesNotFitIsNeverShownAndHarmsNothing(t *testing.T) {
	c := start(t, 1, eightLookups)
	label := c.accounts(1)[0]
	_, others := c.lookupHolders(label)
	c.Sleep(2 * time.Second)
	var outdated []byte
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoan(m) {
			outdated = bytes.Clone(m.Body)
		}
		return true
	}
	c.must(second(c.askAlone(others[0], label, kt.TreeHead{})))
	c.addVersions(label, 1, []byte("\x00latest"))
	for name, spoil := range []func(body []byte){
		func(body []byte) { copy(body, outdated) },
		func(body []byte) { clear(body) }, // an absence
		func(body []byte) { copy(body, bytes.ReplaceAll(body, []byte("latest"), []byte("forged"))) },
	} {
		c.Sleep(2 * time.Second)
		c.Net.Intercept = func(m sim.Message) bool {
			if isLoan(m) {
				spoil(m.Body)
			}
			return true
		}
		if _, err := c.askAlone(others[0], label, kt.TreeHead{}); api.ReasonOf(err) != api.NotHeld {
			t.Errorf("wrong record %d gave %v", name, err)
		}
		c.Net.Intercept = nil
		if body, err := c.askAlone(others[0], label, kt.TreeHead{}); err != nil || !bytes.Contains(body, []byte("latest")) {
			t.Errorf("the search after wrong record %d gave %v", name, err)
		}
	}
	if rebuilds := status(c, protocol.ReplicaStatus, others[0]).Rebuilds; rebuilds > 0 {
		t.Errorf("the server loaded again %d times", rebuilds)
	}
}

func TestAnErasureReachesABorrowedRecord(t *testing.T) {
	c := start(t, 1, eightLookups)
	label := c.accounts(1)[0]
	_, others := c.lookupHolders(label)
	c.addVersions(label, 1, []byte("\x00secret"))
	before, err := c.askAlone(others[0], label, kt.TreeHead{})
	if c.must(err); !bytes.Contains(before, []byte("secret")) {
		t.Fatal("the answer lacks the value")
	}
	c.mustErase(label)
	for _, at := range []kt.TreeHead{kt.UnverifiedHead(before), {}} {
		if body, err := c.askAlone(others[0], label, at); bytes.Contains(body, []byte("secret")) || at.Size == 0 && err != nil {
			t.Errorf("at head %d the value was shown, or the search gave %v", at.Size, err)
		}
	}
}

// A sealed log's erasures come with no head, so a borrower would keep the value.
func TestASealedLogLendsOnlyTombstones(t *testing.T) {
	c := start(t, 1, eightLookups)
	label := c.accounts(1)[0]
	_, others := c.lookupHolders(label)
	c.Sleep(2 * time.Second)
	unmoved := status(c, protocol.ReplicaStatus, others[0]).Head.Size
	c.migrate("old", operator.Pace{})
	c.Sleep(2 * time.Second)
	c.must(second(c.askAlone(others[0], label, kt.TreeHead{})))
	request := paged.BorrowRequest{Hash: c.placementHash(label), Size: unmoved, Reached: unmoved}
	if _, err := paged.BorrowCall.Call(ctx, c.Operator.Net, "old-b-1", &request, time.Second); !api.Is(err, api.Forbidden) {
		t.Errorf("a loan of the value from before the move gave %v", err)
	}
}

// Replicas of release 0.6.1 lend nothing.
func TestAVoterAnswersForDeadHoldersIfNoneLendsTheRecord(t *testing.T) {
	c := start(t, 1, eightLookups)
	label := c.accounts(1)[0]
	holders, others := c.lookupHolders(label)
	c.Sleep(2 * time.Second)
	for _, name := range holders {
		c.Machine(name).Kill()
	}
	searches := 0
	c.Net.Intercept = func(m sim.Message) bool {
		switch {
		case isReadOfAVoter(m):
			searches++
		case isLoan(m):
			*m.Refusal = *api.UnknownCall.Refusal(m.Method)
		case m.Method == paged.BorrowCall.Name:
			clear(m.Body) // so that there is a refusal to replace
		}
		return true
	}
	if _, err := c.RoundTrip(ctx, others[0], new(plainSearch(label))); err != nil || searches == 0 {
		t.Errorf("voters got %d searches, and the phone %v", searches, err)
	}
}

// A server whose head is from before a label moved rechecks the label at a later head. No proof is made from that record.
func TestAnOutdatedLoanCannotHideATombstone(t *testing.T) {
	c := start(t, 1, eightLookups)
	label := c.accounts(1)[0]
	_, others := c.lookupHolders(label)
	c.addVersions(label, 1, []byte("\x00unmoved"))
	c.Sleep(2 * time.Second)
	var outdated []byte
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoan(m) && m.Refusal == nil {
			outdated = bytes.Clone(m.Body)
		}
		return true
	}
	c.must(second(c.askAlone(others[0], label, kt.TreeHead{})))
	c.Net.Intercept = nil
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	var before kt.TreeHead
	c.eventually(time.Minute, "the label moves", func() bool {
		body, err := c.askAlone(others[0], label, kt.TreeHead{})
		if bytes.Contains(body, []byte("unmoved")) {
			before = kt.UnverifiedHead(body)
			return false
		}
		return err == nil
	})
	c.Sleep(time.Second)
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoan(m) {
			copy(m.Body, outdated)
		}
		return true
	}
	question := &protocol.Question{Request: plainSearch(label), Here: true, At: before, Current: true}
	answer, err := protocol.Ask.Call(ctx, c.Operator.Net, others[0], question, 3*time.Second)
	if api.ReasonOf(err) != api.NotHeld {
		t.Errorf("the search gave %v, and showed the moved value: %t", err, err == nil && bytes.Contains(answer.Body, []byte("unmoved")))
	}
}

// A lookup server's epochs have no writes to the labels that it borrows, so they cannot show that such a label has stayed.
func TestABorrowerThatLacksOnlyTheHeadOfATombstoneShowsNoMovedValue(t *testing.T) {
	c := start(t, 1, eightLookups)
	labels := c.accounts(8)
	label := labels[0]
	_, others := c.lookupHolders(label)
	server := others[0]
	c.addVersions(label, 1, []byte("\x00unmoved"))
	c.Sleep(2 * time.Second)
	shows := func(name string) (bool, error) {
		question := &protocol.Question{Request: plainSearch(label), Here: true}
		question.Request.Nonce = api.TimeNonce(c.Now())
		if name != server {
			question.Request.MinSize = c.signedSize()
		}
		answer, err := protocol.Ask.Call(ctx, c.Operator.Net, name, question, 3*time.Second)
		return err == nil && bytes.Contains(answer.Body, []byte("unmoved")), err
	}
	cursor := func(name string) epoch.Cursor { return status(c, protocol.ReplicaStatus, name).Cursor }
	await := func(what string, done func() bool) {
		for began := c.Elapsed(); !done(); c.Sleep(5 * time.Millisecond) {
			if c.Elapsed() > began+10*time.Second {
				t.Fatalf("%s: the cells are at %v, and the server at %v", what, cursor("old-b-1"), cursor(server))
			}
		}
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
	votes, feed := false, true
	c.Net.Intercept = func(m sim.Message) bool {
		return (votes || m.Method != protocol.Vote.Name || m.From.Log != "old") && (feed || m.Method != protocol.Pull.Name || m.To.Name != server)
	}
	for unmoved := true; unmoved; { // the log takes one step each time, and the server gets its epoch but not its head
		c.Sleep(100 * time.Millisecond)
		var next epoch.Cursor
		await("the next epoch", func() bool { next = cursor("old-b-1"); return next.Epochs > next.Heads && cursor(server) == next })
		votes, feed = true, false
		await("its head", func() bool { return cursor("old-b-1").Heads >= next.Epochs })
		votes = false
		var err error
		unmoved, err = shows("old-b-1")
		c.must(err)
		if stale, _ := shows(server); stale && !unmoved {
			t.Errorf("the label left at head %d, and the server then showed its value", next.Epochs)
		} else if cursor(server) != next {
			t.Fatalf("the server has gone on from %v to %v", next, cursor(server))
		}
		feed = true
	}
}

func TestABorrowerThatLacksOnlyTheHeadOfATombstoneCallsNoLabelAbsent(t *testing.T) {
	for name, leaderless := range map[string]bool{"by the leader's word": false, "by the stand-ins' word": true} {
		t.Run(name, func(t *testing.T) {
			c, labels := restAtHalf(t, shape{logs: 2, sequencers: 3, movers: 1, lookups: 4, cells: []int{1, 1, 1}, bits: 2}, 2)
			_, others := c.lookupHolders(labels[0])
			if c.missTombstoneOf(labels[0], others[0], true); leaderless {
				c.eachSequencer((*sim.Machine).Kill)
			}
			question := &protocol.Question{Request: plainSearch(labels[0]), Here: true}
			question.Request.Nonce = api.TimeNonce(c.Now())
			if answer, err := protocol.Ask.Call(ctx, c.Operator.Net, others[0], question, 3*time.Second); err == nil && answer.Absent {
				t.Error("a label that had moved was called absent")
			}
		})
	}
}
