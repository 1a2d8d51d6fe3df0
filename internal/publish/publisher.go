package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// A call waits for a head, so a batch is cut into calls that all wait at once.
	callRows  = 1024
	callBytes = 512 << 10
	// callLimit outlasts a replica's wait for the holders of the labels.
	callLimit = protocol.WriteLimit + 4*time.Second
	// callAttempts is how many replicas are tried before the rows are left to the caller.
	callAttempts = 2
)

// Publisher saves rows. It is safe for concurrent use. Call Survey before the first Publish, and then keep Watch running.
type Publisher struct {
	Operator operator.Operator
	// Left returns the logs that the folder's latest notice ends.
	Left func() []chain.End
	// Erasures says of some labels what the record of erasures holds. It first asks the named replica.
	Erasures func(ctx context.Context, replica string, labels [][]byte) ([]Erasure, error)

	mu        sync.Mutex
	logStates map[kt.Hash]logState // by the log's ID
	published map[kt.Hash]kt.Size  // likewise: the size of the latest head that showed a row
	turn      int                  // spreads calls over the replicas
}

// Publish makes one attempt at each row, and returns their results in the same order. The rows must have passed the
// checks of package importer. The error is a *ProofError or nil, and the results are good either way.
func (p *Publisher) Publish(ctx context.Context, rows []Row) ([]Result, error) {
	return p.route(ctx, protocol.Publish, rows)
}

// Compare is like Publish, but only says whether each row's value is its label's current one.
func (p *Publisher) Compare(ctx context.Context, rows []Row) ([]Result, error) {
	return p.route(ctx, protocol.Compare, rows)
}

type rowsCall = rpc.Method[protocol.RowBatch, protocol.RowResults]

// route makes a call with each row, in the log where its label lives.
func (p *Publisher) route(ctx context.Context, call rowsCall, rows []Row) ([]Result, error) {
	results, pending := make([]Result, len(rows)), make([]*attempt, len(rows))
	for i := range rows {
		pending[i] = &attempt{row: &rows[i], result: &results[i]}
	}
	// A label's rows go together, the greatest revision first, so that no earlier one becomes a version on the way.
	slices.SortStableFunc(pending, func(a, b *attempt) int {
		return cmp.Or(slices.Compare(a.row.Label, b.row.Label), cmp.Compare(b.row.Revision, a.row.Revision))
	})
	for i, a := range pending {
		if a.greatest = a.row.Revision; i > 0 && slices.Equal(a.row.Label, pending[i-1].row.Label) {
			a.greatest = pending[i-1].greatest
		}
	}
	var lie error
	// The old log alone says where a label lives, so a row reaches a log only once each earlier one has ended or sent it on.
	logs := p.Operator.Layout().Logs
	for _, log := range logs {
		s := p.stateOf(log)
		if s.ended {
			continue
		}
		if call.Name == protocol.Publish.Name {
			s.obstacle = cmp.Or(s.obstacle, s.full)
			p.pace(ctx, log, s, len(pending))
		}
		calls := cut(pending)
		lie = cmp.Or(lie, host.Each(p.Operator.Host, len(calls), len(calls), func(i int) error { return p.callIn(ctx, call, log, s, calls[i]) }))
		p.findErased(ctx, log, s, pending)
		pending = slices.DeleteFunc(pending, func(a *attempt) bool { return a.result.Outcome != "" })
		// A log that was discarded before the move may still be running, and would truthfully say that it lacks the labels.
		if s.successor == (kt.Hash{}) {
			postpone(pending, inLog(log, "its move has only just begun"))
			return results, lie
		} else if !slices.ContainsFunc(logs, func(l *layout.Log) bool { return l.ID() == s.successor }) {
			break
		}
	}
	postpone(pending, "the label has moved to a log that this folder lacks: copy the latest config/ into the folder")
	return results, lie
}

// pace holds a large batch back until a log's lookup servers have applied the rows before it. A log commits rows faster
// than a small lookup server can apply them, and a server that lags refuses every phone which has seen a later head.
func (p *Publisher) pace(ctx context.Context, log *layout.Log, s logState, rows int) {
	p.mu.Lock()
	size := p.published[log.ID()]
	p.mu.Unlock()
	if rows >= callRows && size > 0 {
		p.Operator.AwaitSize(ctx, s.lookups, size)
	}
}

func (p *Publisher) notePublished(log *layout.Log, size kt.Size) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.published == nil {
		p.published = map[kt.Hash]kt.Size{}
	}
	p.published[log.ID()] = max(p.published[log.ID()], size)
}

// attempt is one row on its way through the logs. Its result has no outcome while it is to go on to the next.
type attempt struct {
	row      *Row
	result   *Result
	greatest uint64 // of the revisions of its label's rows, in whichever call they go
}

func postpone(attempts []*attempt, why string) {
	for _, a := range attempts {
		*a.result = Result{Outcome: Retry, Error: why}
	}
}

// cut divides attempts into calls.
func cut(attempts []*attempt) (calls [][]*attempt) {
	for len(attempts) > 0 {
		n, size := 0, 0
		for ; n < min(len(attempts), callRows) && size < callBytes; n++ {
			size += len(attempts[n].row.Label) + len(attempts[n].row.Value)
		}
		calls, attempts = append(calls, attempts[:n]), attempts[n:]
	}
	return calls
}

