package cli

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/deploy"
)

func (a *app) tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "token --dir D [LABEL]", Short: "Print a token for lookups, or for the owner of a label", Args: cobra.MaximumNArgs(1),
	}
	life := cmd.Flags().Duration("life", 10*time.Minute, "how long the token is good for")
	rate := cmd.Flags().Float64("rate", 0, "a lookup token's requests a second at each replica (default the cluster file's)")
	bytesOf := base64Flag(cmd)
	cmd.RunE = a.withFolder(func(_ context.Context, f *deploy.Folder, args []string) error {
		if *life <= 0 || !(*rate >= 0) || math.IsInf(*rate, 0) || *rate > 0 && len(args) > 0 {
			return usagef("--life and --rate must be positive, and --rate is only for a lookup token")
		}
		token := f.Minter().Lookup(*life, *rate)
		if len(args) > 0 {
			label, err := bytesOf(args[0])
			if err != nil {
				return err
			}
			token = f.Minter().Owner(label, *life)
		}
		return a.print(map[string]any{"token": token, "expires": time.Now().Add(*life).Unix()}, "%s", token)
	})
	return a.dirFlag(cmd)
}
