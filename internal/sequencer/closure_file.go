package sequencer

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"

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

func (s *sequencer) loadClosure() (kept closure) {
	if err := closureFile.Load(s.env.Disk, &kept); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.env.Logger.Warn("only the witnesses can now tell whether a recovery has closed the log", "error", err)
		return closure{}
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
