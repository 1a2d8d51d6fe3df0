package retire

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// Record writes the evidence for a log's receipt to a folder, checks all of it, records the receipt
// in the newest log, and adds the proofs of that. If a receipt is recorded already, it writes the
// folder for that one.
func (o Operator) Record(ctx context.Context, log, dir string) (*receipt.Receipt, error) {
	if err := o.checkOverride(); err != nil {
		return nil, err
	}
	d, err := o.open(ctx, log)
	if err != nil {
		return nil, err
	}
	r, err := d.receipt(ctx)
	if err != nil {
		return nil, err
	}
	// The folder may hold the only good copy of the evidence, and the registrar is not trusted.
	incoming, err := folder(dir).stage()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(string(incoming))
	if err := d.writeEvidence(ctx, r, incoming); err != nil {
		return nil, err
	}
	if err := d.brake(ctx, r, os.DirFS(string(incoming))); err != nil {
		return nil, err
	}
	// A record cannot be taken back, so it waits for the same check that outsiders will make.
	if err := r.VerifyEvidence(os.DirFS(string(incoming)), func(done, total uint64) { o.report("checking statements", done, total) }); err != nil {
		return nil, fmt.Errorf("the registrar's evidence: %w", err)
	}
	if err := d.recordReceipt(ctx, r); err != nil {
		return nil, err
	}
	if err := folder(dir).takeFrom(incoming); err != nil {
		return nil, err
	}
	// This has the registrar read the receipt now. If it fails, a start or the first inquiry does.
	_, _ = d.draft(ctx, callLimit)
	return r, d.writeProofs(ctx, r, folder(dir))
}

// receipt returns the receipt that is recorded, or else the registrar's draft.
func (d *retirement) receipt(ctx context.Context) (*receipt.Receipt, error) {
	if d.has(chain.TopicReceipt) {
		return d.recorded(ctx)
	}
	status, err := d.status(ctx)
	if err != nil {
		return nil, err
	} else if blockers := status.beforeReceipt(); len(blockers) > 0 {
		return nil, refusal(blockers)
	}
	d.report("sorting statements", 0, 0)
	draft, err := d.draft(ctx, workLimit)
	if err != nil {
		return nil, err
	}
	r, err := d.accept(*draft)
	if err != nil {
		return nil, err
	}
	if err := requireCounts(r, status.Cohorts); err != nil {
		return nil, err
	}
	// The registrar is not trusted, and accept takes a head by its size and root.
	r.Override = nil
	r.Final, err = chain.ParseFinal(d.records[chain.TopicFinal])
	return r, err
}

// requireCounts refuses a draft that counts fewer statements than the registrar had before it. One that has yet to hear
// of a recovery gives the receipt which that has lost.
func requireCounts(draft *receipt.Receipt, before []protocol.Cohort) error {
	for i, c := range draft.Cohorts {
		if j := slices.IndexFunc(before, func(b protocol.Cohort) bool { return b.Name == c.Name }); j >= 0 && draft.Closed(i) < before[j].Closed {
			return api.Errorf(api.Unfinished, "the registrar's draft counts %d of the %d statements of cohort %q, so a recovery may have lost that receipt: "+
				"finish the recovery, give the registrar its new config/, and run this again", draft.Closed(i), before[j].Closed, c.Name)
		}
	}
	return nil
}

func (d *retirement) draft(ctx context.Context, limit time.Duration) (*[]byte, error) {
	draft, err := callRegistrar(ctx, d.Operator, protocol.Draft, new(d.log.ID()), limit)
	if protocol.Draft.Unknown(err) { // a registrar of release 0.7.0
		return callRegistrar(ctx, d.Operator, protocol.UnbrakedDraft, new(d.log.ID()), limit)
	}
	return draft, err
}

func (d *retirement) writeEvidence(ctx context.Context, r *receipt.Receipt, out folder) error {
	var done uint64
	for i, c := range r.Cohorts {
		id, outcome := protocol.CohortID{Log: r.Log, Name: c.Name}, r.Outcomes[i]
		err := d.writeRows(ctx, out, receipt.CohortFile(i), protocol.Rows{CohortID: id, Signatures: outcome.Exception == nil}, c.Devices)
		if err == nil && outcome.Partial() {
			err = d.writeRows(ctx, out, receipt.ClosedFile(i), protocol.Rows{CohortID: id, Signatures: true, Closed: outcome.Closed}, outcome.Closed)
		}
		if err != nil {
			return err
		}
		done += uint64(c.Devices)
		d.report("fetching evidence", done, r.Devices())
	}
	return nil
}

