package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func (a *app) vouchCommand() *cobra.Command {
	var voucherDeleted bool
	cmd := &cobra.Command{
		Use: "vouch --dir D LOG SIZE", Short: "Let a log go on when its witnesses cannot speak for it", Args: cobra.ExactArgs(2),
		Long: `Give your word that a log has never signed a head larger than SIZE, so that it can start again.

When most of its sequencers have restarted together, a log cannot tell whether it was restored from
a backup. Witnesses that kept running can. If most of those restarted too, the log waits for this command.
So does a running log, if one witness is down and most of the others' processes are new.

"keyferry status" gives the size that the sequencers have. Compare it with the last size in your monitoring
first: if the log has gone back, or another copy of it runs, vouching for it forks it and loses updates.
Turn off any witness that was cloned or replaced, or it could later let a restored log start.
Never run this from a start-up script.`,
		RunE: a.with(currentFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
			return a.vouch(ctx, f, args, voucherDeleted)
		}),
	}
	cmd.Flags().BoolVar(&voucherDeleted, "voucher-deleted", false, "for a first start: you have deleted vouchers/ in the folder where init ran")
	return a.dirFlag(cmd)
}

func (a *app) vouch(ctx context.Context, f *deploy.Folder, args []string, voucherDeleted bool) error {
	log := f.Layout().Log(args[0])
	if log == nil {
		return usagef("there is no log called %q", args[0])
	}
	size, err := strconv.ParseUint(args[1], 10, 64)
	if err != nil {
		return usagef("%q is not a size", args[1])
	}
	if err := cmp.Or(checkNoNotice(ctx, f, log), checkReopened(ctx, f, log)); err != nil {
		return err
	}
	if size == 0 {
		if err := f.ForgoVoucher(log, voucherDeleted); err != nil {
			return err
		}
	}
	_, err = protocol.Vouch.CallAny(ctx, f.Net(), new(rpc.Rotation), layout.Names(log.Sequencers), new(kt.Size(size)), 2*time.Second)
	if err != nil {
		return err
	}
	return a.print(map[string]any{"log": log.Name, "tree_size": size},
		"Log %s goes on from size %d as soon as its voting cells agree.", log.Name, size)
}

// checkNoNotice refuses a log that a notice has ended, which no earlier cancellation undoes. It does not
// wait long for a later log, since that may be down in the same blackout.
func checkNoNotice(ctx context.Context, f *deploy.Folder, log *layout.Log) error {
	shipped, err := deploy.ReadRecovery(f.Dir)
	if err != nil {
		return err
	}
	for _, later := range f.Layout().After(log.Name) {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, unread := operator(f).Read(asking, later.Name, chain.TopicRecovery.Label(later.ID()))
		if cancel(); unread == nil || shipped.LeadsTo(later) {
			return fmt.Errorf("a recovery has sent phones to log %q, so %q has ended for good: stop its nodes", later.Name, log.Name)
		}
	}
	return nil
}
