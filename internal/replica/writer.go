package replica

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// writer is a replica's write path. It takes users' updates and the operator's writes to the sequencers.
type writer struct {
	*node
	reads        *read.Path
	openingKey   []byte
	stampKey     write.StampKey
	mostVersions uint64        // in a partition
	fullAt       atomic.Uint64 // a size at which the log was full, or zero

	updates         *host.Rounds[*proposal, kt.Size]
	batches         map[protocol.WriteClass]*bulkQueue // apart, so that rows and erasures do not wait behind a move
	precomputations precomputations

	// hurriedUntil is the uptime until which rounds of updates take no rest. See submitRound.
	hurriedUntil atomic.Int64

	predecessorSealed atomic.Bool
	predecessorSilent atomic.Bool // at the last poll for its seal
	sealers           rpc.Peers   // the previous log's replicas, as takeOver finds them
	gatePeers         rpc.Peers   // and as gate does
	gateCalls         rpc.Class
}

func newWriter(n *node, reads *read.Path, o Options) (w *writer, err error) {
	w = &writer{node: n, reads: reads, mostVersions: cmp.Or(o.MostVersions, protocol.MostVersions), sealers: n.env.Peers()}
	w.gatePeers, w.gateCalls = n.env.Peers(), rpc.Class{Calls: mostLeftCalls, Timed: true}
	w.precomputations.limit = int(o.Budget / precomputationShare / precomputationBytes)
	w.batches = map[protocol.WriteClass]*bulkQueue{protocol.BulkWrites: newBulkQueue(n.env.Host), protocol.Unclassed: newBulkQueue(n.env.Host)}
	w.updates = host.NewRounds(n.env.Host, w.submitRound)
	w.updates.Rest = func(took time.Duration) time.Duration {
		if n.env.Host.Uptime() < time.Duration(w.hurriedUntil.Load()) {
			return 0
		}
		place := n.cell.Place()
		return submitGap(place.Log, place.Own()) - took
	}
	if w.stampKey, err = hkdf.Key(sha256.New, o.VRFSeed[:], nil, "keyferry stamps", sha256.Size); err != nil {
		return nil, err
	}
	w.openingKey, err = hkdf.Key(sha256.New, o.VRFSeed[:], nil, "keyferry openings", sha256.Size)
	return w, err
}
