package query

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// FirstShown returns the first version whose value the query's answer may show.
func (q *Query) FirstShown() (v kt.Version, shows bool) {
	after := func(known kt.Optional[kt.Version]) kt.Version {
		if known.Set {
			return known.Value + 1
		}
		return 0
	}
	switch q.Op {
	case api.OpUpdate, api.OpOwnerRecap:
		return after(q.Update.Greatest), true
	case api.OpOwnerClose:
		return after(q.OwnerClose.Greatest), true
	case api.OpSearch:
		return q.Search.Version.Value, q.Search.Version.Set
	}
	return 0, false
}

// ShowsEarlier reports whether the answer may show a value other than the last, of a label with so many versions.
func (q *Query) ShowsEarlier(versions uint64) bool {
	first, shows := q.FirstShown()
	return shows && uint64(first)+1 < versions
}
