package simtest

import (
	"errors"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// oracle sees every signature and every answer, and holds them to the promises.
type oracle struct {
	*cluster
	signed  map[headID]kt.Hash
	last    map[string]kt.Size // by log: the greatest size signed
	final   map[string]kt.Size
	labels  map[string]*labelStory
	history []*check.Record
}

// mostAhead is how far a head's timestamp may lead the true time, whatever one clock says.
const mostAhead = 5 * time.Second

type headID struct {
	log  string
	size kt.Size
}

// place is a version of a label in one log.
type place struct {
	log     int
	version kt.Version
}

// labelStory is all that clients have sent and seen of one label. No value is sent twice.
type labelStory struct {
	sent    map[string]bool // by value: whether it may have been applied
	values  map[place]string
	seen    []client.Answer
	movedAt map[int]time.Duration // by log: when a client first had an answer from a later one
}

func newOracle(c *cluster) *oracle {
	return &oracle{c, map[headID]kt.Hash{}, map[string]kt.Size{}, map[string]kt.Size{}, map[string]*labelStory{}, nil}
}

func (o *oracle) story(label string) *labelStory {
	if o.labels[label] == nil {
		o.labels[label] = &labelStory{sent: map[string]bool{}, values: map[place]string{}, movedAt: map[int]time.Duration{}}
	}
	return o.labels[label]
}

// watchedKey shows the oracle each signature, whether or not it is ever released.
type watchedKey struct {
	*kt.SigningKey
	oracle *oracle
	log    string
}

func (k watchedKey) Sign(config *kt.Configuration, size kt.Size, root kt.Hash) kt.SignedRoot {
	o, id := k.oracle, headID{k.log, size}
	if before, ok := o.signed[id]; ok && before != root {
		o.fail("P2: log %s signed two roots for size %d", k.log, size)
	}
	if final, ok := o.final[k.log]; ok && size > final {
		o.fail("log %s signed size %d after its seal at %d", k.log, size, final)
	}
	o.signed[id], o.last[k.log] = root, max(o.last[k.log], size)
	return k.SigningKey.Sign(config, size, root)
}

// sealed notes a log's final size. The operator learns it some time after the log does.
func (o *oracle) sealed(log string, final kt.Size) {
	if o.final[log] = final; o.last[log] > final {
		o.fail("log %s signed size %d after its seal at %d", log, o.last[log], final)
	}
}

// checkNoHalt reports whether every log still runs. No drawn fault excuses a halt.
func (o *oracle) checkNoHalt() (running bool) {
	for _, log := range o.Layout.Logs {
		state := status(o.cluster, protocol.SequencerStatus, o.leader(log.Name).Name)
		switch {
		case state.Halted == "":
			continue
		case state.Head.Size < o.last[log.Name]:
			o.fail("P2: log %s signed size %d, but its sequencers hold only %d", log.Name, o.last[log.Name], state.Head.Size)
		default:
			o.fail("log %s halted: %s", log.Name, state.Halted)
		}
		return false
	}
	return true
}

// failed checks that an operation failed in a way that an honest log may cause.
func (o *oracle) failed(err error) {
	var (
		refused  *client.RefusedError
		conflict *client.ConflictError
		lie      *client.MisbehaviorError
	)
	if errors.As(err, &lie) || !errors.As(err, &refused) && !errors.As(err, &conflict) && !errors.Is(err, client.ErrOutcomeUnknown) {
		o.fail("a client got: %v", err)
	}
}

// answered checks the answer to an update, or to a lookup of the greatest version.
func (o *oracle) answered(a client.Answer) {
	o.Logger("oracle").Debug("answer", "label", a.Label, "log", a.Log.Index, "size", a.Size, "value", a.Value)
	s := o.story(string(a.Label))
	if o.signed[headID{logNames[a.Log.Index], a.Size}] != a.Root {
		o.fail("an answer's head of size %d was never signed", a.Size)
	}
	if ahead := time.UnixMilli(int64(a.Timestamp)).Sub(o.Now()); a.Timestamp == 0 || ahead > mostAhead {
		o.fail("P5: an answer's timestamp is %v from now", ahead)
	}
	if a.Found {
		o.placed(s, a)
	}
	s.seen = append(s.seen, a)
	for log := range a.Log.Index {
		if _, ok := s.movedAt[log]; !ok {
			s.movedAt[log] = o.Elapsed()
		}
	}
}

func (o *oracle) placed(s *labelStory, a client.Answer) {
	at, value := place{a.Log.Index, a.Version}, string(a.Value)
	if before, ok := s.values[at]; ok && before != value {
		o.fail("%s has both %q and %q at %v", a.Label, before, value, at)
	}
	s.values[at] = value
}

// lookedUp checks the answer to a lookup that began at the given time.
func (o *oracle) lookedUp(began time.Duration, a client.Answer) {
	s := o.story(string(a.Label))
	if moved, ok := s.movedAt[a.Log.Index]; ok && began > moved {
		o.fail("P3: %s was answered from head %d of log %d, %v after a client saw it leave", a.Label, a.Size, a.Log.Index, began-moved)
	}
	for _, b := range s.seen {
		if b.Log == a.Log && b.Found && b.Size <= a.Size && !a.Erased && (!a.Found || a.Version < b.Version) {
			o.fail("P1: version %d of %s is in head %d and not in head %d", b.Version, a.Label, b.Size, a.Size)
		}
	}
	o.record(check.Record{Op: check.Lookup}, began, a, nil)
	o.answered(a)
}

// checkHeads checks that all that was ever signed is a prefix of what every replica now holds.
func (o *oracle) checkHeads() {
	for _, log := range o.Layout.Logs {
		size, replicas := o.last[log.Name], layout.Names(log.Replicas())
		for _, name := range replicas {
			var head kt.SignedRoot
			o.eventually(time.Minute, name+" has every signed head", func() bool {
				head = status(o.cluster, protocol.ReplicaStatus, name).Head
				return head.Size >= size
			})
			if head.Root != o.signed[headID{log.Name, head.Size}] {
				o.fail("P2: %s holds a head of size %d that was never signed", name, head.Size)
			}
		}
		o.checkPast(log.Name, size, replicas)
	}
}

// checkPast covers the heads that no client saw as well.
func (o *oracle) checkPast(log string, size kt.Size, replicas []string) {
	for later := kt.Timestamp(o.Now().Add(mostAhead).UnixMilli()); size > 0; size-- {
		past, err := protocol.RootAt.CallAny(ctx, o.Operator.Net, new(rpc.Rotation), replicas, &size, time.Second)
		if o.must(err); err != nil {
			return
		}
		if past.Root != o.signed[headID{log, size}] {
			o.fail("P2: the head of size %d that log %s signed is not in its history", size, log)
		}
		if past.Timestamp > later {
			o.fail("P5: the timestamp of log %s at size %d is ahead of the next, or of the time", log, size)
		}
		later = past.Timestamp
	}
}

// checkLabels reads every version of every label. They must agree with all that clients saw,
// hold no value twice or from a refused update, and carry on from one log to the next.
func (o *oracle) checkLabels() {
	phone := o.newPhone()
	for _, label := range slices.Sorted(maps.Keys(o.labels)) {
		s, applied, last := o.labels[label], map[string]bool{}, ""
		for log := range o.Layout.Logs {
			values := o.readVersions(phone, log, label)
			if last != "" && len(values) > 0 {
				if values[0] != last {
					o.fail("%s left a log as %q and entered the next as %q", label, last, values[0])
				}
				values = values[1:]
			}
			for _, value := range values {
				if !s.sent[value] || applied[value] {
					o.fail("%s holds %q, which was refused, never sent or applied twice", label, value)
				}
				applied[value], last = true, value
			}
		}
		o.checkNothingLost(phone, label, applied, last)
	}
	o.checkHistory()
}

func (o *oracle) checkNothingLost(phone *client.Client, label string, applied map[string]bool, last string) {
	for _, a := range o.labels[label].seen {
		if a.Found && !applied[string(a.Value)] {
			o.fail("P1: %s has lost %q", label, a.Value)
		}
	}
	current, err := phone.Lookup(ctx, []byte(label))
	if o.must(err); err == nil && string(current.Value) != last {
		o.fail("%s is now %q, and its last version is %q", label, current.Value, last)
	}
}

func (o *oracle) readVersions(phone *client.Client, log int, label string) (values []string) {
	for version := kt.Version(0); ; version++ {
		a, err := phone.LookupVersion(ctx, log, []byte(label), version)
		if err != nil && !errors.Is(err, client.ErrNoVersion) && !errors.Is(err, client.ErrNoLog) {
			o.fail("reading version %d of %s: %v", version, label, err)
		}
		if err != nil || !a.Found || a.Moved {
			return values
		}
		o.placed(o.labels[label], a)
		o.record(check.Record{Op: check.Lookup, Fixed: true}, o.Elapsed(), a, nil)
		values = append(values, string(a.Value))
	}
}
