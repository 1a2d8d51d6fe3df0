package store

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
)

// labelsOf lists a survivor's labels in one partition.
func labelsOf(v *Survivor, p epoch.Partition) (labels []string, err error) {
	err = v.Scan(p, v.Head().Size(), func(_ epoch.LabelHash, label []byte, _ *Record) { labels = append(labels, string(label)) })
	return labels, err
}

func TestAPartitionThatWillNotOpenSpoilsNoOtherOfASurvivor(t *testing.T) {
	for _, f := range earlierFolders {
		for _, converted := range []bool{false, true} {
			for spoiled := range epoch.Partition(2) {
				disk, other := f.disk(t, 1), 1-spoiled
				if converted {
					must(t, convertOnly(disk, f.model().config(0)))
				}
				whole, err := OpenSurvivor(host.OS{}, disk, 2)
				must(t, err)
				want, err := labelsOf(whole, other)
				must(t, errors.Join(err, whole.Close()))

				name := PartitionFiles(spoiled, slices.Sorted(maps.Keys(disk.Snapshot())))[0]
				must(t, disk.Remove(name))
				emptied, err := disk.Create(name)
				must(t, err)
				must(t, emptied.Close())

				v, err := OpenSurvivor(host.OS{}, disk, 2)
				if err != nil {
					t.Fatalf("%s, with %s emptied: %v", f.name, name, err)
				}
				// It must still claim the partition, or a recovery would settle for a spare's earlier head without asking.
				if err := v.Verify(spoiled); !errors.Is(err, ErrDamaged) || !v.Range().Contains(spoiled) {
					t.Errorf("%s, with %s emptied, holds %v and reports %v", f.name, name, v.Range(), err)
				}
				got, err := labelsOf(v, other)
				if must(t, errors.Join(err, v.Verify(other), v.Err(), v.Close())); len(got) == 0 || !slices.Equal(got, want) {
					t.Errorf("%s, with %s emptied, has %d of the other partition's %d labels", f.name, name, len(got), len(want))
				}
			}
		}
	}
}
