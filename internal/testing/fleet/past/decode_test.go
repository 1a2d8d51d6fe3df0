package past

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

func FuzzFragments(f *testing.F) {
	part := &epoch.Slice{Writes: []epoch.Write{{Label: []byte("a")}}, Leaves: make([]kt.Leaf, 1)}
	f.Add(appendFragment(appendFragment(appendFragment(nil, 7, part), 3, part), 7, part))
	f.Add(appendFragment(nil, 7, part)[:20])
	f.Fuzz(func(t *testing.T, fragments []byte) {
		var visited []kt.Position
		eachSlice(fragments, func(entry kt.Position, _ *epoch.Slice) error {
			if len(visited) > 0 && entry <= visited[len(visited)-1] {
				t.Fatalf("entry %d follows %v", entry, visited)
			}
			visited = append(visited, entry)
			return nil
		})
	})
}

func FuzzMessages(f *testing.F) {
	f.Add(wire.Append(nil, &parcel{3, []piece{{1, []byte{1}}, {4, nil}}}))
	f.Add(wire.Append(nil, &filePart{"a", 2, 1 << 30, []byte{1}, true}))
	f.Add(wire.Append(nil, &rootChanges{{Position: 9, Partition: 2, Population: 1}}))
	f.Add(wire.Append(nil, &entryRun{2, []prefixRoot{{Position: 300}}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		for _, m := range []wire.Message{new(parcel), new(filePart), new(rootChanges), new(entryRun)} {
			if wire.Parse(in, m) == nil && wire.Parse(wire.Append(nil, m), m) != nil {
				t.Errorf("a %T does not survive a round trip", m)
			}
		}
	})
}
