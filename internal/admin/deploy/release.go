package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt/chain"
)

// An operator deletes the nodes that leave the cluster file. So before a revision lets go of a log, of its
// sequencers or of its last cell, the logs must show that it has no more use for them. For fewer servers, see removal.go.

// releasePatience outlasts an election.
const releasePatience = 5 * time.Second

// release is the check of one revision.
type release struct {
	operator.Operator // with the layout before it
	after             *layout.Cluster
	lost              []string
	// checkArchive fails unless phones can do without a retired log's servers.
	checkArchive func(context.Context, *layout.Log) error
}

func (f *Folder) operator() operator.Operator {
	return operator.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout}
}

// carryRetirements keeps what earlier revisions have learnt from the logs, unless a log has been given cells again.
func (d *deployment) carryRetirements(before *layout.Cluster) {
	if before == nil || len(d.manifest.Layout.Lookups) == 0 {
		return
	}
	for _, log := range d.manifest.Layout.Logs {
		was := before.Log(log.Name)
		log.Retired = was != nil && was.Retired && len(log.Cells) == 0
	}
}

func (d *deployment) refuseEarlyRelease(before *layout.Cluster) error {
	if !d.asksLogs() {
		return nil
	}
	if err := d.refuseUnshownRemoval(before); err != nil {
		return err
	}
	losing := slices.DeleteFunc(slices.Clone(before.Logs), func(l *layout.Log) bool {
		after := d.manifest.Layout.Log(l.Name)
		return after != nil && (len(l.Sequencers) == 0 || len(after.Sequencers) > 0) && (len(l.Cells) == 0 || len(after.Cells) > 0)
	})
	if len(losing) == 0 {
		return nil
	}
	if err := d.refuseDroppingNoticed(before); err != nil {
		return err
	}
	r := release{d.running.operator(), d.manifest.Layout, d.options.Lost, func(ctx context.Context, log *layout.Log) error { return d.checkArchive(ctx, d.running, log) }}
	ctx, policy := context.Background(), retry.Policy{Pause: releasePatience / 20, Patience: releasePatience, If: retry.Passing}
	for _, log := range losing {
		if err := retry.Run(ctx, r.Host, policy, func(int) error { return r.check(ctx, log) }); err != nil {
			return fmt.Errorf("log %q still needs nodes that this file leaves out, so nothing was changed: %w", log.Name, err)
		}
	}
	return nil
}

// checkArchive reads all of a log's archive where phones will. A trial cluster's phones read it where `retire` put it.
func (d *deployment) checkArchive(ctx context.Context, f *Folder, log *layout.Log) error {
	if !d.options.AskNodes {
		return nil
	}
	place := cmp.Or(d.options.ArchiveAt, d.public().Archive)
	if place == "" {
		return api.Errorf(api.Invalid, "the cluster file has no archive URL, so phones that have yet to close the log would be stranded. If your app has one of its own, give that as --archive-at")
	}
	if err := f.verifyArchive(ctx, place, log); err != nil {
		return api.Errorf(api.Invalid, "phones that have yet to close the log would be stranded, since its archive is not whole at %s: %v. Publish what `keyferry retire` wrote. "+
			"If only this machine cannot reach it, give another URL or folder of the published files as --archive-at", place, err)
	}
	return nil
}

// recordRemoval is the last check of a revision that lets a log go. It makes a sealed log's loss public, and keeps any move or recovery
// from starting into an unused one afterwards.
func (d *deployment) recordRemoval(before *layout.Cluster) error {
	if !d.asksLogs() {
		return nil
	}
	if err := d.recordLosses(before); err != nil {
		return err
	}
	last := before.Logs[len(before.Logs)-1]
	if d.manifest.Layout.Log(last.Name) != nil {
		return nil
	}
	lost := slices.Contains(d.options.Lost, last.Name)
	if lost {
		if err := checkStopped(last); err != nil {
			return err
		}
	}
	if d.options.preview != nil {
		_, err := d.running.operator().KeepersOfRemoval(context.Background(), last, lost)
		return err
	}
	return d.running.operator().ClaimForRemoval(context.Background(), last, d.manifest.Revision, lost)
}

