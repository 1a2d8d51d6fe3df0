package faulttest

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

type cohort struct {
	name    string
	members []*account
}

const (
	operator     = "operator"
	firstCohorts = 2 // enrolled before any fault
	cohortSize   = 24
)

// act takes one of the operator's steps, and records it. The step may add to the record.
func (t *trial) act(op check.Op, take func(retire.Operator, *check.Record) error) error {
	key, err := t.Site.OperatorKey()
	if err != nil {
		return err
	}
	r := t.accounts.begin(op, operator, nil)
	err = take(retire.Operator{Host: host.OS{}, Net: t.Site.Net(), Layout: t.Site.Layout, Key: key, Trial: true}, r)
	if op == check.Receipt && api.Is(err, api.Unfinished) {
		r.Outcome = check.Refused
	}
	t.accounts.end(r, err)
	return err
}

func (t *trial) enrol() {
	t.insist("an enrolment", func() error {
		n := len(t.cohorts)
		c := cohort{fmt.Sprint("cohort-", n), t.accounts.all[n*cohortSize%(accountCount-cohortSize):][:cohortSize]}
		var keys []receipt.DeviceKey
		for _, a := range c.members {
			keys = append(keys, receipt.KeyOf(a.key))
		}
		return t.act(check.Enrol, func(o retire.Operator, r *check.Record) error {
			r.Cohorts = []check.Cohort{{Name: c.name, Devices: cohortSize}}
			_, err := o.Enrol(t.ctx, t.old.Name, c.name, retire.Keys(keys))
			if err == nil {
				t.cohorts = append(t.cohorts, c)
			}
			return err
		})
	})
}

func (t *trial) registrar() string { return t.Site.Layout().Registrar.Name }

// restartRegistrar starts it, and records the first list of cohorts that it gives.
func (t *trial) restartRegistrar() {
	t.start(t.registrar())
	t.insist("the list of cohorts", func() error {
		return t.act(check.List, func(o retire.Operator, r *check.Record) error {
			status, err := o.Status(t.ctx, t.old.Name)
			if err != nil {
				return err
			}
			for _, c := range status.Cohorts {
				r.Cohorts = append(r.Cohorts, check.Cohort{Name: c.Name, Devices: c.Devices, Closed: c.Closed, Exception: c.Exception})
			}
			return nil
		})
	})
}

func (t *trial) oldRegistrar() {
	t.snapshot(backupSuffix, t.registrar())
	t.enrol()
	t.swap(backupSuffix, t.registrar())
	t.restartRegistrar()
}

func (t *trial) emptyRegistrar() {
	t.enrol()
	t.wipe(t.registrar())
	t.kill(t.leader(t.old))
	t.restartRegistrar()
}

// retire takes the sealed log to its end. The first cohort never finishes, and the last is late.
// The registrar's disk goes back at each stage, and the operator tries to retire too early.
func (t *trial) retire() {
	lost, last := t.cohorts[0], t.cohorts[len(t.cohorts)-1]
	t.snapshot(backupSuffix, t.registrar())
	t.insist("the freeze", func() error {
		return t.act(check.Freeze, func(o retire.Operator, _ *check.Record) error { return o.Freeze(t.ctx, t.old.Name) })
	})
	t.kill(t.leader(t.new))
	for _, c := range t.cohorts[1 : len(t.cohorts)-1] {
		t.attest(c.name, c.members)
	}
	t.attest(lost.name, lost.members[:cohortSize/2])
	t.attest(last.name, last.members[1:])
	t.except(lost)
	t.swap(backupSuffix, t.registrar())
	t.restartRegistrar()
	t.tryTooEarly()
	t.attest(last.name, last.members[:1])
	t.wipe(t.registrar())
	t.restartRegistrar()
	t.step(func() error { _ = t.exportArchive(); return nil }) // there is no receipt yet
	t.insist("the receipt", t.recordReceipt)
	t.insist("the retirement", t.exportArchive)
	if t.Outside {
		return
	}
	t.kill(layout.Names(slices.Concat(t.old.Sequencers, t.old.Replicas(), t.old.Lookups))...)
	t.returnTooLate(lost.members[cohortSize/2:])
}

