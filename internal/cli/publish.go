package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/kt/chain"
)

const publishersDir = "the publisher `folder` that up or init made, or the operator's"

func (a *app) publishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "publish --dir D FILE", Short: "Save an account service's rows", Args: cobra.ExactArgs(1),
		Long: `Save JSON Lines of {"label": text, "value": base64, "revision": number}, from standard input if FILE is "-".

The revision must grow with each change to the label in your database. A row whose label has had a greater
one is stale, and changes nothing. So rows may come in any order, and any file can be published again.
If your database never made that greater revision, take "overrule" from the row's line in --refused, read the
row again, and publish it with that text as its "replaces". Labels and values may also be written as for import.

A row is in conflict if its label was erased, written by a phone, or recovered with a loss. To replace those
values, list the conflicts with --refused, read the rows from your database again, and publish
them with --replacing and that list. Each of those rows needs "dumped_at", the time at which your database began that
dump, such as "2027-01-09T16:30:34.567Z". An erased label stays in conflict until its row has a "replaces" of its own.

It exits with 1 if any row is invalid, in conflict or stale, since that row's value is not current. The other rows
are saved all the same. Say --allow-stale if you expect late rows, and check by other means that your database has not gone back.`,
	}
	refused := cmd.Flags().String("refused", "", "write the rows that are stale, invalid or in conflict to this `file`")
	replacing := cmd.Flags().String("replacing", "", "resolve conflicts: let the rows replace the versions listed in this `file`, which --refused wrote before the rows were dumped")
	allowStale := cmd.Flags().Bool("allow-stale", false, "do not fail for a row whose label has already had a greater row revision")
	feed := &importer.Feed{Parse: importer.ParseRow}
	waitFlag(cmd, feed)
	cmd.RunE = a.with(publishersFolder, func(ctx context.Context, f *deploy.Folder, args []string) (err error) {
		if err := checkReplacing(*replacing, *refused); err != nil {
			return err
		}
		if feed.Replacing, err = readConflicts(*replacing); err != nil {
			return err
		}
		job := rowsJob{feed: feed, file: args[0], list: *refused, doing: "publishing", done: "published", send: (*publish.Publisher).Publish}
		return a.feedRows(ctx, f, job, func(total int, report importer.Report) error { return a.reportPublished(total, report, *allowStale) })
	})
	return a.describedDirFlag(cmd, publishersDir)
}

func publishersFolder(_ context.Context, f *deploy.Folder) error {
	if role := f.Credentials().Identity.Role; role != layout.Publisher && role != layout.Operator {
		return fmt.Errorf("%s may not publish: give the folder %s/, which is inside the operator's", f.Dir, deploy.PublisherDir)
	}
	return nil
}

// newPublisher returns a publisher that has made its first survey.
func newPublisher(ctx context.Context, f *deploy.Folder) *publish.Publisher {
	p := &publish.Publisher{Operator: operatorOf(f), Erasures: f.WatchErasures(operatorOf(f)).Erasures, Left: func() []chain.End {
		shipped, err := deploy.ReadRecovery(f.Dir)
		if err != nil { // the later logs tell of a recovery too
			return nil
		}
		return shipped.Ends()
	}}
	p.Survey(ctx)
	return p
}

// checkReplacing refuses one file for both lists. A path that is empty or missing is left to whatever opens it.
func checkReplacing(replacing, refused string) error {
	list, _ := os.Stat(replacing)
	next, _ := os.Stat(refused)
	if os.SameFile(list, next) {
		return usagef("--refused would overwrite the list of --replacing, which a repeat needs: name another file")
	}
	return nil
}

func readConflicts(path string) (map[string]importer.Conflict, error) {
	if path == "" {
		return nil, nil
	}
	list, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer list.Close()
	conflicts, err := importer.Conflicts(list)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return conflicts, nil
}

func (a *app) reportPublished(total int, report importer.Report, allowStale bool) error {
	n, first := report.Counts, report.FirstRefused
	fields := n.Of(publish.Publishing)
	if first != nil {
		fields["first_refused"] = first
	}
	var note string
	if stale := report.FirstStale; stale != nil {
		fields["first_stale"] = stale
		note = fmt.Sprintf("\nLine %d is stale because its label has revision %d. If your database never made that revision, "+
			"the label has a wrong value: see --help for how to overrule it.", stale.Line, stale.Overrule.Next-1)
	}
	err := a.print(fields, "Of %d rows, %d saved, %d unchanged, %d stale, %d in conflict and %d invalid.%s",
		total, n[publish.Saved], n[publish.Unchanged], n[publish.Stale], n[publish.Conflict], n[publish.Invalid], note)
	switch refused := n[publish.Conflict] + n[publish.Invalid]; {
	case refused == 1:
		return fmt.Errorf("line %d: %s", first.Line, first.Error)
	case refused > 1:
		return fmt.Errorf("line %d: %s (%d rows were refused; --refused lists them)", first.Line, first.Error, refused)
	case report.FirstStale != nil && !allowStale:
		return fmt.Errorf("line %d: the row is stale, and was not saved (--refused lists such rows, and --allow-stale accepts them if they are only late)", report.FirstStale.Line)
	default:
		return err
	}
}
