package retire

import (
	"cmp"
	"context"

	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// GiveUp records in the newest log that a sealed one is lost, and writes the proof of that to the folder of its receipt.
// It needs neither the lost log nor the registrar.
func (o Operator) GiveUp(ctx context.Context, log, dir string) error {
	d, err := o.open(ctx, log)
	if err != nil {
		return err
	}
	if err := d.record(ctx, chain.TopicLost, receipt.GiveUp(o.Key, d.log.ID()).Record()); err != nil {
		return err
	}
	proofs, err := d.prove(ctx, d.home, d.log, chain.TopicLost)
	if err != nil {
		return err
	}
	out, recorder := folder(dir), &retirement{Operator: o, log: d.home}
	return cmp.Or(recorder.writeLineage(ctx, out), out.put(receipt.LossFile, receipt.LossProof(d.log.ID(), d.home.ID(), proofs[0])), out.sync("."))
}
