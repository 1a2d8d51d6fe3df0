package retire

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

const (
	callLimit = 10 * time.Second
	// workLimit bounds a call that may sort a whole cohort, or wait for one that does.
	workLimit = 2 * time.Hour
)

// Operator takes the steps of a retirement. Each names the retiring log, and is safe to repeat.
type Operator struct {
	Host   host.Host
	Net    rpc.Network
	Layout layout.Source
	// Key signs exceptions and overrides. Only Except, Freeze, GiveUp and a Record with an Override need it.
	Key ed25519.PrivateKey
	// Trial says that no real phone uses the cluster, so its logs may retire at once and with few statements.
	Trial bool
	// Override, unless it is empty, is the reason for which Record may do that in any cluster. The receipt publishes it.
	Override string
	// Uncounted says that the logs may lack an enrolment with no sign of it. Freezing then needs the operator's count.
	Uncounted bool
	// Notices has the published notices, and Archive, unless it is nil, reads the earlier logs' archives. A receipt's folder takes both along.
	Notices [][]byte
	Archive archive.Fetch
	// Seals, unless it is empty, is the folder in which KeepSeal saves.
	Seals string
	// Progress, unless it is nil, is told how far each long step has come. A total of zero is
	// unknown. A step with no measure at all is reported once, with two zeros.
	Progress func(step string, done, total uint64)

	// copies, unless it is nil, keeps each whole receipt for when the log that holds it has retired.
	copies host.Disk
}

func (o Operator) report(step string, done, total uint64) {
	if o.Progress != nil {
		o.Progress(step, done, total)
	}
}

func (o Operator) publicKey() receipt.OperatorKey { return receipt.OperatorKey(receipt.KeyOf(o.Key)) }

func (o Operator) findLog(name string) (*layout.Log, error) {
	if log := o.Layout().Log(name); log != nil {
		return log, nil
	}
	return nil, api.Errorf(api.Invalid, "the cluster has no log named %q", name)
}

func callRegistrar[Q, A any](ctx context.Context, o Operator, m rpc.Method[Q, A], q *Q, limit time.Duration) (*A, error) {
	registrar := o.Layout().Registrar
	if registrar == nil {
		return nil, api.Errorf(api.Invalid, "the cluster has no registrar: add one to the cluster file first")
	}
	return m.Call(ctx, o.Net, registrar.Name, q, limit)
}

// Enrol makes a cohort of a roster's distinct keys. If the roster fails, nothing is enrolled.
func (o Operator) Enrol(ctx context.Context, log, cohort string, roster Roster) (protocol.Cohort, error) {
	retiring, err := o.findLog(log)
	if err != nil {
		return protocol.Cohort{}, err
	}
	sent := protocol.Uploaded{CohortID: protocol.CohortID{Log: retiring.ID(), Name: cohort}, Attempt: rand.Text()}
	if err := o.upload(ctx, &sent, roster); err != nil {
		return protocol.Cohort{}, err
	}
	o.report("sorting keys", 0, 0)
	enrolled, err := callRegistrar(ctx, o, protocol.Enrol, &sent, workLimit)
	if err != nil {
		return protocol.Cohort{}, err
	}
	return *enrolled, nil
}

func (o Operator) upload(ctx context.Context, sent *protocol.Uploaded, roster Roster) error {
	var keys []byte
	flush := func() error {
		_, err := callRegistrar(ctx, o, protocol.Upload, &protocol.RosterPart{Uploaded: *sent, Keys: keys}, workLimit)
		o.report("sending keys", uint64(sent.Parts)*protocol.MaxPartKeys+uint64(len(keys)/receipt.KeyRow), 0)
		sent.Parts, keys = sent.Parts+1, keys[:0]
		return err
	}
	for key, err := range roster {
		if err == nil && len(keys) == protocol.MaxPartKeys*receipt.KeyRow {
			err = flush()
		}
		if err != nil {
			return err
		}
		keys = append(keys, key[:]...)
	}
	if len(keys) == 0 {
		return api.Errorf(api.Invalid, "the roster has no keys")
	}
	return flush()
}

// Except signs and lists the decision not to wait for a cohort.
func (o Operator) Except(ctx context.Context, log, cohort, reason string) error {
	retiring, err := o.findLog(log)
	if err != nil {
		return err
	}
	if err := receipt.CheckReason(reason); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	id := protocol.CohortID{Log: retiring.ID(), Name: cohort}
	enrolled, err := o.cohort(ctx, id)
	if err != nil {
		return err
	}
	waiver := protocol.Waiver{CohortID: id, Operator: o.publicKey(), Exception: *receipt.Except(o.Key, id.Log, enrolled, reason)}
	_, err = callRegistrar(ctx, o, protocol.Except, &waiver, workLimit)
	return err
}

func (o Operator) cohort(ctx context.Context, id protocol.CohortID) (receipt.Cohort, error) {
	roll, err := callRegistrar(ctx, o, protocol.Cohorts, &id.Log, callLimit)
	if err != nil {
		return receipt.Cohort{}, err
	}
	for _, c := range roll.Cohorts {
		if c.Name == id.Name && len(c.Roster) == len(kt.Hash{}) {
			return receipt.Cohort{Name: c.Name, Devices: c.Devices, Roster: kt.Hash(c.Roster)}, nil
		}
	}
	return receipt.Cohort{}, api.Errorf(api.NotFound, "no cohort is named %q: see `keyferry cohort list`", id.Name)
}

// Freeze ends enrolment, and records the list of cohorts in the newest log.
func (o Operator) Freeze(ctx context.Context, log string) error { return o.FreezeExactly(ctx, log, 0) }

// FreezeExactly is Freeze for a list of so many cohorts or, with zero, for one of which the logs have seen every enrolment.
func (o Operator) FreezeExactly(ctx context.Context, log string, cohorts int) error {
	d, err := o.open(ctx, log)
	if err != nil {
		return err
	}
	if err := d.checkComplete(ctx, cohorts); err != nil {
		return err
	}
	list, err := callRegistrar(ctx, o, protocol.Freeze, &protocol.Freezing{Log: d.log.ID(), Operator: o.publicKey()}, workLimit)
	if err != nil {
		return err
	}
	_, enrolment, err := o.replay(ctx, d.log)
	if err != nil {
		return err
	}
	if err := enrolment.checkList(d.log.ID(), *list); err != nil {
		return err
	}
	// A crash here leaves the list frozen but not recorded. Freezing again records the same bytes.
	return d.record(ctx, chain.TopicEnrolment, *list)
}
