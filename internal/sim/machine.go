package sim

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Program is what a machine runs. The process ends when it returns.
type Program func(ctx context.Context, env *role.Env) error

// Machine is a clock, a disk and at most one process.
type Machine struct {
	layout.Identity
	Disk *Disk
	// Skew is how far ahead its wall clock is. Changing it makes the clock jump.
	Skew time.Duration
	// Stolen is what its process reads as role.Env.Stolen. It slows nothing.
	Stolen time.Duration
	// Layout, if it is set, is what it reports in place of the world's, as when a revision has yet to reach it.
	Layout *layout.Cluster
	// OnExit, if it is set, is told what the program returned. It is not called for a kill.
	OnExit func(error)

	world    *World
	program  Program
	process  *process
	original *Machine      // that it is a clone of, or nil
	covered  *Disk         // on which the process has files open, although Disk is now mounted over it
	booted   time.Duration // how long before the world began
	paused   bool
	dark     bool // without power, so it does not even refuse calls
}

// Add returns a new machine with an empty disk.
func (w *World) Add(self layout.Identity) *Machine {
	m := &Machine{Identity: self, Disk: NewDisk(w.Rand.Uint64()), world: w, booted: w.Between(0, time.Hour)}
	w.machines[self.Name] = m
	w.ordered = append(w.ordered, m)
	return m
}

// Machine returns the machine with that name, or nil.
func (w *World) Machine(name string) *Machine { return w.machines[name] }

// Up reports whether the machine has a process, paused or not.
func (m *Machine) Up() bool { return m.process != nil && !m.process.dead }

// Env returns the surroundings of the machine's latest process.
func (m *Machine) Env() *role.Env { return m.process.env }

// Start runs program in a new process, in place of any that is running.
func (m *Machine) Start(program Program) {
	m.Kill()
	m.program = program
	p := m.boot()
	p.Go(func() {
		err := program(p.ctx, p.env)
		if p.dead {
			return
		}
		p.env.Logger.Info("exited", "error", err)
		m.Kill()
		if m.OnExit != nil {
			m.OnExit(err)
		}
	})
}

// Restart starts the last program again.
func (m *Machine) Restart() { m.Start(m.program) }

// cores is how many tasks of a machine may do bulk work at once.
const cores = 2

func (m *Machine) boot() *process {
	w := m.world
	p := &process{machine: m, mount: m.Disk.mount, connected: map[string]*process{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.env = &role.Env{
		Self: m.Identity, Host: p, Disk: p.mount, Net: p, Mux: &rpc.Mux{Log: m.Log},
		Layout: func() *layout.Cluster { return cmp.Or(m.Layout, w.Layout) }, Logger: w.Logger(m.Name),
		Scheduler: admission.New(p, cores, admission.Unlimited), Revision: m.revision, Stolen: func() time.Duration { return m.Stolen },
	}
	m.process, m.dark = p, false
	return p
}

// revision ranks the world's layout above a machine's own.
func (m *Machine) revision() uint64 {
	if m.Layout != nil {
		return 1
	}
	return 2
}

// Kill ends the process at once. What it wrote stays in the disk's cache, synced or not.
// If the caller is one of its tasks, that runs on until it waits, cut off from disk and network.
func (m *Machine) Kill() {
	if !m.Up() {
		return
	}
	m.process.dead, m.paused = true, false
	m.Disk.remount()
	if m.covered != nil {
		m.covered.remount()
		m.covered = nil
	}
	m.world.dying = append(m.world.dying, m.process)
	for _, c := range m.process.serving {
		c.refuse(m)
	}
}

// PowerCut kills the process and loses any part of what it did not sync.
// Until the next start, callers hear nothing from the machine.
func (m *Machine) PowerCut() {
	m.dark = true
	m.Kill()
	m.Disk.PowerCut()
}

// Pause freezes the process. Its clocks run on, and calls to it queue up.
func (m *Machine) Pause() { m.paused = m.Up() }

// Freeze pauses a virtual machine, whose uptime stands still until it thaws. Its wall clock is then set right.
func (m *Machine) Freeze() (thaw func()) {
	m.Pause()
	p, frozen := m.process, m.world.now
	return func() {
		if m.paused && m.process == p {
			m.booted -= m.world.now - frozen
		}
		m.Resume()
	}
}

// Gain puts the machine's uptime forward, as a clock that runs fast does.
func (m *Machine) Gain(d time.Duration) { m.booted += d }

// Resume undoes Pause.
func (m *Machine) Resume() {
	if m.paused {
		m.world.ready = append(m.world.ready, m.process.held...)
		m.paused, m.process.held = false, nil
	}
}

// Logger returns a logger that writes to w.Logs, with the world's time and the given name.
func (w *World) Logger(name string) *slog.Logger {
	if w.Logs == nil {
		return slog.New(slog.DiscardHandler)
	}
	stamp := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(w.now.Round(10 * time.Microsecond))
		}
		return a
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: stamp}
	return slog.New(slog.NewTextHandler(w.Logs, options)).With("on", name)
}
