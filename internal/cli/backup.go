package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/admin/backup/bucket"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

func (a *app) backupCommand() *cobra.Command {
	var to string
	var afresh bool
	job := new(backup.Backup)
	cmd := &cobra.Command{
		Use: "backup --dir D --to PLACE", Short: "Copy the running cluster to a folder or a bucket, for a recovery", Args: cobra.NoArgs,
		Long: `Copy every log as of a signed head, with the record of erasures and the operator's files. No secret is copied.

A place holds one backup, and each run adds what has changed. A run that is killed leaves the last backup whole.
The operator's folder remembers each place, and a run refuses one whose backup has gone, as when its volume is not mounted.
An erasure may be a thief's, so an erased value stays in the place for at least 7 days, and only "recover --stolen" can bring it back.
It is gone within 14 days, if a run succeeds every day.

A bucket needs an https AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and may need AWS_REGION, AWS_CA_BUNDLE and AWS_SESSION_TOKEN.`,
		RunE: a.with(a.currentFolder(deploy.RunningNodes), func(ctx context.Context, f *deploy.Folder, _ []string) error {
			if job.Retain < 0 {
				return usagef("--retain cannot be negative")
			}
			place, err := openPlace(to)
			if err != nil {
				return err
			}
			name, err := lastingName(to)
			if err != nil {
				return err
			}
			known, err := f.HasBackedUpTo(name)
			if err == nil && known && !afresh {
				err = refuseLostPlace(ctx, place, name)
			}
			if err != nil {
				return err
			}
			shown := a.progress("")
			job.Operator, job.Dir, job.Revision, job.Progress = operatorOf(f), f.Dir, f.Revision(), shown.Step
			summary, err := job.To(ctx, place)
			if begun, _ := backup.IsBegun(ctx, place); begun && !known { // a run that fails may have saved all the rest
				err = errors.Join(err, f.NoteBackupPlace(name))
			}
			if shown.Done(); errors.Is(err, backup.ErrOtherHistory) {
				return misbehaviour{err}
			} else if err != nil {
				return err
			}
			if !f.NoteBackup(ctx) {
				fmt.Fprintln(a.log, "keyferry: no node took note of this backup, so the alert for a missed one may fire")
			}
			return a.print(summary, "%sThis run wrote %.1f MB of the backup's %.1f MB.", describeBackup(summary), float64(summary.Written)/1e6, float64(summary.Bytes)/1e6)
		}),
	}
	cmd.Flags().StringVar(&to, "to", "", "the `place`: a folder, or s3://BUCKET/PREFIX")
	cmd.Flags().BoolVar(&afresh, "new", false, "begin a new backup in a place that has lost the one which this folder made there")
	cmd.Flags().BoolVar(&job.Full, "full", false, "copy all the data, and not only what the last backup lacks")
	cmd.Flags().DurationVar(&job.Retain, "retain", backup.DefaultRetain, "how long the backup keeps erased values, and logs that have left the cluster file; 0 removes them all now")
	cmd.Flags().StringArrayVar(&job.GiveUp, "give-up", nil, "delete the backup's copy of this `name`: a log that no longer has cells, or a file that the operator's folder no longer has; may be repeated")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	// The flag is not inherited, since unpacking is for when the folder is lost.
	cmd.Flags().StringVar(&a.dir, "dir", "", "the operator's `folder`, made by up or init")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.AddCommand(a.backupCheckCommand(), a.backupUnpackCommand())
	return cmd
}

// lastingName returns a name for a place that does not depend on the working directory.
func lastingName(place string) (string, error) {
	if strings.HasPrefix(place, bucket.Scheme) {
		return strings.TrimRight(place, "/"), nil
	}
	return filepath.Abs(place)
}

func refuseLostPlace(ctx context.Context, place backup.Place, name string) error {
	if begun, err := backup.IsBegun(ctx, place); begun || err != nil {
		return err
	}
	return fmt.Errorf("%s no longer has the backup that was made there. If its volume is not mounted, mount it. To begin another backup there, add --new", name)
}

func (a *app) backupCheckCommand() *cobra.Command {
	return a.dirFlag(&cobra.Command{
		Use: "check --dir D PLACE", Short: "Rehearse a recovery from a backup, without calling the cluster", Args: cobra.ExactArgs(1),
		Long: `Verify every byte of a backup, recover from it into a throwaway log on this machine, sign the notice with a
throwaway recovery key, and look accounts up as a phone that follows it. No node of the live cluster is called.

The logs are unpacked under TMPDIR, and the throwaway log is in D/` + backup.RehearsalDir + ` until the command ends.
The files that hold values have no names, so none outlasts the command, even if it is killed.`,
		// This does not go through app.with, which calls the live nodes.
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := deploy.Open(a.dir)
			if err != nil {
				return err
			}
			defer f.Close()
			if err := operatorsFolder(cmd.Context(), f); err != nil {
				return err
			}
			var outcome *backup.Rehearsal
			summary, err := a.readBackup(cmd.Context(), args[0], func(r *backup.Reader) (err error) {
				outcome, err = r.Rehearse(cmd.Context(), f)
				return err
			})
			if errors.Is(err, backup.ErrDamaged) && summary == nil { // no run writes to a place that it cannot open
				return fmt.Errorf("%w\nWhile the cluster runs, back up to an empty place, and then delete this one", err)
			} else if errors.Is(err, backup.ErrDamaged) {
				return fmt.Errorf("%w\nWhile the cluster runs, mend it with `keyferry backup`", err)
			} else if err != nil {
				return err
			}
			for _, log := range outcome.Lacks {
				fmt.Fprintf(a.log, "The backup lacks log %s, which was added since, and whatever that has saved.\n", log)
			}
			return a.print(struct {
				*backup.Summary
				*backup.Rehearsal
			}{summary, outcome}, "%sA throwaway log took over from it: %d labels copied (%d as erased), and %d looked up by a phone that followed the notice.",
				describeBackup(summary), outcome.Copied, outcome.Erased, outcome.LookedUp)
		},
	})
}

