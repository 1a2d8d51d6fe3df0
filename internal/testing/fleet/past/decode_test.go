package past

import (
	"testing"

	"keyferry.example/keyferry/internal/platform/wire"
)

func FuzzMessages(f *testing.F) {
	f.Add(wire.Append(nil, &parcel{3, []piece{{1, []byte{1}, nil}, {4, nil, []byte{2}}}}))
	f.Add(wire.Append(nil, &filePart{"a", "tree-0002", 1 << 30, []byte{1}, true}))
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
