package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

func (a *app) lookupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "lookup --dir D --device NAME LABEL", Short: "Look a label up and verify the answer", Args: cobra.ExactArgs(1)}
	version := cmd.Flags().Uint32("version", 0, "look up this version of the label, in place of the current one")
	logName := cmd.Flags().String("log", "", "the log whose version numbers --version refers to (default the oldest)")
	allowReverted := cmd.Flags().Bool("allow-reverted", false, "print even a value that a recovery may have brought back, with a warning")
	checked := cmd.Flags().String("checked", "", "end a recovery's flag if the label has this `value`, which its owner has told you (empty for none)")
	bytesOf := base64Flag(cmd)
	return a.asPhone(cmd, func(ctx context.Context, h handset, args []string) error {
		label, err := bytesOf(args[0])
		if err != nil {
			return err
		}
		var answer client.Answer
		switch {
		case cmd.Flags().Changed("version"):
			answer, err = h.lookupVersion(ctx, *logName, label, kt.Version(*version))
		case *logName != "":
			err = usagef("--log goes with --version: the current value is in whichever log the label lives in")
		case cmd.Flags().Changed("checked"):
			var value []byte
			if value, err = bytesOf(*checked); err == nil {
				answer, err = h.lookupChecked(ctx, label, value)
			}
		default:
			answer, err = h.Lookup(ctx, label)
		}
		switch reverted, flagged := errors.AsType[*client.RevertedError](err); {
		case flagged && *allowReverted:
			answer = reverted.Answer
		case flagged:
			return fmt.Errorf("%w. To see the value, add --allow-reverted. Once its owner has confirmed it, run `keyferry monitor`, and add --checked VALUE", err)
		case err != nil:
			return err
		}
		return a.printAnswer(h, answer, describeAnswer(answer, cmd.Flags().Changed("version")))
	})
}

// lookupChecked is Lookup for a user who has been told the label's value by its owner.
func (h handset) lookupChecked(ctx context.Context, label, value []byte) (client.Answer, error) {
	answer, err := h.Lookup(ctx, label)
	if reverted, flagged := errors.AsType[*client.RevertedError](err); flagged && bytes.Equal(reverted.Answer.Value, value) {
		if err = h.Acknowledge(ctx, reverted.Answer); err == nil {
			return h.Lookup(ctx, label)
		}
	}
	return answer, err
}

func (h handset) lookupVersion(ctx context.Context, logName string, label []byte, v kt.Version) (client.Answer, error) {
	if logName == "" {
		return h.LookupVersion(ctx, 0, label, v)
	}
	log, err := findLog(h.folder, logName)
	if err != nil {
		return client.Answer{}, err
	}
	logs, oldest := h.folder.Layout().Logs, h.Logs()[0].Log.ID
	first := slices.IndexFunc(logs, func(l *layout.Log) bool { return l.ID() == oldest })
	answer, err := h.LookupVersion(ctx, slices.Index(logs, log)-first, label, v)
	if h.Logs()[0].Log.ID != oldest && !has[*client.MisbehaviorError](err) { // the device has just followed a notice, which renumbers its logs
		return h.lookupVersion(ctx, logName, label, v)
	}
	return answer, err
}

// describeAnswer does not let a fixed version pass for the current one.
func describeAnswer(answer client.Answer, fixed bool) string {
	switch label := printable(answer.Label); {
	case answer.Moved:
		return fmt.Sprintf("Version %d of %s is its tombstone: it has moved to the next log.", answer.Version, label)
	case answer.Erased:
		return label + " was erased."
	case !answer.Found:
		return label + " is not in the directory."
	case fixed:
		return fmt.Sprintf("Version %d of %s was %s. It may have been replaced since, and the time below is that of the log's head.", answer.Version, label, printable(answer.Value))
	default:
		return fmt.Sprintf("%s is %s (version %d).", label, printable(answer.Value), answer.Version)
	}
}
