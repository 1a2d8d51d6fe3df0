package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// sleeper is one phone.
type sleeper struct {
	number  int
	account population.Account
	checked kt.Size    // of the head at which it last monitored
	held    kt.Size    // of its last head, which is a little later and its own
	known   kt.Version // how many of its account's versions it has seen
	state   []byte
	evening func() (*evening, error) // shared by those with its head, until it is asleep

	// Once it is awake:
	phone *client.Client // nil again if it has failed
	bytes uint64
}

func (s *sleeper) String() string {
	return fmt.Sprintf("sleeper %d (account %d, head %d)", s.number, s.account, s.held)
}

// evening is a past head, and a new phone that sees no later one.
type evening struct {
	*past.Moment
	phone *client.Client
}

func (w *wave) eveningAt(ctx context.Context, size kt.Size) (e *evening, err error) {
	e = new(evening)
	e.Moment, err = w.archive.Head(ctx, size)
	if err != nil {
		return nil, err
	}
	e.phone, err = w.phoneAt(e.Moment)
	return e, err
}

func (w *wave) phoneAt(moment *past.Moment) (*client.Client, error) {
	options := w.Site.Options()
	options.Transport, options.Runtime, options.ReadPatience = moment, moment, w.Patience
	return client.New(options)
}

// lull gives a sleeper an account, and the state of a phone that was last online at its head.
func (w *wave) lull(ctx context.Context, s *sleeper) error {
	random := w.random(accountStream, s.number)
	e, err := s.evening()
	s.evening = nil
	if err != nil {
		return err
	}
	s.account, err = w.drawOwner(random, e.Moment)
	if err != nil {
		return err
	}
	s.known = kt.Version(w.versions(s.account, e.Timestamp))
	contacts := w.drawContacts(random, e.Timestamp)
	s.held = min(s.checked+kt.Size(random.Uint64N(ownHeads)), w.latest)
	return persist(ctx, time.Now().Add(w.Patience), func() error {
		phone, err := w.lastEvening(ctx, e, w.People.Label(s.account), contacts)
		if err == nil {
			s.state, err = w.takeOwnHead(ctx, phone.Export(), s.held)
		}
		return err
	})
}

// ownHeads is how many heads after a shared one its sleepers draw their own from: an hour of them.
const ownHeads = 3600

// takeOwnHead makes each sleeper's proof to the final head read other parts of the log tree.
func (w *wave) takeOwnHead(ctx context.Context, state []byte, size kt.Size) ([]byte, error) {
	later, err := w.archive.Head(ctx, size)
	if err != nil {
		return nil, err
	}
	phone, err := w.phoneAt(later)
	if err == nil {
		phone, err = phone.Restore(state)
	}
	if err != nil {
		return nil, err
	}
	_, err = phone.Testify(ctx) // of all calls that take a head, only this one reads no prefix tree
	return phone.Export(), err
}

// drawContacts leaves out those whose lookup would leave nothing to monitor. The sleeper asks
// the same on its return without them, and they were most of the cost of preparing it.
func (w *wave) drawContacts(random *rand.Rand, head kt.Timestamp) (labels [][]byte) {
	for range w.Contacts {
		if a := w.drawAccount(random); w.changedLately(a, head) {
			labels = append(labels, w.People.Label(a))
		}
	}
	return labels
}

func (w *wave) drawAccount(random *rand.Rand) population.Account {
	return population.Account(random.Uint64N(uint64(w.People.Accounts)))
}

// drawOwner picks an account that existed at a moment. It is one that only this shard writes to,
// so the shard's ledger knows every value that it will have.
func (w *wave) drawOwner(random *rand.Rand, moment *past.Moment) (population.Account, error) {
	for range 1000 * w.Shard.Count {
		if a := w.drawAccount(random); w.Shard.Owns(a) && w.versions(a, moment.Timestamp) > 0 {
			return a, nil
		}
	}
	return 0, errors.New("this shard has no account that is old enough: use a greater scale")
}

// lastEvening runs a new phone at a past head.
func (w *wave) lastEvening(ctx context.Context, e *evening, own []byte, contacts [][]byte) (*client.Client, error) {
	phone, moment := e.phone.Clone(), e.Moment
	mine, err := phone.Own(ctx, own)
	if err != nil {
		return nil, err
	}
	theirs, err := phone.Sync(ctx, contacts)
	if err != nil {
		return nil, err
	}
	for _, r := range append(theirs, client.Result{Answer: mine}) {
		if err := w.checkPast(&r.Answer, moment); err != nil {
			w.Record.Violate("label %q at size %d: %v", r.Label, moment.Signed.Size, err)
		}
	}
	report, err := phone.Monitor(ctx)
	if err == nil {
		err = phone.Acknowledge(ctx, report)
	}
	return phone, err
}

// checkPast compares an answer with what the population had at a moment.
func (c *calendar) checkPast(a *client.Answer, moment *past.Moment) error {
	account := population.AccountOf(a.Label)
	switch want := c.versions(account, moment.Timestamp); {
	case a.Size != moment.Signed.Size || a.Root != moment.Signed.Root:
		return fmt.Errorf("the answer is from another head, of size %d", a.Size)
	case !a.Found && want == 0:
		return nil
	case !a.Found || int(a.Version) != want-1:
		return fmt.Errorf("it had %d versions, but the answer shows found %t and version %d", want, a.Found, a.Version)
	}
	return c.checkValue(account, a.Version, a.Value)
}

func (c *calendar) checkValue(a population.Account, v kt.Version, value []byte) error {
	if !bytes.Equal(value, c.people.Value(a, population.Serial(v))) {
		return fmt.Errorf("past version %d is not what was written", v)
	}
	return nil
}
