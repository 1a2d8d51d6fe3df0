package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

// addAppsUpdatedFlag adds the operator's word, which is off because no server can tell which apps are installed. See journal/hybrid-suite.md.
func addAppsUpdatedFlag(cmd *cobra.Command, given *bool) {
	cmd.Flags().BoolVar(given, "apps-updated", false, "confirm that the apps in use support the new log's cipher suite; needed if an earlier release lacks that suite")
}

// strandedApps says which apps can read one log but not another, or returns "" if all can.
func strandedApps(from, to *layout.Log) string {
	if to == nil || to.Suite() != kt.Ed25519MLDSA44 || from.Suite() == to.Suite() {
		return ""
	}
	return fmt.Sprintf("An app built with a client before 0.7.0 lacks the suite %v, and can neither look up nor update a label in the %s log.", to.Suite(), to.Name)
}

// askAboutApps refuses a step that lacks the operator's word, if strandedApps has found a risk.
// The phones of a cluster that `up` made are this program, so there it only warns.
func (a *app) askAboutApps(f *deploy.Folder, risk string) error {
	if risk == "" {
		return nil
	}
	if !local.Is(f.Dir) {
		return usagef("%s Once the apps in use have been updated, run this again with --apps-updated", risk)
	}
	fmt.Fprintf(a.log, "keyferry: %s A cluster that init made would need --apps-updated.\n", risk)
	return nil
}
