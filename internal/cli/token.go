package cli

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/transport/token"
)

func (a *app) tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "token --dir D [LABEL]", Short: "Print a token for lookups, or for the owner of a label", Args: cobra.MaximumNArgs(1),
	}
	life := cmd.Flags().Duration("life", 10*time.Minute, "how long the token is good for")
	rate := cmd.Flags().Float64("rate", 0, "a lookup token's requests a second at each replica (default the cluster file's)")
	only := cmd.Flags().StringArray("only", nil, "let the token look up only this `label`, and its owner's; may be repeated")
	history := cmd.Flags().Bool("history", false, "let the token read other labels' earlier values too")
	for _, name := range []string{"latest", "tickets"} { // every token is now what these asked for
		cmd.Flags().Bool(name, false, "")
		cmd.Flags().Lookup(name).Hidden = true
	}
	bytesOf := base64Flag(cmd)
	cmd.RunE = a.with(operatorsFolder, func(_ context.Context, f *deploy.Folder, args []string) error {
		if *life <= 0 || !(*rate >= 0) || math.IsInf(*rate, 0) || *rate > 0 && len(args) > 0 {
			return usagef("--life and --rate must be positive, and --rate is only for a lookup token")
		}
		if *life > token.MaxOwnerLife && len(args) > 0 {
			return usagef("servers refuse an owner's token that lasts over %v, so give a shorter --life", token.MaxOwnerLife)
		}
		minter, err := limitedTo(f.Minter(), *only, bytesOf)
		if err != nil {
			return err
		}
		if !*history {
			minter = minter.LatestOnly()
		}
		token := minter.Lookup(*life, *rate)
		if len(args) > 0 {
			label, err := bytesOf(args[0])
			if err != nil {
				return err
			}
			token = minter.Owner(label, *life)
		}
		return a.print(map[string]any{"token": token, "expires": time.Now().Add(*life).Unix()}, "%s", token)
	})
	return a.dirFlag(cmd)
}

func limitedTo(minter *token.Minter, only []string, bytesOf func(string) ([]byte, error)) (_ *token.Minter, err error) {
	if len(only) == 0 {
		return minter, nil
	}
	labels := make([]token.Base64URL, len(only))
	for i, text := range only {
		labels[i], err = bytesOf(text)
		if err != nil {
			return nil, err
		}
	}
	return minter.Limited(token.Only(labels...)), nil
}
