package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

var offlineKey = ed25519.NewKeyFromSeed(slices.Repeat([]byte{7}, ed25519.SeedSize))

func withRecoveryKey(o *client.Options) {
	o.RecoveryKeys = chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{offlineKey.Public().(ed25519.PublicKey)}}
}

// end stops every log, archives it as far as it has got, and returns a notice that has no successor yet.
func (d *directory) end() *chain.Notice {
	notice := &chain.Notice{Number: uint64(len(d.logs))}
	for _, l := range d.logs {
		l.down, l.sealed = true, true // so that the next log takes writes
		notice.Ends = append(notice.Ends, chain.End{Log: l.Config.Hash(), Size: l.Size(), Root: l.Head().Root})
		w := archive.NewEndedWriter(l.Config.Hash(), l.Size(), l.Head().Root)
		var files []archive.File
		source, _ := l.Readers(nil)
		for i := range uint64(l.Size()) {
			leaf := source.Log.Subtree(0, i)
			files = append(files, w.Add(leaf[:])...)
		}
		rest, _, err := w.Finish()
		check(d.t, err)
		for _, file := range append(files, rest...) {
			d.setFile(file.Name, file.Content)
		}
	}
	return notice
}

// abandon stops every log, fills a new one from the last, and returns the notice with no signature.
func (d *directory) abandon() *chain.Notice {
	number, last, notice := len(d.logs), d.logs[len(d.logs)-1], d.end()
	next := d.addLog(byte(100 + number))
	for _, label := range last.labels {
		next.copy(label, last, last.latest(label))
	}
	notice.Successor, notice.FilledBy = chain.Successor{Configuration: next.Config.Encode(), URLs: urls(number)}, next.Size()
	encoded, _ := notice.Encode()
	next.record(chain.TopicRecovery, next, encoded)
	return notice
}

func (d *directory) postNotice(notice chain.Notice, key ed25519.PrivateKey) {
	check(d.t, notice.Sign(key))
	encoded, _ := notice.Encode()
	d.setFile(archive.NoticeName, encoded)
}

func (p *phone) cautioned(want ...client.Caveat) {
	p.t.Helper()
	report, err := p.Monitor(ctx)
	check(p.t, err)
	var got []client.Caveat
	for _, change := range report.Changes {
		got = append(got, change.Caveat)
	}
	if !slices.Equal(got, want) {
		p.t.Fatalf("the caveats are %q, want %q", got, want)
	}
	check(p.t, p.Acknowledge(ctx, report))
}

func TestOnlyTheRightNoticeMovesAPhone(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "1")
		p, keyless := d.phone(withRecoveryKey), d.phone()
		p.expect("alice", "1", 0)
		first := *d.abandon()
		stays := func(p *phone, log int) {
			t.Helper()
			time.Sleep(2 * time.Hour)
			_, _ = p.Lookup(ctx, []byte("alice"))
			if got := p.Logs()[0].Log.ID; got != d.logs[log].Config.Hash() {
				t.Fatalf("the phone is not at log %d", log)
			}
		}
		d.postNotice(first, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		stays(p, 0)
		foreign := first
		foreign.Ends = []chain.End{{Log: kt.Hash{1}, Size: 1}}
		d.postNotice(foreign, offlineKey)
		stays(p, 0)
		d.postNotice(first, offlineKey)
		stays(keyless, 0)
		stays(p, 1)

		d.postNotice(*d.abandon(), offlineKey)
		stays(p, 2)
		d.postNotice(first, offlineKey)
		p.restart()
		stays(p, 2)
		p.cautioned(client.CaveatRecovered, client.CaveatRecovered)
	})
}

// The thief's branch is shorter than the trusted one, so only the archive's tiles tell the two apart.
func TestAPhoneOnAThiefsBranchIsToldAndBroughtBack(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "genuine")
		d.set("bob", "same")
		thief := d.fork()
		thief.set("alice", "forged")
		thief.migrate()
		p := thief.phone(withRecoveryKey)
		p.expect("alice", "forged", 1)
		p.expect("bob", "same", 1)
		p.monitor()
		d.logs[0].Advance(int(thief.logs[0].Size()), 0)
		d.postNotice(*d.abandon(), offlineKey)

		p.d = d
		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatLost, client.CaveatReverted)
		p.restart()
		p.expect("alice", "genuine", 0)
		for i, head := range p.LostHeads() {
			check(t, thief.logs[i].Config.VerifyHead(head.SignedRoot))
		}
		if len(p.LostHeads()) != 2 {
			t.Fatalf("it keeps %d heads", len(p.LostHeads()))
		}
	})
}

