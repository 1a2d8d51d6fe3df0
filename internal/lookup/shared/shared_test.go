package shared

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/incarnation"
)

// chain returns a cluster of three shared servers. A log whose name has a leading "-" has retired, and one with a "?" was lost.
func chain(logs ...string) *layout.Cluster {
	c := new(layout.Cluster)
	for i := range 3 {
		c.Lookups = append(c.Lookups, &layout.Node{Identity: layout.Identity{Name: fmt.Sprint("lookup-", i+1), Role: layout.Lookup}})
	}
	for _, name := range logs {
		name, retired := strings.CutPrefix(name, "-")
		name, lost := strings.CutPrefix(name, "?")
		log := &layout.Log{Name: name, Retired: retired}
		if c.Logs = append(c.Logs, log); retired || lost {
			continue
		}
		log.Cells = []*layout.Cell{{Name: "a"}}
		for _, server := range c.Lookups {
			log.Lookups = append(log.Lookups, server.Instance(log))
		}
	}
	return c
}

func TestDuty(t *testing.T) {
	for _, test := range []struct {
		server, log string
		stopped     bool
		want        duty
	}{
		{"lookup-1", "new", false, serve},
		{"lookup-1", "new", true, rest},
		{"lookup-1", "old", false, discard},
		{"lookup-1", "old", true, discard},
		{"lookup-1", "lost", false, rest},
		{"lookup-1", "missing", false, rest},
		{"removed", "new", false, rest},
		{"removed", "old", false, rest},
	} {
		got, self := dutyFor(chain("-old", "?lost", "new"), test.server, test.log, test.stopped)
		if got != test.want || got != rest && self.Name != test.server+"."+test.log {
			t.Errorf("%+v: got %v for %v", test, got, self)
		}
	}
}

