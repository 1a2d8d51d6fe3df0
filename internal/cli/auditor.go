package cli

import (
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

func (a *app) auditorCommand() *cobra.Command {
	cmd := a.nodeCommand()
	cmd.Use, cmd.Short = "auditor --dir BUNDLE", "Run a log's third-party auditor"
	cmd.Long = `Run a log's third-party auditor. It checks that each entry only adds to the log, and signs the heads.
It sees no label and no value.

BUNDLE holds the auditor's own key, which "auditor keygen" makes, and the config folder that the
log's operator sends in return for the public key.`
	cmd.PreRunE = a.requireRole(layout.Auditor, "an auditor")
	cmd.AddCommand(a.keygenCommand())
	return cmd
}

func (a *app) keygenCommand() *cobra.Command {
	var suite kt.Suite
	cmd := &cobra.Command{
		Use: "keygen --dir BUNDLE", Short: "Make an auditor's key, and print its public half", Args: cobra.NoArgs,
		Long: "Make an auditor's key in BUNDLE/auditor.key, and print its public half for the log's operator.\nA key that is there already is printed again, and never replaced.",
		RunE: func(*cobra.Command, []string) error {
			key, err := deploy.MakeAuditorKey(a.dir, suite, deploy.Options{})
			if err != nil {
				return err
			}
			return a.print(map[string]string{"auditor_key": key}, "auditor_key = %q", key)
		},
	}
	cmd.Flags().TextVar(&suite, "suite", kt.Ed25519, "the log's `suite`: ed25519 or p256")
	return a.describedDirFlag(cmd, "the auditor's `folder`, which is made if need be")
}
