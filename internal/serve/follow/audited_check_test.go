package follow

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestASealedAuditedReplicaNeedsTheAuditorsFinalSignature(t *testing.T) {
	key, other := kt.NewSigningKey(kt.Ed25519, [32]byte{7}), kt.NewSigningKey(kt.Ed25519, [32]byte{8})
	plain := kttest.New(kt.Ed25519, 1, time.Hour).Config
	audited := *plain
	audited.Auditor = &kt.Auditing{MaxLag: time.Hour, Key: key.Public()}
	running := &epoch.Head{Header: epoch.Header{Position: 8}, Root: kt.Hash{1}}
	sealed := *running
	sealed.Final = true
	for name, c := range map[string]struct {
		saved protocol.Audits
		sound bool
	}{
		"the final one":  {protocol.Audits{key.SignAudit(&audited, 1, 9, sealed.Root)}, true},
		"none":           {nil, false},
		"an earlier one": {protocol.Audits{key.SignAudit(&audited, 1, 8, sealed.Root)}, false},
		"another root":   {protocol.Audits{key.SignAudit(&audited, 1, 9, kt.Hash{2})}, false},
		"another key":    {protocol.Audits{other.SignAudit(&audited, 1, 9, sealed.Root)}, false},
	} {
		disk := sim.NewDisk(1)
		if c.saved != nil && auditFile.Save(disk, &c.saved) != nil {
			t.Fatal("not saved")
		}
		if err := CheckAudited(disk, &audited, &sealed); (err == nil) != c.sound {
			t.Errorf("%s gave %v", name, err)
		}
		if CheckAudited(disk, &audited, running) != nil || CheckAudited(disk, plain, &sealed) != nil {
			t.Errorf("%s was refused where no final signature is needed", name)
		}
	}
}