func TestAHeadIsInDoubtUntilTheArchiveProvesIt(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "1")
		d.logs[0].Advance(3, time.Second)
		notice, _ := d.abandon().Encode()
		tiles := d.files
		d.files = fstest.MapFS{}
		p.tune = []func(*client.Options){func(o *client.Options) { o.Notice = notice }} // a new release, with no keys
		p.restart()
		p.cautioned(client.CaveatRecovered, client.CaveatUnproven)
		p.cautioned()
		doubting := len(p.Export())
		d.files = tiles
		p.cautioned()
		if len(p.Export()) >= doubting || p.LostHeads() != nil {
			t.Fatal("the head is still kept")
		}
	})
}

func TestALossSurvivesACrashAtEverySave(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "revoked")
		for failAt, crashed := 1, true; crashed; failAt++ {
			lost, kept := d.fork(), d.fork()
			p := lost.phone(withRecoveryKey)
			p.update("alice", "current")
			kept.postNotice(*kept.abandon(), offlineKey)
			p.d, p.disk.saves, p.disk.failAt = kept, 0, failAt
			_, err := p.Monitor(ctx)
			crashed, p.disk.failAt = errors.Is(err, errCrashed), 0
			p.restart()
			p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
			p.overwrite("alice", "current")
		}
	})
}

func TestCallsUnderWayStartAgainInTheNewLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "1")
		var posted atomic.Bool
		p := d.phone(withRecoveryKey, func(o *client.Options) {
			o.Archive = func(ctx context.Context, name string) ([]byte, error) {
				if !posted.Load() {
					return nil, fs.ErrNotExist
				}
				return archive.FS(d.files)(ctx, name)
			}
		})
		p.update("bob", "1")
		d.postNotice(*d.abandon(), offlineKey)
		var calls sync.WaitGroup
		failures := make([]error, 2)
		calls.Go(func() { _, failures[0] = p.Update(ctx, []byte("bob"), []byte("2")) })
		calls.Go(func() { _, failures[1] = p.Update(ctx, []byte("carol"), []byte("1")) })
		time.Sleep(11 * time.Second)
		posted.Store(true)
		started := time.Now()
		p.expect("alice", "1", 0)
		calls.Wait()
		expectConflict(t, failures[0], "1") // since the lost log may have had later versions
		check(t, failures[1])
		if waited := time.Since(started); waited > 3*time.Second {
			t.Fatalf("the calls went on asking the dead log for %v", waited)
		}
		p.update("bob", "2")
	})
}

func TestReplaceDoesNotOverwriteWhatARecoveryChanged(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "1")
		kept := d.fork()
		p := d.phone(withRecoveryKey)
		p.update("alice", "2")
		previous := p.update("alice", "3")
		kept.postNotice(*kept.abandon(), offlineKey)
		p.d = kept
		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
		if _, err := p.Replace(ctx, previous, []byte("3 and 4")); !errors.As(err, new(*client.ConflictError)) {
			t.Fatalf("got %v, want a conflict", err)
		}
	})
}

func TestARecoveredPhoneFollowsLaterMovesAndApps(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, sleeper := d.phone(withRecoveryKey), d.phone(withRecoveryKey)
		p.update("alice", "1")
		sleeper.update("sam", "1")
		d.postNotice(*d.abandon(), offlineKey)
		p.cautioned(client.CaveatRecovered)
		d.migrate()
		encoded := d.files[archive.NoticeName].Data
		d.logs[2].record(chain.TopicRecovery, d.logs[1], encoded)
		sleeper.cautioned(client.CaveatRecovered)
		sleeper.expect("alice", "1", 1)
		for shipped := 1; shipped <= 2; shipped++ {
			p.cautioned()
			p.tune = append(p.tune, func(o *client.Options) { o.Configuration, o.URLs = *d.logs[shipped].Config, urls(shipped) })
			p.restart()
			p.expect("sam", "1", 2-shipped)
			p.restart()
			p.own("alice")
			p.update("alice", "2")
		}
	})
}

func TestANoticeThatTheLogDoesNotRecordIsAnAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		notice := d.abandon()
		notice.Ends[0].Size++
		d.postNotice(*notice, offlineKey)
		p.alarmed(client.LieFinalHead)
	})
}

func TestNoHeadFromBeforeTheLastCopyIsAccepted(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		notice := d.abandon()
		notice.FilledBy = d.logs[1].Size() + 1
		d.postNotice(*notice, offlineKey)
		p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
			lax := *request
			lax.MinSize = 0
			return d.RoundTrip(context.Background(), url, &lax)
		}
		expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
		d.set("alice", "1")
		p.expect("alice", "1", 0)
	})
}

func TestReplaceTakesAnAnswerWithOnlyItsLogsIndex(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "1")
		p := d.phone()
		previous := p.own("alice")
		previous.Log.ID = kt.Hash{}
		check(t, second(p.Replace(ctx, previous, []byte("2"))))
	})
}
