package host

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeDiskIsCountedInFragments(t *testing.T) {
	for _, info := range []unix.Statfs_t{{Bavail: 4096, Frsize: 4096, Bsize: 1 << 20}, {Bavail: 4096, Bsize: 4096}} {
		if free := freeBytes(&info); free != 16<<20 {
			t.Errorf("%+v has %d bytes free", info, free)
		}
	}
}
