package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/retire"
)

// retirement is what a command about a log's retirement works with.
type retirement struct {
	retire.Operator
	*meter
	folder *deploy.Folder
	cmd    *cobra.Command
	log    string
	args   []string
}

func (r retirement) flag(name string) string { return r.cmd.Flag(name).Value.String() }

// retiring completes a command about the log that --log names.
func (a *app) retiring(check need, cmd *cobra.Command, run func(context.Context, retirement) error) *cobra.Command {
	name := cmd.Flags().String("log", "", "the log that is to retire (default the one before the newest)")
	cmd.RunE = a.with(check, func(ctx context.Context, f *deploy.Folder, args []string) error {
		log, err := moving(f, *name)
		if err != nil {
			return err
		}
		key, err := f.OperatorKey()
		if err != nil {
			return err
		}
		shipped, err := deploy.ReadRecovery(f.Dir)
		if err != nil {
			return err
		}
		shown := a.progress("")
		defer shown.Done()
		o := retire.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout, Key: key, Trial: f.BeganAsTrial() && local.Is(f.Dir), Uncounted: f.MayHaveLostCohorts(log), Progress: shown.Step}
		o.Notices, o.Archive, o.Seals = append(shipped.Earlier, shipped.Notice), f.Archive(), deploy.SealsFolder(f.Dir)
		return run(ctx, retirement{o, shown, f, cmd, log.Name, args})
	})
	return a.dirFlag(cmd)
}

// exporting has the commands that write a folder for publishing take turns. Each removes the drafts that it finds there.
func exporting(run func(context.Context, retirement) error) func(context.Context, retirement) error {
	return func(ctx context.Context, r retirement) error {
		lock := flock.New(filepath.Join(r.folder.Dir, "export.lock"))
		if _, err := lock.TryLockContext(ctx, 50*time.Millisecond); err != nil {
			return err
		}
		defer lock.Close()
		return run(ctx, r)
	}
}

func (a *app) retireCommand() *cobra.Command {
	cmd := a.retiring(a.currentFolder(deploy.MostSequencers), &cobra.Command{
		Use: "retire --dir D", Short: "Check the receipt, and export the old log's static archive", Args: cobra.NoArgs,
		Long: `Check the recorded receipt against the frozen list of cohorts, and export the old log's archive.

Without a receipt it is refused, and names each cohort that is neither finished nor excepted.
Logs retire oldest first, so it is also refused until the log before this one has retired.
Outside a trial cluster it is refused within the log's window after its seal, unless the receipt has an override.
It stops no node and deletes nothing. Publish the archive on any file server, then stop the
log's nodes: a phone that returns later proves its head from the archive and finds the new log.`,
	}, exporting(func(ctx context.Context, r retirement) error {
		out := cmp.Or(r.flag("out"), filepath.Join(a.dir, deploy.ArchiveDir))
		if err := r.folder.TidyArchive(); err != nil {
			return err
		}
		err := r.Retire(ctx, r.log, out)
		r.Done()
		if err != nil {
			return err
		}
		return a.print(map[string]any{"log": r.log, "retired": true, "archive": out},
			"The %s log is retired, and its archive is in %s.\nPublish that folder over what is published, and then stop the log's nodes. None of its data was deleted.", r.log, out)
	}))
	cmd.Flags().String("out", "", "the `folder` for the archive (default D/"+deploy.ArchiveDir+")")
	return cmd
}