// tryTooEarly leaves it to the history to object if either step succeeds.
func (t *trial) tryTooEarly() {
	t.step(func() error {
		_, _ = t.recordReceipt(), t.exportArchive()
		return nil
	})
}

// eachAccount tells a story for all the accounts at once.
func (t *trial) eachAccount(members []*account, story func(*trial, *account)) {
	t.step(func() error {
		return host.Each(host.OS{}, len(members), len(members), func(i int) error {
			own := &trial{faultTest: t.faultTest, ctx: t.ctx}
			story(own, members[i])
			return own.err
		})
	})
}

func (t *trial) attest(cohort string, members []*account) {
	t.eachAccount(members, func(t *trial, a *account) {
		t.awaitHistory(a, client.HistoryClosed)
		t.insist("a statement", func() error {
			r := t.accounts.begin(check.Attest, string(a.label), nil)
			r.Cohorts = []check.Cohort{{Name: cohort}}
			_, err := a.device.Attest(t.ctx, a.key)
			if api.Is(err, api.Forbidden) {
				r.Outcome = check.Refused
			}
			t.accounts.end(r, err)
			return err
		})
	})
}

func (t *trial) awaitHistory(a *account, want client.History) {
	t.insist("a device to monitor", func() error {
		report, err := t.accounts.monitor(t.ctx, a)
		if err == nil && report.Logs[0].History != want {
			return fmt.Errorf("it reports the old log as %q, not %q", report.Logs[0].History, want)
		}
		return err
	})
}

// returnTooLate wakes devices when only the archive is left. They must find their accounts and a contact's.
func (t *trial) returnTooLate(members []*account) {
	t.eachAccount(members, func(t *trial, a *account) {
		t.awaitHistory(a, client.HistoryUnverified)
		t.insist("a lookup after the retirement", func() error { return t.accounts.lookup(t.ctx, a.device, t.accounts.draw()) })
	})
}

func (t *trial) except(c cohort) {
	const reason = "They are not coming back"
	t.insist("an exception", func() error {
		return t.act(check.Except, func(o retire.Operator, r *check.Record) error {
			r.Cohorts = []check.Cohort{{Name: c.name, Exception: reason}}
			return o.Except(t.ctx, t.old.Name, c.name, reason)
		})
	})
}

// recordReceipt puts in the history what anyone would read from the published folder.
func (t *trial) recordReceipt() error {
	dir := filepath.Join(t.Dir, "receipts", t.old.Name)
	return t.act(check.Receipt, func(o retire.Operator, r *check.Record) error {
		if _, err := o.Record(t.ctx, t.old.Name, dir); err != nil {
			return err
		}
		published, err := t.verifyReceipt(dir)
		if err != nil {
			r.Outcome = check.Invalid
			return err
		}
		r.TreeSize, r.Root = published.Final.Size, hex.EncodeToString(published.Final.Root[:])
		for i, c := range published.Cohorts {
			listed := check.Cohort{Name: c.Name, Devices: c.Devices, Closed: published.Closed(i)}
			if exception := published.Outcomes[i].Exception; exception != nil {
				listed.Exception = exception.Reason
			}
			r.Cohorts = append(r.Cohorts, listed)
		}
		return nil
	})
}

func (t *trial) verifyReceipt(dir string) (*receipt.Recorded, error) {
	old, oldErr := kt.ParseConfiguration(t.old.Configuration)
	next, nextErr := kt.ParseConfiguration(t.new.Configuration)
	if err := errors.Join(oldErr, nextErr); err != nil {
		return nil, err
	}
	published, err := receipt.Verify(os.DirFS(dir), []*kt.Configuration{old, next}, func(_, _ uint64) {})
	if err == nil && !published.ListProven {
		return nil, errors.New("the receipt's folder does not prove that its list never changed")
	}
	return published, err
}

func (t *trial) exportArchive() error {
	return t.act(check.Retire, func(o retire.Operator, _ *check.Record) error {
		return o.Retire(t.ctx, t.old.Name, t.accounts.archiveDir())
	})
}
