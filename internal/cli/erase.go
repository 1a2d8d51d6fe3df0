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
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
)

type eraseOptions struct {
	reference        string
	includingLater   bool
	sparingLater     bool
	includingUnknown bool
}

func (a *app) eraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erase --dir D (LABEL | --file FILE)", Short: "Destroy accounts' values in every log", Args: cobra.MaximumNArgs(1),
		Long: `Destroy accounts' values, and their commitments' openings, in every log, sealed or not. This
cannot be undone. The commitments stay, so every other proof still verifies. If the directory lacks
one of the labels, it erases nothing, since that label is probably mistyped.

It succeeds once each replica and lookup server has confirmed that none of its files has the values, and
each replica and most witnesses have stored a record of the erasure, so that no recovery undoes it.
It names the nodes that did not, stopped ones included. The record has no labels, and is in
D/erasures too: see 'keyferry erasures'.

It is safe to repeat, since a repeat destroys no value that was saved after the first erasure. If a
label has such a value, it erases nothing. Say --sparing-later to finish the first erasure, or
--including-later with a new --reference to make another.`,
	}
	bytesOf := base64Flag(cmd)
	file := cmd.Flags().String("file", "", `erase the labels in a file of JSON Lines of {"label": text}, or "-" for standard input`)
	var o eraseOptions
	cmd.Flags().BoolVar(&o.includingLater, "including-later", false, "make a new erasure, which also destroys what was saved after an earlier one; the same --reference again is a repeat")
	cmd.Flags().BoolVar(&o.sparingLater, "sparing-later", false, "repeat an earlier erasure, and keep each current value that was saved after it")
	cmd.MarkFlagsMutuallyExclusive("including-later", "sparing-later")
	cmd.Flags().BoolVar(&o.includingUnknown, "including-unknown", false, "also mark labels that the directory does not have, which refuses their rows that are on their way")
	cmd.Flags().StringVar(&o.reference, "reference", "", "a note for the erasure log, such as a ticket's number")
	cmd.RunE = a.with(a.currentFolder(deploy.RunningNodes), func(ctx context.Context, f *deploy.Folder, args []string) error {
		if (*file == "") == (len(args) == 0) {
			return usageError{errors.New("give either one label or --file")}
		}
		if *file != "" && cmd.Flags().Changed("base64") {
			return usageError{errors.New(`--base64 is for an argument; a file gives {"label_base64": ...}`)}
		}
		if *file != "" {
			return a.eraseFile(ctx, f, *file, o)
		}
		label, err := bytesOf(args[0])
		if err != nil {
			return err
		}
		if err := importer.CheckLabel(label); err != nil {
			return err
		}
		return a.erase(ctx, f, [][]byte{label}, printable(label), o)
	})
	return a.heardFlag(a.dirFlag(cmd))
}

func (a *app) eraseFile(ctx context.Context, f *deploy.Folder, path string, o eraseOptions) error {
	in, err := openTwice(path, f.Dir)
	if err != nil {
		return err
	}
	defer in.Close()
	labels, err := importer.Labels(in)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was erased)", path, err)
	}
	return a.erase(ctx, f, labels, "the labels in "+path, o)
}

// erasedJSON is the result of erase.
type erasedJSON struct {
	Erased bool `json:"erased"`
	erasurelog.Entry
}

