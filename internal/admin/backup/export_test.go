package backup

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

// The stories that any Place must pass.
var Stories = map[string]func(*testing.T, Place){
	"move": followAMove,
	"two-at-once": func(t *testing.T, place Place) {
		r := startRig(t, local.Shape{Logs: 1})
		r.backUp(r.job(), place)
		runTwoAtOnce(r, place)
	},
}
