package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"
)

func (a *app) expectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "expect --dir D --device NAME LABEL VALUE", Short: "Have a device await a value that will be published", Args: cobra.ExactArgs(2),
		Long: `Have a device await a value that the account service is about to publish.

If that is the label's next version, monitor does not list it. If the log signs an entry after
the deadline without it, monitor raises an alarm. The device owns the label from then on. It
starts from the current value, or with --new from version 0.`,
	}
	bytesOf := base64Flag(cmd)
	within := cmd.Flags().Duration("within", time.Hour, "how long the service has to publish the value")
	fresh := cmd.Flags().Bool("new", false, "declare that the account is new, so that any other version which it already has is reported")
	withdraw := cmd.Flags().Bool("withdraw", false, "stop awaiting the value")
	cmd.MarkFlagsMutuallyExclusive("withdraw", "new")
	cmd.MarkFlagsMutuallyExclusive("withdraw", "within")
	return a.asPhone(cmd, func(ctx context.Context, h handset, args []string) error {
		label, errLabel := bytesOf(args[0])
		value, errValue := bytesOf(args[1])
		err := cmp.Or(errLabel, errValue)
		switch {
		case err != nil:
		case *within <= 0:
			err = usagef("--within must be above zero")
		case *withdraw:
			if err = h.Unexpect(ctx, label, value); err == nil {
				return a.print(expectJSON{}, "This device no longer expects that value of %s.", printable(label))
			}
		case *fresh:
			err = h.OwnNew(ctx, label)
		default: // a version that the device had yet to read would take the excuse away
			_, err = h.Own(ctx, label)
		}
		if err != nil {
			return err
		}
		deadline := time.Now().Add(*within)
		if err := h.Expect(ctx, label, value, deadline); err != nil {
			return err
		}
		return a.print(expectJSON{true, deadline.UnixMilli()}, "This device expects that value of %s within %v.", printable(label), *within)
	})
}

type expectJSON struct {
	Expected bool  `json:"expected"`
	Deadline int64 `json:"deadline_ms,omitempty"`
}