func (a *app) erase(ctx context.Context, f *deploy.Folder, labels [][]byte, subject string, o eraseOptions) error {
	var attempt *erasurelog.Attempt
	err := a.during("looking for earlier erasures", func() (err error) {
		if attempt, err = f.ErasureLog(operatorOf(f)).Begin(ctx, labels); err != nil {
			return fmt.Errorf("nothing was erased: the record of erasures does not show whether this is a repeat: %w\nMend a damaged file, or move it out of erasures/", err)
		}
		attempt.IncludingLater = o.includingLater
		attempt.Spared, err = planRepeat(ctx, f, attempt.Log, labels, o)
		return err
	})
	unplanned, partly := errors.AsType[unplannedError](err)
	if partly { // a request that is new must be on record while a log is down
		labels, err = unplanned.others, nil
	}
	var unchecked map[string]bool
	if err == nil && !o.includingUnknown {
		unchecked, err = checkKnown(ctx, f, attempt.Log, labels)
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	var entry *erasurelog.Entry
	var erasure operator.Erasure
	failure := a.during("erasing", func() (err error) {
		// The folder is checked again last, when every server that it knows has just answered.
		entry, erasure, err = attempt.Erase(ctx, labels, o.reference, func(ctx context.Context) error { return f.CheckCurrent(ctx, deploy.MostSequencers) })
		if err != nil {
			return err
		}
		return f.ConfirmKeepers(ctx)
	})
	failure = errors.Join(failure, unplanned.error)
	if entry == nil {
		return failure
	}
	entry.Complete = failure == nil
	kept := slices.Index(erasure.Kept, true)
	if err := a.print(erasedJSON{entry.Complete && (kept < 0 || o.sparingLater), entry.Summary()}, "%s", describeErasure(entry, erasure, subject, kept >= 0)); err != nil {
		return err
	}
	if exitCode(failure) == exitRefused {
		return fmt.Errorf("%w\nThe erasure is not complete. Repeat it when those answer; a retired log or a lost machine must first leave the cluster file", failure)
	} else if failure != nil {
		return failure
	} else if kept >= 0 && !o.sparingLater {
		return api.Errorf(api.Unfinished, "the erasure kept a value that was saved under %q while it ran. %s", labels[kept], eraseAnew)
	}
	return checkKnownAfter(labels, erasure.Known, unchecked)
}

func describeErasure(entry *erasurelog.Entry, erasure operator.Erasure, subject string, sparing bool) string {
	var lines []string
	if entry.Complete && sparing {
		lines = append(lines, fmt.Sprintf("No log serves a value of %s any more, except a current one that was saved after the first erasure.", subject))
	} else if entry.Complete {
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

func describeLogErasure(log operator.LogErasure) []string {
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
		Use: "erasures --dir D [LABEL]", Short: "List every operator's erasures", Args: cobra.MaximumNArgs(1),
		Long: `List the erasures that this folder, the replicas and the witnesses have recorded, or only those
that named a label.

A record holds no label, only a keyed fingerprint of each. So the command can tell whether a given
label was erased, and cannot list the labels that were.

It exits with 3 if a recovery lacked one of them, and its labels have yet to be erased again.`,
	}
	bytesOf := base64Flag(cmd)
	share := cmd.Flags().Bool("share", false, "first store this folder's records on the replicas and witnesses; needed once for those of release 0.5.0 or earlier")
	withdraw := cmd.Flags().StringSlice("withdraw", nil, "first give up the erasures with these `IDs`, so that no recovery applies them or waits for them")
	cmd.RunE = a.with(operatorsFolder, func(ctx context.Context, f *deploy.Folder, args []string) (err error) {
		var label []byte
		if len(args) > 0 {
			label, err = bytesOf(args[0])
		}
		erasureLog := f.ErasureLog(operatorOf(f))
		if err == nil && (len(*withdraw) > 0 || *share) {
			err = a.checkCurrent(ctx, f, deploy.RunningNodes)
		}
		if err == nil && len(*withdraw) > 0 {
			err = erasureLog.Withdraw(ctx, *withdraw...)
		}
		if err == nil && *share {
			err = shareErasureLog(ctx, f, erasureLog)
		}
		if err != nil {
			return err
		}
		return a.listErasures(ctx, f, erasureLog, label)
	})
	return a.dirFlag(cmd)
}

// shareErasureLog also shares which erasures the folder's recoveries applied, so that no other folder takes those for missed.
func shareErasureLog(ctx context.Context, f *deploy.Folder, erasureLog *erasurelog.Log) error {
	past, err := pastRecoveries(f, erasureLog)
	if err == nil {
		_, err = erasureLog.Gather(ctx, nil, false)
	}
	if err == nil {
		err = past.NoteEarlierFills(ctx)
	}
	if err := cmp.Or(erasureLog.Share(ctx), err); err != nil {
		return err
	}
	return f.ConfirmKeepers(ctx)
}

// erasuresJSON is the result of erasures.
type erasuresJSON struct {
	Erasures []erasurelog.Entry `json:"erasures"`
	Partial  bool               `json:"partial,omitempty"` // those from other folders may be missing
}

func (a *app) listErasures(ctx context.Context, f *deploy.Folder, erasureLog *erasurelog.Log, label []byte) error {
	read := erasureLog.Browse
	if label != nil {
		read = func(ctx context.Context) (bool, error) { return erasureLog.Gather(ctx, nil, false) }
	}
	whole, err := read(ctx)
	if err != nil {
		return err
	}
	entries := erasureLog.List(label)
	text := cmp.Or(describeErasureLog(entries), "No such erasure is recorded.\n")
	if !whole {
		text += "Too few replicas and witnesses answered, so erasures from other folders may be missing."
	}
	if err := a.print(erasuresJSON{entries, !whole}, "%s", text); err != nil {
		return err
	}
	ids, err := unapplied(f, erasureLog)
	return cmp.Or(err, recovery.ErrUnapplied(slices.DeleteFunc(ids, func(id string) bool {
		return !slices.ContainsFunc(entries, func(e erasurelog.Entry) bool { return e.ID == id })
	})))
}

// pastRecoveries returns what judges the recoveries that have been made, by an erasure log that has been read.
func pastRecoveries(f *deploy.Folder, gathered *erasurelog.Log) (*recovery.Recovery, error) {
	shipped, err := deploy.ReadRecovery(f.Dir)
	if err != nil {
		return nil, err
	}
	return &recovery.Recovery{Operator: operatorOf(f), Shipped: shipped.Notice, Earlier: shipped.Earlier, ErasureLog: gathered, State: host.Dir(filepath.Join(f.Dir, deploy.RecoveryDir))}, nil
}

// unapplied returns the erasures that a recovery was made without, so that their values may be served again.
func unapplied(f *deploy.Folder, gathered *erasurelog.Log) ([]string, error) {
	past, err := pastRecoveries(f, gathered)
	if err != nil {
		return nil, err
	}
	return past.Unapplied(recovery.CompleteRepeat)
}

// checkApplied fails if a recovery lacked an erasure that has not been repeated.
func checkApplied(ctx context.Context, f *deploy.Folder) error {
	erasureLog := f.ErasureLog(operatorOf(f))
	if _, err := erasureLog.Browse(ctx); err != nil {
		return err
	}
	ids, err := unapplied(f, erasureLog)
	return cmp.Or(err, recovery.ErrUnapplied(ids))
}

func describeErasureLog(entries []erasurelog.Entry) string {
	var text strings.Builder
	for _, e := range entries {
		outcome := "complete"
		switch {
		case e.Withdrawn:
			outcome = "withdrawn"
		case e.Finished.IsZero():
			outcome = "unfinished"
		case !e.Complete:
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
