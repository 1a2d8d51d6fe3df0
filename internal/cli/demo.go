package cli

import (
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/demo"
)

func (a *app) demoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "demo", Short: "Tell the whole story on a local cluster, under live traffic", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			story := a.out
			if a.json {
				story = a.log
			}
			summary, err := demo.Run(cmd.Context(), story)
			if err != nil {
				return err
			}
			return a.print(summary, "\nTo try it yourself: keyferry up --dir cluster")
		},
	}
}
