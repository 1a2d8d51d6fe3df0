package site

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Every machine is given the same schedule of faults before the run. Each follows the move or the clock by itself, and kills
// only its own nodes. No machine tells another what to do.

// The targets of a scheduled fault.
const (
	oldLeader    = "old-leader"
	newLeader    = "new-leader"
	voterMachine = "voter-machine" // every node on the machine of the old log's first replica
	lookupServer = "lookup-server" // the old log's first
	lookupPause  = "lookup-pause"  // the old log's second, which is stopped and then goes on with all that it knew
	// These also take the nodes' files out of the system's cache.
	machinePower = "machine-power" // as voterMachine
	tierPower    = "tier-power"    // every replica of the old log
	twentieth    = "twentieth"     // every node on one machine in twenty
)

var scheduledTargets = []string{oldLeader, newLeader, voterMachine, lookupServer, lookupPause, machinePower, tierPower, twentieth}

// lostResidue chooses the twentieth: a rack, where machines are numbered across twenty racks. It takes two holders
// of a partition only if their machines are a multiple of twenty apart.
const lostResidue = 7

// story loses a lookup server last, when the others have the least memory to spare. Both faults of lookup servers outlast a lease of 30 s.
const story = "15:lookup-pause:40s,30:old-leader:20s,45:new-leader:20s,60:voter-machine:20s,75:lookup-server:40s"

const (
	// A fault's period begins inFlight before the kill, since an operation counts in the second in which it was scheduled,
	// and an update takes up to that long. The period ends aftermath after the nodes are ready again.
	inFlight  = 3 * time.Second
	aftermath = 2 * time.Second
	// longestOutage is what those two leave of the longest period.
	longestOutage = measure.LongestFault - inFlight - aftermath
)

// ScheduledFault kills or pauses a target once some percentage of the labels has moved, or else some time after
// the load has begun, and brings it back after a while.
type ScheduledFault struct {
	Percent float64
	After   time.Duration
	Target  string
	Length  time.Duration
}

func (f ScheduledFault) String() string {
	return fmt.Sprintf("%s:%s:%v", strings.TrimSuffix(f.when(), "%"), f.Target, f.Length)
}

func (f ScheduledFault) when() string {
	if f.After > 0 {
		return f.After.String()
	}
	return fmt.Sprintf("%g%%", f.Percent)
}

// Schedule is the faults of one run.
type Schedule []ScheduledFault

// ParseSchedule reads "story", or a list of WHEN:TARGET:LENGTH with commas between. WHEN is a percentage, such as 30, or a time, such as 5m.
func ParseSchedule(text string) (schedule Schedule, _ error) {
	if text == "story" {
		text = story
	}
	for entry := range strings.SplitSeq(text, ",") {
		parts := strings.Split(entry, ":")
		if len(parts) != 3 {
			return nil, fmt.Errorf("a fault is WHEN:TARGET:LENGTH, not %q", entry)
		}
		percent, _ := strconv.ParseFloat(parts[0], 64) // these are all zero after an error
		after, _ := time.ParseDuration(parts[0])
		length, _ := time.ParseDuration(parts[2])
		switch {
		case after <= 0 && !(0 < percent && percent < 100):
			return nil, fmt.Errorf("%s: it starts with a percentage moved between 0 and 100, or a time such as 5m", entry)
		case !slices.Contains(scheduledTargets, parts[1]):
			return nil, fmt.Errorf("%s: the target is one of %v", entry, scheduledTargets)
		case length <= 0 || after == 0 && length > longestOutage:
			return nil, fmt.Errorf("%s: the length is such as 20s, and in a move at most %v", entry, longestOutage)
		}
		schedule = append(schedule, ScheduledFault{percent, after, parts[1], length})
	}
	return schedule, nil
}

// Follow makes the faults that fall on this machine, and returns once it has mended the last.
// When ctx ends it restarts at once whatever it has killed. It returns the log even beside an error.
// The file named by started has the time at which the load began, once that is known.
func (m *Machine) Follow(ctx context.Context, schedule Schedule, started string, progress io.Writer) (*measure.FaultLog, error) {
	var (
		watch   Watch
		mu      sync.Mutex
		faults  sync.WaitGroup
		failure error
	)
	m.Detach = true
	log := new(measure.FaultLog)
	for _, f := range schedule {
		log.Scheduled = append(log.Scheduled, f.String())
		if len(m.exposed(f.Target)) == 0 {
			continue
		}
		faults.Go(func() {
			if f.After > 0 && !awaitTime(ctx, started, f.After) || f.After == 0 && !awaitShare(ctx, &watch, f.Percent) {
				return
			}
			made, err := m.make(ctx, f, progress)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = errors.Join(failure, fmt.Errorf("%v: %w", f, err))
			}
			if made != nil {
				log.Made = append(log.Made, *made)
			}
		})
	}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	if slices.ContainsFunc(schedule, func(f ScheduledFault) bool { return f.After == 0 }) {
		watcher.Go(func() { watch.Run(watching, &Site{Cluster: m.measured, access: Access{Index: m.index}}) })
	}
	faults.Wait()
	stop()
	watcher.Wait()
	return log, failure
}

// ledLog returns the log whose leader is the target, or nil for any other target.
func (m *Machine) ledLog(target string) *layout.Log {
	if i := slices.Index([]string{oldLeader, newLeader}, target); i >= 0 {
		return m.measured.Layout().Logs[i]
	}
	return nil
}