func TestReadiness(t *testing.T) {
	heard := func(asked int, answers ...string) *survey {
		s := &survey{asked: asked}
		for _, logs := range answers {
			s.answers = append(s.answers, strings.Fields(logs))
		}
		return s
	}
	onlyNew, onlySealed := readiness{[]string{"new"}, true, true}, readiness{[]string{"old"}, true, false}
	for name, test := range map[string]struct {
		own   readiness
		peers *survey
		want  bool
	}{
		"it has every log":                        {readiness{ready: []string{"old", "new"}}, nil, true},
		"it has none, and neither has a peer":     {readiness{lacking: true}, heard(2, "", ""), false},
		"it has just started":                     {onlyNew, nil, false},
		"it has just lost a log":                  {onlyNew, heard(0), true},
		"it alone lacks a log":                    {onlyNew, heard(2, "old new", "old new"), false},
		"the only peer that answers has that log": {onlyNew, heard(2, "old new"), false},
		"a log has halted":                        {onlyNew, heard(2, "new", "new"), true},
		"one peer is first to load a log":         {onlySealed, heard(2, "old new", "old"), true},
		"its peers lack what it has":              {onlyNew, heard(2, "old third", "old third"), true},
		"it is the last one running":              {onlyNew, heard(2), true},
		"it is cut off, with a sealed log":        {onlySealed, heard(2), false},
		"it is cut off with one peer of five":     {onlySealed, heard(5, "old"), false},
	} {
		if got := isReady(test.own, test.peers); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// Whichever of two logs each of up to four servers has, the balancer keeps a server for each log that any has.
func TestSomeServerStaysReadyForEachLog(t *testing.T) {
	sets := [][]string{nil, {"old"}, {"new"}, {"old", "new"}}
	for servers := 1; servers <= 4; servers++ {
		for choice := range 1 << (2 * servers) {
			var has [][]string
			for i := range servers {
				has = append(has, sets[choice>>(2*i)&3])
			}
			var offered []string
			for i, own := range has {
				if isReady(readiness{own, len(own) < 2, true}, &survey{servers - 1, slices.Delete(slices.Clone(has), i, i+1)}) {
					offered = append(offered, own...)
				}
			}
			if slices.ContainsFunc(slices.Concat(has...), func(log string) bool { return !slices.Contains(offered, log) }) {
				t.Errorf("servers that have %v offer only %v", has, offered)
			}
		}
	}
}

// tier is three simulated servers, whose instances take a while to load and fail when they are told to.
type tier struct {
	*sim.World
	t       *testing.T
	servers map[string]*Server
	// These are by instance.
	broken, stopped, running, files, hung, withdrawn map[string]bool
	starts                                           map[string]int
	failure                                          error // of an instance that breaks
}

func newTier(t *testing.T, seed uint64) *tier {
	none := func() map[string]bool { return map[string]bool{} }
	c := &tier{sim.New(t, seed), t, map[string]*Server{}, none(), none(), none(), none(), none(), none(), map[string]int{}, errors.New("the disk has failed")}
	c.Layout = chain("old", "new")
	for _, n := range c.Layout.Lookups {
		c.Add(n.Identity).Start(c.program)
	}
	return c
}

func (c *tier) program(ctx context.Context, env *role.Env) error {
	s := New(env, Options{
		Open: func(self *layout.Node, source layout.Source) (*Instance, error) {
			if c.starts[self.Name]++; c.broken[self.Name] {
				return nil, errors.New("the folder will not open")
			}
			return c.instance(env.Host, self, source), nil
		},
		Stopped: func(log string) bool { return c.stopped[env.Self.Name+"."+log] },
		Delete: func(self *layout.Node) error {
			if c.running[self.Name] || len(c.Layout.Log(self.Log).Cells) > 0 {
				c.t.Errorf("the files of %s were deleted too early", self.Name)
			}
			if c.broken[self.Name] {
				return errors.New("the disk is read-only")
			}
			delete(c.files, self.Name)
			return nil
		},
	})
	c.servers[env.Self.Name] = s
	return s.Run(ctx)
}

func (c *tier) instance(h host.Host, self *layout.Node, source layout.Source) *Instance {
	loaded := h.Uptime() + c.Between(0, 5*time.Second)
	return &Instance{
		Ready: func() bool { return h.Uptime() >= loaded }, Sealed: func() bool { return false },
		Withdraw: func() { c.withdrawn[self.Name] = true },
		Run: func(ctx context.Context) error {
			if c.running[self.Name] {
				c.t.Errorf("%s runs twice", self.Name)
			}
			c.running[self.Name], c.files[self.Name] = true, true
			defer delete(c.running, self.Name)
			for c.hung[self.Name] || !c.broken[self.Name] && ctx.Err() == nil {
				host.Sleep(context.Background(), h, c.Between(0, 3*time.Second)) // so it is slow to stop
				if source().Node(self.Name) == nil {
					c.t.Errorf("%s was shown a layout that lacks it", self.Name)
				}
			}
			return c.failure
		},
	}
}

func TestAServerEndsOnceAnInstanceFindsThatItHasBeenReplaced(t *testing.T) {
	c := newTier(t, 1)
	var ended error
	c.Machine("lookup-1").OnExit = func(err error) { ended = err }
	c.Sleep(10 * time.Second)
	c.failure, c.broken["lookup-1.old"] = incarnation.ErrSuperseded, true
	if c.Sleep(10 * time.Second); !errors.Is(ended, incarnation.ErrSuperseded) || c.running["lookup-1.new"] {
		t.Errorf("it ended with %v, and these run: %v", ended, c.running)
	}
}

// One log is retired, and another added and dropped, amid failures and stops. The log between them must notice nothing.
func TestSeeds(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newTier(t, seed)
			for _, logs := range [][]string{{"old", "new", "third"}, {"-old", "new", "third"}} {
				c.Layout = chain(logs...)
				for range 30 {
					name := fmt.Sprintf("lookup-%d.%s", 1+c.Rand.IntN(3), []string{"old", "third"}[c.Rand.IntN(2)])
					c.broken[name], c.stopped[name] = c.Chance(0.4), c.Chance(0.2)
					c.Sleep(c.Between(0, 4*time.Second))
				}
			}
			clear(c.broken)
			clear(c.stopped)
			c.stopped["lookup-1.third"] = true
			c.expectReady("lookup-2", "lookup-3")
			c.broken["lookup-2.third"] = true
			c.expectReady("lookup-1", "lookup-2", "lookup-3")
			c.Layout = chain("-old", "new")
			c.expectReady("lookup-1", "lookup-2", "lookup-3")
			for _, server := range layout.Names(c.Layout.Lookups) {
				if c.starts[server+".new"] != 1 || c.files[server+".old"] || c.running[server+".third"] {
					t.Errorf("%s ended with starts %v, files %v and instances %v", server, c.starts, c.files, c.running)
				}
			}
			if !c.files["lookup-3.third"] {
				t.Error("the files of a log that was only missing were deleted")
			}
		})
	}
}

func TestAnInstanceWhoseDiskHangsCanBeStopped(t *testing.T) {
	const name = "lookup-1.old"
	c := newTier(t, 1)
	c.Sleep(10 * time.Second)
	s := c.servers["lookup-1"]
	c.hung[name], c.stopped[name] = true, true
	if c.Sleep(20 * time.Second); !strings.Contains(s.Idle("old"), "still open") || !c.withdrawn[name] {
		t.Fatalf("it says %q, and is withdrawn: %v", s.Idle("old"), c.withdrawn[name])
	}
	clear(c.stopped)
	if c.Sleep(time.Minute); c.starts[name] != 1 {
		t.Error("its folder was opened twice at once")
	}
	clear(c.hung)
	if c.Sleep(10 * time.Second); s.Idle("old") != "" || c.starts["lookup-1.new"] != 1 {
		t.Errorf("with its disk back it says %q, after the starts %v", s.Idle("old"), c.starts)
	}
}

func (c *tier) expectReady(want ...string) {
	c.t.Helper()
	c.Sleep(2 * mostRest)
	if got := slices.DeleteFunc(layout.Names(c.Layout.Lookups), func(name string) bool { return !c.servers[name].Ready() }); !slices.Equal(got, want) {
		c.t.Errorf("%v are ready, want %v", got, want)
	}
}
