package follow

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// CheckAudited verifies the auditor's head in a stopped replica's folder, whose own last head may be nil.
// An audited log that is sealed answers no phone without the signature on its final head, and its auditor may be gone.
func CheckAudited(disk host.Disk, config *kt.Configuration, last *epoch.Head) error {
	const advice = "start it as it is, while its auditor or another replica runs"
	var saved protocol.Audits
	if err := auditFile.Load(disk, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", err, advice)
	}
	final := func(head kt.AuditorHead) bool {
		return head.Size == last.Size() && head.Root == last.Root && config.VerifyAuditorHead(head) == nil
	}
	if config.Auditor != nil && last != nil && last.Final && !slices.ContainsFunc(saved, final) {
		return fmt.Errorf("it lacks the auditor's signature on the final head, so by itself it can answer no phone: %s", advice)
	}
	return nil
}
