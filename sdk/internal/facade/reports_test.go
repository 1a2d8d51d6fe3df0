package facade

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

func flooded(versions int) (r client.Report) {
	for v := range versions {
		r.Changes = append(r.Changes, client.Change{Label: []byte("alice"), Version: kt.Version(v), Value: bytes.Repeat([]byte{byte(v)}, 64<<10)})
	}
	return r
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestKeptReportsHoldAFloodAtMostOnce(t *testing.T) {
	for name, keep := range map[string]func(client.Report) client.Report{"stubs": Stub, "shared": new(SharedChanges).Share} {
		before, kept := heap(), []client.Report{}
		for call := range 40 {
			kept = append(kept, keep(flooded(64+call/2)))
		}
		if grown := heap() - before; grown > 12<<20 {
			t.Errorf("%s: 40 reports of about 5 MiB hold %d MiB", name, grown>>20)
		}
		runtime.KeepAlive(kept)
	}
}

func TestSharingChangesNoReport(t *testing.T) {
	revealed := func() client.Report {
		r := flooded(3)
		r.Changes[1].Value = []byte("another value")
		return r
	}
	var shared SharedChanges
	first, second := shared.Share(flooded(3)), shared.Share(revealed())
	if !reflect.DeepEqual(first, flooded(3)) || !reflect.DeepEqual(second, revealed()) {
		t.Error("a report has another's value")
	}
}