func (a *app) backupUnpackCommand() *cobra.Command {
	var nodeDir string
	cmd := &cobra.Command{
		Use: "unpack PLACE FOLDER", Short: "Write out a backup's logs as replicas' data, and the operator's files", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if held, err := os.ReadDir(args[1]); len(held) > 0 || args[1] == "" {
				return usagef("unpack into a folder that is new or empty")
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if nodeDir != "" {
				return a.unpackReplica(cmd.Context(), args[0], nodeDir, args[1])
			}
			summary, err := a.readBackup(cmd.Context(), args[0], func(r *backup.Reader) error { return r.Unpack(cmd.Context(), args[1]) })
			if err != nil {
				return err
			}
			return a.print(summary, "%sThe logs are in %s/logs, and the operator's files in %[2]s/operator. No erasure reaches them there.", describeBackup(summary), args[1])
		},
	}
	cmd.Flags().StringVar(&nodeDir, "replica", "", "the node `folder` of a sealed log's replica; only that replica's data is then written")
	return cmd
}

func (a *app) unpackReplica(ctx context.Context, place, nodeDir, data string) error {
	f, err := deploy.Open(nodeDir)
	if err != nil {
		return err
	}
	defer f.Close()
	replica := f.Node(f.Credentials().Identity.Name)
	if replica == nil || replica.Role != layout.Replica {
		return usagef("%s is not a replica's folder", nodeDir)
	}
	summary, err := a.readBackup(ctx, place, func(r *backup.Reader) error { return r.UnpackReplica(ctx, f.Layout().Log(replica.Log), replica, data) })
	if err != nil {
		return err
	}
	return a.print(summary, "%s has the data of %s.", data, replica.Name)
}

func openPlace(name string) (backup.Place, error) {
	if strings.HasPrefix(name, bucket.Scheme) {
		place, err := bucket.Open(name, os.Getenv)
		if err != nil {
			return nil, usageError{err}
		}
		return place, nil
	}
	if name == "" || strings.Contains(name, "://") {
		return nil, usagef("a backup's place is a folder, or s3://BUCKET/PREFIX")
	}
	return backup.Folder(name), nil
}

func (a *app) readBackup(ctx context.Context, name string, use func(*backup.Reader) error) (*backup.Summary, error) {
	place, err := openPlace(name)
	if err != nil {
		return nil, err
	}
	shown := a.progress("")
	defer shown.Done()
	r, err := backup.Open(ctx, place, shown.Step)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return r.Summary(), use(r)
}

func describeBackup(s *backup.Summary) string {
	out := new(strings.Builder)
	for _, l := range s.Logs {
		fmt.Fprintf(out, "The backup has the %s log as of %s, with %d labels, at head %d:%s.\n", l.Name, l.Time.Format(time.RFC3339), l.Labels, l.Size, l.Root)
	}
	for _, name := range s.RetainedLogs {
		fmt.Fprintf(out, "It retains log %s, which has left, for a while. \"backup unpack\" writes that to retained/.\n", name)
	}
	if s.Mended > 0 {
		fmt.Fprintf(out, "%d parts of the last backup were damaged or unreadable, and were copied afresh. Check the place's storage.\n", s.Mended)
	}
	return out.String()
}

// unpackBackup readies the copies that --backup gives, before anything is stopped. The caller must call release, even after an error.
func (r *recovering) unpackBackup(ctx context.Context) (release func(), err error) {
	release = func() {}
	if r.backup == "" || r.cancel {
		return release, nil
	}
	var logs []*layout.Log
	for _, log := range r.folder.Layout().Logs {
		if log.Name == r.to {
			break
		} else if !slices.Contains(r.lost, log.Name) {
			logs = append(logs, log)
		}
	}
	_, err = r.readBackup(ctx, r.backup, func(from *backup.Reader) (err error) {
		r.unpacked, release, err = from.Copies(ctx, r.folder.Layout(), logs)
		if err != nil || !r.stolen {
			return err
		}
		return from.AddErased(ctx, r.folder.Layout(), r.unpacked)
	})
	return release, err
}
