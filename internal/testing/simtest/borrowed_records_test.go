package simtest

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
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
