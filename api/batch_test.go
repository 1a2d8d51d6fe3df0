package api

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"
)

var (
	someRequests = []Request{{Op: OpSearch, Body: []byte{1}}, {Op: OpOwnerMonitor, Body: []byte{2, 3}, Closing: true}}
	someResults  = []BatchResult{
		{Reply: Reply{Body: []byte{1}, Absent: true, Sealed: true}},
		{Err: &Error{Code: Overloaded, Message: "later", RetryAfter: time.Second}},
	}
)

func encodeResults(results []BatchResult) (out []byte) {
	for _, r := range results {
		out = AppendBatchResult(out, r)
	}
	return out
}

func TestBatchesTravelWhole(t *testing.T) {
	if got, err := ParseBatch(EncodeBatch(someRequests)); err != nil || !reflect.DeepEqual(got, someRequests) {
		t.Errorf("requests: %+v, %v", got, err)
	}
	if got, err := ParseBatchResults(encodeResults(someResults)); err != nil || !reflect.DeepEqual(got, someResults) {
		t.Errorf("results: %+v, %v", got, err)
	}
}

func TestBadBatchesAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		body []byte
		want Code
	}{
		"empty":     {nil, Invalid},
		"nested":    {EncodeBatch([]Request{{Op: OpBatch}}), Invalid},
		"cut short": {EncodeBatch(someRequests)[:5], Invalid},
		"too long":  {EncodeBatch(slices.Repeat(someRequests[:1], MaxBatch+1)), TooLarge},
	} {
		if _, err := ParseBatch(c.body); !Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := BatchLen(c.body); !Is(err, c.want) {
			t.Errorf("the length of %s: %v", name, err)
		}
	}
}

func TestABatchIsCountedAndClassifiedWithNoAllocation(t *testing.T) {
	searches := EncodeBatch([]Request{{Op: OpSearch}, {Op: OpSearch}})
	mixed := EncodeBatch([]Request{{Op: OpSearch}, {Op: OpOwnerMonitor}, {Op: OpSearch}})
	allocations := testing.AllocsPerRun(10, func() {
		if count, err := BatchLen(mixed); count != 3 || err != nil || !BatchMonitors(mixed) || BatchMonitors(searches) || BatchMonitors(mixed[:len(mixed)-1]) {
			t.Errorf("it has %d requests, or is of the wrong class: %v", count, err)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func FuzzBodies(f *testing.F) {
	f.Add(EncodeBatch(someRequests))
	f.Add(encodeResults(someResults))
	f.Add(AppendCompact(nil, make([]byte, 100)))
	f.Fuzz(func(t *testing.T, in []byte) {
		if requests, err := ParseBatch(in); err == nil && !bytes.Equal(EncodeBatch(requests), in) {
			t.Error("a batch has two encodings")
		}
		if results, err := ParseBatchResults(in); err == nil && !bytes.Equal(encodeResults(results), in) {
			t.Error("results have two encodings")
		}
		if body, err := Expand(in, 1000); err == nil && len(body) > 1000 {
			t.Error("a compact body passed its limit")
		}
		if body, err := Expand(AppendCompact(nil, in), len(in)); err != nil || !bytes.Equal(body, in) {
			t.Errorf("the compact encoding changed a body: %v", err)
		}
	})
}
