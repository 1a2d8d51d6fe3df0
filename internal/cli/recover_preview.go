package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/layout"
)

// dryRecovery is what `recover` would do.
type dryRecovery struct {
	DryRun bool              `json:"dry_run"`
	Target string            `json:"log"`
	Ends   []recovery.Ending `json:"ends"`
	// Running has the nodes on this machine that would be stopped. The ends are then only what they say.
	Running      []string `json:"would_stop"`
	Signatures   int      `json:"signatures_needed"`
	Irreversible []string `json:"irreversible"`
}

func (r *recovering) preview(ctx context.Context, job *recovery.Recovery) (*dryRecovery, error) {
	shipped, err := deploy.ReadRecovery(r.folder.Dir)
	if err != nil {
		return nil, err
	}
	run := &dryRecovery{DryRun: true, Target: r.to, Running: []string{}, Signatures: shipped.Threshold, Irreversible: []string{
		"Every update after those heads is lost, and the phones that saw one are told. One that has moved to a later log is kept.",
		fmt.Sprintf("The %s log is filled from those heads, and can never be filled from others.", r.to),
		"A phone that has followed the notice never asks the earlier logs again.",
	}}
	if risk := r.strandedApps(); risk != "" {
		run.Irreversible = append(run.Irreversible, risk)
	}
	erasureLog := r.folder.ErasureLog(job.Operator)
	if _, err := erasureLog.Gather(ctx, nil, false); err != nil {
		return nil, err
	}
	for _, e := range slices.DeleteFunc(erasureLog.List(nil), func(e erasurelog.Entry) bool { return e.Complete || e.Withdrawn }) {
		fate := "What a log took of it stays erased."
		if job.Wants(e.ID) {
			fate = "It is applied to every value that is copied. Repeat it afterwards, for labels that had moved."
		}
		run.Irreversible = append(run.Irreversible, fmt.Sprintf("Erasure %s did not complete. %s", e.ID, fate))
	}
	running := true
	if r.cluster == nil {
		job.Target, err = findLog(r.folder, r.to)
	} else {
		running, err = r.previewLocal(ctx, job, run)
	}
	if err != nil || len(run.Running) > 0 {
		return run, err
	}
	defer closeAll(r.gatherCopies(job))
	if run.Ends, err = job.Preview(ctx, running); err != nil || !running {
		return run, err
	}
	return run, r.folder.TryAsPhone(ctx, job.Target)
}

// previewLocal finds what prepareLocal would stop, and whether the target runs already.
func (r *recovering) previewLocal(ctx context.Context, job *recovery.Recovery, run *dryRecovery) (running bool, err error) {
	if _, err := r.checkLocal(ctx); err != nil {
		return false, err
	}
	cluster := r.folder.Layout()
	if job.Target = cluster.Log(r.to); job.Target == nil {
		job.Target = &layout.Log{Name: r.to}
	}
	runs := func(n *layout.Node) bool { return r.cluster.PID(n.Name) != 0 }
	report := status.Collect(ctx, r.folder.Net(), cluster)
	for _, l := range report.Logs {
		if l.Name == r.to {
			running = l.Outage == ""
			break
		}
		end := recovery.Ending{Log: l.Name, Size: l.TreeSize, Root: l.Root, Labels: l.Census.Labels}
		if chosen, ok := job.Heads[l.Name]; ok && chosen.Size > l.TreeSize && l.Outage == "" && job.Copies[l.Name] == nil {
			return false, fmt.Errorf("log %q has no head of size %d: it has reached %d", l.Name, chosen.Size, l.TreeSize)
		} else if ok {
			end = recovery.Ending{Log: l.Name, Size: chosen.Size, Root: "to be read", Dropped: l.TreeSize - min(chosen.Size, l.TreeSize)}
		}
		run.Ends = append(run.Ends, end)
		own := slices.DeleteFunc(cluster.NodesAndInstances(), func(n *layout.Node) bool { return n.Log != l.Name || !runs(n) })
		if slices.ContainsFunc(own, func(n *layout.Node) bool { return n.Role == layout.Replica || n.Role == layout.Sequencer }) {
			run.Running = append(run.Running, layout.Names(own)...)
		}
	}
	return running, nil
}

func (r *dryRecovery) String() string {
	out := new(strings.Builder)
	fmt.Fprintf(out, "This is a dry run, and nothing was changed.\n\nThe %s log would take over.\n", r.Target)
	if len(r.Running) > 0 {
		fmt.Fprintf(out, "These nodes would be stopped: %s.\nTheir files cannot be checked while they run, so what follows is only their word.\n", strings.Join(r.Running, ", "))
	}
	for _, end := range r.Ends {
		if end.Size == 0 {
			fmt.Fprintf(out, "No head of the %s log is known.\n", end.Log)
			continue
		}
		fmt.Fprintf(out, "The %s log would end at head %d:%s", end.Log, end.Size, end.Root)
		if len(r.Running) > 0 || len(end.Copies) > 0 {
			fmt.Fprintf(out, ", with %d labels to read and %d later heads dropped", end.Labels, end.Dropped)
		}
		fmt.Fprintln(out, ".")
		if len(end.Copies) > 0 {
			fmt.Fprintf(out, "  That head is of %s. The copies are %s.\n", end.Time.Format(time.RFC3339), strings.Join(end.Copies, ", "))
		}
	}
	if r.Signatures == 0 {
		fmt.Fprintln(out, "The app has no recovery keys, so only a new release would move phones.")
	} else {
		fmt.Fprintf(out, "The notice would need %d signatures.\n", r.Signatures)
	}
	fmt.Fprintf(out, "What cannot be undone:\n  %s\n", strings.Join(r.Irreversible, "\n  "))
	return out.String()
}
