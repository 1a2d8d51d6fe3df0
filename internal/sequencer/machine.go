package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// machine applies committed commands to the state, and publishes what comes of them.
// It is the only user of a Key, and the only source of the heads that anybody sees.
type machine struct {
	env      *role.Env
	config   *kt.Configuration
	key      Key          // nil if the log has a Signer
	state    *state.State // used only by the task that applies
	encoder  encoder      // likewise
	feed     feed
	pacer    pacer
	horizons leaseTerm[epoch.Rank]
	voters   leaseTerm[uint64]
	resigned resignations
	latest   atomic.Pointer[view]
}

// view is the state after some command, without the open epoch's writes.
type view struct {
	state.Snapshot
	halted    string
	decided   []epoch.State // see state.State.Decided
	openBytes int           // of Raft entries since the last epoch ended
	// warm says that a leader has ended an epoch since this node started. That leader had been
	// cleared by the witnesses, or by a majority that was warm already.
	warm bool
	pace float64 // of the move, before the last epoch; see pacer.steady
}

// refusal returns the answer of a halted log, or nil.
func (v *view) refusal() error {
	if v.halted == "" {
		return nil
	}
	return api.Errorf(api.Halted, "%s", v.halted)
}

func newMachine(env *role.Env, config *kt.Configuration, key Key) *machine {
	m := &machine{env: env, config: config, key: key}
	m.feed.keptBytes = epochBytes(env) / 8 * 9
	m.latest.Store(&view{})
	return m
}

func (m *machine) view() *view { return m.latest.Load() }

func (m *machine) noteLeaseTerms(committed *state.Clearing) {
	m.horizons.note(committed.Horizon, m.env.Host.Uptime)
	m.voters.note(committed.Voters.Serial, func() time.Duration { return m.env.Host.Uptime() + protocol.LeaseGrace })
}

// noteMove shows the pacer the latest epoch.
func (m *machine) noteMove() {
	now := m.view()
	m.pacer.note(m.env.Host.Uptime(), &now.Snapshot, m.env.Log().Period)
}

// Restore implements consensus.Machine.
func (m *machine) Restore(encoded []byte) error {
	var snapshot state.Snapshot
	if err := wire.Parse(encoded, &snapshot); err != nil {
		return fmt.Errorf("the Raft snapshot: %w", err)
	}
	if log := m.env.Log(); snapshot.Log != log.ID() || snapshot.Bits != log.PartitionBits {
		return fmt.Errorf("the folder holds a log with another configuration or other partition bits than %s has", log.Name)
	}
	m.state, m.encoder = state.Restore(&snapshot), encoder{}
	m.latest.Store(&view{Snapshot: snapshot, warm: m.view().warm})
	m.feed.reset(snapshot.Cursor())
	m.noteLeaseTerms(&snapshot.Clearing)
	return nil
}

// Apply implements consensus.Machine.
func (m *machine) Apply(at consensus.Entry, encoded []byte) (state.Outcome, error) {
	command, err := state.ParseCommand(encoded)
	if err != nil {
		return state.Outcome{}, err
	}
	if release, ok := command.(*state.Release); ok {
		m.resigned.note(release.Process, m.env.Host.Uptime())
	}
	outcome, before := m.state.Apply(command), m.view()
	after := &view{m.state.Snapshot, m.state.Halted, m.state.Decided, before.openBytes + len(encoded), before.warm, before.pace}
	// The view goes out before the feed, so that no replica knows more than a lease would tell it.
	switch {
	case outcome.Epoch != nil:
		after.openBytes, after.warm = 0, before.warm || at.Fresh
		after.pace = m.pacer.steady(&after.Snapshot, m.env.Log().Period)
		m.latest.Store(after)
		ended := m.encoder.finish(outcome.Epoch)
		m.feed.addEpoch(ended, before.openBytes, &checkpoint{at.ID, after.Snapshot})
		if slices.ContainsFunc(ended.slices, erases) {
			m.feed.noteErasure(after.Cursor().Epochs)
		}
		m.noteMove()
	case outcome.Head != nil:
		head := outcome.Head
		if head.Signature == nil {
			if m.key == nil {
				return outcome, errors.New("the log's leader signs with a key in a file, which this sequencer lacks")
			}
			head.Signature = m.key.Sign(m.config, head.Size(), head.Root).Signature
		}
		m.latest.Store(after)
		m.feed.addHead(head)
	default:
		m.latest.Store(after)
		m.state.HandOver(m.encoder.add)
	}
	if after.Clearing.Horizon != before.Clearing.Horizon || after.Clearing.Voters != before.Clearing.Voters {
		m.noteLeaseTerms(&after.Clearing)
	}
	if after.halted != before.halted {
		m.env.Logger.Error("the log has halted for good", "reason", after.halted)
		m.feed.halt()
	}
	return outcome, nil
}

func erases(s encodedSlice) bool {
	return slices.ContainsFunc(s.reserved, func(w epoch.Write) bool { return w.Kind == epoch.Erase })
}
