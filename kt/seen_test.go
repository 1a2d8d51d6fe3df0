package kt_test

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestACommitmentProvesASearchOfItsOwnVersionAlone(t *testing.T) {
	log := newLog()
	for _, value := range list("a", "b", "c") {
		log.Put(alice, value)
		log.Commit(0)
	}
	log.Commit(0)
	_, record := log.Readers(alice)
	expect := func(op string, request []byte, want error) {
		t.Helper()
		if _, _, err := log.Answer(op, request, false); !errors.Is(err, want) {
			t.Errorf("%s of %x: got %v, want %v", op, request, err, want)
		}
	}
	unless := func(proven bool) error {
		if proven {
			return nil
		}
		return kt.ErrUnseen
	}
	for shown := range kt.Version(3) {
		seen := record.Commitment(shown)
		expect("search", kt.SearchRequest{Label: alice, Seen: seen}.Encode(), unless(shown == 2))
		expect("search", kt.SearchRequest{Label: []byte("nobody"), Seen: seen}.Encode(), kt.ErrUnseen)
		expect("contact-monitor", kt.ContactMonitorRequest{Label: alice, Seen: seen}.Encode(), kt.ErrUnseen)
		for asked := range kt.Version(5) {
			entries := []kt.MapEntry{{Position: 3, Version: asked}}
			expect("contact-monitor", kt.ContactMonitorRequest{Label: alice, Entries: entries, Seen: seen}.Encode(), unless(asked == shown))
		}
	}
	first, _, _ := record.Value(0)
	last, _, _ := record.Value(2)
	for ticket, right := range map[kt.Ticket]bool{kt.TicketOf(record.Step(0).Proof): true, kt.TicketOf(last[:]): true, kt.TicketOf(first[:]): false} {
		expect("search", kt.SearchRequest{Label: alice, Seen: record.Commitment(2), Ticket: ticket}.Encode(), unless(right))
		expect("search", kt.SearchRequest{Label: alice, Seen: record.Commitment(1), Ticket: ticket}.Encode(), kt.ErrUnseen)
	}
	behind := []kt.MapEntry{{Position: 1, Version: 1}, {Position: 3, Version: 0}}
	expect("contact-monitor", kt.ContactMonitorRequest{Label: alice, Entries: behind, Seen: record.Commitment(0)}.Encode(), kt.ErrUnseen)
}
