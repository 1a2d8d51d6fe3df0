package phone

import (
	"context"
	"errors"
	"testing"

	"keyferry.example/keyferry/api"
)

var plain = []byte("an answer that does not repeat itself")

// packer's answers travel as one byte.
type packer struct{}

func (packer) RoundTrip(_ context.Context, _ string, request *api.Request) (*api.Reply, error) {
	request.Received(1)
	return &api.Reply{Body: plain}, nil
}

func TestOnlyASleepersSearchCountsInFull(t *testing.T) {
	batch := api.EncodeBatch([]api.Request{{Op: api.OpSearch}, {Op: api.OpSearch}})
	for _, c := range []struct {
		lastMile        bool
		op              api.Op
		bytes, searches uint64
	}{{true, api.OpSearch, uint64(len(api.AppendCompact(nil, plain))), 1}, {true, api.OpBatch, 1, 2}, {false, api.OpSearch, 1, 1}} {
		m := &Meter{LastMile: c.lastMile}
		_, err := Metered{Transport: packer{}, Logs: map[string]int{"new": 1}}.RoundTrip(m.On(t.Context()), "new", &api.Request{Op: c.op, Body: batch})
		if err != nil || m.Bytes.Load() != c.bytes || m.Searches() != [2]uint64{0, c.searches} {
			t.Errorf("%+v: %d bytes and %v searches, with the error %v", c, m.Bytes.Load(), m.Searches(), err)
		}
	}
}

func TestARefusalOutweighsARequestThatWasGivenUp(t *testing.T) {
	m := new(Meter)
	ctx := m.On(t.Context())
	for _, step := range []struct {
		server string
		err    error
		want   string
	}{{"", errors.New("an edge's"), ""}, {"z", nil, ""}, {"a", context.Canceled, "a"}, {"b", errors.New("refused"), "b"}, {"c", context.Canceled, "b"}} {
		if _, err := Ask(ctx, step.server, func() (*api.Reply, error) { return nil, step.err }); !errors.Is(err, step.err) || m.Blamed() != step.want {
			t.Errorf("after %+v: %q", step, m.Blamed())
		}
	}
}

// refuser answers with one result of a batch, or else fails.
type refuser struct {
	part *api.Error
	err  error
}

func (r refuser) RoundTrip(context.Context, string, *api.Request) (*api.Reply, error) {
	return &api.Reply{Body: api.AppendBatchResult(nil, api.BatchResult{Err: r.part})}, r.err
}

func TestAMeterHearsOfRefusalsThatTheClientRepeats(t *testing.T) {
	busy, absent := api.Errorf(api.Overloaded, "busy"), api.Errorf(api.NotFound, "no such version")
	for server, want := range map[refuser]int{{}: 0, {part: absent}: 0, {part: busy}: 1, {err: busy}: 1} {
		heard := 0
		m := &Meter{Refused: func(error) { heard++ }}
		_, _ = Metered{Transport: server}.RoundTrip(m.On(t.Context()), "old", &api.Request{Op: api.OpBatch})
		if heard != want {
			t.Errorf("%+v: it heard of %d refusals, not %d", server, heard, want)
		}
	}
}

func TestATryCountsOnlyIfItLeftForAServer(t *testing.T) {
	m := new(Meter)
	for _, step := range []struct {
		server string
		err    error
		want   uint64
	}{
		{"", nil, 0}, {"a", nil, 1}, {"a", api.Errorf(api.Overloaded, "the queue is full"), 2}, {"b", context.Canceled, 3},
		{"a", api.Errorf(api.Overloaded, "the server has no time for more of this edge's lookups"), 3},
	} {
		if _, _ = Ask(m.On(t.Context()), step.server, func() (*api.Reply, error) { return nil, step.err }); m.Tries() != step.want {
			t.Errorf("after %+v: %d tries", step, m.Tries())
		}
	}
}
