package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
)

func (a *app) erasuresCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erasures --dir D [LABEL]", Short: "List the erasures made from this folder", Args: cobra.MaximumNArgs(1),
		Long: `List the erasures that were made from this folder, or only those that named a label.

The audit trail holds no label, only a keyed fingerprint of each. So it can tell whether a given
label was erased, and cannot list the labels that were.`,
	}
	bytesOf := base64Flag(cmd)
	cmd.RunE = a.with(operatorsFolder, func(_ context.Context, f *deploy.Folder, args []string) error {
		list := f.Erasures
		if len(args) > 0 {
			label, err := bytesOf(args[0])
			if err != nil {
				return err
			}
			list = func() ([]deploy.TrailEntry, error) { return f.ErasuresOf(label) }
		}
		entries, err := list()
		if err != nil {
			return err
		}
		return a.print(map[string]any{"erasures": entries}, "%s", cmp.Or(describeTrail(entries), "No such erasure is recorded."))
	})
	return a.dirFlag(cmd)
}

func describeTrail(entries []deploy.TrailEntry) string {
	var text strings.Builder
	for _, e := range entries {
		outcome := "complete"
		if e.Finished.IsZero() {
			outcome = "unfinished"
		} else if !e.Complete {
			outcome = "incomplete"
		}
		fmt.Fprintf(&text, "%s  %-10s  labels: %d", e.ID, outcome, e.Labels)
		if e.Reference != "" {
			fmt.Fprintf(&text, "  reference: %s", printable([]byte(e.Reference)))
		}
		text.WriteByte('\n')
	}
	return text.String()
}
