package node

import "testing"

func TestSubvolumesOfAPoolAreOneVolume(t *testing.T) {
	const ext4 = 0xef53
	for system, shared := range map[uint32]bool{btrfs: true, zfs: true, ext4: false} {
		if (volumeNumber(41, system) == volumeNumber(42, system)) != shared {
			t.Errorf("two devices of type %#x should count as one: %t", system, shared)
		}
	}
	if dir := t.TempDir(); volumeOf(dir) == 0 || volumeOf(dir) != volumeOf(t.TempDir()) || volumeOf(dir+"/absent") != 0 {
		t.Error("two folders on one disk differ, or a missing one has a volume")
	}
}
