package faulttest

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/kt"
)

// Recovery returns the drill in which the old log dies during its move, and is recovered into the new one from a
// cell that stopped earlier. That cell, the last, must be on this machine. Nodes that are not must be stopped from outside.
func Recovery() *drill.Scenario {
	o := &faultTest{Options: &Options{Outside: true}}
	return &drill.Scenario{Name: "recovery", Prepare: o.prepare, Play: o.playRecovery, Abandons: true}
}

// recoveryKey signs the notice of a drill.
var recoveryKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// aftermath is how long the devices go on after a recovery.
const aftermath = 20 * time.Second

func (o *faultTest) playRecovery(ctx context.Context, d *drill.Drill) error {
	if err := o.signUp(ctx, 0); err != nil {
		return err
	}
	stopErasing := o.accounts.startErasing(ctx)
	defer stopErasing()
	return o.amidRivals(ctx, func(rivals []*rival) error {
		t, cell := &trial{faultTest: o, ctx: ctx}, o.old.Cells[len(o.old.Cells)-1].Replicas
		t.step(func() error { return d.At(ctx, d.Calm) })
		t.step(func() error { return o.StartMove(ctx) })
		t.step(func() error {
			return o.await(ctx, "a third of the move", func() bool { return o.probes.below(o.Watch.Marks().Swept) > len(o.probes.labels)/3 })
		})
		t.die(cell)
		t.sleep(2 * outage)
		t.die(slices.DeleteFunc(o.Site.Layout().NodesAndInstances(), func(n *layout.Node) bool { return n.Log != o.old.Name || n.Role == layout.Witness }))
		t.step(func() error {
			return o.await(ctx, "the old log to stop", func() bool { return o.leaderState(ctx, o.old).Leader == "" })
		})
		stopErasing()
		t.insist("the recovery", func() error { return t.recoverFrom(cell) })
		t.sleep(aftermath)
		t.eachAccount(o.accounts.all, func(t *trial, a *account) {
			t.insist("a lookup after the recovery", func() error { return o.accounts.lookup(ctx, a.device, a) })
		})
		t.readEveryone()
		t.readCopies(rivals)
		return t.err
	})
}

// die kills those of some nodes that run on this machine.
func (t *trial) die(nodes []*layout.Node) {
	t.Say("%4.0f s: killing %v", t.Elapsed().Seconds(), layout.Names(nodes))
	for _, n := range nodes {
		t.step(func() error { return t.Site.Kill(n.Name) })
	}
}

// recoverFrom does what keyferry recover does, and records the head that the notice names.
func (t *trial) recoverFrom(cell []*layout.Node) error {
	r, state := t.accounts.begin(check.Recover, operator, nil), filepath.Join(t.Dir, deploy.RecoveryDir)
	if err := os.MkdirAll(state, 0o700); err != nil {
		return err
	}
	job := &recovery.Recovery{
		Operator: t.Site.Operator, Target: t.new, Copies: map[string][]recovery.Copy{}, ErasureLog: t.Site.ErasureLog(t.Site.Operator),
		State: host.Dir(state), Archive: t.accounts.archiveDir(), Progress: func(string, uint64, uint64) {},
	}
	job.IsOff = []string{t.old.Name}
	job.Erasures = []string{recovery.AllErasures} // the operator gives up none of those that the faults cut short
	// The cell stands for a backup: the operator knows that it stopped early, and gives up the later heads.
	for _, n := range cell {
		job.Copies[t.old.Name] = append(job.Copies[t.old.Name], recovery.Copy{Name: n.Name, Disk: host.Dir(t.data(n.Name)), Backup: true})
	}
	outcome, err := job.Fill(t.ctx)
	if _, offer, asked := strings.Cut(fmt.Sprint(err), "To give those updates up, say --head "+t.old.Name+"="); asked {
		var head recovery.Head
		if _, err = fmt.Sscanf(offer, "%d:", &head.Size); err == nil {
			job.Heads = map[string]recovery.Head{t.old.Name: head}
			outcome, err = job.Fill(t.ctx)
		}
	}
	if err == nil {
		err = outcome.Notice.Sign(recoveryKey)
	}
	if err == nil {
		r.FilledBy, err = t.readFill()
	}
	if err == nil {
		t.accounts.recovered.Store(true)
		_, err = job.Publish(t.ctx, outcome.Notice)
	}
	if err != nil {
		return err
	}
	end := outcome.Notice.Ends[0]
	r.TreeSize, r.Root = end.Size, hex.EncodeToString(end.Root[:])
	t.accounts.end(r, nil)
	t.Say("%4.0f s: recovered at size %d: %d labels copied, %d moved before, %d kept with another value", r.End, end.Size, outcome.Copied, outcome.Moved, outcome.Diverged)
	return nil
}

// readFill looks up the copy of each contested label before the new log takes over, and returns the size that it was shown.
func (t *trial) readFill() (size kt.Size, _ error) {
	options := t.accounts.options
	options.Configuration, options.URLs, options.Locate = *t.new.Config(), t.new.PhoneURLs(), nil
	phone, err := client.New(options)
	for i := 0; i < contestedLabels && err == nil; i++ {
		label := contestedLabel(t.accounts.Seed, i)
		r := t.accounts.begin(check.Lookup, "inspector", label)
		// One that is not shown can only make the check stricter.
		if answer, err := phone.LookupVersion(t.ctx, 0, label, 0); err == nil && answer.Found {
			r.Fixed, size = true, max(size, answer.Size)
			t.accounts.answered(r, &answer, nil)
		}
	}
	return size, err
}

// readCopies looks up the first version of each contested label, which its devices may have passed over.
func (t *trial) readCopies(rivals []*rival) {
	for _, rival := range rivals {
		t.insist("a copy", func() error {
			phone, err := client.New(t.accounts.options)
			if err != nil {
				return err
			}
			r := t.accounts.begin(check.Lookup, "newcomer", rival.label)
			answer, err := phone.LookupVersion(t.ctx, 0, rival.label, 0)
			r.Fixed = true
			t.accounts.answered(r, &answer, err)
			return err
		})
	}
}

// readEveryone has new phones look up the load's accounts, and some more that it may have signed up.
func (t *trial) readEveryone() {
	var labels [][]byte
	for a := range t.People.Accounts + t.People.Accounts/8 {
		labels = append(labels, t.People.Label(a))
	}
	for batch := range slices.Chunk(labels, 500) {
		t.insist("the labels after the recovery", func() error {
			phone, err := client.New(t.accounts.options)
			if err != nil {
				return err
			}
			call := t.accounts.begin(check.Lookup, "newcomer", nil)
			results, err := phone.Sync(t.ctx, batch)
			_, err = apptest.DespiteFlag(client.Answer{}, err)
			for i := range results {
				answer, failure := apptest.DespiteFlag(results[i].Answer, results[i].Err)
				r := *call
				r.Label = string(batch[i])
				t.accounts.answered(&r, &answer, failure)
			}
			return err
		})
	}
}
