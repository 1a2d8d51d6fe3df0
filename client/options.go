package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// Options configures a Client. [ParseBundle] returns a directory's, which is safer than writing them
// by hand. Configuration, URLs, Transport and Storage are required.
type Options struct {
	// Configuration describes the directory's first log. Every later log's configuration is verified from it, or by a notice.
	Configuration kt.Configuration
	// Pins are the final heads of sealed logs, as far as the app knows them. See [Pin].
	Pins []Pin
	// Auditors are the public keys of the third-party auditors that the app trusts not to collude with the
	// operator. The client does not monitor contacts in a log that one of them audits. It does in a later log
	// whose auditor is not listed, since the operator alone has vouched for that one.
	// It is empty by default, since only the app can choose whom to trust: list each auditor that the logs have.
	// The gain is in trust, and has no figure. See journal/auditor.md.
	Auditors [][]byte
	// ClosingAuditors has, by Log.ID, the public key of an auditor that replays that log from its first entry.
	// Once the log is sealed, the client takes its word that nothing was ever removed, and checks only the final
	// entry. A forgery that was later removed is then missed if that auditor colludes with the operator.
	// So it is empty by default. Set it if you trust one: in one small run, closing took 48 kB in place of 91.
	// See journal/closing-on-an-auditors-word.md.
	ClosingAuditors map[kt.Hash][]byte
	// RecoveryKeys can send the device to another log, by a notice that it looks for in the Archive.
	RecoveryKeys chain.RecoveryKeys
	// Notice is the directory's latest recovery notice, if it has one. The app vouches for it.
	Notice []byte
	// URLs are replicas of the first log. Each later log's come with its introduction.
	URLs []string
	// LaterURLs are more replicas of later logs, by Log.ID. They are no reason to trust those logs.
	LaterURLs map[kt.Hash][]string
	// WithdrawnURLs are those that a log no longer has, by Log.ID. Its introduction may still name them.
	WithdrawnURLs map[kt.Hash][]string
	// AddressKey checks the list of changed URLs that the directory publishes with its archives.
	// Without it, or without Archive, the URLs never change. A list older than AddressRevision is ignored.
	AddressKey      []byte
	AddressRevision uint64
	// Region names the directory's region that is nearest to the device, such as the one that the messenger's own
	// connection goes to. Requests start there, and go elsewhere when it fails or is silent for 100 ms. With no name, or
	// an unknown one, the client starts anywhere and moves to the quickest address that it meets.
	// Regions has each region's URLs.
	Region  string
	Regions map[string][]string
	// Locate overrides a log's URLs, unless it returns none. It is asked on every request.
	Locate func(Log) []string
	// Route names the replicas that hold a label, for callers that know the placement. If it
	// names any, no other is asked, since it would only pass the request on to them.
	Route func(log Log, label []byte) []string
	// Moved guesses whether a label has left a log, for callers that know how far a move has got.
	// If so, the next log is asked at the same time. A wrong guess costs a request or a round trip,
	// and changes no answer. Without it, the client goes by the tombstones that it has lately met.
	Moved func(log Log, label []byte) bool
	// Transport carries requests. It must time them out itself: the client stops waiting for
	// a slow request, but does not cancel it.
	Transport api.Transport
	// Tokens returns the owner's token for a label, or a lookup token if label is nil.
	// It is asked on every request, so it should cache. Like Archive, it runs on a task of its own, and may outlast the call.
	// A panic in either, or in Transport, becomes that callback's error.
	Tokens func(ctx context.Context, label []byte) (string, error)
	// Storage keeps the state, and is required. See [OpenFile] and [NoStorage].
	Storage Storage
	// Archive reads the static files of retired logs. Without it, a retirement strands the device.
	Archive archive.Fetch
	// Registrar is the URL that takes a device's statement that it has closed a log.
	Registrar string
	// Runtime defaults to the system's clock and to goroutines.
	Runtime Runtime
	// Yield, if set, is called before each answer is verified, with no lock held. Where tasks are not preempted,
	// as in WebAssembly, it can let others run, so that a large batch does not hold the thread.
	Yield func()
	// Memo remembers VRF and signature checks, and may be shared between clients. It is off because a phone seldom
	// checks the same proof twice. Set it on an edge server: a repeated lookup took 48 µs, not 309. See journal/client-concurrency.md.
	Memo *kt.Memo

	// ReadPatience, WritePatience and MonitorPatience bound how long one request of a lookup, an update and a
	// catch-up waits for its answer. They default to 750 ms, 15 s and 2 minutes. A catch-up retries an overloaded
	// log for that long, and one that fails for 5 s, so that it goes on to the other logs.
	// A lookup that an overloaded log refuses is repeated once, about a second later, with its patience renewed.
	ReadPatience, WritePatience, MonitorPatience time.Duration

	// adopted tells a bundle's roots of a new list of addresses, as fetch.Options.Adopted does.
	adopted func(*addresses.List, uint64) (changes uint64)
	renew   func(_ api.Transport, changes uint64)
}

