package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

func (a *app) receiptDir(log string) string { return deploy.ReceiptFolder(a.dir, log) }

func (a *app) receiptCommand() *cobra.Command {
	record := a.retiring(a.currentFolder(deploy.MostSequencers), &cobra.Command{
		Use: "record --dir D", Short: "Check every statement, record the receipt in the new log, and write its evidence", Args: cobra.NoArgs,
		Long: `Check every statement, record the receipt in the new log, and write it to a folder with its evidence.

It is refused while a cohort is neither finished nor excepted. A log has one receipt, so running
this again only writes the folder anew.

Outside a trial cluster, which ` + "`keyferry up`" + ` made, it is also refused within the log's window after its seal,
and while under 90% of the enrolled devices have closed the log. A device in several cohorts counts once.
--override lifts both, and the receipt then says so for good.`,
	}, exporting(a.record))
	record.Flags().String("out", "", "the `folder` for the receipt and its evidence (default D/receipts/LOG)")
	record.Flags().String("override", "", "the `reason` to go ahead early or with few statements; it is published in the receipt")
	cmd := &cobra.Command{Use: "receipt", Short: "Record or verify the receipt that lets the old log retire"}
	cmd.AddCommand(record, a.verifyCommand())
	return cmd
}

func (a *app) record(ctx context.Context, r retirement) error {
	out := cmp.Or(r.flag("out"), a.receiptDir(r.log))
	r.Override = r.flag("override")
	recorded, err := r.Record(ctx, r.log, out)
	r.Done()
	if err != nil {
		return err
	}
	devices, err := recorded.Count(os.DirFS(out))
	if err != nil {
		return err
	}
	j, text := describeReceipt(recorded, devices, out)
	if r.Override != "" && (recorded.Override == nil || recorded.Override.Reason != r.Override) {
		text += "Your override was not recorded, since the receipt needed none or had been recorded already.\n"
	}
	return a.print(j, "%sThe receipt is recorded. Anyone can verify it with the folder %s.", text, out)
}

type receiptJSON struct {
	Folder   string            `json:"folder"`
	Log      string            `json:"log_hash"`
	TreeSize kt.Size           `json:"tree_size"` // of the final head
	Root     string            `json:"root"`
	Cohorts  []protocol.Cohort `json:"cohorts"`
	// Devices and Closed count a device once, however many cohorts it is in. Closed counts only statements that were verified.
	Devices  uint64 `json:"devices"`
	Closed   uint64 `json:"closed"`
	Verified bool   `json:"verified"`
	// ListUnproven is set for a folder that is too old to show that the frozen list never changed.
	ListUnproven bool          `json:"list_unproven,omitempty"`
	Override     *overrideJSON `json:"override,omitempty"`
}

type overrideJSON struct {
	Reason string `json:"reason"`
	Early  int64  `json:"early_ms"` // what was left of the log's window
}

func describeReceipt(r *receipt.Receipt, devices receipt.Count, folder string) (receiptJSON, string) {
	j := receiptJSON{Folder: folder, Log: fmt.Sprintf("%x", r.Log), TreeSize: r.Final.Size, Root: fmt.Sprintf("%x", r.Final.Root), Verified: true}
	j.Devices, j.Closed = devices.Enrolled, devices.Closed
	for i, c := range r.Cohorts {
		listed := protocol.Cohort{Name: c.Name, Devices: c.Devices, Closed: r.Closed(i), Roster: c.Roster[:]}
		if exception := r.Outcomes[i].Exception; exception != nil {
			listed.Exception = exception.Reason
		}
		j.Cohorts = append(j.Cohorts, listed)
	}
	text := new(strings.Builder)
	fmt.Fprintf(text, "Log %s\nended at size %d with root %s.\n\n", j.Log, j.TreeSize, j.Root)
	writeCohorts(text, j.Cohorts)
	fmt.Fprintf(text, "It holds statements from %d of %d enrolled devices, and excepts %d.\n", j.Closed, j.Devices, j.Devices-j.Closed)
	if o := r.Override; o != nil {
		j.Override = &overrideJSON{o.Reason, o.Early.Milliseconds()}
		when := "after the log's window had passed"
		if o.Early > 0 {
			when = fmt.Sprintf("with %v of the log's window left", o.Early.Round(time.Second))
		}
		fmt.Fprintf(text, "OVERRIDE: the operator chose to record it %s, and with %d%% of the devices closed.\nThe signed reason is %q.\n", when, 100*j.Closed/j.Devices, o.Reason)
	}
	return j, text.String()
}

