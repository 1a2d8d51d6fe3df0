//go:build cgo

// Command keyferry-pkcs11 is the signer for an HSM. It is apart from keyferry because it needs cgo. See docs/deploy.md#signers.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/internal/signer/pkcs11"
)

func main() {
	var (
		o      pkcs11.Options
		socket string
		exit   = 2 // until the command line has been understood
	)
	cmd := &cobra.Command{
		Use: "keyferry-pkcs11 --socket PATH --module LIBRARY --token LABEL --pin-file FILE", Args: cobra.NoArgs,
		Short:         "Sign for a log with a key in an HSM, and unwrap its other keys",
		SilenceErrors: true, SilenceUsage: true,
		RunE: func(*cobra.Command, []string) error {
			exit, o.Wrapping = 1, cmp.Or(o.Wrapping, o.Signing)
			hsm, err := pkcs11.Load(o)
			if err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			return signer.Serve(ctx, socket, hsm)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&socket, "socket", "", "the `path` to listen on, which is the log's signer in the cluster file")
	flags.StringVar(&o.Module, "module", "", "the HSM's PKCS#11 `library`")
	flags.StringVar(&o.Signing.Label, "token", "", "the `label` of the token that holds signing keys")
	flags.StringVar(&o.Signing.PINFile, "pin-file", "", "the `file` that holds its user's PIN")
	flags.StringVar(&o.Wrapping.Label, "wrap-token", "", "the `label` of the token that holds wrapping keys, if that is another")
	flags.StringVar(&o.Wrapping.PINFile, "wrap-pin-file", "", "the `file` that holds that one's PIN")
	cmd.MarkFlagsOneRequired("socket")
	cmd.MarkFlagsOneRequired("module")
	cmd.MarkFlagsOneRequired("token", "wrap-token")
	cmd.MarkFlagsRequiredTogether("token", "pin-file")
	cmd.MarkFlagsRequiredTogether("wrap-token", "wrap-pin-file")
	if err := cmd.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "keyferry-pkcs11:", err)
		os.Exit(exit)
	}
}
