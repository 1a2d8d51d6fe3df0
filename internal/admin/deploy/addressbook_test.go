package deploy

import (
	"testing"

	"keyferry.example/keyferry/internal/layout"
)

func TestAnAddressLeadsToOneLogOrToNone(t *testing.T) {
	cluster := &layout.Cluster{Lookups: []*layout.Node{{}}, Logs: []*layout.Log{
		{Name: "old", URLs: []string{"https://Old.example", "https://ports.example:8441", "https://paths.example", "https://a.example/keys"}},
		{Name: "new", URLs: []string{"https://ports.example:8442", "https://paths.example/kt/next", "https://b.example/keys", "https://given.example"}},
	}}
	book := newAddressBook(cluster, map[string][]string{
		"old": {"https://l1.example:8443", "https://given.example", "https://both.example"}, "new": {"https://both.example"},
	})
	for _, test := range []struct {
		host, path string
		piped      bool
		want       string
	}{
		{"anything", "/old", false, "old"},
		{"", "/new", true, "new"},
		{"old.example", "/new", false, "new"},
		{"old.example", "/third", false, ""},
		{"OLD.example:443", "", false, "old"},
		{"old.example", "", true, "old"},
		{"ports.example:8442", "", false, "new"},
		{"ports.example", "", true, ""},
		{"paths.example", "", false, "old"},
		{"paths.example", "/kt/next", true, "new"},
		{"paths.example", "", true, ""}, // a pipeline of release 0.5.0 sends this for either log
		{"b.example", "/keys", true, "new"},
		{"l1.example:8443", "", false, "old"},
		{"given.example", "", false, "new"},
		{"both.example", "", false, ""},
		{"", "", true, ""},
	} {
		if got := book.logAt([]byte(test.host), []byte(test.path), test.piped); got != test.want {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}
