package client_test

import (
	"maps"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// One bad reply may be a proxy's, so the client asks again. If it stays bad, none may go unnoticed.
func TestEveryReplyThatStaysWrongIsAnAlarm(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, sleeper *phone) {
		d.set("alice", "tablet")
		sleeper.expect("alice", "tablet", 0)
		d.sleep(10)
		d.migrate()
		d.logs[1].padTo(7) // so that its proofs end in a hash, and not in the count of an empty list
		for victim := 1; ; victim++ {
			p := d.phone()
			p.disk.records = maps.Clone(sleeper.disk.records)
			p.restart()
			replies, spoilt, asked, op := 0, "", 0, api.Op("")
			p.network = tamper(func(request *api.Request, result *api.BatchResult) {
				if len(result.Body) == 0 {
					return
				}
				question := string(request.Op) + string(request.Body)
				kind := request.Op
				if isDescent(request) {
					kind = api.OpOwnerMonitor // which it stands in for
				}
				if replies++; replies == victim {
					spoilt, op = question, kind
				}
				// A client that has refused the reply twice may ask for the same proof in other words, which then fails too.
				if question == spoilt || asked >= 2 && kind == op {
					asked++
					result.Body[len(result.Body)-1] ^= 1
				}
			})
			_, err := p.Monitor(ctx)
			if spoilt == "" {
				if victim == 1 {
					t.Fatal("monitoring got no reply")
				}
				return
			}
			expectLie(t, err, client.LieProof)
		}
	})
}
