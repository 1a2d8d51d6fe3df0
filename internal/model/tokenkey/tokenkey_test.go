package tokenkey

import "testing"

func TestDrops(t *testing.T) {
	const provider, another = ProviderPrefix + "1", ProviderPrefix + "2"
	fifth := Set{5, []ID{"kept"}, provider}
	for name, c := range map[string]struct {
		set  Set
		use  Use
		want bool
	}{
		"a key that is kept":           {fifth, Use{4, "kept"}, false},
		"a key that has gone":          {fifth, Use{4, "gone"}, true},
		"a pass from before a reload":  {fifth, Use{5, "gone"}, true},
		"a key of a later revision":    {fifth, Use{6, "new"}, false},
		"no token":                     {fifth, Use{}, false},
		"no set":                       {Set{}, Use{0, "any"}, false},
		"the same provider":            {fifth, Use{4, provider}, false},
		"a provider that was replaced": {fifth, Use{4, another}, true},
		"a provider, by 0.5.0's word":  {Set{Revision: 5}, Use{4, provider}, false},
	} {
		if got := c.set.Drops(c.use); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

func TestTheHighestRevisionCounts(t *testing.T) {
	own := &Set{Revision: 2, Keys: []ID{"key"}}
	l, use := NewLatest(func() *Set { return own }), Use{2, "key"}
	if l.Learn(Set{Revision: 1}); l.Drops(use) {
		t.Error("an earlier revision dropped a key")
	}
	l.Learn(Set{Revision: 4})
	if l.Learn(Set{Revision: 3, Keys: own.Keys}); !l.Drops(use) {
		t.Error("a late answer brought a key back")
	}
	if own = (&Set{Revision: 5, Keys: own.Keys}); l.Drops(use) {
		t.Error("the node's own later files did not count")
	}
}
