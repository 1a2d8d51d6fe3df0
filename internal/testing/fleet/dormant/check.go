package dormant

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// Judge compares what a device made of its catching up with what was written.
type Judge struct {
	People population.Population
	Ledger *phone.Ledger
	// Retires says that the old log may be retired before a device has closed it.
	Retires bool
}

// Check judges the report of a Monitor that succeeded.
func (j *Judge) Check(d *Device, report *client.Report) error {
	if len(report.Owned) != 1 || !report.Owned[0].Found {
		return errors.New("it has no value for its own label")
	}
	old, own := report.Logs[0], &report.Owned[0]
	switch {
	case j.Retires && old.History == client.HistoryUnverified:
		return j.Ledger.Current(own, 1)
	case old.Sealed && !report.Closed(0):
		return errors.New("it caught up with a sealed log without closing its history")
	}
	if err := j.checkChanges(d, report); err != nil {
		return err
	}
	if old.Sealed {
		return j.Ledger.Current(own, 1)
	}
	return j.Ledger.Current(own, 0)
}

// CheckClosed is Check for a device that returned after the seal.
func (j *Judge) CheckClosed(d *Device, report *client.Report, final kt.SignedRoot) error {
	if len(report.Logs) == 0 {
		return errors.New("it knows no log")
	}
	if err := CheckFinal(&report.Logs[0].Head, final); err != nil {
		return err
	}
	return j.Check(d, report)
}

// CheckFinal requires a head to be the final one.
func CheckFinal(head *client.Head, final kt.SignedRoot) error {
	if head.Size != final.Size || head.Root != final.Root || !head.Sealed {
		return fmt.Errorf("it was shown a head of size %d (sealed: %t), which is not the final head of size %d", head.Size, head.Sealed, final.Size)
	}
	return nil
}

// checkChanges requires each past version that a device slept through, first and in order, and otherwise only what drills wrote.
func (j *Judge) checkChanges(d *Device, report *client.Report) error {
	var learned, missed []kt.Version
	for v := d.Known; int(v) < j.People.Versions(d.Account); v++ {
		missed = append(missed, v)
	}
	isLater := func(c client.Change) bool { return c.Log.Index > 0 || !slices.Contains(missed, c.Version) }
	for _, change := range report.Changes {
		var err error
		switch {
		case change.Caveat != "":
			return fmt.Errorf("it was given a caveat: %s", change.Caveat)
		case change.Lie != "":
			err = fmt.Errorf("an honest log raised the alarm: %s", change.Lie)
		case change.Log.Index == 0 && slices.Contains(missed, change.Version):
			learned, err = append(learned, change.Version), checkValue(j.People, d.Account, change.Version, change.Value)
		default:
			head := report.Logs[change.Log.Index].Head
			err = j.Ledger.Fixed(&client.Answer{Head: head, Label: change.Label, Found: true, Version: change.Version, Value: change.Value})
		}
		if err != nil {
			return fmt.Errorf("version %d in log %d: %w", change.Version, change.Log.Index, err)
		}
	}
	if !slices.Equal(learned, missed) || slices.ContainsFunc(report.Changes[:len(missed)], isLater) {
		return fmt.Errorf("it slept through %d versions from number %d, and did not learn of them first and in order: %v", len(missed), d.Known, learned)
	}
	return nil
}

// checkPast compares an answer with what the population had at a moment.
func (c *calendar) checkPast(a *client.Answer, moment *past.Moment) error {
	account := population.AccountOf(a.Label)
	switch want := c.versions(account, moment.Timestamp); {
	case c.imported:
		return nil
	case a.Size != moment.Signed.Size || a.Root != moment.Signed.Root:
		return fmt.Errorf("the answer is from another head, of size %d", a.Size)
	case !a.Found && want == 0:
		return nil
	case !a.Found || int(a.Version) != want-1:
		return fmt.Errorf("it had %d versions, but the answer shows found %t and version %d", want, a.Found, a.Version)
	}
	return checkValue(c.people, account, a.Version, a.Value)
}

func checkValue(people population.Population, a population.Account, v kt.Version, value []byte) error {
	if !bytes.Equal(value, people.Value(a, population.Serial(v))) {
		return fmt.Errorf("past version %d is not what was written", v)
	}
	return nil
}
