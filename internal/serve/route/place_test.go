package route

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/read"
)

func TestPlace(t *testing.T) {
	for _, c := range []struct {
		obstacle                         obstacle
		lookupRead, lookupWrite, replica placing
		passedOn                         placing
	}{
		{none, here, here, here, here},
		{notHeld, lookupServers, replicas, replicas, refuse},
		{headless, lookupServers, replicas, refuse, refuse},
		{late, lookupServers, replicas, refuse, refuse},
		{lacking, replicas, replicas, refuse, refuse},
	} {
		for s, want := range map[situation]placing{
			{lookupServer: true}: c.lookupRead, {lookupServer: true, writes: true}: c.lookupWrite, {}: c.replica, {writes: true}: c.replica,
		} {
			if s.obstacle = c.obstacle; place(s) != want {
				t.Errorf("%+v is placed at %d, not %d", s, place(s), want)
			}
			if s.passedOn = true; place(s) != c.passedOn {
				t.Errorf("%+v is placed at %d, not %d", s, place(s), c.passedOn)
			}
		}
	}
}

func TestAnEdgesLookupTakesNoSecondHopAmongLookupServers(t *testing.T) {
	for obstacle, want := range map[obstacle]placing{none: here, notHeld: refuse, headless: refuse, late: refuse, lacking: replicas} {
		if got := place(situation{obstacle: obstacle, lookupServer: true, direct: true}); got != want {
			t.Errorf("with obstacle %d it is placed at %d, not %d", obstacle, got, want)
		}
	}
}

func TestObstacleIn(t *testing.T) {
	behind := api.Errorf(api.Behind, "by one head")
	for _, c := range []struct {
		refusal               error
		stillHeld, loneLookup bool
		want                  obstacle
	}{
		{read.ErrNotHeld, true, false, lacking},
		{read.ErrNotHeld, false, false, notHeld},
		{behind, true, true, late},
		{behind, true, false, none},
		{api.ErrLeaderless, true, true, none},
		{api.Errorf(api.Overloaded, "busy"), true, true, none},
		{api.Errorf(api.Unavailable, "no lease"), true, true, none},
		{api.Errorf(api.NotFound, "no such version"), false, false, none},
	} {
		if got := obstacleIn(c.refusal, c.stillHeld, c.loneLookup); got != c.want {
			t.Errorf("%+v shows obstacle %d", c, got)
		}
	}
}
