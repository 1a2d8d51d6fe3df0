package operator

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestWhichVotersAMoveLetsCatchUp(t *testing.T) {
	for name, c := range map[string]struct {
		server  string
		phase   protocol.Phase
		behind  [2]kt.Size // heads of a second each, in two surveys
		waitFor bool
	}{
		"a little late":       {"old-b", protocol.Serving, [2]kt.Size{5, 4}, false},
		"far behind":          {"old-b", protocol.Serving, [2]kt.Size{7, 6}, true},
		"stuck":               {"old-b", protocol.Serving, [2]kt.Size{7, 7}, false},
		"back from a restart": {"old-b", protocol.CatchingUp, [2]kt.Size{41, 40}, true},
		"copying":             {"old-b", protocol.Copying, [2]kt.Size{41, 40}, false},
		"past hope":           {"old-b", protocol.Serving, [2]kt.Size{62, 61}, false},
		"a lookup server":     {"old-1", protocol.Serving, [2]kt.Size{9, 8}, false},
	} {
		var stragglers Stragglers
		for i, behind := range c.behind {
			s := Survey{}
			log := surveyedLog("old", s)
			late := s[c.server].State
			late.Phase, late.Head.Size, late.Timestamp = c.phase, late.Head.Size-behind, late.Timestamp-1000*kt.Timestamp(behind)
			cause, want := stragglers.Find(s, log), c.waitFor && i == 1
			if strings.HasPrefix(cause, c.server) != want || !want && cause != "" {
				t.Errorf("%s: survey %d gave %q", name, i, cause)
			}
		}
	}
}
