package operator_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

const historyVersions = 12

// readHistory reads a label of a version in each entry, from a replica that may change its list of origins and its answers to updates.
func readHistory(t *testing.T, changeList func([]protocol.VersionOrigin), changeAnswer func([]byte) []byte) (*operator.History, error) {
	log, label := kttest.New(kt.Ed25519, 1, time.Hour), []byte("alice")
	var origins []protocol.VersionOrigin
	for i := range historyVersions {
		log.Put(label, chain.Value{Bytes: fmt.Appendf(nil, "key %02d", i)}.Encode())
		log.Commit(time.Second)
		origins = append(origins, protocol.VersionOrigin{Entry: log.Head().Size.Last(), Time: kt.Timestamp(log.Now().UnixMilli())})
	}
	changeList(origins)
	w := sim.New(t, 1)
	replica := &layout.Node{Identity: layout.Identity{Name: "replica", Role: layout.Replica, Log: "old"}}
	w.Layout = &layout.Cluster{Logs: []*layout.Log{{Name: "old", Configuration: log.Config.Encode(), Cells: []*layout.Cell{{Name: "a", Replicas: []*layout.Node{replica}}}}}}
	w.Add(replica.Identity).Start(func(ctx context.Context, env *role.Env) error {
		protocol.Origins.Handle(env.Mux, func(_ context.Context, q *protocol.LabelVersion) (*protocol.OriginPage, error) {
			return &protocol.OriginPage{Versions: origins[q.Version:]}, nil
		})
		protocol.Ask.Handle(env.Mux, func(_ context.Context, q *protocol.Question) (*protocol.Answer, error) {
			body, absent, err := log.Answer(string(q.Request.Op), q.Request.Body, false)
			if q.Request.Op == api.OpUpdate {
				body = changeAnswer(body)
			}
			return &protocol.Answer{Body: body, Absent: absent}, err
		})
		return env.Host.Wait(ctx, nil, -1)
	})
	return operator.Operator{Host: w.Operator.Host, Net: w.Operator.Net, Layout: w.Operator.Layout}.History(t.Context(), w.Layout.Logs[0], label, nil, true)
}

func TestAHistoryCallsNothingProvenThatAReplicaCouldChange(t *testing.T) {
	honestList, honestAnswer := func([]protocol.VersionOrigin) {}, func(body []byte) []byte { return body }
	h, err := readHistory(t, honestList, honestAnswer)
	if err != nil || len(h.Versions) != historyVersions {
		t.Fatalf("got %+v, %v", h, err)
	}
	timed := 0
	for i, v := range h.Versions {
		_, err := readHistory(t, honestList, func(body []byte) []byte { return bytes.Replace(body, v.Value.Bytes, []byte("forged"), 1) })
		if !v.ValueProven || !errors.Is(err, operator.ErrUnproven) {
			t.Errorf("another value for version %d gave %v", i, err)
		}
		_, err = readHistory(t, func(origins []protocol.VersionOrigin) { origins[i].Time++ }, honestAnswer)
		if errors.Is(err, operator.ErrUnproven) != v.TimeProven {
			t.Errorf("another time for version %d, which is proven: %v, gave %v", i, v.TimeProven, err)
		}
		if v.TimeProven {
			timed++
		}
		if i > 0 { // so that the version is never asked for
			_, err = readHistory(t, func(origins []protocol.VersionOrigin) { origins[i].Entry-- }, honestAnswer)
			if !errors.Is(err, operator.ErrUnproven) {
				t.Errorf("hiding version %d gave %v", i, err)
			}
		}
	}
	if timed == 0 || timed == historyVersions {
		t.Errorf("%d times are proven, but some entries should be distinguished and some not", timed)
	}
}
