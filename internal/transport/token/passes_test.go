package token

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

func TestRememberedTokensStayWithinTheirMemory(t *testing.T) {
	const memory = 1 << 20
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, shape := range []struct{ tokens, labels, bytes int }{{2000, 0, 0}, {200, 150, 20}, {100, 1000, 1}} {
		m, v := newPair()
		v.passes = newPasses(memory)
		var labels []Base64URL
		for i := range shape.labels {
			labels = append(labels, fmt.Appendf(nil, "%0*d", shape.bytes, i)[:shape.bytes])
		}
		before := heap()
		var last []byte
		for i := range shape.tokens {
			last = []byte(m.Limited(Only(labels...)).Owner(fmt.Append(nil, i), time.Hour))
			must(v.Verify(last, time.Now()))
		}
		if took := heap() - before; took > memory || v.Recall(last, time.Now()) == nil {
			t.Errorf("%+v took %d bytes, or the last was forgotten", shape, took)
		}
	}
}
