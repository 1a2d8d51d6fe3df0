package sequencer

import (
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/kt"
)

// What a folder can be found to be.
var (
	ErrExists  = errors.New("the folder already holds a log")
	ErrNoLog   = wal.ErrNoLog
	ErrDamaged = durable.ErrDamaged
)

// Genesis is where a log starts.
type Genesis struct {
	// Log gives the configuration and the partition bits, which are fixed for the log's life.
	Log *layout.Log
	// Head is the last signed head of a past that was built offline, and Frontier is the log tree
	// at that head. Both are zero for an empty log.
	Head     *epoch.Head
	Frontier kt.LogFrontier
}

// Init creates a log, which nothing else ever does.
// Every sequencer of the log must be given the same genesis, once.
func Init(disk host.Disk, g Genesis) error {
	if err := refuseLog(disk); err != nil {
		return err
	}
	// The index grows with the past, so a folder that was left without it is merely behind.
	first := wal.ID{Term: 1, Index: 1 + uint64(g.Frontier.Size)}
	snapshot := state.Genesis(g.Log.ID(), g.Log.PartitionBits, g.Head, g.Frontier)
	snapshot.Panel.Reserving = true
	return create(disk, first, snapshot)
}

func refuseLog(disk host.Disk) error {
	exists, err := wal.Exists(disk)
	if exists {
		return ErrExists
	}
	return err
}

func create(disk host.Disk, first wal.ID, snapshot *state.Snapshot) error {
	if !snapshot.Coherent() {
		return errors.New("the head to continue from does not match its log tree or the log's partitions")
	}
	w := wal.NewWriter(disk)
	defer w.Close()
	if err := w.SetTerm(first.Term); err != nil {
		return err
	}
	return w.Replace(&wal.Log{Snapshot: wal.Entry{ID: first, Data: wire.Append(nil, snapshot)}})
}

// Wipe removes the log from a folder.
func Wipe(disk host.Disk) error { return wal.Wipe(disk) }

// Summary describes a sound folder.
type Summary struct {
	Term    uint64  `json:"term"`
	Entries int     `json:"entries"` // after the snapshot
	Size    kt.Size `json:"size"`    // of the log, if every entry is committed
	// TornTail says that the last write was cut short. The next start makes up for it.
	TornTail bool `json:"torn_tail"`
	// Halted is why the log in it has stopped for good, if it has.
	Halted string `json:"halted,omitempty"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("term %d, %d Raft entries, log size %d", s.Term, s.Entries, s.Size)
	if s.TornTail {
		text += "; the last write is incomplete, which the next start repairs"
	}
	if s.Halted != "" {
		text += "; HALTED: " + s.Halted
	}
	return text
}

// Check reads and replays all of a stopped sequencer's folder. It changes and signs nothing.
func Check(disk host.Disk) (Summary, error) {
	contents, err := wal.Read(disk)
	if err != nil {
		return Summary{}, err
	}
	var snapshot state.Snapshot
	if err := wire.Parse(contents.Snapshot.Data, &snapshot); err != nil {
		return Summary{}, fmt.Errorf("the snapshot: %w", err)
	}
	replayed := state.Restore(&snapshot)
	for _, e := range contents.Entries {
		if _, encoded := consensus.SplitEntry(e.Data); len(encoded) > 0 {
			command, err := state.ParseCommand(encoded)
			if err != nil {
				return Summary{}, fmt.Errorf("entry %d: %w", e.Index, err)
			}
			replayed.Apply(command)
		}
	}
	return Summary{contents.Term, len(contents.Entries), replayed.Frontier.Size, contents.Torn, replayed.Halted}, nil
}
