package client_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// The rules can be tested whole only while they stay apart from locks, clocks, storage and the network.
func TestThePartsStaySmallAndTheRulesPure(t *testing.T) {
	const mostMethods = 40
	method := regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)\)`)
	impure := regexp.MustCompile(`"(context|os|net|net/http|crypto/rand|math/rand/v2)"|internal/(clock|fetch)"|sync\.(RW)?Mutex|time\.(Now|Since|Sleep)\(|\tgo `)
	pure := map[string]bool{"internal/state": true, "internal/update": true, "internal/monitor": true, "internal/fork": true, "internal/expect": true}
	methods := map[string]int{}
	check(t, fs.WalkDir(os.DirFS("."), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := os.ReadFile(name)
		if found := impure.Find(source); found != nil && pure[path.Dir(name)] {
			t.Errorf("%s has %s", name, found)
		}
		for _, m := range method.FindAllSubmatch(source, -1) {
			methods[path.Join(path.Dir(name), string(m[1]))]++
		}
		return err
	}))
	for name, count := range methods {
		if count > mostMethods {
			t.Errorf("%s has %d methods", name, count)
		}
	}
	if methods["Client"] == 0 {
		t.Error("no source was read")
	}
}