// recordLosses makes public the loss of each sealed log that goes on the operator's word. A recovery's notice does that for an abandoned one.
func (d *deployment) recordLosses(before *layout.Cluster) error {
	ctx, r := context.Background(), release{Operator: d.running.operator(), after: d.manifest.Layout}
	o := retire.Operator{Host: r.Host, Net: r.Net, Layout: r.Layout, Key: ed25519.NewKeyFromSeed(d.secrets.Operator[:])}
	for _, log := range before.Logs {
		after := r.after.Log(log.Name)
		if d.options.preview != nil || !slices.Contains(d.options.Lost, log.Name) || len(log.Cells) == 0 || after == nil || len(after.Cells) > 0 {
			continue
		}
		if ending, _ := r.ending(ctx, log); ending == operator.Abandoned { // silence takes the safe branch
			continue
		}
		shipped, err := ReadRecovery(d.dir)
		if err != nil {
			return err
		}
		o.Notices, o.Archive, o.Seals = append(shipped.Earlier, shipped.Notice), d.running.Archive(), SealsFolder(d.dir)
		if err := o.GiveUp(ctx, log.Name, ReceiptFolder(d.dir, log.Name)); err != nil {
			return fmt.Errorf("log %q may go only once the newest log has recorded its loss, so the folder was not changed: %w", log.Name, err)
		}
	}
	return nil
}

// checkStopped refuses the operator's word that an unused log is lost, if one of its nodes answers.
func checkStopped(log *layout.Log) error {
	return eachNode(slices.Concat(log.Sequencers, log.Witnesses, log.Replicas()), func(n *layout.Node) error {
		if listening(n.Address) == n.Identity {
			return api.Errorf(api.Invalid, "log %q is not lost, since %s is running. Leave --lost out, or first stop its nodes and delete their folders", log.Name, n.Name)
		}
		return nil
	})
}

func (d *deployment) refuseDroppingNoticed(before *layout.Cluster) error {
	last := before.Logs[len(before.Logs)-1]
	shipped, err := ReadRecovery(d.dir)
	if err != nil || d.manifest.Layout.Log(last.Name) != nil {
		return err
	}
	if notice, err := chain.ParseNotice(shipped.Notice); err == nil && bytes.Equal(notice.Successor.Configuration, last.Configuration) {
		return errNoticed(last)
	}
	return nil
}

func errNoticed(log *layout.Log) error {
	return api.Errorf(api.Invalid, "a recovery notice sends phones to log %q, so it must stay. A new log goes after it", log.Name)
}

// ending asks only the later logs that keep some cell.
func (r release) ending(ctx context.Context, log *layout.Log) (operator.Ending, error) {
	staying := slices.DeleteFunc(r.Layout().After(log.Name), func(l *layout.Log) bool {
		return r.after.Log(l.Name) == nil || len(r.after.Log(l.Name).Cells) == 0
	})
	return r.Ending(ctx, log, staying)
}

func (r release) check(ctx context.Context, log *layout.Log) error {
	after := r.after.Log(log.Name)
	if after == nil {
		return r.checkUnknown(ctx, log)
	}
	switch ending, err := r.ending(ctx, log); {
	case ending == operator.Abandoned && len(after.Cells) == 0 && !slices.Contains(r.lost, log.Name):
		return r.checkHoldsNoRecords(ctx, log)
	case ending == operator.Abandoned, ending == operator.Ended && (len(after.Cells) > 0 || len(log.Cells) == 0):
		return nil
	case ending == operator.Ended && slices.Contains(r.lost, log.Name):
		return r.checkLost(ctx, log)
	case ending == operator.Ended:
		err := r.withoutLeavers(log).checkRetired(ctx, log)
		if err != nil && r.checkRetired(ctx, log) == nil { // the silence of a log that leaves must not hide the way on
			err = nil
		}
		if err == nil {
			err = r.checkArchive(ctx, log)
		}
		after.Retired = err == nil && len(r.after.Lookups) > 0 // nothing else reads it, and the first format of manifest lacks it
		return err
	case err != nil:
		return err
	}
	return api.Errorf(api.Unfinished, "no later log records its end. Run `keyferry migrate seal` or `keyferry recover` first")
}