func (d *retirement) writeRows(ctx context.Context, out folder, name string, rows protocol.Rows, count uint32) error {
	return out.write(name, func(file io.Writer) error {
		_, err := io.WriteString(file, receipt.CohortMagic)
		for first := uint64(0); first < uint64(count) && err == nil; first += evidenceRows {
			rows.First = uint32(first)
			err = d.copyRows(ctx, &rows, file)
		}
		return err
	})
}

func (d *retirement) copyRows(ctx context.Context, rows *protocol.Rows, file io.Writer) error {
	blob, err := callRegistrar(ctx, d.Operator, protocol.Evidence, rows, workLimit)
	if err == nil {
		_, err = file.Write(*blob)
	}
	return err
}

func (d *retirement) writeProofs(ctx context.Context, r *receipt.Receipt, out folder) error {
	proofs, err := d.proofs(ctx, r, out.keptSeals())
	if err != nil {
		return fmt.Errorf("the receipt is recorded, but the proof of that could not be fetched: %w", err)
	}
	for log := d.home; log.Name != d.log.Name; log = d.Layout().Log(log.Predecessor) { // an app may have shipped before these were made
		if err := out.put(receipt.LogFile(log.ID()), log.Configuration); err != nil {
			return err
		}
	}
	return cmp.Or(d.writeLineage(ctx, out), out.put(receipt.ReceiptFile, r.Encode()), out.put(receipt.ProofsFile, proofs), out.sync("."))
}

// keptSeals returns those of the folder's earlier proofs, if they can be read.
func (f folder) keptSeals() [][]byte {
	encoded, errFile := os.ReadFile(f.path(receipt.ProofsFile))
	kept, err := receipt.ParseProofs(encoded)
	if errFile != nil || err != nil {
		return nil
	}
	return kept.Seals
}

// proofs returns the verified contents of receipt.ProofsFile. A seal that was kept stands in for a log that has gone.
func (d *retirement) proofs(ctx context.Context, r *receipt.Receipt, kept [][]byte) ([]byte, error) {
	records, err := d.prove(ctx, d.home, d.log, chain.TopicFinal, chain.TopicEnrolment, chain.TopicReceipt)
	if err != nil {
		return nil, err
	}
	proofs := receipt.Proofs{Final: records[0], Enrolment: records[1], Receipt: records[2]}
	sealed := []*layout.Log{d.log}
	for log := d.home; log.Name != d.log.Name; log = d.Layout().Log(log.Predecessor) {
		if log.Name != d.home.Name {
			sealed = slices.Insert(sealed, 1, log)
		}
		// The logs before one that a recovery filled may have no seal, and its notice leads past them all.
		if proofs.Notice, err = d.read(ctx, d.home, chain.TopicRecovery.Label(log.ID())); err != nil {
			return nil, err
		} else if proofs.Notice != nil {
			break
		}
	}
	for i, log := range sealed {
		if len(log.Cells) == 0 && i < len(kept) {
			proofs.Seals = append(proofs.Seals, kept[i])
			continue
		}
		seal, err := d.prove(ctx, log, log, chain.TopicSealed)
		if err != nil {
			return nil, err
		}
		proofs.Seals = append(proofs.Seals, seal...)
	}
	proofs.Frozen, err = d.proveFrozen(ctx, proofs.Enrolment)
	if err != nil {
		return nil, err
	}
	_, err = receipt.Trust{Configs: d.Layout().Configs(), Notice: proofs.Notice}.VerifyRecorded(r.Encode(), proofs.Encode())
	return proofs.Encode(), err
}

func (d *retirement) proveFrozen(ctx context.Context, enrolment []byte) ([][]byte, error) {
	recorder, err := kt.NewVerifier(d.home.Config(), nil)
	if err != nil {
		return nil, err
	}
	return receipt.ProveFrozen(recorder, d.log.ID(), enrolment, func(op string, request []byte) ([]byte, error) {
		responses, err := d.askAll(ctx, d.home, api.Request{Op: api.Op(op), Body: request})
		if err != nil {
			return nil, err
		}
		return responses[0], nil
	})
}
