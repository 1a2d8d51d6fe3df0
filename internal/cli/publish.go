package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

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
	patience := cmd.Flags().Duration("wait", 2*time.Minute, "how long to wait for a log that is busy or down")
	cmd.RunE = a.with(publishersFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
		in, err := openTwice(args[0], f.Dir)
		if err != nil {
			return err
		}
		defer in.Close()
		feed := &importer.Feed{Patience: *patience}
		if feed.Replacing, err = readConflicts(*replacing); err != nil {
			return err
		}
		var total int
		if err := a.during("checking", func() (err error) { total, err = importer.CheckRows(ctx, in); return err }); err != nil {
			return fmt.Errorf("%s: %w (nothing was published)", args[0], err)
		}
		if _, err := in.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return writing(*refused, in, func(list io.Writer) error {
			feed.Refused = list
			if err := a.publishFile(ctx, f, feed, in, total); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return nil
		})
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

// writing gives write a new private file, or discards what it writes if the path is empty. It refuses to overwrite the input.
func writing(path string, input *os.File, write func(io.Writer) error) error {
	if path == "" {
		return write(io.Discard)
	}
	there, errThere := os.Stat(path)
	if read, err := input.Stat(); cmp.Or(err, errThere) == nil && os.SameFile(read, there) {
		return usagef("--refused would overwrite the rows: name another file")
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}

func (a *app) publishFile(ctx context.Context, f *deploy.Folder, feed *importer.Feed, in io.Reader, total int) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p, m := newPublisher(ctx, f), a.progress("publishing")
	go func() { _ = p.Watch(ctx) }() // it cannot fail
	feed.Publish = p.Publish
	feed.Progress = func(done int) { m.Set(uint64(done), uint64(total)) }
	feed.Waiting = func(obstacle string) { m.Say("waiting: " + obstacle) }
	report, err := feed.Run(ctx, in)
	m.Done()
	refused := report.Conflict + report.Invalid
	report.Retry = total - report.Saved - report.Unchanged - report.Stale - refused
	errPrint := a.print(report, "Of %d rows, %d saved, %d unchanged, %d stale, %d in conflict and %d invalid.",
		total, report.Saved, report.Unchanged, report.Stale, report.Conflict, report.Invalid)
	switch {
	case has[*publish.ProofError](err):
		return misbehaviour{err}
	case err != nil:
		return fmt.Errorf("%w (%d rows are left; running the same command again is safe)", err, report.Retry)
	case refused > 1:
		return fmt.Errorf("line %d: %s (%d rows were refused; --refused lists them)", report.FirstRefused.Line, report.FirstRefused.Error, refused)
	case refused == 1:
		return fmt.Errorf("line %d: %s", report.FirstRefused.Line, report.FirstRefused.Error)
	}
	return errPrint
}
