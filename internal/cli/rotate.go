package cli

import (
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
)

func (a *app) rotateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rotate", Short: "Replace certificates and token keys while the cluster runs"}
	cmd.AddCommand(
		&cobra.Command{
			Use: "certificates --dir D", Short: "Give every node and the operator a new certificate", Args: cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error {
				return a.redeploy(copyAdvice, func() error { return deploy.RenewCertificates(a.dir) })
			},
		},
		a.steppedRotation("authority", "Replace the authority that signs certificates", deploy.RotateAuthority),
		a.steppedRotation("token-key", "Replace the key that signs the operator's tokens", deploy.RotateTokenKey),
	)
	return a.dirFlag(cmd)
}

func (a *app) steppedRotation(name, short string, rotate func(string, deploy.Step) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " --dir D add|switch|drop", Short: short,
		Long: short + `, in three steps. Each must reach every node before the next.

  add      make a new key, and trust it
  switch   sign with it
  drop     stop trusting the old one`,
		ValidArgs: []string{string(deploy.Add), string(deploy.Switch), string(deploy.Drop)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.redeploy(copyAdvice, func() error { return rotate(a.dir, deploy.Step(args[0])) })
		},
	}
}
