package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/move"
)

func (a *app) eraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erase --dir D (LABEL | --file FILE)", Short: "Destroy accounts' values in every log", Args: cobra.MaximumNArgs(1),
		Long: `Destroy accounts' values, and their commitments' openings, in every log, sealed or not. This
cannot be undone. The commitments stay, so every other proof still verifies.

It succeeds once each replica and lookup server has confirmed that it serves none of the values. It
names those that did not, stopped ones included, and is safe to repeat. Each run is recorded in
D/erasures, without the labels: see 'keyferry erasures'.`,
	}
	bytesOf := base64Flag(cmd)
	file := cmd.Flags().String("file", "", `erase the labels in a file of JSON Lines of {"label": text}, or "-" for standard input`)
	reference := cmd.Flags().String("reference", "", "a note for the audit trail, such as a ticket's number")
	cmd.RunE = a.with(operatorsFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
		if (*file == "") == (len(args) == 0) {
			return usageError{errors.New("give either one label or --file")}
		}
		if *file != "" && cmd.Flags().Changed("base64") {
			return usageError{errors.New(`--base64 is for an argument; a file gives {"label_base64": ...}`)}
		}
		if *file != "" {
			return a.eraseFile(ctx, f, *file, *reference)
		}
		label, err := bytesOf(args[0])
		if err != nil {
			return err
		}
		if err := importer.CheckLabel(label); err != nil {
			return err
		}
		return a.erase(ctx, f, [][]byte{label}, printable(label), *reference)
	})
	return a.dirFlag(cmd)
}

func (a *app) eraseFile(ctx context.Context, f *deploy.Folder, path, reference string) error {
	in, err := openTwice(path, f.Dir)
	if err != nil {
		return err
	}
	defer in.Close()
	labels, err := importer.Labels(in)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was erased)", path, err)
	}
	return a.erase(ctx, f, labels, "the labels in "+path, reference)
}

// erasedJSON is the result of erase.
type erasedJSON struct {
	Erased bool `json:"erased"`
	deploy.TrailEntry
}

func (a *app) erase(ctx context.Context, f *deploy.Folder, labels [][]byte, subject, reference string) error {
	entry, err := f.StartErasure(labels, reference)
	if err != nil {
		return fmt.Errorf("the audit trail: %w (nothing was erased)", err)
	}
	var erasure move.Erasure
	failure := a.during("erasing", func() (err error) {
		if erasure, err = operator(f).Erase(ctx, labels...); err != nil {
			return err
		}
		return f.CheckCurrent(ctx) // last, when every server that the folder knows has just answered
	})
	if err := f.FinishErasure(entry, erasure, failure == nil); err != nil {
		return errors.Join(failure, fmt.Errorf("the audit trail lacks the outcome: %w", err))
	}
	if err := a.print(erasedJSON{entry.Complete, entry.Summary()}, "%s", describeErasure(entry, erasure, subject)); err != nil {
		return err
	}
	if exitCode(failure) == exitRefused {
		return fmt.Errorf("%w\nThe erasure is not complete. Repeat it when those answer; a retired log or a lost machine must first leave the cluster file", failure)
	}
	return failure
}

func describeErasure(entry *deploy.TrailEntry, erasure move.Erasure, subject string) string {
	var lines []string
	if entry.Complete {
		lines = append(lines, fmt.Sprintf("No log serves a value of %s any more.", subject))
	}
	if entry.Complete && entry.Unknown > 0 {
		lines = append(lines, fmt.Sprintf("Labels that no log has ever had: %d of %d, the first being number %d.",
			entry.Unknown, entry.Labels, slices.Index(erasure.Known, false)+1))
	}
	for _, log := range erasure.Logs {
		lines = append(lines, describeLogErasure(log)...)
	}
	return strings.Join(append(lines, "Recorded as erasure "+entry.ID+"."), "\n")
}

func describeLogErasure(log move.LogErasure) []string {
	if log.Failure != "" {
		return []string{fmt.Sprintf("Log %s: NOT ERASED, or only in part.", log.Log)}
	}
	replicas := log.Confirmed + len(log.Unconfirmed)
	lines := []string{fmt.Sprintf("Log %s: confirmed by %d of %d replicas.", log.Log, log.Confirmed, replicas)}
	if len(log.Unconfirmed) > 0 {
		lines = append(lines, "  NOT CONFIRMED, and may still serve the values: "+strings.Join(log.Unconfirmed, ", "))
	}
	return lines
}

