package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func (a *app) updateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "update --dir D --device NAME LABEL VALUE", Short: "Save a value and verify the head that includes it", Args: cobra.ExactArgs(2),
		Long: `Save a value and verify the head that includes it. The device owns the label from then on.

If another device writes at the same moment and wins, nothing is saved and the exit code is 3.
If the outcome is unknown, run the same command again. It then saves the value once. If another
version has come since the first run, it exits with 1, since running it once more would undo that version.`,
	}
	bytesOf := base64Flag(cmd)
	return a.asPhone(cmd, func(ctx context.Context, h handset, args []string) error {
		label, errLabel := bytesOf(args[0])
		value, errValue := bytesOf(args[1])
		if err := cmp.Or(errLabel, errValue); err != nil {
			return err
		}
		if len(value) > api.MaxValue { // before the device starts to own the label
			return fmt.Errorf("the value has %d bytes, and the limit is %d", len(value), api.MaxValue)
		}
		// The base is the current version, so that only a write made just now is a conflict.
		answer, err := h.Own(ctx, label)
		if err == nil {
			answer, err = h.Update(ctx, label, value)
		}
		if err == nil {
			err = a.printAnswer(h, answer, fmt.Sprintf("Saved version %d of %s.", answer.Version, printable(label)))
		}
		if err != nil && !has[*client.ConflictError](err) {
			return err
		}
		if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
			if answer = conflict.Winner; conflict.MaybeSaved || conflict.Repeat {
				err = errors.New(conflict.Error()) // a script that tries again while it is refused must stop here
			}
		}
		return errors.Join(err, h.Acknowledge(context.WithoutCancel(ctx), answer)) // so that the next command is no repeat of this one
	})
}
