package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/publish"
)

func (a *app) diffCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "diff --dir D FILE", Short: "Compare a dump of the accounts with the directory", Args: cobra.ExactArgs(1),
		Long: `Compare JSON Lines of {"label": text, "value": base64} with each label's current value, in whichever log it
lives. FILE may be one for publish or import, or "-" for standard input. Nothing is written to the directory.

Each row is the same, different or absent. An erased label is absent. Revisions are not compared, and labels
that FILE lacks are not looked for.

It exits with 1 if any row is different or absent, unless you say --exit-code=false.`,
	}
	list := cmd.Flags().String("list", "", "write the rows that differ from the directory to this `file`")
	strict := cmd.Flags().Bool("exit-code", true, "exit with 1 if any row is different or absent")
	feed := &importer.Feed{Parse: importer.ParseValue}
	waitFlag(cmd, feed)
	cmd.RunE = a.with(publishersFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
		job := rowsJob{feed: feed, file: args[0], list: *list, doing: "comparing", done: "compared", send: (*publish.Publisher).Compare}
		return a.feedRows(ctx, f, job, func(total int, report importer.Report) error {
			n := report.Counts
			err := a.print(n.Of(publish.Comparing), "Of %d rows, %d same, %d different, %d absent and %d invalid.",
				total, n[publish.Same], n[publish.Different], n[publish.Absent], n[publish.Invalid])
			if first := report.FirstRefused; first != nil {
				return fmt.Errorf("line %d: %s", first.Line, first.Error)
			} else if *strict && n[publish.Same] < total {
				return errors.New("it differs from the directory; --list says where")
			}
			return err
		})
	})
	return a.describedDirFlag(cmd, publishersDir)
}
