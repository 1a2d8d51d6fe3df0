package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/store"
)

// trial has the verbs in which a fault is told. After the first error they do nothing.
type trial struct {
	*faultTest
	ctx context.Context
	err error
}

func (t *trial) step(take func() error) {
	if t.err == nil {
		t.err = take()
	}
}

// strike takes a step that breaks or mends nodes, unless that is done from outside.
func (t *trial) strike(take func() error) {
	if !t.Outside {
		t.step(take)
	}
}

// each acts on all the nodes at once.
func (t *trial) each(nodes []string, act func(node string) error) {
	t.strike(func() error {
		return host.Each(host.OS{}, len(nodes), len(nodes), func(i int) error { return act(nodes[i]) })
	})
}

func (t *trial) sleep(d time.Duration) { t.step(func() error { return t.Sleep(t.ctx, d) }) }
func (t *trial) kill(nodes ...string)  { t.each(nodes, t.Site.Kill) }
func (t *trial) wipe(nodes ...string)  { t.each(nodes, t.Site.Wipe) }

// start starts the named nodes, or all that are stopped.
func (t *trial) start(nodes ...string) {
	t.strike(func() error { return t.Site.Start(t.ctx, nodes...) })
}

func (t *trial) pause(d time.Duration, nodes ...string) {
	t.each(nodes, t.Site.Pause)
	t.sleep(d)
	t.each(nodes, t.Site.Resume)
}

func (t *trial) setCut(cut local.Cut, nodes ...string) {
	t.each(t.processes(nodes), func(node string) error { return t.Site.Cut(node, cut) })
}

// processes names those that run the nodes, each once.
func (t *trial) processes(names []string) (processes []string) {
	for _, name := range names {
		if n := t.Site.Node(name); n != nil && !slices.Contains(processes, n.Process()) { // a step that failed leaves an empty name
			processes = append(processes, n.Process())
		}
	}
	return processes
}

func (t *trial) cut(cut local.Cut, d time.Duration, nodes ...string) {
	t.setCut(cut, nodes...)
	t.sleep(d)
	t.setCut(local.Cut{}, nodes...)
}

func (t *trial) leader(log *layout.Log) (name string) {
	t.step(func() error {
		return t.await(t.ctx, "a leader of log "+log.Name, func() bool {
			name, _ = t.Site.Leader(t.ctx, log.Name)
			return name != ""
		})
	})
	return name
}

func (t *trial) leaders() []string { return []string{t.leader(t.old), t.leader(t.new)} }

func (t *trial) anyLog() *layout.Log { return []*layout.Log{t.old, t.new}[t.random.IntN(2)] }

// anyOf returns one of the nodes, other than those named.
func (t *trial) anyOf(nodes []*layout.Node, but ...string) string {
	names := without(nodes, but...)
	return names[t.random.IntN(len(names))]
}

func without(nodes []*layout.Node, unwanted ...string) []string {
	return slices.DeleteFunc(layout.Names(nodes), func(name string) bool { return slices.Contains(unwanted, name) })
}

func (t *trial) data(node string) string { return t.Site.Data(node) }

// otherDisk returns a folder for another disk of a node. It is outside the data of the node's process, since a
// shared server confirms no erasure while its data has a folder of values that it does not use.
func (t *trial) otherDisk(node, suffix string) string {
	return t.data(t.Site.Node(node).Process()) + "." + node + suffix
}

// The suffixes of a node's other disks.
const (
	backupSuffix  = ".backup"
	asideSuffix   = ".aside"
	unmovedSuffix = ".unmoved" // from before the move
)

// backUp copies the nodes' disks as they all are at one moment, and lets the log move on.
func (t *trial) backUp(nodes ...string) {
	t.snapshot(backupSuffix, nodes...)
	t.sleep(outage)
}

func (t *trial) snapshot(suffix string, nodes ...string) {
	t.each(nodes, t.Site.Pause)
	t.sleep(pollPeriod) // a signal takes a moment to stop every thread
	t.each(nodes, func(node string) error { return os.CopyFS(t.otherDisk(node, suffix), os.DirFS(t.data(node))) })
	t.each(nodes, t.Site.Resume)
	t.strike(func() error { return t.awaitRecovery(t.ctx) })
}

// swap kills the nodes, and gives each the disk with a suffix. The one it had is set aside.
func (t *trial) swap(suffix string, nodes ...string) {
	t.kill(nodes...)
	t.each(nodes, func(node string) error {
		data, out, aside := t.data(node), t.otherDisk(node, ".out"), t.otherDisk(node, asideSuffix)
		return errors.Join(os.Rename(data, out), os.Rename(t.otherDisk(node, suffix), data), os.RemoveAll(aside), os.Rename(out, aside))
	})
}

// flipBit damages one file of a stopped node. It writes a new file, since others may link to the old.
func (t *trial) flipBit(node, name string) {
	t.step(func() error {
		path := filepath.Join(t.data(node), name)
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return errors.Join(fmt.Errorf("%s has no bit to flip", path), err)
		}
		bit := t.random.IntN(8 * len(content))
		content[bit/8] ^= 1 << (bit % 8)
		t.Say("        bit %d of %s in %s", bit, name, node)
		return errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600))
	})
}

// largest returns the name of a stopped node's largest file that matches a pattern.
func (t *trial) largest(node, pattern string) (name string) {
	t.step(func() error {
		files, err := os.ReadDir(t.data(node))
		var most int64
		for _, file := range files {
			matches, _ := filepath.Match(pattern, file.Name())
			if info, err := file.Info(); err == nil && matches && info.Size() > most {
				name, most = file.Name(), info.Size()
			}
		}
		return err
	})
	return name
}

// expectDamage runs what keyferry fsck runs. In the Raft log's last frame, damage is a torn tail.
func (t *trial) expectDamage(node string) {
	t.step(func() (err error) {
		var summary sequencer.Summary
		if disk := host.Dir(t.data(node)); t.Site.Node(node).Role == layout.Sequencer {
			summary, err = sequencer.Check(disk)
		} else {
			_, err = store.Check(host.OS{}, disk, 2)
		}
		if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, sequencer.ErrDamaged) && !summary.TornTail {
			return errors.Join(fmt.Errorf("fsck did not find the flipped bit in %s", node), err)
		}
		return nil
	})
}

func (t *trial) dropBackups(nodes ...string) {
	t.each(nodes, func(node string) error { return os.RemoveAll(t.otherDisk(node, backupSuffix)) })
}

// insist repeats a step that is safe to repeat until it succeeds.
func (t *trial) insist(what string, take func() error) {
	t.step(func() error {
		var last error
		err := t.await(t.ctx, what, func() bool { last = take(); return last == nil })
		return errors.Join(err, last)
	})
}