// exposed returns the nodes of this machine that a fault may kill. For a leader, those are the log's sequencers.
func (m *Machine) exposed(target string) []string {
	var names []string
	switch old := m.measured.Layout().Logs[0]; {
	case m.ledLog(target) != nil:
		names = layout.Names(m.ledLog(target).Sequencers)
	case target == lookupServer && len(old.ReadTier()) > 0:
		names = []string{old.ReadTier()[0].Process()}
	case target == lookupPause && len(old.ReadTier()) > 1:
		names = []string{old.ReadTier()[1].Process()}
	case target == tierPower:
		names = layout.Names(old.Replicas())
	case target == twentieth && m.index%20 == lostResidue && m.Cluster == m.measured,
		(target == voterMachine || target == machinePower) && slices.Contains(m.Nodes, old.Replicas()[0].Name):
		names = slices.Clone(m.Nodes)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(m.Nodes, name) })
}

// awaitShare reports whether a percentage of the labels has come to be moved. A move that an earlier run has taken past it never does.
func awaitShare(ctx context.Context, watch *Watch, percent float64) bool {
	begun := func(state *protocol.ReplicaState) bool { return state.Census.Labels > 0 }
	due := func(state *protocol.ReplicaState) bool {
		return begun(state) && 100*float64(state.Census.Labels-state.Census.Live) >= percent*float64(state.Census.Labels)
	}
	return watch.Until(ctx, host.Forever, begun) == nil && !due(watch.State()) && watch.Until(ctx, host.Forever, due) == nil
}

// awaitTime waits until a file has a time, and then until a while after that. It reports false if ctx ends first.
func awaitTime(ctx context.Context, file string, after time.Duration) bool {
	for host.Sleep(ctx, host.OS{}, time.Second/10) == nil {
		text, _ := os.ReadFile(file) // it is not there yet
		if began, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text))); err == nil {
			return host.Sleep(ctx, host.OS{}, max(time.Until(began.Add(after)), 0)) == nil
		}
	}
	return false
}

// make makes a fault that is due. It returns nil if it has killed nothing.
func (m *Machine) make(ctx context.Context, f ScheduledFault, progress io.Writer) (*measure.MadeFault, error) {
	names, period := m.exposed(f.Target), measure.Fault{}
	if log := m.ledLog(f.Target); log != nil {
		leader := m.leaderOfWholeLog(ctx, log)
		if !slices.Contains(names, leader) {
			return nil, nil
		}
		names, period.Leader = []string{leader}, log.Name
	}
	verb, strike := "kill", m.outage
	if f.Target == lookupPause {
		verb, strike = "pause", m.pause
	}
	period.What, period.Replica = fmt.Sprintf("%s %s %v at %s", verb, f.Target, names, f.when()), period.Leader == ""
	if f.Target == tierPower || f.Target == twentieth { // every machine's account has the same name, so the report joins them
		period.What, period.Replica = fmt.Sprintf("kill %s at %s", f.Target, f.when()), false
	}
	began := time.Now()
	fmt.Fprintf(progress, "%s %s, for %v\n", began.UTC().Format(time.TimeOnly), period.What, f.Length)
	restarted, err := strike(ctx, names, f)
	period.Restart = measure.Span{From: restarted.Sub(began), To: time.Since(began)}
	if period.Span = (measure.Span{From: -inFlight, To: period.Restart.To + aftermath}); f.After == 0 {
		period.To = min(period.To, longestOutage+aftermath)
	}
	fmt.Fprintf(progress, "%s %v: the fault has ended, after %.1f s\n", time.Now().UTC().Format(time.TimeOnly), names, time.Since(began).Seconds())
	return &measure.MadeFault{Scheduled: f.String(), Began: began, Fault: period}, err
}

// leaderOfWholeLog returns "" if one of the log's sequencers does not answer. So a machine that sees
// the move a little later than the old leader's does not kill the new leader too.
func (m *Machine) leaderOfWholeLog(ctx context.Context, log *layout.Log) string {
	leader := leaderOf(ctx, m.measured, log, true)
	for _, state := range askAll(ctx, &Site{Cluster: m.measured}, protocol.SequencerStatus, log.Sequencers) {
		if state == nil {
			return ""
		}
	}
	return leader
}

// pause stops one node's process, lets it go on after a while, and waits until it is ready.
func (m *Machine) pause(ctx context.Context, names []string, f ScheduledFault) (resumed time.Time, _ error) {
	err := m.Pause(names[0])
	_ = host.Sleep(ctx, host.OS{}, f.Length) // the end of ctx only shortens the pause
	resumed = time.Now()
	if err := errors.Join(err, m.Resume(names[0])); err != nil {
		return resumed, err
	}
	return resumed, m.WaitReady(ctx, names...)
}

// outage kills some nodes at once, restarts them after a while, and waits until they are ready.
func (m *Machine) outage(ctx context.Context, names []string, f ScheduledFault) (restarted time.Time, _ error) {
	end := time.Now().Add(f.Length)
	err := host.Each(host.OS{}, len(names), len(names), func(i int) error {
		if f.Target == twentieth { // a lost machine is silent, where a killed process has its connections reset
			if err := m.Pause(names[i]); err != nil {
				return err
			}
			_ = host.Sleep(ctx, host.OS{}, f.Length) // as below
		}
		if err := m.Kill(names[i]); err != nil || !slices.Contains([]string{machinePower, tierPower, twentieth}, f.Target) {
			return err
		}
		if overflow := m.Resources(names[i]).Overflow; overflow != "" {
			return errors.Join(evict(m.Data(names[i])), evict(overflow))
		}
		return evict(m.Data(names[i]))
	})
	_ = host.Sleep(ctx, host.OS{}, max(time.Until(end), 0)) // the end of ctx only shortens the outage
	restarted = time.Now()
	if err := errors.Join(err, m.Cluster.Start(context.WithoutCancel(ctx), names...)); err != nil {
		return restarted, err
	}
	return restarted, m.WaitReady(ctx, names...)
}
