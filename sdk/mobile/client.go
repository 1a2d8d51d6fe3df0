// Package keyferry is package client in the types that gomobile binds, for Kotlin, Java and Swift.
// It only converts values. Every call blocks, so make them off the main thread.
package keyferry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/sdk/internal/facade"
)

// Tokens is the app's account service. It is asked on every request, from any thread, so it should cache.
type Tokens interface {
	LookupToken() (string, error)
	OwnerToken(label []byte) (string, error)
}

// Options configures a Client.
type Options struct {
	Serial int64 // tells it from any other

	bundle    []byte
	statePath string
	tokens    Tokens
	pins      []client.Pin
	region    string
}

// NewOptions takes the directory's public.json, and the path of a file for the device's state.
// Keep that file out of backups: two copies of one state are two devices.
func NewOptions(bundle []byte, statePath string, tokens Tokens) *Options {
	return &Options{Serial: serials.Add(1), bundle: own(bundle), statePath: statePath, tokens: tokens}
}

// AddPin adds a sealed log's final head, as "keyferry migrate seal" prints it.
func (o *Options) AddPin(log string, size int64, root string) error {
	pin, err := facade.Pin(log, size, root)
	if err == nil {
		o.pins = append(o.pins, pin)
	}
	return err
}

// SetRegion names the directory's region that is nearest to the device. Requests start there, and go elsewhere when it fails.
func (o *Options) SetRegion(region string) { o.region = region }

func (o *Options) token(_ context.Context, label []byte) (string, error) {
	if label == nil {
		return o.tokens.LookupToken()
	}
	return o.tokens.OwnerToken(label)
}

// Client is one device. It is safe for concurrent use.
type Client struct {
	Serial int64 // tells it from any other

	client *client.Client
	state  *client.File
	shared facade.SharedChanges
}

// Open returns a device's client, and locks its state until Close. It makes no request.
func Open(o *Options) (*Client, error) {
	if o == nil || o.tokens == nil {
		return nil, api.Errorf(api.Invalid, "Open needs options, with tokens")
	}
	bundle, err := client.ParseBundle(o.bundle)
	if err != nil {
		return nil, facade.Invalid(err)
	}
	state, err := openState(o.statePath)
	if err != nil {
		return nil, err
	}
	bundle.Options.Storage, bundle.Options.Tokens, bundle.Options.Pins = state, o.token, append(bundle.Options.Pins, o.pins...)
	bundle.Options.Region = o.region
	c, err := client.New(bundle.Options)
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return &Client{Serial: serials.Add(1), client: c, state: state}, nil
}

func openState(path string) (*client.File, error) {
	file, err := client.OpenFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrState, err)
	}
	return file, nil
}

// Close releases the state. A call that then needs to save it fails.
func (c *Client) Close() error { return c.state.Close() }

// Lookup returns the current value, or proves that there is none. It fails with KindReverted for a value that a recovery may have revived.
func (c *Client) Lookup(call *Call, label []byte) (*Answer, error) {
	return answered(c.client.Lookup(call.context(), own(label)))
}

// LookupVersion returns one version in one log, which may be a tombstone.
func (c *Client) LookupVersion(call *Call, log int, label []byte, version int64) (*Answer, error) {
	checked, err := facade.Version(version)
	if err != nil {
		return nil, err
	}
	return answered(c.client.LookupVersion(call.context(), log, own(label), checked))
}

// Sync looks up many labels in few requests. Each has its own answer or error.
func (c *Client) Sync(call *Call, labels *Labels) *Results {
	if labels == nil {
		return &Results{Serial: serials.Add(1)}
	}
	results, _ := c.client.Sync(call.context(), labels.labels) // each result holds its own error
	return &Results{serials.Add(1), results}
}

// Own starts watching a label, or catches up on it, and returns its value.
func (c *Client) Own(call *Call, label []byte) (*Answer, error) {
	return answered(c.client.Own(call.context(), own(label)))
}

// OwnNew starts watching a new account's label from version 0, so that no first value is taken on trust.
// It may wait for the network, and succeeds without it.
func (c *Client) OwnNew(label []byte) error { return c.OwnNewIn(nil, label) }

// OwnNewIn is OwnNew in a call that can be cancelled.
func (c *Client) OwnNewIn(call *Call, label []byte) error {
	return c.client.OwnNew(call.context(), own(label))
}

