package faulttest

import (
	"context"
	"encoding/hex"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// auditors returns those of both logs, if they have any.
func (o *faultTest) auditors() (names []string) {
	for _, log := range []*layout.Log{o.old, o.new} {
		if log.Auditor != nil {
			names = append(names, log.Auditor.Name)
		}
	}
	return names
}

// amidAudits tells a story while the auditors' heads are recorded, and then waits for them.
func (o *faultTest) amidAudits(ctx context.Context, story func() error) error {
	var reached [2]atomic.Uint64
	logs := []*layout.Log{o.old, o.new}
	for i, log := range logs {
		if log.Auditor != nil {
			defer drill.Background(ctx, func(going context.Context) { o.followAuditor(going, log, &reached[i]) })()
		}
	}
	t := &trial{faultTest: o, ctx: ctx, err: story()}
	for i, log := range logs {
		t.awaitAuditor(log, &reached[i])
	}
	return t.err
}

// followAuditor records the heads that a log's auditor signs, as one replica after another shows them.
func (o *faultTest) followAuditor(ctx context.Context, log *layout.Log, reached *atomic.Uint64) {
	config, err := kt.ParseConfiguration(log.Configuration)
	for i, replicas := 0, log.Replicas(); err == nil && o.Sleep(ctx, pollPeriod) == nil; i++ {
		heads, failure := protocol.AuditorHeads.Call(ctx, o.Site.Net(), replicas[i%len(replicas)].Name, new(kt.Size(reached.Load())), 2*time.Second)
		if failure != nil {
			continue
		}
		for _, head := range *heads {
			r := o.accounts.begin(check.Audit, log.Auditor.Name, nil)
			r.Log, r.TreeSize, r.Root, r.Timestamp = log.Name, head.Size, hex.EncodeToString(head.Root[:]), head.Timestamp
			if protocol.VerifyAuditor(config, protocol.AuditorKey(log, config), head) != nil {
				r.Outcome = check.Invalid
			}
			o.accounts.end(r, nil)
			reached.Store(max(reached.Load(), uint64(head.Size)))
		}
	}
}

// awaitAuditor gives a log's auditor time to reach its latest head, and leaves it to the history to object.
func (t *trial) awaitAuditor(log *layout.Log, reached *atomic.Uint64) {
	if log.Auditor == nil {
		return
	}
	r := t.accounts.begin(check.AwaitAudit, operator, nil)
	r.Log = log.Name
	size := t.latestSize(log)
	t.step(func() error {
		t.accounts.end(r, t.await(t.ctx, "the auditor", func() bool { return reached.Load() >= uint64(size) }))
		return nil
	})
}

// oldAuditors takes the auditors' disks back, and kills a replica that they may be asking for their latest heads.
func (t *trial) oldAuditors() {
	t.backUp(t.auditors()...)
	t.swap(backupSuffix, t.auditors()...)
	t.start()
	t.kill(t.anyOf(t.new.Replicas()))
}
