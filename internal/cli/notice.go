package cli

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/kt/chain"
)

func (a *app) noticeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "notice", Short: "Keep the offline keys that sign a recovery's notice",
		Long: `Keep the offline keys that sign a recovery's notice.

A threshold of these keys can send every phone to another log, so give each to a different person,
away from the cluster. "keygen", "show" and "sign" need no network and no folder.`,
	}
	cmd.AddCommand(a.recoveryKeygenCommand(), a.trustCommand(), a.showNoticeCommand(), a.signNoticeCommand())
	return cmd
}

func (a *app) recoveryKeygenCommand() *cobra.Command {
	var hybrid bool
	cmd := &cobra.Command{
		Use: "keygen FILE", Short: "Make a recovery key, and print its public half", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			public, err := deploy.NewRecoveryKey(args[0], hybrid)
			if errors.Is(err, fs.ErrExist) { // a run that was killed may not have printed it
				if held, errRead := deploy.ReadRecoveryKey(args[0]); errRead == nil {
					return fmt.Errorf("%w, and no new key was made. The one in it has the public half %s",
						err, base64.StdEncoding.EncodeToString(held.Public()))
				}
			}
			if err != nil {
				return err
			}
			return a.print(map[string]any{"public_key": public}, "%s", base64.StdEncoding.EncodeToString(public))
		},
	}
	// A hybrid key withstands a quantum computer. It is off because a client before 0.7.0 refuses a public.json that has one.
	// Use it once every app is built with a later client. See journal/hybrid-suite.md.
	cmd.Flags().BoolVar(&hybrid, "hybrid", false, "make a key that signs with both Ed25519 and ML-DSA-44, for apps of release 0.7.0 or later")
	return cmd
}

func (a *app) trustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "trust --dir D --threshold N PUBLIC-KEY...", Short: "Put the recovery keys in public.json, for the next release of the app", Args: cobra.MinimumNArgs(1),
	}
	threshold := cmd.Flags().Int("threshold", 0, "how many of the keys must sign a notice")
	cobra.CheckErr(cmd.MarkFlagRequired("threshold"))
	cmd.RunE = a.with(a.currentFolder(deploy.MostNodes), func(_ context.Context, f *deploy.Folder, args []string) error {
		keys := chain.RecoveryKeys{Threshold: *threshold}
		for i, arg := range args {
			key, err := base64.StdEncoding.DecodeString(strings.TrimSpace(arg))
			if err != nil {
				return usagef(`recovery key %d is not the base64 that "keyferry notice keygen" printed`, i+1)
			}
			keys.Keys = append(keys.Keys, ed25519.PublicKey(key))
		}
		if err := keys.Check(); err != nil {
			return usageError{err}
		}
		if err := f.ChangeRecovery(func(r *deploy.Recovery) { r.RecoveryKeys = keys }); err != nil {
			return err
		}
		return a.print(keys, "An app built from %s now accepts a notice that %d of these %d keys have signed.\n"+
			"This is revision %d. Copy each node's config/ to it, so that a folder from before now cannot publish the earlier keys.",
			deploy.PublicFile, keys.Threshold, len(keys.Keys), f.Revision())
	})
	return a.heardFlag(a.dirFlag(cmd))
}

func (a *app) showNoticeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show NOTICE", Short: "Print what a notice says", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			notice, err := deploy.ReadNotice(args[0])
			if err != nil {
				return err
			}
			summary := summariseNotice(notice)
			return a.print(summary, "%s", summary)
		},
	}
}

func (a *app) signNoticeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign --key FILE NOTICE", Short: "Add a recovery key's signature to a notice", Args: cobra.ExactArgs(1)}
	keyFile := cmd.Flags().String("key", "", "the `file` that keygen wrote")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		key, err := deploy.ReadRecoveryKey(*keyFile)
		if err != nil {
			return err
		}
		notice, err := deploy.ReadNotice(args[0])
		if err != nil {
			return err
		}
		if err := key.Sign(notice); err != nil {
			return err
		}
		if err := deploy.WriteNotice(args[0], notice); err != nil {
			return err
		}
		summary := summariseNotice(notice)
		return a.print(summary, "%s", summary)
	}
	return cmd
}

type noticeJSON struct {
	Number     uint64    `json:"number"`
	Stolen     bool      `json:"stolen"`
	Ends       []endJSON `json:"ends"`
	Successor  string    `json:"successor"`
	URLs       []string  `json:"urls"`
	Signatures int       `json:"signatures"`
}

type endJSON struct {
	Log      string `json:"log"`
	TreeSize uint64 `json:"tree_size"`
	Root     string `json:"root"`
}

func summariseNotice(n *chain.Notice) noticeJSON {
	j := noticeJSON{
		Number: n.Number, Stolen: n.Stolen, Successor: fmt.Sprintf("%x", sha256.Sum256(n.Successor.Configuration)),
		URLs: n.Successor.URLs, Signatures: len(n.Signatures),
	}
	for _, end := range n.Ends {
		j.Ends = append(j.Ends, endJSON{fmt.Sprintf("%x", end.Log), uint64(end.Size), fmt.Sprintf("%x", end.Root)})
	}
	return j
}

func (j noticeJSON) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Notice %d sends every phone to log %s, at %q.\n", j.Number, j.Successor, j.URLs)
	for _, end := range j.Ends {
		if end.TreeSize == 0 {
			fmt.Fprintf(&text, "Nothing survives of log %s.\n", end.Log)
		} else {
			fmt.Fprintf(&text, "Log %s ends at head %d:%s.\n", end.Log, end.TreeSize, end.Root)
		}
	}
	if j.Stolen {
		text.WriteString("It says that a signing key was stolen.\n")
	}
	fmt.Fprintf(&text, "Signatures: %d.", j.Signatures)
	return text.String()
}
