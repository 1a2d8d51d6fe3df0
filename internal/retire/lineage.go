package retire

import (
	"cmp"
	"context"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// writeLineage adds to a receipt's folder what leads to the retiring log from the bundle of an app that shipped before it.
func (d *retirement) writeLineage(ctx context.Context, out folder) error {
	for _, encoded := range d.Notices {
		if notice, err := chain.ParseNotice(encoded); err == nil {
			if err := out.put(receipt.NoticeFile(notice.Number), encoded); err != nil {
				return err
			}
		}
	}
	for log := d.log; log.Predecessor != ""; log = d.Layout().Log(log.Predecessor) {
		before := d.Layout().Log(log.Predecessor)
		if seal := d.findSeal(ctx, before); seal != nil {
			if err := cmp.Or(out.put(receipt.SealFile(before.ID()), seal), out.put(receipt.LogFile(log.ID()), log.Configuration)); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSeal returns the kept proof of a log's seal, from its archive or its replicas. It returns nil if neither has one, as for an abandoned log.
func (d *retirement) findSeal(ctx context.Context, log *layout.Log) []byte {
	if d.Archive != nil {
		if archived, err := archive.Open(ctx, d.Archive, log.Config()); err == nil {
			return archived.Seal
		}
	}
	if len(log.Cells) > 0 {
		if seal, err := d.prove(ctx, log, log, chain.TopicSealed); err == nil {
			return seal[0]
		}
	}
	return nil
}
