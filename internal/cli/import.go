package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/operator"
)

func (a *app) importCommand() *cobra.Command {
	return a.dirFlag(&cobra.Command{
		Use: "import --dir D FILE", Short: "Load an existing directory", Args: cobra.ExactArgs(1),
		Long: `Load JSON Lines of {"label": text, "value": base64}, from standard input if FILE is "-".

For a label that is not text, write "label_base64" or "label_hex". For a value in hex, write
"value_hex". Base64 may be URL-safe or unpadded.

The whole file is checked first, so a bad record changes nothing. Each record becomes its label's
first version. A label's value is never changed, so an interrupted import can be run again.
A "revision" is kept, even if the label has that value already, so that "keyferry publish" takes
only later rows for the label. Without one, a row with another value is in conflict.

It exits with 1 if it skips a record: the label has another value, or "keyferry publish" would find
it in conflict. After a recovery that may have lost data, that holds for every new label. Give such
records a revision, and publish them.`,
		RunE: a.with(operatorsFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
			in, err := openTwice(args[0], f.Dir)
			if err != nil {
				return err
			}
			defer in.Close()
			if err := a.importFile(ctx, f, importer.Steady(in)); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return nil
		}),
	})
}

func (a *app) importFile(ctx context.Context, f *deploy.Folder, in io.ReadSeeker) error {
	if err := f.CheckCurrent(ctx, deploy.MostSequencers); err != nil {
		return fmt.Errorf("%w (nothing was imported)", err)
	}
	var total int
	if err := a.during("checking", func() (err error) { total, err = importer.Check(ctx, in); return err }); err != nil {
		return fmt.Errorf("%w (nothing was imported)", err)
	}
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return err
	}
	shipped, err := deploy.ReadRecovery(f.Dir)
	if err != nil {
		return err
	}
	m := a.progress("importing")
	intake := &operator.Intake{Operator: operatorOf(f), Left: shipped.Ends(), Waiting: func(obstacle string) { m.Say("waiting, since " + obstacle) }}
	result, err := importer.Load(ctx, in, intake.Import, func(done int) { m.Set(uint64(done), uint64(total)) })
	if m.Done(); err == nil {
		err = importer.Reread(in)
	}
	if err != nil {
		return fmt.Errorf("%w (%d of %d records are imported; running the same command again is safe)", err, result.Saved, total)
	}
	var note string
	if result.Present > 0 {
		note = fmt.Sprintf(", of which %d were already there, from earlier or from a batch that was sent twice", result.Present)
	}
	if err := a.print(result, "Imported %d of %d records%s.", result.Saved, total, note); err != nil || result.Skipped == 0 {
		return err
	}
	return fmt.Errorf("line %d: the label exists with another value, or is in conflict after an erasure, a phone's write or a recovery, "+
		"and was left alone (%d such records in all; `keyferry publish` can replace them)", result.FirstSkip, result.Skipped)
}

// openInput opens a file, or standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// openTwice opens a file that can be read again from its start. What comes from a pipe, or is the rest of
// a file that the shell has begun to read, is copied to a nameless file in spool, or else in the system's temporary folder.
func openTwice(path, spool string) (*os.File, error) {
	in, err := openInput(path)
	if err != nil {
		return nil, err
	}
	if at, err := in.Seek(0, io.SeekCurrent); err == nil && at == 0 {
		return in, nil
	}
	defer in.Close()
	copied, err := os.CreateTemp(spool, "import")
	if err != nil { // a publisher's folder is often mounted read-only
		copied, err = os.CreateTemp("", "keyferry")
	}
	if err != nil {
		return nil, err
	}
	errRemove := os.Remove(copied.Name())
	_, errCopy := io.Copy(copied, in)
	_, errSeek := copied.Seek(0, io.SeekStart)
	return copied, errors.Join(errRemove, errCopy, errSeek)
}
