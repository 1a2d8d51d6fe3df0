package kt_test

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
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
	for ticket, right := range map[kt.Ticket]bool{kt.TicketOf(record.Step(0).Proof): true, kt.TicketOf(last[:]): false, kt.TicketOf(first[:]): false} {
		expect("search", kt.SearchRequest{Label: alice, Seen: record.Commitment(2), Ticket: ticket}.Encode(), unless(right))
		expect("search", kt.SearchRequest{Label: alice, Seen: record.Commitment(1), Ticket: ticket}.Encode(), kt.ErrUnseen)
	}
	behind := []kt.MapEntry{{Position: 1, Version: 1}, {Position: 3, Version: 0}}
	expect("contact-monitor", kt.ContactMonitorRequest{Label: alice, Entries: behind, Seen: record.Commitment(0)}.Encode(), kt.ErrUnseen)
}

// Whatever a former contact makes of its search, a label's later versions do not change whether it is answered.
func TestNoTicketLapsesAtALaterVersion(t *testing.T) {
	log := newLog()
	type probe struct {
		request  kt.ContactMonitorRequest
		answered bool
	}
	var probes []probe
	for i, value := range []chain.Value{{Kind: chain.KindUser}, {Kind: chain.KindErased}, {Kind: chain.KindUser}, {Kind: chain.KindTombstone}} {
		log.Put(alice, value.Encode())
		log.Commit(0)
		_, record := log.Readers(alice)
		version := kt.Version(i)
		opening, _, _ := record.Value(version)
		for ticket, answered := range map[kt.Ticket]bool{kt.TicketOf(record.Step(0).Proof): true, kt.TicketOf(opening[:]): value.Kind == chain.KindTombstone} {
			entries := []kt.MapEntry{{Position: record.Position(version), Version: version}}
			probes = append(probes, probe{kt.ContactMonitorRequest{Label: alice, Entries: entries, Seen: record.Commitment(version), Ticket: ticket}, answered})
		}
		for _, p := range probes {
			if _, _, err := log.Answer("contact-monitor", p.request.Encode(), false); (err == nil) != p.answered {
				t.Errorf("with %d versions, the ticket %x for %v gave %v", i+1, p.request.Ticket, p.request.Entries, err)
			}
		}
	}
}
