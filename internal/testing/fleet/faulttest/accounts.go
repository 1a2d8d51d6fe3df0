package faulttest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// account is one that the load leaves alone, with its one device, which sleeps through the move.
type account struct {
	label  []byte
	rank   epoch.Rank
	device phone.Phone
	key    ed25519.PrivateKey
}

// accounts are those that the drill erases and enrols. The ledger knows nothing of erasure, so their
// calls go to the history alone.
type accounts struct {
	*drill.Drill
	// options are those of an app, which asks the lookup servers and can follow a recovery.
	options  client.Options
	all      []*account
	stubborn []phone.Phone // one for each server of either log
	// recovered is set just before a notice is published.
	recovered atomic.Bool

	mu      sync.Mutex
	random  *rand.Rand
	staying []*account // by rank
	leaving []*account // in the order of their erasures
}

const accountCount, versionsEach = 400, 2

func newAccounts(ctx context.Context, d *drill.Drill) (*accounts, error) {
	as := &accounts{Drill: d, all: make([]*account, accountCount), random: rand.New(rand.NewPCG(d.Seed, 1<<60))}
	as.options = d.Site.ClientOptions()
	as.options.Archive, as.options.Memo = archive.FS(os.DirFS(as.archiveDir())), d.Site.Options().Memo
	as.options.RecoveryKeys = chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{recoveryKey.Public().(ed25519.PublicKey)}}
	var err error
	if as.stubborn, err = pinned(d.Site, d.Site.Options()); err != nil {
		return nil, err
	}
	err = host.Each(host.OS{}, accountCount, accountCount, func(i int) (err error) {
		as.all[i], err = as.signUp(ctx, fmt.Appendf(nil, "account-%d-%d", d.Seed, i))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("signing up: %w", err)
	}
	as.staying = slices.SortedFunc(slices.Values(as.all), func(a, b *account) int { return cmp.Compare(a.rank, b.rank) })
	return as, nil
}

func (as *accounts) archiveDir() string { return filepath.Join(as.Dir, deploy.ArchiveDir) }

func (as *accounts) signUp(ctx context.Context, label []byte) (*account, error) {
	options, seed := as.options, sha256.Sum256(label)
	if seed[0]%2 == 0 { // so that some close in full
		options.ClosingAuditors = nil
	}
	device, err := client.New(options)
	for v := 0; v < versionsEach && err == nil; v++ {
		r := as.begin(check.Update, string(label), label)
		r.Value = fmt.Appendf(nil, "value %d of %s", v, label)
		var answer client.Answer
		answer, err = apptest.Save(ctx, device, label, r.Value)
		as.answered(r, &answer, err)
	}
	return &account{label, as.Site.Rank(label), phone.Phone{Client: device}, ed25519.NewKeyFromSeed(seed[:])}, err
}

// ask has a new phone ask one server for an account's current value, and for each version in each log.
func (as *accounts) ask(ctx context.Context, stubborn phone.Phone, a *account) {
	var asking sync.WaitGroup
	asking.Go(func() { _ = as.lookup(ctx, like(stubborn, ""), a) })
	for log := range as.Site.Logs() {
		for version := range kt.Version(versionsEach) {
			asking.Go(func() {
				r := as.begin(check.Lookup, "stubborn", a.label)
				answer, err := stubborn.Clone().LookupVersion(ctx, log, a.label, version)
				r.Fixed, r.Server = true, stubborn.Server
				if !answer.Moved {
					as.answered(r, &answer, err)
				}
			})
		}
	}
	asking.Wait()
}

func (as *accounts) askAll(ctx context.Context, a *account) {
	var asking sync.WaitGroup
	for _, stubborn := range as.stubborn {
		asking.Go(func() { as.ask(ctx, stubborn, a) })
	}
	asking.Wait()
}

func (as *accounts) lookup(ctx context.Context, p phone.Phone, a *account) error {
	r := as.begin(check.Lookup, "contact", a.label)
	r.Server = p.Server
	answer, err := p.Lookup(ctx, a.label)
	as.answered(r, &answer, err)
	return err
}

// monitor wakes an account's device. Nobody else writes to the account, so only an erasure may be news.
func (as *accounts) monitor(ctx context.Context, a *account) (client.Report, error) {
	r := as.begin(check.Monitor, string(a.label), a.label)
	report, err := a.device.Monitor(ctx)
	as.end(r, err)
	for _, owned := range report.Owned {
		as.found(r, &owned)
	}
	for _, change := range report.Changes {
		if !change.Erased && !change.Withheld { // an erasure that is under way has yet to add its mark
			as.Record.Violate("the owner of label %q was warned of %+v", a.label, change)
		}
		news := *r
		news.Op, news.Outcome = check.Lookup, check.Withheld
		as.Phones.History.Add(&news)
	}
	return report, err
}

// found records, as a lookup, a current value that another call has returned.
func (as *accounts) found(call *check.Record, a *client.Answer) {
	as.answered(&check.Record{Op: check.Lookup, Client: call.Client, Label: call.Label, Start: call.Start}, a, nil)
}

func (as *accounts) begin(op check.Op, caller string, label []byte) *check.Record {
	return &check.Record{Op: op, Client: caller, Label: string(label), Start: as.Elapsed().Seconds()}
}

// end writes a record. One that has no outcome yet gets that of the error.
func (as *accounts) end(r *check.Record, err error) {
	r.End = as.Elapsed().Seconds()
	switch {
	case r.Outcome != "":
	case err == nil:
		r.Outcome = check.OK
	case errors.As(err, new(*client.MisbehaviorError)):
		r.Outcome = check.Invalid
		as.Say("        %s of %s: %v", r.Op, r.Label, err)
	case errors.Is(err, client.ErrErased):
		r.Outcome = check.Withheld
	case r.Op == check.Lookup, r.Op == check.Update && !errors.Is(err, client.ErrOutcomeUnknown):
		r.Outcome = check.Refused
	default:
		r.Outcome = check.Unknown
	}
	as.Phones.History.Add(r)
}

func (as *accounts) answered(r *check.Record, a *client.Answer, err error) {
	if err == nil {
		logs := as.Site.Layout().Logs // a recovery changes their numbers
		r.Log = logs[slices.IndexFunc(logs, func(l *layout.Log) bool { return l.ID() == a.Log.ID })].Name
		r.Version, r.Value = a.Version, a.Value
		r.TreeSize, r.Root, r.Timestamp, r.Signature = a.Size, hex.EncodeToString(a.Root[:]), a.Timestamp, a.Signature
		switch {
		case a.Erased:
			r.Outcome = check.Erased
		case !a.Found:
			r.Outcome = check.Absent
		}
	}
	as.end(r, err)
}
