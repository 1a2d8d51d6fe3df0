package store

import (
	"maps"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
)

// FuzzFiles overwrites a stretch of any file, and cuts off its end. The store may refuse to open
// or to answer, but must not panic, hang or give a wrong answer.
func FuzzFiles(f *testing.F) {
	m, config, files, _ := mature(f)
	names := slices.Sorted(maps.Keys(files))
	for i, name := range names {
		f.Add(uint8(i), uint16(len(files[name])/2), make([]byte, 64), uint16(0))
		f.Add(uint8(i), uint16(40), files[name][:min(len(files[name]), 300)], uint16(3))
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, patch []byte, cut uint16) {
		name, spoiled, disk := names[int(file)%len(names)], maps.Clone(files), sim.NewDisk(1)
		data := slices.Clone(files[name])
		copy(data[int(offset)%len(data):], patch)
		spoiled[name] = data[:len(data)-int(cut)%len(data)]
		disk.Restore(spoiled)
		Check(host.OS{}, disk, 1)
		if s, err := Open(new(clock), disk, config); err == nil {
			defer s.Close()
			if m.compare(t, s, 1) == nil && m.feed(s, m.size()) == nil {
				m.compare(t, s, 1)
			}
		}
	})
}

// FuzzEpoch applies whatever parses as a slice. What the store accepts, it must be able to sweep,
// and to give back with the same state.
func FuzzEpoch(f *testing.F) {
	m := newModel(40, 0).grow(4, 6)
	for _, e := range m.epochs {
		f.Add(wire.Append(nil, &e.Slices[0]))
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		disk := sim.NewDisk(1)
		before := open(t, disk, m.config(0)).partitions[0]
		must(t, before.apply(0, &m.epochs[0].Slices[0]))
		var slice epoch.Slice
		if wire.Parse(in, &slice) != nil || before.apply(1, &slice) != nil {
			return
		}
		sound := before.verify() == nil
		sweep(t, before, 2)
		c, err := (&shelf{host: host.OS{}, disk: disk}).openContent(0, []string{PartitionFile(0)})
		must(t, err)
		defer c.close()
		if c.state() != before.state() || (c.verify() == nil) != sound {
			t.Fatal("the sweep changed the partition")
		}
	})
}

func FuzzMessages(f *testing.F) {
	m := newModel(41, 1).grow(1, 6)
	f.Add(wire.Append(nil, &offer{head: *m.heads[0]}))
	f.Add(wire.Append(nil, &page{outline: outline{state: m.heads[0].States[0]}, items: []item{{isFront: true}}}))
	f.Add(wire.Append(nil, (*entries)(&m.entries)))
	f.Add([]byte{1, 1, 0, 1})
	f.Fuzz(func(t *testing.T, in []byte) {
		for _, message := range []wire.Message{
			new(manifest), new(offer), new(pageRequest), new(page), new(entriesRequest), new(entries), new(feedRequest),
		} {
			if wire.Parse(in, message) == nil {
				must(t, wire.Parse(wire.Append(nil, message), message))
			}
		}
	})
}
