package lease

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// In these tests a server asked at noon, when its head was a second old, for a lease of a minute on the ranks from 100.
var (
	noon    = time.Unix(1_800_000_000, 0)
	asked   = instant{time.Hour, noon}
	promise = protocol.Promise{Size: 50, Fenced: 80, Horizon: 100, Duration: time.Minute}
)

func granted() *state {
	s := new(state)
	s.grant(&promise, asked, kt.Timestamp(noon.Add(-time.Second).UnixMilli()))
	return s
}

// after returns the server's snapshot once each of its clocks has advanced.
func after(uptime, wall time.Duration) Snapshot {
	return Snapshot{now: instant{asked.uptime + uptime, noon.Add(wall)}, lease: granted().lease, fenced: granted().fenced}
}

func TestDecide(t *testing.T) {
	const s = time.Second
	running, over, behind := after(s, s), after(time.Minute, time.Minute), after(s, s)
	behind.due = 55
	fence := func(rank epoch.Rank) Heard { return Heard{Fence: protocol.Fence{Known: true, Rank: rank}} }
	index := func(size kt.Size, fenced epoch.Rank) Heard { return Heard{Index: Index{true, size, fenced}} }
	for name, c := range map[string]struct {
		Snapshot
		Lookup
		want Verdict
	}{
		"the first leased rank":                      {running, Lookup{Rank: 100, Sent: noon}, Verdict{Step: Answer}},
		"the last rank within the horizon":           {running, Lookup{Rank: 99, Sent: noon}, Verdict{Step: AskFence}},
		"the first rank within the horizon":          {running, Lookup{Rank: 80, Sent: noon}, Verdict{Step: AskFence}},
		"the last frozen rank":                       {running, Lookup{Rank: 79, Sent: noon}, Verdict{Step: AskLeader}},
		"within the horizon of a lease that is over": {over, Lookup{Rank: 99, Sent: noon}, Verdict{Step: AskLeader}},
		"a fence that the server knows to be old":    {running, Lookup{Rank: 79, Heard: fence(0)}, Verdict{Step: AskLeader}},
		"no lease ever":                              {Snapshot{}, Lookup{Rank: 100, Sent: noon}, Verdict{Step: AskLeader}},
		"a tombstone with no lease":                  {over, Lookup{Left: true}, Verdict{Step: Answer}},
		"a tombstone at a late server":               {behind, Lookup{Left: true}, Verdict{Step: Answer}},
		"the last instant by all clocks":             {after(time.Minute-1, time.Minute-1), Lookup{Rank: 100, Sent: noon.Add(57 * s)}, Verdict{Step: Answer}},
		"over by the uptime alone":                   {after(time.Minute, s), Lookup{Rank: 100, Sent: noon}, Verdict{Step: AskLeader}},
		"over by the wall clock alone":               {after(s, time.Minute), Lookup{Rank: 100, Sent: noon}, Verdict{Step: AskLeader}},
		"over by the phone's clock alone":            {running, Lookup{Rank: 100, Sent: noon.Add(58 * s)}, Verdict{Step: AskFence}},
		"surely over by the phone's clock":           {running, Lookup{Rank: 100, Sent: noon.Add(60 * s)}, Verdict{Step: AskLeader}},
		"a fence that the phone's clock disputes":    {running, Lookup{Rank: 100, Sent: noon.Add(60 * s), Heard: Heard{Fence: fence(80).Fence, Covered: true}}, Verdict{Step: AskLeader}},
		"an index for a phone that disputes":         {running, Lookup{Rank: 100, Sent: noon.Add(time.Hour), Heard: index(50, 80)}, Verdict{Step: Answer}},
		"a phone that sends no time":                 {running, Lookup{Rank: 100}, Verdict{Step: AskFence}},
		"a fence at the rank":                        {running, Lookup{Rank: 100, Heard: fence(100)}, Verdict{Step: Answer}},
		"a fence past the rank":                      {running, Lookup{Rank: 100, Heard: fence(101)}, Verdict{Step: AskLeader}},
		"a fence after the lease has ended":          {over, Lookup{Rank: 100, Heard: fence(80)}, Verdict{Step: AskLeader}},
		"a lease that ended in the wait":             {over, Lookup{Rank: 100, Heard: Heard{Fence: fence(80).Fence, Covered: true}}, Verdict{Step: Answer}},
		"a fence within the horizon":                 {running, Lookup{Rank: 99, Heard: fence(80)}, Verdict{Step: Answer}},
		"an index short of the rank":                 {over, Lookup{Rank: 90, Heard: index(52, 90)}, Verdict{Step: Answer}},
		"a frozen rank at the latest head":           {over, Lookup{Rank: 89, Heard: index(50, 90)}, Verdict{Step: Answer}},
		"a frozen rank at an earlier head":           {over, Lookup{Rank: 89, Heard: index(51, 90)}, Verdict{Recheck, 51}},
		"the stand-ins' later head":                  {running, Lookup{Rank: 99, Heard: Heard{Index: IndexAt(51)}}, Verdict{Recheck, 51}},
		"a late server with a lease":                 {behind, Lookup{Rank: 100, Sent: noon}, Verdict{Step: Refuse}},
		"a late server that has asked":               {behind, Lookup{Rank: 100, Heard: fence(80)}, Verdict{Advance, 55}},
		"a late server and a passed rank":            {behind, Lookup{Rank: 100, Heard: fence(101)}, Verdict{Step: AskLeader}},
		"a late server and a frozen rank":            {behind, Lookup{Rank: 10, Heard: index(70, 90)}, Verdict{Advance, 70}},
		"late by the caller's word":                  {running, Lookup{Rank: 100, Heard: Heard{Fence: protocol.Fence{Known: true, Due: 51}}}, Verdict{Advance, 51}},
	} {
		c.Size = 50
		if got := Decide(c.Snapshot, c.Lookup); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestNoLeaseGoesBackOnWhatWasAcknowledged(t *testing.T) {
	s, head := granted(), kt.Timestamp(noon.UnixMilli())
	latest := protocol.VoterSet{Serial: 8, Digest: 2}
	s.grant(&protocol.Promise{Horizon: 200, Duration: time.Minute, Voters: latest}, asked, head)
	s.revoke(asked.uptime)
	s.grant(&protocol.Promise{Horizon: 100, Duration: time.Minute, Voters: protocol.VoterSet{Serial: 7, Digest: 1}}, asked, head)
	now := Snapshot{now: asked, lease: s.lease}
	if now.covers(199, noon) || !now.covers(200, noon) || s.voters != latest {
		t.Errorf("the horizon is %d, and the voters are %v", s.lease.horizon, s.voters)
	}
}

func TestStandInsNeedARunningLeaseAndNoHalt(t *testing.T) {
	s, silence := granted(), errors.New("no answer")
	expect := func(when string, elapsed time.Duration, want bool) {
		if got := (Snapshot{now: asked.add(elapsed), lease: s.lease, link: s.link}).allowsStandIns(noon); got != want {
			t.Errorf("%s: got %t", when, got)
		}
	}
	s.fail(1, 2, silence)
	expect("with no leader", time.Second, true)
	expect("after the lease", time.Minute, false)
	if (Snapshot{now: asked, lease: s.lease, link: s.link}).allowsStandIns(noon.Add(time.Minute)) {
		t.Error("they stand in after the lease has ended by the phone's clock")
	}
	s.fail(3, 4, api.Errorf(api.Halted, "halted"))
	s.fail(5, 6, silence)
	expect("when silence follows a halt", time.Second, false)
	s.grant(&promise, asked, kt.Timestamp(noon.UnixMilli()))
	expect("after a new lease", time.Second, true)
}
