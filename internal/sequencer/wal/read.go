package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
)

// ErrNoLog reports a folder with no log in it.
var ErrNoLog = errors.New("the folder holds no log")

var (
	snapshotFile = durable.File{Name: "snapshot", Magic: "keyferry raft snapshot 1\n"}
	termFile     = durable.File{Name: "term", Magic: "keyferry raft term 1\n"}
)

const segmentPrefix = "entries-"

// RosterFile names the file in which a sequencer records which processes count. Release 0.5.0 would not keep it
// up to date, so it has a name that makes that release remove it as a stray segment. Wipe removes it too.
const RosterFile = segmentPrefix + "incarnations"

// ClosureFile names the file in which a sequencer records what the witnesses have said of its log's end. Release 0.6.0 removes it likewise.
const ClosureFile = segmentPrefix + "closure"

func (g generation) prefix() string { return fmt.Sprintf("%s%08x-", segmentPrefix, uint32(g)) }

func (g generation) segmentName(number uint64) string {
	return fmt.Sprintf("%s%012d", g.prefix(), number)
}

// manifest is the snapshot file. Replacing it is what trims or replaces the log.
type manifest struct {
	snapshot   Entry
	generation generation
	first      uint64 // the number of the first segment that is still needed
}

func (m *manifest) Code(c *wire.Codec) {
	m.snapshot.Code(c)
	wire.Uint(c, &m.generation)
	wire.Uint(c, &m.first)
}

func (m *manifest) needs(name string) bool {
	return strings.HasPrefix(name, m.generation.prefix()) && name >= m.generation.segmentName(m.first)
}

// spurns reports whether a file is a segment that the log does not need.
func (m *manifest) spurns(name string) bool {
	return strings.HasPrefix(name, segmentPrefix) && !strings.HasPrefix(name, RosterFile) && !strings.HasPrefix(name, ClosureFile) && !m.needs(name)
}

type storedTerm uint64

func (t *storedTerm) Code(c *wire.Codec) { wire.Uint(c, t) }

// Contents is what a folder holds.
type Contents struct {
	Log
	Term uint64
	// Torn says that the last write was cut short, or has been damaged since.
	Torn bool
}

// Read changes nothing. It fails with ErrNoLog, durable.ErrDamaged, or the disk's own error.
func Read(disk host.Disk) (*Contents, error) {
	var m manifest
	if err := snapshotFile.Load(disk, &m); errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoLog
	} else if err != nil {
		return nil, err
	}
	c := &Contents{Log: Log{Snapshot: m.snapshot}}
	err := termFile.Load(disk, (*storedTerm)(&c.Term))
	if err == nil {
		err = c.readSegments(disk, &m)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the log is %w: %w", durable.ErrDamaged, err)
	}
	return c, err
}

func (c *Contents) readSegments(disk host.Disk, m *manifest) error {
	names, err := disk.List()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !m.needs(name) })
	for i := range max(len(names), 1) {
		name := m.generation.segmentName(m.first + uint64(i))
		segment, err := durable.ReadAll(disk, name)
		if err != nil {
			return err
		}
		rest, intact := c.replay(m.generation, segment)
		c.Torn = len(rest) > 0
		if !intact || c.Torn && i < len(names)-1 {
			return fmt.Errorf("%s is %w at byte %d", name, durable.ErrDamaged, len(segment)-len(rest))
		}
	}
	return nil
}

// replay adds a segment's entries to the log, and returns whatever follows the last good frame.
func (l *Log) replay(g generation, segment []byte) (rest []byte, intact bool) {
	for len(segment) > 0 {
		entries, rest, ok := g.readFrame(segment)
		if !ok {
			return segment, !g.followed(segment)
		}
		for _, e := range entries {
			if !l.Put(e) {
				return segment, false
			}
		}
		segment = rest
	}
	return nil, true
}