func (a *app) erasuresCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erasures --dir D [LABEL]", Short: "List the erasures made from this folder", Args: cobra.MaximumNArgs(1),
		Long: `List the erasures that were made from this folder, or only those that named a label.

The audit trail holds no label, only a keyed fingerprint of each. So it can tell whether a given
label was erased, and cannot list the labels that were.

It exits with 3 if one came into the trail after a recovery, and has yet to be applied.`,
	}
	bytesOf := base64Flag(cmd)
	cmd.RunE = a.with(operatorsFolder, func(_ context.Context, f *deploy.Folder, args []string) error {
		list := f.Erasures
		if len(args) > 0 {
			label, err := bytesOf(args[0])
			if err != nil {
				return err
			}
			list = func() ([]deploy.TrailEntry, error) { return f.ErasuresOf(label) }
		}
		entries, err := list()
		if err != nil {
			return err
		}
		if err := a.print(map[string]any{"erasures": entries}, "%s", cmp.Or(describeTrail(entries), "No such erasure is recorded.")); err != nil {
			return err
		}
		return checkApplied(f, func(id string) bool {
			return !slices.ContainsFunc(entries, func(e deploy.TrailEntry) bool { return e.ID == id })
		})
	})
	return a.dirFlag(cmd)
}

// checkApplied fails if a recovery was made without an erasure that is not ignored, so that its values may be served again.
func checkApplied(f *deploy.Folder, ignored func(id string) bool) error {
	shipped, err := deploy.ReadRecovery(f.Dir)
	if err != nil || len(shipped.Notice) == 0 {
		return err
	}
	job := recovery.Recovery{Operator: operator(f), Shipped: shipped.Notice, Earlier: shipped.Earlier, State: host.Dir(filepath.Join(f.Dir, deploy.RecoveryDir))}
	trail, err := f.IndexErasures()
	if err != nil {
		return err
	}
	job.Trail = trail
	late, err := job.Unapplied()
	if late = slices.DeleteFunc(late, ignored); err != nil || len(late) == 0 {
		return err
	}
	logs := f.Layout().Logs
	filled := logs[slices.IndexFunc(logs, shipped.LeadsTo)] // with no such log, nothing is late
	var advice []string
	if failed := slices.DeleteFunc(slices.Clone(late), trail.Completed); len(failed) > 0 { // which may be younger than the recovery
		advice = append(advice, fmt.Sprintf("these erasures did not complete, and log %q has not taken them, so their values may still be served: %s.\n"+
			"Repeat each 'keyferry erase', or give it up by moving its file out of erasures/. For one from before the last recovery, "+
			"you can instead repeat 'keyferry recover --to %[1]s' with the same copies", filled.Name, strings.Join(failed, ", ")))
	}
	if late = slices.DeleteFunc(late, func(id string) bool { return !trail.Completed(id) }); len(late) > 0 {
		advice = append(advice, fmt.Sprintf("the last recovery was made without these erasures, so their values may be served again: %s.\n"+
			"Repeat 'keyferry recover --to %s' with the same copies. If those are gone, or a move from that log has begun, erase the labels again until that exits with 0, "+
			"and then move any entry of release 0.4.0 or earlier out of erasures/", strings.Join(late, ", "), filled.Name))
	}
	return api.Errorf(api.Unfinished, "%s", strings.Join(advice, ".\nAlso, "))
}

func describeTrail(entries []deploy.TrailEntry) string {
	var text strings.Builder
	for _, e := range entries {
		outcome := "complete"
		if e.Finished.IsZero() {
			outcome = "unfinished"
		} else if !e.Complete {
			outcome = "incomplete"
		}
		fmt.Fprintf(&text, "%s  %-10s  labels: %d", e.ID, outcome, e.Labels)
		if e.Reference != "" {
			fmt.Fprintf(&text, "  reference: %s", printable([]byte(e.Reference)))
		}
		text.WriteByte('\n')
	}
	return text.String()
}
