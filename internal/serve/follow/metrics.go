package follow

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

type state = protocol.ReplicaState

func (f *Follower) measure(registry prometheus.Registerer) {
	gauge := func(name, help string, read func(state) float64) {
		options := prometheus.GaugeOpts{Namespace: "keyferry", Subsystem: "replica", Name: name, Help: help}
		promauto.With(registry).NewGaugeFunc(options, func() float64 { return read(f.State()) })
	}
	gauge("serving", "1 once the replica has caught up.", func(s state) float64 { return one(s.Phase == protocol.Serving) })
	gauge("forked", "1 if the feed contradicts a head held here.", func(s state) float64 { return one(s.Phase == protocol.Forked) })
	gauge("sealed", "1 if the latest head is the log's last.", func(s state) float64 { return one(s.Sealed) })
	gauge("tree_size", "Size of the latest head.", func(s state) float64 { return float64(s.Head.Size) })
	gauge("head_age_seconds", "Age of the latest head.", func(s state) float64 {
		return f.env.Host.Now().Sub(time.UnixMilli(int64(s.Timestamp))).Seconds()
	})
	if f.env.Self.Role == layout.Replica { // a lookup server's files are in keyferry_lookup_held_bytes
		gauge("disk_bytes", "Size of the store.", func(s state) float64 { return float64(s.DiskBytes) })
	}
	gauge("rebuilds", "Rebuilds after damage or a root mismatch.", func(s state) float64 { return float64(s.Rebuilds) })
	gauge("labels", "Users' labels in the log.", func(s state) float64 { return float64(s.Census.Labels) })
	gauge("live_labels", "Users' labels without a tombstone.", func(s state) float64 { return float64(s.Census.Live) })
	gauge("fenced_ratio", "Share of labels below the fence.", func(s state) float64 { return share(s.Marks.Fenced) })
	gauge("swept_ratio", "Share of labels that movers have passed.", func(s state) float64 { return share(s.Marks.Swept) })
}

func share(r epoch.Rank) float64 { return float64(r) / float64(epoch.EndRank) }

func one(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
