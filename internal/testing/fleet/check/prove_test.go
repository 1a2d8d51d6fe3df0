package check

import (
	"context"
	"encoding/hex"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// served is a transport to whichever log it picks for a head's size. Nil is a replica that is down.
type served func(kt.Size) *kttest.Log

func (pick served) RoundTrip(_ context.Context, _ string, request *api.Request) (*api.Reply, error) {
	q, _ := kt.ParseConsistencyRequest(request.Body)
	log := pick(q.Size)
	if log == nil {
		return nil, api.Errorf(api.Unavailable, "down")
	}
	body, _, err := log.Answer(string(request.Op), request.Body, false)
	if errors.Is(err, kt.ErrBehind) {
		return nil, api.Errorf(api.Behind, "behind")
	}
	return &api.Reply{Body: body}, err
}

func sightingAt(log *kttest.Log, size kt.Size) *Record {
	then := log.At(size)
	head := then.Head()
	return &Record{
		Op: Lookup, Outcome: Absent, Log: "old", Timestamp: kt.Timestamp(then.Now().UnixMilli()),
		TreeSize: size, Root: hex.EncodeToString(head.Root[:]), Signature: head.Signature,
	}
}

func TestHeadsAreProvenToLeadToOne(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	log.Advance(3, time.Second)
	fork := log.Fork()
	fork.Put([]byte("a"), []byte("x"))
	fork.Advance(5, time.Second)
	log.Advance(6, time.Second)
	unsigned := sightingAt(log, 4)
	unsigned.Signature = sightingAt(log, 5).Signature
	always := func(l *kttest.Log) served { return func(kt.Size) *kttest.Log { return l } }
	twoFaced := func(size kt.Size) *kttest.Log {
		if size == 4 {
			return fork
		}
		return log
	}
	for name, test := range map[string]struct {
		second *Record
		served
		proven int
		broken []Rule
		err    error
	}{
		"an honest log":                   {sightingAt(log, 4), always(log), 2, nil, nil},
		"a head from a fork":              {sightingAt(fork, 4), always(log), 1, []Rule{Consistent}, nil},
		"each side vouches for its heads": {sightingAt(fork, 4), twoFaced, 2, []Rule{Consistent}, nil},
		"a false signature":               {unsigned, always(log), 1, []Rule{Consistent}, nil},
		"a log that went back":            {sightingAt(log, 8), always(log.At(6)), 1, []Rule{Consistent}, nil},
		"a log that is down":              {sightingAt(log, 4), always(nil), 0, nil, errUnanswered},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := readAll(t, Options{}, []*Record{sightingAt(log, 5), test.second})
				err := c.Prove(t.Context(), test.served, []Public{{log.Config.Encode(), []string{"a", "b"}}}, time.Minute)
				if result := expect(t, c, test.broken...); result.Proven != test.proven || !errors.Is(err, test.err) {
					t.Errorf("%d heads proven, error %v", result.Proven, err)
				}
			})
		})
	}
}
