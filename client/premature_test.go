package client_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/client"
)

// inATrial runs a test with an owner and a successor that no distinguished entry names yet.
func inATrial(t *testing.T, test func(*testing.T, *directory, *phone)) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.set("bob", "his")
		d.logs[0].padTo(33)
		d.declare()
		test(t, d, p)
	})
}

func TestMonitorSucceedsWhileASuccessorThatHoldsNoneOfItsLabelsIsDown(t *testing.T) {
	inATrial(t, func(t *testing.T, d *directory, p *phone) {
		d.logs[1].down = true
		d.set("alice", "forged")
		p.monitor("forged")
		p.restart()
		check(t, second(p.MonitorWithin(ctx, client.Budget{Time: time.Minute})))

		d.logs[1].down = false
		d.finish()
		if !p.monitor().Closed(0) {
			t.Error("the old log is not closed")
		}
	})
}

func TestMonitorIsRefusedOnceItHasADutyInASuccessorThatIsDown(t *testing.T) {
	duties := map[string]func(*directory, *phone){
		"its label has moved": func(d *directory, _ *phone) { d.move("alice") },
		"a contact has moved": func(d *directory, p *phone) {
			d.move("bob")
			d.logs[1].padTo(5)
			d.set("bob", "new")
			p.expect("bob", "new", 1)
		},
		"the log is announced":   func(d *directory, _ *phone) { d.announce() },
		"a window has passed":    func(d *directory, _ *phone) { d.sleep(8) },
		"the old log has a seal": func(d *directory, _ *phone) { d.move("alice"); d.seal() },
	}
	for name, duty := range duties {
		for _, hurried := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", in a hurry"}[hurried], func(t *testing.T) {
				inATrial(t, func(t *testing.T, d *directory, p *phone) {
					p.monitor()
					duty(d, p)
					if d.logs[1].down = true; hurried {
						p.MonitorWithin(ctx, client.Budget{Time: time.Nanosecond})
					}
					if refusal := expectRefusal(t, second(p.MonitorWithin(ctx, client.Budget{Time: time.Hour}))); refusal.Log.Index != 1 {
						t.Errorf("it is refused by %v", refusal.Log)
					}
				})
			})
		}
	}
}
