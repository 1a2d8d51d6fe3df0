package incarnation

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
)

// A process of 0.6.0 has no number, and does not know the call for one.
func TestAStartingNodeIsNotTakenForAProcessOfTheLastRelease(t *testing.T) {
	for _, starting := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			w, log := sim.New(t, 1), &layout.Log{Name: "log"}
			w.Layout = &layout.Cluster{Logs: []*layout.Log{log}}
			for _, name := range []string{"a", "b"} {
				self := layout.Identity{Name: name, Role: layout.Sequencer, Log: "log"}
				log.Sequencers = append(log.Sequencers, &layout.Node{Identity: self})
				w.Add(self).Start(func(ctx context.Context, env *role.Env) error { return host.Sleep(ctx, env.Host, time.Hour) })
			}
			if starting {
				RefuseWhileStarting(w.Machine("b").Env().Mux)
			}
			a, answered := w.Machine("a").Env(), false
			a.Host.Go(func() {
				_, err := New(a, "roster").answerAddress(t.Context(), log.Sequencers[1].Identity, new(process))
				if answered = true; (err != nil) != starting {
					t.Errorf("starting is %t, and the last release's machine got %v", starting, err)
				}
			})
			if !w.Until(time.Minute, func() bool { return answered }) {
				t.Error("it got no answer")
			}
		})
	}
}