func (a *app) verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify {--dir D [FOLDER] | --public FILE FOLDER}", Short: "Verify a receipt offline", Args: cobra.MaximumNArgs(1),
		Long: `Verify, with no network, that a log was sealed, that its successor recorded this receipt and the
same frozen list of cohorts, and every roster, statement and exception.

Only the logs' configurations are trusted, and the recovery keys and notices. They come from ` + deploy.PublicFile + `, the file that a messenger
builds into its app. A receipt that does not verify gives exit code 4, and a folder that lacks a proof 1.
So does a log that its operator gave up as lost, whose signed record is then verified and shown.`,
	}
	cmd.Flags().StringVar(&a.dir, "dir", "", "the operator's `folder`; FOLDER then defaults to D/receipts/LOG")
	log := cmd.Flags().String("log", "", "the log whose receipt to verify (default the one before the newest)")
	path := cmd.Flags().String("public", "", "the `file` with the logs' configurations (default D/"+deploy.PublicFile+")")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if a.dir == "" && (*path == "" || len(args) == 0) {
			return usagef("give either --dir, or --public and the receipt's folder")
		}
		public, err := deploy.ReadPublic(cmp.Or(*path, filepath.Join(a.dir, deploy.PublicFile)))
		if err != nil {
			return err
		}
		var trust receipt.Trust
		if shipped := public.Recovery; shipped != nil {
			trust.RecoveryKeys, trust.Notice, trust.Earlier = shipped.RecoveryKeys, shipped.Notice, shipped.Earlier
		}
		for _, l := range public.Logs {
			config, err := kt.ParseConfiguration(l.Configuration)
			if err != nil {
				return fmt.Errorf("the configuration of log %q: %w", l.Name, err)
			}
			trust.Configs = append(trust.Configs, config)
		}
		if len(public.Logs) == 0 {
			return errors.New("a receipt needs the configuration of the retiring log")
		}
		return a.verify(cmp.Or(strings.Join(args, ""), a.receiptDir(cmp.Or(*log, public.Logs[max(len(public.Logs)-2, 0)].Name))), trust)
	}
	return cmd
}

func (a *app) verify(folder string, trust receipt.Trust) error {
	if _, err := os.Stat(filepath.Join(folder, receipt.LossFile)); err == nil {
		if _, err := os.Stat(filepath.Join(folder, receipt.ReceiptFile)); errors.Is(err, fs.ErrNotExist) {
			return a.verifyLoss(folder, trust)
		}
	}
	m := a.progress("checking statements")
	recorded, err := trust.Verify(os.DirFS(folder), m.Set)
	if m.Done(); err != nil {
		return errUnverified(folder, err)
	}
	return a.showVerified(folder, recorded)
}

func errUnverified(folder string, err error) error {
	switch {
	case errors.Is(err, receipt.ErrInvalid):
		return misbehaviour{fmt.Errorf("%s: %w", folder, err)}
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is not a whole folder from `keyferry receipt record`: %w", folder, err)
	}
	return fmt.Errorf("%s: %w", folder, err)
}

// verifyLoss shows the record of a log that has no receipt. It always fails, since no device is known to have closed that log.
func (a *app) verifyLoss(folder string, trust receipt.Trust) error {
	loss, err := trust.VerifyLoss(os.DirFS(folder))
	if err != nil {
		return errUnverified(folder, err)
	}
	const reason = "the log's data is lost"
	shown := map[string]any{"folder": folder, "log_hash": fmt.Sprintf("%x", loss.Log), "verified": false, "lost": true, "override": map[string]string{"reason": reason}}
	return cmp.Or(a.print(shown, "Log %x\nOVERRIDE: the operator let it go with no receipt, and signed that %s.\nThat is recorded in log %x\nat size %d with root %x.",
		loss.Log, reason, loss.In, loss.Head.Size, loss.Head.Root), fmt.Errorf("%s has no receipt, since its log was given up as lost", folder))
}

func (a *app) showVerified(folder string, recorded *receipt.Recorded) error {
	j, text := describeReceipt(recorded.Receipt, recorded.Distinct, folder)
	if !recorded.ListProven { // anyone can put a folder in the first format, to hide a list that was swapped
		j.Verified, j.ListUnproven = false, true
		return cmp.Or(a.print(j, "%sAll that this folder holds is sound.", text), fmt.Errorf("%s does not show that the list of cohorts never "+
			"changed, since it is in the format of release 0.2.0: have the operator run `keyferry receipt record` again", folder))
	}
	return a.print(j, "%sThe receipt verifies. It is recorded in log %x\nat size %d with root %x.", text, recorded.In, recorded.Head.Size, recorded.Head.Root)
}
