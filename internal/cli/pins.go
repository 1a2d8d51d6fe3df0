package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/chain"
)

// seals is what a folder can tell of the seals that phones cross.
type seals struct {
	examined   []deploy.Seal
	unexamined error
}

// examineSeals leaves out the logs that a recovery has ended, since phones no longer start from those.
func examineSeals(ctx context.Context, f *deploy.Folder, report *status.Report) seals {
	recovery, err := deploy.ReadRecovery(f.Dir)
	if err != nil || f.Credentials().Identity.Role == layout.Publisher { // which may ask for no proof
		return seals{unexamined: err}
	}
	var sealed, silent, perhaps []*layout.Log
	reached := slices.ContainsFunc(report.Nodes, func(n *status.Node) bool { return n.Usage != nil }) // otherwise any log may be sealed
	for _, log := range f.Layout().Logs {
		recovered := slices.ContainsFunc(recovery.Ends(), func(end chain.End) bool { return end.Log == log.ID() })
		switch shown := report.Log(log.Name); {
		case recovered, f.Layout().Successor(log.Name) == nil:
		case shown.TreeSize == 0 && isViewer(f): // its folder has no archive
		case shown.TreeSize == 0 && len(log.Sequencers) > 0 && !shown.HasEnded() && reached:
			perhaps = append(perhaps, log)
		case shown.TreeSize == 0: // a retired log may be stopped long before it leaves the cluster file
			silent = append(silent, log)
		case shown.Sealed, len(log.Sequencers) == 0:
			sealed = append(sealed, log)
		}
	}
	archived, _ := f.ExamineSeals(ctx, nil, perhaps) // without an archive, nothing suggests that such a log has a seal
	examined, err := f.ExamineSeals(ctx, sealed, silent)
	return seals{append(archived, examined...), err}
}

func (s seals) unconfirmed() (pins []deploy.Pin) {
	for _, seal := range s.examined {
		if !seal.Confirmed {
			pins = append(pins, seal.Pin)
		}
	}
	return pins
}

func isViewer(f *deploy.Folder) bool { return f.Credentials().Identity.Role == layout.Viewer }

// pinSeals gives the folder's public file a pin for each seal, and returns what to tell the operator.
func pinSeals(ctx context.Context, dir string) (string, error) {
	f, err := deploy.Open(dir)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if len(f.Layout().Logs) == 1 {
		return "", nil
	}
	found := examineSeals(ctx, f, status.Collect(ctx, f.Net(), f.Layout()))
	for _, seal := range found.examined {
		err = errors.Join(err, f.AddPin(seal.Pin))
	}
	return found.describe(f), err
}

func (s seals) describe(f *deploy.Folder) string {
	var text strings.Builder
	for _, seal := range s.examined {
		if seal.Confirmed && !isViewer(f) && !f.HasPin(seal.Pin) {
			fmt.Fprintf(&text, "\n%s does not pin the final head of log %s, so a theft of that log's key could mislead a new installation. Run \"keyferry init\" again, and ship the file.\n",
				deploy.PublicFile, seal.Name)
		}
	}
	for _, pin := range s.unconfirmed() {
		advice := deploy.PublicFile + " has that pin: ship it with the client"
		if isViewer(f) {
			advice = `"keyferry status" in an operator's folder says whether ` + deploy.PublicFile + " has that pin"
		} else if !f.HasPin(pin) {
			advice = deploy.PublicFile + ` LACKS THAT PIN: run "keyferry init" again, and then ship it`
		}
		fmt.Fprintf(&text, "\nThe seal of log %s is unconfirmed, so a client later than 0.5.0 gives no key without a pin of its final head (size %d, root %x).\n  %s.\n",
			pin.Name, pin.Size, pin.Root, advice)
	}
	if s.unexamined != nil {
		fmt.Fprintf(&text, "\nIt is not known whether %s needs a pin, since %v.\n", deploy.PublicFile, s.unexamined)
	}
	return text.String()
}
