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
Labels and values may also be written as for import.

A row is in conflict if its label was erased, written by a phone, or recovered with a loss. To replace those
values, list the conflicts with --refused, read the rows from your database again, and publish
them with --replacing and that list.

It exits with 1 if any row is invalid or in conflict. The other rows are saved all the same.`,
	}
	refused := cmd.Flags().String("refused", "", "write the rows that are invalid or in conflict to this `file`")
	replacing := cmd.Flags().String("replacing", "", "replace the versions that this `file` from --refused names; FILE must be newer than it")
	feed := &importer.Feed{Parse: importer.ParseRow}
	waitFlag(cmd, feed)
	cmd.RunE = a.with(publishersFolder, func(ctx context.Context, f *deploy.Folder, args []string) (err error) {
		if feed.Replacing, err = readConflicts(*replacing); err != nil {
			return err
		}
		job := rowsJob{feed: feed, file: args[0], list: *refused, doing: "publishing", done: "published", send: (*publish.Publisher).Publish}
		return a.feedRows(ctx, f, job, a.reportPublished)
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
	p := &publish.Publisher{Operator: operator(f), Left: func() []chain.End {
		shipped, err := deploy.ReadRecovery(f.Dir)
		if err != nil { // the later logs tell of a recovery too
			return nil
		}
		return shipped.Ends()
	}}
	p.Survey(ctx)
	return p
}

func readConflicts(path string) (map[string]publish.Place, error) {
	if path == "" {
		return nil, nil
	}
	list, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer list.Close()
	places, err := importer.Conflicts(list)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return places, nil
}

func (a *app) reportPublished(total int, report importer.Report) error {
	n, first := report.Counts, report.FirstRefused
	fields := n.Of(publish.Publishing)
	if first != nil {
		fields["first_refused"] = first
	}
	err := a.print(fields, "Of %d rows, %d saved, %d unchanged, %d stale, %d in conflict and %d invalid.",
		total, n[publish.Saved], n[publish.Unchanged], n[publish.Stale], n[publish.Conflict], n[publish.Invalid])
	switch refused := n[publish.Conflict] + n[publish.Invalid]; refused {
	case 0:
		return err
	case 1:
		return fmt.Errorf("line %d: %s", first.Line, first.Error)
	default:
		return fmt.Errorf("line %d: %s (%d rows were refused; --refused lists them)", first.Line, first.Error, refused)
	}
}
