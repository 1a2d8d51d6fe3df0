package erasures

import (
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
)

// The pause between a keeper's rounds doubles from the first to the last.
const firstPause, lastPause = 250 * time.Millisecond, 4 * time.Second

type keeper struct {
	env      *role.Env
	set      *Set
	serving  func() bool
	refilled atomic.Bool

	incarnation [8]byte
}

// Keep holds the set in the node's folder until ctx ends. A replica's serving reports whether it has caught up with its log, and a witness's is nil.
func Keep(ctx context.Context, env *role.Env, serving func() bool) error {
	set, err := open(env.Disk)
	if err != nil {
		return err
	}
	defer set.file.Close()
	k := &keeper{env: env, set: set, serving: serving}
	set.onLoss = func() { k.refilled.Store(false) }
	_, _ = rand.Read(k.incarnation[:]) // never fails
	compareCall.Handle(env.Mux, k.serveCompare)
	fetchCall.Handle(env.Mux, k.serveFetch)
	keepCall.Handle(env.Mux, func(_ context.Context, records *recordList) (*Standing, error) {
		return new(k.standing()), set.Add(*records...)
	})
	gauge := promauto.With(env.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "keyferry_erasures_refilled", Help: "1 once this replica or witness has copied every record of an erasure since it started.",
	})
	scrubbed := env.Host.Uptime()
	for round, pause := 0, firstPause; ; round, pause = round+1, min(2*pause, lastPause) {
		if env.Host.Uptime()-scrubbed >= set.restAfterScrub() {
			if lost, err := set.scrub(); lost > 0 || err != nil {
				env.Logger.Warn("records of erasures cannot be read, and will be copied from peers", "file", FileName, "records", lost, "error", err)
			}
			scrubbed = env.Host.Uptime()
		}
		if k.pull(ctx, round); k.refilled.Load() {
			gauge.Set(1)
			_ = set.blankSpoilt() // those lines do no harm until the next round tries again
		} else {
			gauge.Set(0)
		}
		if err := host.Sleep(ctx, env.Host, pause); err != nil {
			return err
		}
	}
}

// pull copies from every other keeper until this one is refilled. After that it copies from one replica, or one log's witnesses,
// in each round, which brings a witness the records that were confirmed without it.
func (k *keeper) pull(ctx context.Context, round int) {
	cluster, peers := k.env.Layout(), Peers{k.env.Host, k.env.Net}
	keepers := Keepers(cluster)
	own := slices.Index(layout.Names(keepers), k.env.Self.Name)
	if own < 0 { // it has left the cluster file, so erasures no longer wait for it
		k.refilled.Store(false)
		return
	}
	others := slices.Concat(keepers[own+1:], keepers[:own])
	if !k.refilled.Load() {
		answers := peers.Pull(ctx, k.set, cluster, others, nil)
		answers[k.env.Self.Name] = k.standing()
		k.refilled.Store(answers.Whole(cluster))
	} else if len(others) > 0 {
		next := others[round%len(others)]
		asked := slices.DeleteFunc(others, func(n *layout.Node) bool {
			return n != next && (n.Role != layout.Witness || next.Role != layout.Witness || n.Log != next.Log)
		})
		peers.Pull(ctx, k.set, cluster, asked, nil)
	}
}

func (k *keeper) standing() Standing {
	return Standing{Refilled: k.refilled.Load(), Serving: k.serving != nil && k.serving(), incarnation: k.incarnation}
}

func (k *keeper) serveCompare(_ context.Context, theirs *summary) (*comparison, error) {
	answer := &comparison{Standing: k.standing()} // read first, so that the digests include all that it claims
	answer.buckets, answer.digests = k.set.differences(theirs)
	return answer, nil
}

func (k *keeper) serveFetch(_ context.Context, wanted *digestList) (*recordList, error) {
	page, err := k.set.page(*wanted)
	return (*recordList)(&page), err
}