// callIn gives an outcome to each attempt whose label has not left a log. It fails only with a *ProofError.
func (p *Publisher) callIn(ctx context.Context, call rowsCall, log *layout.Log, s logState, attempts []*attempt) error {
	if s.obstacle != "" {
		postpone(attempts, s.obstacle)
		return nil
	}
	replicas := p.inTurn(s.replicas)
	answerer, lie := p.callOne(ctx, call, log, replicas, attempts)
	// No proof shows a revision, and the caller drops a stale row. So another cell is given the row too, and its outcome stands.
	stale := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return a.result.Outcome != Stale })
	if len(stale) == 0 || len(log.VotingCells()) == 1 {
		return lie
	}
	replicas = slices.DeleteFunc(replicas, func(name string) bool { return cellOf(log, name) == cellOf(log, answerer) })
	if len(replicas) == 0 {
		postpone(stale, inLog(log, "only one of its cells is ready"))
		return lie
	}
	_, second := p.callOne(ctx, call, log, replicas, stale)
	return cmp.Or(lie, second)
}

// callOne is callIn on the word of one of some replicas, which it names.
func (p *Publisher) callOne(ctx context.Context, call rowsCall, log *layout.Log, replicas []string, attempts []*attempt) (answerer string, _ error) {
	rows := protocol.RowBatch{Each: make([]protocol.Row, len(attempts))}
	for i, a := range attempts {
		rows.Each[i] = protocol.Row{
			Label: a.row.Label, Value: chain.Value{Bytes: a.row.Value}.Encode(), Revision: a.row.Revision,
			Replaces: a.row.Replaces.Log == log.Name, Versions: a.row.Replaces.Versions, Overruled: a.row.Replaces.Next,
		}
	}
	answer, err := askSome(ctx, p.Operator, replicas, func(replica string) (*protocol.RowResults, error) {
		answerer = replica
		return call.Call(ctx, p.Operator.Net, replica, &rows, callLimit)
	})
	if err == nil && len(answer.Each) != len(attempts) {
		err = errors.New("a replica answered for another number of rows")
	}
	if err != nil {
		postpone(attempts, inLog(log, api.AsError(err).Message))
		return answerer, nil
	}
	size, unverified := p.verify(ctx, log, replicas, rows.Each, answer)
	if unverified == nil {
		p.notePublished(log, size)
	}
	for i, a := range attempts {
		switch *a.result = resultOf(log, answer, i); {
		case a.result.Outcome == Conflict && rows.Each[i].Replaces && rows.Each[i].Versions == answer.Each[i].Versions:
			a.result.outrank(answer.Each[i].Next, a.greatest+1 >= answer.Each[i].Next)
		case !answer.Each[i].Outcome.Current():
		case unverified != nil:
			postpone(attempts[i:i+1], inLog(log, api.AsError(unverified).Message))
		default:
			a.result.TreeSize = size
		}
	}
	if lie, is := errors.AsType[*ProofError](unverified); is {
		return answerer, lie
	}
	return answerer, nil
}

// cellOf returns the index of a replica's cell.
func cellOf(log *layout.Log, replica string) int {
	for i := range log.Cells {
		if slices.ContainsFunc(layout.ReplicasOf(log.Cells[i:i+1]), func(n *layout.Node) bool { return n.Name == replica }) {
			return i
		}
	}
	return -1
}

func inLog(log *layout.Log, trouble string) string {
	return fmt.Sprintf("log %s: %s", log.Name, trouble)
}

// inTurn returns the replicas, starting with another each time.
func (p *Publisher) inTurn(replicas []string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turn++
	first := p.turn % len(replicas)
	return slices.Concat(replicas[first:], replicas[:first])
}

// askSome asks the first replica, and after a failure that may pass, one that is far from it in the list.
func askSome[A any](ctx context.Context, o operator.Operator, replicas []string, ask func(replica string) (A, error)) (A, error) {
	return retry.Do(ctx, o.Host, retry.Policy{Attempts: callAttempts, If: retry.Passing}, func(attempt int) (A, error) {
		return ask(replicas[attempt*len(replicas)/callAttempts])
	})
}

// resultOf returns what a replica says of the i-th row, which is no outcome if its label has moved.
func resultOf(log *layout.Log, answer *protocol.RowResults, i int) Result {
	said := &answer.Each[i]
	r := Result{Log: log.Name}
	if said.Versions > 0 {
		r.Version = new(said.Versions - 1)
	}
	if said.Next > 0 {
		r.Revision = new(said.Next - 1)
	}
	if said.Outcome.Conflict() && answer.IntactSince > 0 {
		r.IntactSince = time.UnixMilli(int64(answer.IntactSince)).UTC()
	}
	conflict := func(reason Reason) { r.conflict(reason, Place{Log: log.Name, Versions: said.Versions}) }
	switch said.Outcome {
	case protocol.RowMoved:
		return Result{}
	case protocol.RowUnsettled:
		return Result{Outcome: Retry, Error: inLog(log, answer.Obstacle)}
	case protocol.RowReused:
		r.Outcome, r.Overrule = Invalid, Place{log.Name, said.Versions, said.Next}
		r.Error = "the label has that revision with another value: the source must raise the revision at each change"
	case protocol.RowSaved:
		r.Outcome = Saved
	case protocol.RowUnchanged:
		r.Outcome = Unchanged
	case protocol.RowStale:
		r.Outcome, r.Overrule = Stale, Place{log.Name, said.Versions, said.Next}
	case protocol.RowErased:
		conflict(Erased)
	case protocol.RowWritten:
		conflict(Written)
	case protocol.RowRecovered:
		conflict(Recovered)
	case protocol.RowSame:
		r.Outcome = Same
	case protocol.RowDifferent:
		r.Outcome = Different
	case protocol.RowAbsent:
		if r.Outcome = Absent; said.Versions > 0 {
			r.Reason = Erased
		}
	}
	return r
}
