package deploy

import (
	"path/filepath"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/chain"
)

// MayHaveLostCohorts reports whether a cohort that was enrolled for a log may be gone without a trace. A recovery can
// drop one, and so could release 0.2.0. Neither 0.3.0 nor 0.4.0 recorded whether it had made a directory or found it.
func (f *Folder) MayHaveLostCohorts(log *layout.Log) bool {
	m := &f.config.Load().manifest
	recovered := m.Recovery != nil && slices.ContainsFunc(m.Recovery.Ends(), func(e chain.End) bool { return e.Log == log.ID() })
	return recovered || !m.beganWithDigests()
}

// beganWithDigests reports whether release 0.5.0 or a later one is known to have made the first revision.
func (m *manifest) beganWithDigests() bool { return len(strings.Fields(m.digestsAt(1))) == 2 }

// BeganAsTrial reports whether the deployment's keys were drawn for a trial. Releases up to 0.7.0 did not record that.
func (f *Folder) BeganAsTrial() bool { return f.config.Load().keys.Trial }

// ReceiptFolder returns where an operator's folder has a log's receipt, or the proof of its loss.
func ReceiptFolder(dir, log string) string { return filepath.Join(dir, "receipts", log) }

// SealsFolder keeps the proof of each log's seal, for the folders of receipts and losses.
func SealsFolder(dir string) string { return ReceiptFolder(dir, "") }