// checkHoldsNoRecords refuses to remove a log that a recovery has left, if it was sealed and so still has the
// registrar's records about the logs before it.
func (r release) checkHoldsNoRecords(ctx context.Context, log *layout.Log) error {
	before := r.after.Log(log.Predecessor)
	if before == nil || len(before.Cells) == 0 {
		return nil
	}
	for _, server := range r.Survey(ctx, log) {
		if server.State != nil && server.State.Sealed {
			return api.Errorf(api.Unfinished, "it is sealed, and has the registrar's records about log %q. Keep its cells until that one has left. "+
				"To give those up, run `keyferry init --lost %s`", before.Name, log.Name)
		}
	}
	return nil
}

// withoutLeavers returns the check as it would be if the later logs that lose their cells had already gone. One may be dead for good.
func (r release) withoutLeavers(log *layout.Log) release {
	cluster := *r.Layout()
	cluster.Logs = slices.Clone(cluster.Logs)
	for i, l := range cluster.Logs {
		if after := r.after.Log(l.Name); l != log && after != nil && len(after.Cells) == 0 {
			cluster.Logs[i] = after
		}
	}
	r.Layout = func() *layout.Cluster { return &cluster }
	return r
}

// checkRetired also takes the word of a later log's retirement, since logs retire oldest first.
func (r release) checkRetired(ctx context.Context, log *layout.Log) (silence error) {
	o := retire.Operator{Host: r.Host, Net: r.Net, Layout: r.Layout}
	for l := log; r.Layout().Successor(l.Name) != nil; l = r.Layout().Successor(l.Name) {
		retired, err := o.RecordsRetirement(ctx, l)
		if retired {
			return nil
		} else if err != nil && silence == nil {
			silence = err
		}
	}
	if silence != nil {
		return silence
	}
	return api.Errorf(api.Unfinished, "phones may have yet to close it. Keep its cells until `keyferry retire --log %s` has run. "+
		"If its data is lost and no backup has it, run `keyferry init --lost %[1]s`", log.Name)
}

// checkLost takes the operator's word, unless the log's replicas show that it could still retire.
func (r release) checkLost(ctx context.Context, log *layout.Log) error {
	whole := *log
	whole.Lookups, whole.Cells = nil, []*layout.Cell{{Replicas: log.Replicas()}} // so that any one holder of a partition is enough
	if r.Survey(ctx, &whole).Outage(&whole) == "" {
		return api.Errorf(api.Invalid, "it is not lost, since its replicas serve all of it. If it cannot retire because a later log is lost, stop them first")
	}
	return nil
}

// checkUnknown lets a whole log go only if no phone can have been sent to it. The log itself need not
// run, since a wrong setting may be why it goes. The folder has any notice that was published.
func (r release) checkUnknown(ctx context.Context, log *layout.Log) error {
	before := r.Layout().Log(log.Predecessor)
	switch _, err := r.Read(ctx, before.Name, chain.TopicSuccessor.Label(before.ID())); {
	case err == nil:
		return api.Errorf(api.Invalid, "log %q has named it as its successor, so it must stay. A new log goes after it", before.Name)
	case !api.Is(err, api.NotFound):
		return api.Errorf(api.Unavailable, "log %q did not say whether it has named a successor: %v", before.Name, err)
	}
	if ending, _ := r.Ending(ctx, before, []*layout.Log{log}); ending != operator.Unended {
		return errNoticed(log)
	}
	return nil
}
