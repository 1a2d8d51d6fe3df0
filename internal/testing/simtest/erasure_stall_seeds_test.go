package simtest

import (
	"fmt"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// stallErasures gives each of some new labels one attempt at an erasure, which stalls at a write, or before it repeats one whose reply was lost.
// The owner saves meanwhile, once she has seen its mark or it has been withdrawn. The returned check requires her value.
func (c *cluster) stallErasures(folder *deploy.Folder, count int) (check func()) {
	saved := map[string]bool{}
	for i := range count {
		label := fmt.Sprint("stalled-", i)
		c.Operator.Host.Go(func() {
			c.persist(func() error { return c.overwrite(label, "first") })
			saved[label] = c.stallOneErasure(folder, label)
		})
	}
	return func() {
		c.eventually(5*time.Minute, "all stalled erasures have ended", func() bool { return len(saved) == count })
		for i := range count {
			if label := fmt.Sprint("stalled-", i); saved[label] && c.currentValue(label) != "later" {
				c.fail("a stalled erasure has destroyed the later value of %s", label)
			}
		}
	}
}

func (c *cluster) currentValue(label string) (value string) {
	c.persist(func() error {
		answer, err := c.newPhone().Lookup(ctx, []byte(label))
		value = shown(answer)
		return err
	})
	return value
}

func (c *cluster) stallOneErasure(folder *deploy.Folder, label string) (saved bool) {
	o, at, stalled := c.operator, pick(c, []string{"old-", "new-"}), false
	repeats := c.Chance(0.3)
	if repeats || c.Chance(0.3) {
		o.Net = ofLastRelease(o.Net)
	}
	stall := func() {
		if c.currentValue(label) != "erased" {
			erasureLog := folder.ErasureLog(c.operator)
			c.must(second(erasureLog.Gather(ctx, nil, false)))
			c.must(erasureLog.Withdraw(ctx, erasureLog.List([]byte(label))[0].ID))
		}
		c.Sleep(c.Between(0, 10*time.Second))
		if repeats {
			c.persist(func() error { return c.overwrite(label, "between") })
		}
		c.persist(func() error { return c.overwrite(label, "later") })
		c.Sleep(c.Between(0, 40*time.Second))
	}
	o.Net = watched{o.Net, func(node string, puts *protocol.Puts) error {
		if !stalled && len(puts.Items) > 0 && strings.HasPrefix(node, at) && (!repeats || puts.Intent == protocol.EraseAgain) {
			if stalled = true; repeats {
				_, _ = protocol.Put.Call(ctx, c.operator.Net, node, puts, time.Minute) // the command hears of neither outcome
			}
			stall()
			saved = true
		}
		for stalled && !saved { // the whole command has stopped
			c.Sleep(time.Second)
		}
		return nil
	}}
	_, _ = request{label: label, reference: "only"}.attempt(o, folder, func() {})
	for stalled && !saved {
		c.Sleep(time.Second)
	}
	return saved
}
