package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/internal/signer/vault"
)

func (a *app) signerCommand() *cobra.Command {
	var (
		o      vault.Options
		socket string
	)
	transit := &cobra.Command{
		Use: "vault --socket PATH --address URL --token-file FILE", Short: "Use keys in Vault's transit engine", Args: cobra.NoArgs,
		Long: `Sign for a log with a key in Vault's transit engine, and unwrap its other keys, until it is stopped.

Run one beside each of the log's sequencers, replicas and lookup servers, and one for the "keyferry init" that adds the log.
Whoever can open the socket can do all that the token allows.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			service, err := vault.New(o)
			if err != nil {
				return usageError{err}
			}
			return signer.Serve(cmd.Context(), socket, service)
		},
	}
	flags := transit.Flags()
	flags.StringVar(&socket, "socket", "", "the `path` to listen on, which is the log's signer in the cluster file")
	flags.StringVar(&o.Address, "address", "", "the `URL` of Vault")
	flags.StringVar(&o.TokenFile, "token-file", "", "the `file` that holds a token, which is read again for each call")
	flags.StringVar(&o.Mount, "mount", "transit", "the engine's `path`")
	flags.StringVar(&o.Namespace, "namespace", "", "the engine's `namespace`, if it has one")
	flags.StringVar(&o.CAFile, "ca-file", "", "the `file` of Vault's certificate authority, if the system lacks it")
	for _, name := range []string{"socket", "address", "token-file"} {
		_ = transit.MarkFlagRequired(name) // it exists
	}
	cmd := &cobra.Command{Use: "signer", Short: "Reach a log's keys in a key service; keyferry-pkcs11 does so for an HSM"}
	cmd.AddCommand(transit)
	return cmd
}

// makeAbsolute resolves a socket's path, unless it is empty, since the cluster file's would be relative to each node's folder.
func makeAbsolute(socket *string) (err error) {
	if *socket != "" {
		*socket, err = filepath.Abs(*socket)
	}
	return err
}
