package retire

import (
	"cmp"
	"context"
	"os"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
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

// KeepSeal saves the proof of a log's seal in Seals. Nothing else would lead an app's bundle past that log if its data were lost.
func (o Operator) KeepSeal(ctx context.Context, log *layout.Log) error {
	seal, err := o.prove(ctx, log, log, chain.TopicSealed)
	if err != nil {
		return err
	}
	return cmp.Or(folder(o.Seals).put(receipt.SealFile(log.ID()), seal[0]), folder(o.Seals).sync("."))
}

// findSeal returns the kept proof of a log's seal, from its archive, from Seals or from its replicas. It returns nil if none has one, as for an abandoned log.
func (d *retirement) findSeal(ctx context.Context, log *layout.Log) []byte {
	if d.Archive != nil {
		if archived, err := archive.Open(ctx, d.Archive, log.Config()); err == nil {
			return archived.Seal
		}
	}
	if d.Seals != "" {
		if seal, err := os.ReadFile(folder(d.Seals).path(receipt.SealFile(log.ID()))); err == nil && isSeal(log, seal) {
			return seal
		}
	}
	if len(log.Cells) > 0 {
		if seal, err := d.prove(ctx, log, log, chain.TopicSealed); err == nil {
			return seal[0]
		}
	}
	return nil
}

func isSeal(log *layout.Log, proof []byte) bool {
	verifier, err := kt.NewVerifier(log.Config(), nil)
	if err == nil {
		_, _, err = chain.ReadKeptSeal(verifier, proof)
	}
	return err == nil
}
