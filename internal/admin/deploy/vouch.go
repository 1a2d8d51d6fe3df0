package deploy

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// No node can tell a restore of its whole log from a blackout, which is why the log asks for the operator's word.
// That word is first checked against all that has outlived the restore, and it leaves a record.

// CheckNotEnded refuses a log that a seal or a notice has ended, which no cancellation undoes. It does not
// wait long for a later log or for the archive, since those may be down in the same blackout.
func (f *Folder) CheckNotEnded(ctx context.Context, log *layout.Log) error {
	shipped, err := ReadRecovery(f.Dir)
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	ending, _ := f.operator().Ending(asking, log, f.Layout().After(log.Name)) // checkNotOvertaken deals with a silent log
	ends := func(e chain.End) bool { return e.Log == log.ID() }
	switch {
	case ending == operator.Ended:
		return fmt.Errorf("log %q cannot go on: %s", log.Name, operator.Unsealed)
	case ending == operator.Abandoned, slices.ContainsFunc(shipped.Ends(), ends):
		return fmt.Errorf("a recovery has sent phones to a later log, so %q has ended for good: stop its nodes", log.Name)
	case slices.ContainsFunc(f.PublishedEnds(ctx), ends):
		return fmt.Errorf("a recovery has sent phones to a later log, so %q has ended for good: stop its nodes, and get the latest config/. "+
			"Only the notice at the archive's URL says so. If no operator made it, remove that file, and run this again", log.Name)
	}
	return f.checkNotOvertaken(ctx, log)
}

// OvertakenError says that a log seems to be behind its successor, and that one of them must finish starting before that can be known.
type OvertakenError struct{ error }

// checkNotOvertaken refuses a log whose successor has more accounts than it remembers moving. Only a move or a recovery puts any there.
// The successor's sequencers always tell their number, but it shows a recovery's record only once it has been vouched for itself.
func (f *Folder) checkNotOvertaken(ctx context.Context, log *layout.Log) error {
	next := f.Layout().Successor(log.Name)
	if next == nil {
		return ctx.Err()
	}
	later, err := f.operator().Leader(ctx, next) // first, since both logs may be running
	if err != nil || later.Move.Census.Labels == 0 || later.Halted != "" {
		return ctx.Err()
	}
	own, err := f.operator().Leader(ctx, log)
	if err != nil || later.Move.Census.Labels <= mostMoved(&own.Move) {
		return ctx.Err()
	}
	asking, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	switch filled, silence := f.operator().Filled(asking, next); {
	case filled:
		return nil
	case !own.Warm && own.Waiting == "" && own.Halted == "": // a new leader has yet to apply all that is committed
		return OvertakenError{api.Errorf(api.Unavailable, "the leader of log %q is still starting: run this again", log.Name)}
	case silence != nil:
		return OvertakenError{fmt.Errorf("log %q has accounts that %q does not remember moving, and may record its end: start %[1]q first, or stop its sequencers if it is lost", next.Name, log.Name)}
	}
	return fmt.Errorf("log %q has %d accounts, and %q remembers moving only %d, so it has gone back. Going on would fork it, and serve replaced keys. "+
		"Start its nodes on their latest disks. If those are lost, run `keyferry recover`", next.Name, later.Move.Census.Labels, log.Name, own.Move.Census.Labels-own.Move.Census.Live)
}

// mostMoved bounds the accounts that a log can have put in its successor: those with a tombstone, and the frozen ones.
// No log counts the latter. Ranks are hashes, so they exceed this bound with a chance below 1e-30.
func mostMoved(m *protocol.Move) uint64 {
	moved := m.Census.Labels - m.Census.Live
	if m.Marks.Fenced == 0 {
		return moved
	}
	const slack = 100
	expected := float64(m.Census.Labels) * float64(m.Marks.Fenced-m.Marks.Swept) / float64(epoch.EndRank)
	return moved + 2*uint64(expected) + slack
}

// CheckNoLaterHead refuses to let a log go on from a size, if the folder, a server with no vote or the record of erasures knows of a later head.
func (f *Folder) CheckNoLaterHead(ctx context.Context, log *layout.Log, size kt.Size) error {
	known, source, err := f.knownHead(log)
	if err != nil {
		return err
	}
	voters := layout.ReplicasOf(log.VotingCells())
	others := slices.DeleteFunc(slices.Concat(log.Replicas(), log.Lookups), func(n *layout.Node) bool { return slices.Contains(voters, n) })
	for name, server := range f.operator().SurveyNodes(ctx, others) { // before the voters, which are then at least as far in a running log
		if s := server.State; s != nil && s.Head.Size > known && log.Config().VerifyHead(s.Head) == nil {
			known, source = s.Head.Size, name+" holds"
		}
	}
	var latest protocol.ReplicaState
	for _, server := range f.operator().SurveyNodes(ctx, voters) {
		if server.State != nil && server.State.Cursor.Epochs > latest.Cursor.Epochs {
			latest = *server.State
		}
	}
	if erased, id := f.ErasureLog(f.operator()).LastErasedAt(ctx, log, latest.Timestamp); erased > known {
		known, source = erased, "erasure "+id+" records"
	}
	if known <= max(size, latest.Cursor.Epochs) { // an epoch that the cells hold gets the same head again
		return nil
	}
	return fmt.Errorf("%s head %d of log %q, and its nodes show only %d, so going on would fork it and lose updates. "+
		"Start every replica on its latest disk. If those are lost, run `keyferry recover`", source, known, log.Name, max(size, latest.Head.Size))
}
