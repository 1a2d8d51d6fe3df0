package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
)

func (a *app) headsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "heads", Short: "Compare two phones' heads, to detect a fork"}
	cmd.AddCommand(
		a.asPhone(&cobra.Command{
			Use: "export --dir D --device NAME FILE", Short: "Write the recent heads that a device was shown", Args: cobra.ExactArgs(1),
		}, func(ctx context.Context, h handset, args []string) error {
			testimony, err := h.Testify(ctx)
			if errors.As(err, new(*client.RefusedError)) || errors.As(err, new(*client.MisbehaviorError)) {
				fmt.Fprintf(a.log, "keyferry: writing only the heads that the device holds, since %v\n", err)
				testimony = h.SignedHeads()
			} else if err != nil {
				return err
			}
			if err := os.WriteFile(args[0], testimony, 0o644); err != nil {
				return err
			}
			return a.print(map[string]string{"file": args[0]}, "Wrote %s. It holds no label or value; give it to another device to compare.", args[0])
		}),
		a.asPhone(&cobra.Command{
			Use: "compare --dir D --device NAME FILE", Short: "Check another device's heads against this one's", Args: cobra.ExactArgs(1),
		}, func(ctx context.Context, h handset, args []string) error {
			testimony, err := readExhibit(args[0])
			if err != nil {
				return err
			}
			if err := h.Compare(ctx, testimony); err != nil {
				return err
			}
			return a.print(map[string]bool{"consistent": true}, "Both devices were shown the same history.")
		}),
	)
	return cmd
}

func (a *app) evidenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "evidence FILE", Short: "Check the evidence of a fork, offline", Args: cobra.ExactArgs(1),
		Long: `Check the evidence of a fork that a device or a witness saved. It needs no network and no state.

The exit code is 4 if the file proves a fork, and 1 if it does not. Anyone can make a log and fork
it, so give --public to be sure that the log is one of yours.`,
	}
	public := cmd.Flags().String("public", "", "the `file` with the logs' configurations: the deployment's public.json")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		evidence, err := readExhibit(args[0])
		if err != nil {
			return err
		}
		fork, err := client.CheckEvidence(evidence)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return a.printFork(fork, *public)
	}
	return cmd
}

func (a *app) printFork(fork client.Fork, public string) error {
	log, err := nameForked(fork, public)
	if err != nil {
		return err
	}
	roots := []string{fmt.Sprintf("%x", fork.Roots[0]), fmt.Sprintf("%x", fork.Roots[1])}
	result := map[string]any{"forked": true, "log": log, "tree_size": fork.Size, "roots": roots}
	what := fmt.Sprintf("vouched for two roots at size %d", fork.Size)
	if fork.Longer > 0 {
		result["longer_tree_size"], result["sealed"] = fork.Longer, fork.Sealed
		what = fmt.Sprintf("signed a head of size %d, and one of size %d with a later entry that is older", fork.Size, fork.Longer)
	}
	if fork.Sealed {
		what = fmt.Sprintf("was sealed at size %d, and signed a head of size %d", fork.Size, fork.Longer)
	}
	if err := a.print(result, "Log %s %s:\n  %s\n  %s", log, what, roots[0], roots[1]); err != nil {
		return err
	}
	return misbehaviour{fmt.Errorf("log %s has forked", log)}
}

// nameForked returns the log's name in a public file, or without one the hash of its configuration.
func nameForked(fork client.Fork, public string) (string, error) {
	if public == "" {
		return fmt.Sprintf("%x", fork.Configuration.Hash()), nil
	}
	p, err := deploy.ReadPublic(public)
	if err != nil {
		return "", err
	}
	for _, l := range p.Logs {
		if bytes.Equal(l.Configuration, fork.Configuration.Encode()) {
			return l.Name, nil
		}
	}
	return "", fmt.Errorf("the log that forked is not one of those in %s", public)
}

// readExhibit reads a file of heads or evidence, which came from someone else.
func readExhibit(path string) ([]byte, error) {
	const limit = 4 << 20
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, limit+1))
	if len(content) > limit {
		return nil, fmt.Errorf("%s is larger than any file of heads or evidence", path)
	}
	return content, err
}