// Pin is a sealed log's final head, as the app ships it. A device then accepts no other end to that
// log, and so no other successor, whoever holds the log's signing key. A pin also confirms the seal
// of a log that did not announce its successor. "keyferry migrate seal" prints all three fields.
type Pin struct {
	Log  kt.Hash // the hash of its configuration
	Size kt.Size
	Root kt.Hash
}

// Runtime is the client's only source of time and tasks, and its only way to wait. With it and
// crypto/rand replaced, a client runs deterministically inside a simulator.
type Runtime interface {
	// Now reads the wall clock, against which heads' timestamps are checked.
	Now() time.Time
	// Uptime reads a clock that never jumps. It may stand still while the device sleeps.
	Uptime() time.Duration
	// Go starts a task.
	Go(task func())
	// Wait returns nil once done is closed, and an error after limit or when ctx ends.
	// A nil done is never closed, and a negative limit never passes.
	Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error
}

func (o Options) withDefaults() (Options, error) {
	if o.Transport == nil {
		return Options{}, errors.New("client: Options.Transport is required")
	}
	if len(o.URLs) == 0 && o.Locate == nil && o.Archive == nil { // a retired log has only its archive
		return Options{}, errors.New("client: Options.URLs must name a replica of the first log")
	}
	if o.Storage == nil {
		return Options{}, errors.New("client: Options.Storage is required; use OpenFile, or NoStorage to forget everything at exit")
	}
	if o.Runtime == nil {
		o.Runtime = clock.System()
	}
	if o.Archive != nil {
		o.Archive = clock.Detach(o.Runtime, o.Archive)
		o.Archive = fetch.WithinShare(o.Archive, o.Runtime)
	}
	if o.Tokens != nil {
		o.Tokens = clock.Detach(o.Runtime, o.Tokens)
	}
	o.ReadPatience = cmp.Or(o.ReadPatience, 750*time.Millisecond)
	o.WritePatience = cmp.Or(o.WritePatience, 15*time.Second)
	o.MonitorPatience = cmp.Or(o.MonitorPatience, 2*time.Minute)
	return o, nil
}

func (o *Options) trust() *state.Trust {
	pins := map[kt.Hash]state.Point{}
	for _, pin := range o.Pins {
		pins[pin.Log] = state.Point{Size: pin.Size, Root: pin.Root}
	}
	recoverable := len(o.RecoveryKeys.Keys) > 0 || len(o.Notice) > 0
	return &state.Trust{Pins: pins, Auditors: o.Auditors, ClosingAuditors: o.ClosingAuditors, Memo: o.Memo, Recoverable: recoverable}
}

func (o *Options) target(l *state.Identity) *fetch.Log {
	log := Log(l.Name)
	target := &fetch.Log{ID: l.ID, Config: l.Config, URLs: l.URLs, Refused: log.refused, Health: new(fetch.Health)}
	if o.Locate != nil {
		target.Locate = func() []string { return o.Locate(log) }
	}
	if o.Route != nil {
		target.Route = func(label []byte) []string { return o.Route(log, label) }
	}
	return target
}

func (o *Options) network() *fetch.Network {
	return fetch.New(fetch.Options{
		Transport: o.Transport, Runtime: o.Runtime, Archive: o.Archive,
		LaterURLs: o.LaterURLs, WithdrawnURLs: o.WithdrawnURLs, Registrar: o.Registrar,
		AddressKey: o.AddressKey, AddressRevision: o.AddressRevision, Adopted: o.heedAuthorities(),
		Region: o.Region, Regions: o.Regions,
		ReadPatience: o.ReadPatience, WritePatience: o.WritePatience, MonitorPatience: o.MonitorPatience,
	})
}

// heedAuthorities returns the function that takes each list of addresses, one at a time. The app may have given
// the bundle's roots to a transport of its own, whose connections a change of authorities must end too.
func (o *Options) heedAuthorities() func(*addresses.List, uint64) {
	if o.adopted == nil {
		return nil
	}
	heeded := o.adopted(nil, 0)
	return func(list *addresses.List, theft uint64) {
		if changes := o.adopted(list, theft); changes != heeded {
			heeded = changes
			o.renew(o.Transport, changes)
		}
	}
}