// Expect stores that the account service is about to be asked to write a value to an owned label. Monitor then does not report it
// as the next version, and raises an alarm if it is missing after the deadline, in milliseconds since 1970. It makes no request.
func (c *Client) Expect(label, value []byte, deadlineMs int64) error {
	return c.client.Expect(context.Background(), own(label), own(value), time.UnixMilli(deadlineMs))
}

// Unexpect withdraws the expectation of a value that the account service has refused.
func (c *Client) Unexpect(label, value []byte) error {
	return c.client.Unexpect(context.Background(), own(label), own(value))
}

// Disown stops watching a label.
func (c *Client) Disown(label []byte) error { return c.client.Disown(context.Background(), own(label)) }

// Replace saves a value in place of an answer from any call, and owns the label from then on.
// It conflicts if any version has been written since previous, or may have been.
func (c *Client) Replace(call *Call, previous *Answer, value []byte) (*Answer, error) {
	replaced, err := previous.unwrapped()
	if err != nil {
		return nil, err
	}
	return answered(c.client.Replace(call.context(), replaced, own(value)))
}

// Monitor catches up with every log. A report is valid even if that fails, so the failure is in the report.
func (c *Client) Monitor(call *Call) *Report {
	report, err := c.client.Monitor(call.context())
	return &Report{serials.Add(1), c, c.shared.Share(report), err}
}

// Progress hears how far MonitorWithin has got, before each round trip and at the end, on any thread.
type Progress interface {
	// OnProgress is given the log being monitored, the labels left in it, and the bytes used so far.
	// What it throws is ignored. Were it not declared, Java's exception would stay pending, and fail a later call.
	OnProgress(log, left int, bytes int64) error
}

// MonitorWithin is Monitor in parts, for a background task. If a budget runs out, the report's failure is
// of KindPaused, and the next call goes on from there. A budget of zero is no bound, and progress may be null.
func (c *Client) MonitorWithin(call *Call, timeMs, bytes int64, progress Progress) *Report {
	budget := client.Budget{Time: facade.Milliseconds(timeMs), Bytes: bytes}
	if progress != nil {
		budget.Progress = func(p client.Progress) { _ = progress.OnProgress(p.Log.Index, p.Left, p.Bytes) }
	}
	report, err := c.client.MonitorWithin(call.context(), budget)
	return &Report{serials.Add(1), c, c.shared.Share(report), err}
}

// Acknowledge says that the user has been told of a report's changes. It also lifts their alarms.
func (c *Client) Acknowledge(report *Report) error {
	if report == nil || report.from != c {
		return api.Errorf(api.Invalid, "Acknowledge needs a report from this client")
	}
	return c.client.Acknowledge(context.Background(), report.report)
}

// AcknowledgeAnswer says that the app has recorded the answer of Replace, or a conflict's winner, and
// will not repeat that call. Given the answer of a failure of KindReverted, it says that the user has checked that value.
// It is Acknowledge for an answer, since gomobile has no overloading.
func (c *Client) AcknowledgeAnswer(answer *Answer) error {
	recorded, err := answer.unwrapped()
	if err != nil {
		return err
	}
	return c.client.Acknowledge(context.Background(), recorded)
}

// Testify returns this device's view, for another to Compare. It holds no label.
func (c *Client) Testify(call *Call) ([]byte, error) { return c.client.Testify(call.context()) }

// Compare fails with KindMisbehavior if the other device was shown a fork.
func (c *Client) Compare(call *Call, testimony []byte) error {
	return c.client.Compare(call.context(), own(testimony))
}

// Attest tells the registrar of each closed log, under the 32-byte seed of an Ed25519 key.
// It returns how many were counted.
func (c *Client) Attest(call *Call, seed []byte) (int, error) {
	key, err := facade.DeviceKey(seed)
	if err != nil {
		return 0, err
	}
	return c.client.Attest(call.context(), key)
}

// Call lets another thread cancel the calls that were given it. Pass null where there is no need.
type Call struct {
	Serial int64 // tells it from any other

	ctx    context.Context
	cancel context.CancelFunc
}

// NewCall returns a Call that has not been cancelled.
func NewCall() *Call {
	ctx, cancel := context.WithCancel(context.Background())
	return &Call{serials.Add(1), ctx, cancel}
}

// Cancel ends the calls soon, and any later ones at once.
func (c *Call) Cancel() { c.cancel() }

func (c *Call) context() context.Context {
	if c == nil {
		return context.Background()
	}
	return c.ctx
}

// own copies bytes, which gomobile only lends for the length of a call. It also turns nil, which is how an
// empty array arrives, into an empty label.
func own(lent []byte) []byte { return append([]byte{}, lent...) }
