package backup

import (
	"fmt"
	"runtime"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestARecoveryFromATheftHoldsFewErasedValuesInMemory(t *testing.T) {
	const symptom, labels, valueBytes = "of erased values took", 128, 60_000
	knownbug.Expect(t, symptom)
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	var names [][]byte
	for range labels / 8 {
		var items []protocol.Item
		for range 8 {
			names = append(names, fmt.Append(nil, "large", len(names)))
			items = append(items, protocol.Item{Label: names[len(names)-1], Value: chain.Value{Kind: chain.KindUser, Bytes: make([]byte, valueBytes)}.Encode()})
		}
		r.must(second(r.operator.Import(t.Context(), items)))
	}
	r.must(second(r.job().To(t.Context(), place)))
	r.must(second(r.operator.Erase(t.Context(), names...)))
	r.must(second(r.fullJob().To(t.Context(), place)))

	reader, cluster := r.open(place), r.cluster.Layout()
	copies, release, err := reader.Copies(t.Context(), cluster, cluster.Logs)
	defer release()
	r.must(err)
	before := liveHeap()
	r.must(reader.AddErased(t.Context(), cluster, copies))
	if grew := liveHeap() - before; grew > labels*valueBytes/2 {
		t.Errorf("%d bytes %s %d of the heap", labels*valueBytes, symptom, grew)
	}
	runtime.KeepAlive(copies)
}
