package simtest

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

func TestAReplicaThatCannotStoreItsIDSaysWhy(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(1)
	c.scrap([]*sim.Machine{c.Machine("old-a-1"), c.Machine("old-b-1")}) // so that no epoch comes, at which a full replica would exit
	c.Sleep(10 * time.Second)
	var said strings.Builder
	c.Logs = &said
	replica := c.Machine("old-c-1")
	c.Net.Isolate(replica) // so that the disk fills after the store has opened, and before the replica joins
	replica.Restart()
	c.Sleep(5 * time.Second)
	replica.Disk.Fill(0)
	c.Net.Heal()
	c.Sleep(time.Minute)
	if !regexp.MustCompile(`WARN.*cannot join.*no space left`).MatchString(said.String()) {
		t.Errorf("it gave no warning with the cause:\n%.2000s", &said)
	}
}
