package load

import (
	"errors"
	"fmt"
	"iter"
	"math"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// Labels yields, once the load has ended, the labels that the shard wrote, and a share of its others.
func (l *Load) Labels(unwritten float64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for n := range l.next {
			account, drawn := l.nth(n), math.Floor(float64(n+1)*unwritten) > math.Floor(float64(n)*unwritten)
			if (drawn || l.written[account]) && !yield(l.People.Label(account)) {
				return
			}
		}
	}
}

// prior judges, from the seed alone, an answer that this shard's updates do not explain.
func (l *Load) prior(a *client.Answer) error {
	account := population.AccountOf(a.Label)
	if !a.Found {
		if account < l.People.Accounts {
			return errors.New("P1: an account of the past is absent")
		}
		return nil
	}
	serial, genuine := l.People.SerialOf(account, a.Value)
	switch {
	case !genuine || account >= strangers:
		return errors.New("its value was never the account's")
	case serial.Past() && (account >= l.People.Accounts || int(serial) != l.People.Versions(account)-1):
		return fmt.Errorf("P1: its value is past version %d, which is not its last", serial)
	case serial.Past() && a.Version != 0 && (a.Log.Index > 0 || population.Serial(a.Version) != serial):
		return fmt.Errorf("past version %d shows as version %d", serial, a.Version)
	case l.Owns(account) && serial >= population.SerialAt(l.Observer.Record.Start):
		return errors.New("its value is that of an update which was refused, or saved elsewhere")
	}
	return nil
}
