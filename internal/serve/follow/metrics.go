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
	gauge("forked", "1 if the epoch stream contradicts a head that this replica holds.", func(s state) float64 { return one(s.Phase == protocol.Forked) })
	gauge("sealed", "1 if the latest head is the log's last.", func(s state) float64 { return one(s.Sealed) })
	gauge("tree_size", "Size of the latest head.", func(s state) float64 { return float64(s.Head.Size) })
	gauge("head_age_seconds", "Age of the latest head.", func(s state) float64 {
		return f.env.Host.Now().Sub(time.UnixMilli(int64(s.Timestamp))).Seconds()
	})
	if f.env.Self.Role == layout.Replica { // a lookup server's files are in keyferry_lookup_held_bytes
		gauge("disk_bytes", "Size of the replica's files.", func(s state) float64 { return float64(s.DiskBytes) })
	}
	gauge("rebuilds", "Times since its start that the replica copied its data again, after damage or a root mismatch.", func(s state) float64 { return float64(s.Rebuilds) })
	gauge("labels", "Users' labels in the log.", func(s state) float64 { return float64(s.Census.Labels) })
	gauge("live_labels", "Users' labels without a tombstone.", func(s state) float64 { return float64(s.Census.Live) })
	gauge("fenced_ratio", "Share of the labels, from 0 to 1, that the move has frozen or moved.", func(s state) float64 { return share(s.Marks.Fenced) })
	gauge("swept_ratio", "Share of the labels, from 0 to 1, that have been moved.", func(s state) float64 { return share(s.Marks.Swept) })
}

func share(r epoch.Rank) float64 { return float64(r) / float64(epoch.EndRank) }

func one(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
