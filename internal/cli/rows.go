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
	"keyferry.example/keyferry/internal/publish"
)

// rowsJob is what publish or diff does with a file.
type rowsJob struct {
	feed        *importer.Feed
	file, list  string // the paths of the rows, and of the list of those whose values are not current
	doing, done string // for messages
	send        func(*publish.Publisher, context.Context, []publish.Row) ([]publish.Result, error)
}

func waitFlag(cmd *cobra.Command, feed *importer.Feed) {
	cmd.Flags().DurationVar(&feed.Patience, "wait", 2*time.Minute, "how long to wait for a log that is busy or down")
}

// feedRows checks a file and sends its rows. Once it has begun to send, it calls report even if it fails.
func (a *app) feedRows(ctx context.Context, f *deploy.Folder, job rowsJob, report func(total int, r importer.Report) error) error {
	file, err := openTwice(job.file, f.Dir)
	if err != nil {
		return err
	}
	defer file.Close()
	in := importer.Steady(file)
	var total int
	if err := a.during("checking", func() (err error) { total, err = job.feed.Check(ctx, in); return err }); err != nil {
		return fmt.Errorf("%s: %w (nothing was %s)", job.file, err, job.done)
	}
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return writing(job.list, file, func(list io.Writer) error {
		job.feed.Refused = list
		sent, err := a.sendRows(ctx, f, job, in, total)
		if err := cmp.Or(err, report(total, sent)); err != nil {
			return fmt.Errorf("%s: %w", job.file, err)
		}
		return nil
	})
}

// sendRows counts the rows that got no outcome as publish.Retry.
func (a *app) sendRows(ctx context.Context, f *deploy.Folder, job rowsJob, in io.ReadSeeker, total int) (importer.Report, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p, m, left := newPublisher(ctx, f), a.progress(job.doing), total
	defer m.Done()
	go func() { _ = p.Watch(ctx) }() // it cannot fail
	job.feed.Send = func(ctx context.Context, rows []publish.Row) ([]publish.Result, error) { return job.send(p, ctx, rows) }
	job.feed.Progress = func(done int) { left = total - done; m.Set(uint64(done), uint64(total)) }
	job.feed.Waiting = func(obstacle string) { m.Say("waiting: " + obstacle) }
	report, err := job.feed.Run(ctx, in)
	report.Counts[publish.Retry] = left
	if has[*publish.ProofError](err) {
		return report, misbehaviour{err}
	} else if err != nil {
		return report, fmt.Errorf("%w (%d rows are left; running the same command again is safe)", err, left)
	}
	return report, nil
}

// writing gives write a new private file, or discards what it writes if the path is empty. It refuses to overwrite the input.
func writing(path string, input *os.File, write func(io.Writer) error) error {
	if path == "" {
		return write(io.Discard)
	}
	there, errThere := os.Stat(path)
	if read, err := input.Stat(); cmp.Or(err, errThere) == nil && os.SameFile(read, there) {
		return usagef("the list would overwrite the rows: name another file")
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}
