package peer

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

func TestCallsGoAbroadOnlyOnceHomeIsUnwell(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		wait           time.Duration
		err            error
		silent, abroad bool
	}{
		"it waited for a distant leader": {wait: 600 * ms},
		"it waits for an election":       {wait: 400 * ms, err: api.ErrLeaderless},
		"it is briefly silent":           {wait: 200 * ms, silent: true},
		"it is silent":                   {wait: 300 * ms, silent: true, abroad: true},
		"it is very slow":                {wait: 2 * time.Second, abroad: true},
		"it failed":                      {wait: ms, err: api.Errorf(api.Unavailable, "down"), abroad: true},
	} {
		var table Table
		if call := table.Begin("home", 0); !c.silent {
			call.End(c.wait, OutcomeOf(c.err))
		}
		nearest := table.Nearest(c.wait, []string{"far", "home"}, func(name string) bool { return name == "far" })
		if nearest[0] != "home" || len(nearest) > 1 != c.abroad {
			t.Errorf("%s: the candidates are %v", name, nearest)
		}
	}
}
