package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/deploy"
)

func (a *app) eraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erase --dir D LABEL", Short: "Destroy an account's values in every log", Args: cobra.ExactArgs(1),
		Long: `Destroy an account's values, and their commitments' openings, in every log. This cannot be undone.

The commitments stay, so every other proof still verifies. A sealed log cannot change: if one has
the label, the others are erased and the exit code is 1.`,
	}
	bytesOf := base64Flag(cmd)
	cmd.RunE = a.withFolder(func(ctx context.Context, f *deploy.Folder, args []string) error {
		label, err := bytesOf(args[0])
		if err != nil {
			return err
		}
		sealed, err := operator(f).Erase(ctx, label)
		if exitCode(err) == exitRefused {
			return fmt.Errorf("%w\nThe erasure is not complete. Repeat it when every log answers; a retired log must first lose its cells in the cluster file", err)
		} else if err != nil {
			return err
		}
		if len(sealed) > 0 {
			return fmt.Errorf("the label is erased except in the sealed log %s: retire that log and destroy its disks", strings.Join(sealed, " and "))
		}
		return a.print(map[string]bool{"erased": true}, "No log serves a value of %s any more.", printable(label))
	})
	return a.dirFlag(cmd)
}
