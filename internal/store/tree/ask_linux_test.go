package tree

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/host"
)

// readsAround reports whether a fault in a mapped file of some folder would read more than its page.
func readsAround(t *testing.T, folder host.Dir) bool {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	flags := regexp.MustCompile(regexp.QuoteMeta(string(folder)) + `/(?s:.*?)VmFlags:(.*)`).FindSubmatch(maps)
	if flags == nil {
		t.Skip("this system does not show a mapping's flags")
	}
	return !strings.Contains(string(flags[1]), " rr")
}

func TestATreeNeverReadsAroundFaults(t *testing.T) {
	for _, cache := range []int64{1, 1 << 20} {
		disk, config := host.Dir(t.TempDir()), Config{Cache: cache}
		config.Range = config.Bits.All()
		if err := Build(disk, config, 0, Content{}); err != nil {
			t.Fatal(err)
		}
		tree, err := Open(host.OS{}, allOn(disk), config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(tree.Close)
		if readsAround(t, disk) {
			t.Errorf("with a cache of %d bytes, a fault reads around its page", cache)
		}
	}
}
