package durable

import (
	"errors"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
)

type text string

func (t *text) Code(c *wire.Codec) { wire.String(c, t) }

var file = File{Name: "note", Magic: "note 1\n"}

func TestASaveIsWholeOrAbsentAfterAPowerCut(t *testing.T) {
	for seed := range uint64(100) {
		disk := sim.NewDisk(seed)
		file.Save(disk, new(text("old")))
		disk.FailFrom(sim.AnyOp, int(seed%7))
		saved := file.Save(disk, new(text("new"))) == nil
		disk.Mend()
		disk.PowerCut()
		var got text
		if err := file.Load(disk, &got); err != nil || got != "new" && (saved || got != "old") {
			t.Errorf("seed %d: saved %v, then read %q, %v", seed, saved, got, err)
		}
	}
}

func TestAnotherVersionIsNotTakenForDamage(t *testing.T) {
	disk := sim.NewDisk(1)
	File{Name: file.Name, Magic: "note 2\n"}.Save(disk, new(text))
	if err := file.Load(disk, new(text)); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "version") {
		t.Error(err)
	}
}

func FuzzLoad(f *testing.F) {
	disk := sim.NewDisk(1)
	file.Save(disk, new(text("seed")))
	f.Add(disk.Snapshot()[file.Name])
	f.Fuzz(func(t *testing.T, content []byte) {
		disk.Restore(sim.Snapshot{file.Name: content})
		var got text
		if file.Load(disk, &got) == nil && !strings.Contains(string(content), string(got)) {
			t.Errorf("read %q", got)
		}
	})
}
