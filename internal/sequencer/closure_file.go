package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// closureFile lets a sequencer that restarts out of the witnesses' reach decide as it did before. Only a log that some witness
// has held closed has one. A sequencer that loses it is like one with a new disk, so no failure here stops the log.
var closureFile = durable.File{Name: wal.ClosureFile, Magic: "keyferry closure 1\n"}

// Code implements wire.Message. It leaves out final, which each poll derives again, and the stamps.
func (k *closure) Code(c *wire.Codec) {
	codeName := func(name *string, c *wire.Codec) { wire.String(c, name) }
	wire.Slice(c, &k.at, codeName)
	wire.Slice(c, &k.forGood, codeName)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(k.outvoted)), func(name string) bool { return k.outvoted[name] == protocol.Open })
	if c.Reading() {
		k.outvoted = map[string]protocol.Closure{}
	}
	wire.Slice(c, &names, func(name *string, c *wire.Codec) {
		codeName(name, c)
		held := k.outvoted[*name]
		if wire.Uint(c, &held); c.Reading() {
			k.outvoted[*name] = held
		}
	})
}

func readClosure(disk host.Disk) (kept closure, _ error) {
	if err := closureFile.Load(disk, &kept); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return closure{}, err
	}
	return kept, nil
}

// CheckClosure fails if a stopped sequencer's folder has a record of a closure that cannot be read.
func CheckClosure(disk host.Disk) error {
	if _, err := readClosure(disk); err != nil {
		return fmt.Errorf("%w. The Raft log is not affected: start the sequencer where it can reach the witnesses", err)
	}
	return nil
}

// loadClosure replaces a damaged file, which would otherwise stay for as long as the log is open.
func (s *sequencer) loadClosure() closure {
	kept, err := readClosure(s.env.Disk)
	if errors.Is(err, durable.ErrDamaged) {
		err = errors.Join(err, closureFile.Save(s.env.Disk, &kept))
	}
	if err != nil {
		s.env.Logger.Warn("only the witnesses can now tell whether a recovery has closed the log", "error", err)
	}
	return kept
}

// keepClosure stores what is known, if that differs from what is kept. It returns what the disk then has.
func (s *sequencer) keepClosure(kept, known closure) closure {
	if bytes.Equal(wire.Append(nil, &kept), wire.Append(nil, &known)) {
		return kept
	}
	if err := closureFile.Save(s.env.Disk, &known); err != nil {
		s.env.Logger.Warn("cannot store what the witnesses say of a recovery, and will try again", "error", err)
		return kept
	}
	return known
}
