package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/kt"
)

func (a *app) vouchCommand() *cobra.Command {
	var voucherDeleted bool
	cmd := &cobra.Command{
		Use: "vouch --dir D LOG SIZE", Short: "Let a log go on when its witnesses cannot speak for it", Args: cobra.ExactArgs(2),
		Long: `Give your word that a log has never signed a head larger than SIZE, so that it can start again.

When most of its sequencers have restarted together, a log cannot tell whether it was restored from
a backup. Witnesses that kept running can. If most of those restarted too, the log waits for this command.
So does a running log, once half or more of its witnesses have restarted together.

"keyferry status" gives the size that the sequencers have. Compare it with the last size in your monitoring
first: if the log has gone back, or another copy of it runs, vouching for it forks it and loses updates.
Turn off any witness that was cloned or replaced, or it could later let a restored log start.
Never run this from a start-up script.

It refuses if this folder or the record of erasures knows of a later head, or if a seal or a recovery has ended the log.`,
		RunE: a.with(a.currentFolder(deploy.RunningNodes), func(ctx context.Context, f *deploy.Folder, args []string) error {
			return a.vouch(ctx, f, args, voucherDeleted)
		}),
	}
	cmd.Flags().BoolVar(&voucherDeleted, "voucher-deleted", false, "for a log's first start: confirm that you have deleted vouchers/ in the folder where init ran")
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
	if err := cmp.Or(f.CheckNotEnded(ctx, log), checkReopened(ctx, f, log)); err != nil {
		if state, silence := operatorOf(f).Leader(ctx, log); silence == nil && state.Sealed {
			return fmt.Errorf("log %q is sealed, and needs no vouch", log.Name)
		}
		return err
	}
	if size == 0 {
		if err := f.ForgoVoucher(log, voucherDeleted); err != nil {
			return err
		}
	}
	state, err := operatorOf(f).Leader(ctx, log)
	if err != nil {
		return err
	} else if state.Head.Size != kt.Size(size) && (state.Waiting != "" || !state.Warm) {
		return api.Errorf(api.Invalid, "the sequencers' latest head has size %d, not %d", state.Head.Size, size)
	}
	if err := f.CheckNoLaterHead(ctx, log, state.Head.Size); err != nil {
		return err
	}
	if err := f.ErasureLog(operatorOf(f)).Vouch(ctx, log, state); err != nil {
		return err
	}
	return a.print(map[string]any{"log": log.Name, "tree_size": size},
		"Log %s goes on from size %d as soon as its voting cells agree.", log.Name, size)
}
