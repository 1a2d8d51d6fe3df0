package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Nodes that have gone back to their first node folders look just like new ones, so a log's first start needs the operator's
// word like any cold start. Init leaves that word in the operator's folder, outside every node folder, as a voucher.
//
// The invariant: a voucher is sent to a leader at most once. It is deleted durably before it is sent, and a copy of it is void.
// Nor does it outlast a first start that the operator vouches for: see Folder.ForgoVoucher.

const (
	vouchersDir = "vouchers"
	// voucherLife bounds the harm of a voucher that a snapshot of the disk brings back.
	voucherLife = time.Hour

	voucherCallLimit = 2 * time.Second
	firstHeadLimit   = 5 * time.Second
	// VoucherPoll is how often to ask whether a new log can start.
	VoucherPoll = 100 * time.Millisecond
)

// voucher is the paths of an empty file and of its stamp, which no copy of that file can match.
// The stamp is in config/, so that every operator's copy knows whether the voucher has been spent.
type voucher struct{ file, stampFile string }

// voucherStamp ties a voucher to its log's keys, and to one file. No program can set a file's time of change.
type voucherStamp struct {
	Log     kt.Hash `json:"log"`
	Inode   uint64  `json:"inode"`
	Changed int64   `json:"changed_ns"`
	Spent   bool    `json:"spent,omitempty"`
}

func (*voucherStamp) format() string { return "keyferry voucher 1" }

func voucherOf(dir, log string) voucher {
	return voucher{filepath.Join(dir, vouchersDir, log+".unspent"), filepath.Join(dir, configDir, "voucher-"+log+".json")}
}

func (s *voucherStamp) expired(now time.Time) bool {
	return now.Sub(time.Unix(0, s.Changed)).Abs() > voucherLife
}

func stampOf(file string, log *layout.Log) (voucherStamp, error) {
	var stat unix.Stat_t
	err := unix.Stat(file, &stat)
	return voucherStamp{Log: log.ID(), Inode: stat.Ino, Changed: stat.Ctim.Nano()}, err
}

func (v voucher) issue(log *layout.Log) error {
	if err := durable.Save(v.file, nil); err != nil {
		return err
	}
	stamp, err := stampOf(v.file, log)
	if err != nil {
		return err
	}
	return durable.Save(v.stampFile, encode(&stamp))
}

// valid reports whether the file is the very one that Init made for the log, and has not expired.
func (v voucher) valid(log *layout.Log, now time.Time) bool {
	var issued voucherStamp
	found, err := stampOf(v.file, log)
	return err == nil && load(v.stampFile, &issued) == nil && found == issued && !issued.expired(now)
}

// spend deletes the voucher durably. It reports true to at most one of any number of callers.
func (v voucher) spend(log *layout.Log) (bool, error) {
	if err := os.Remove(v.file); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := flushPath(filepath.Dir(v.file)); err != nil {
		return false, err
	}
	// The voucher is gone, so it must be sent even if the disk is full. Without this, other folders only stay cautious until it would have expired.
	_ = durable.Save(v.stampFile, encode(&voucherStamp{Log: log.ID(), Spent: true}))
	return true, nil
}

// voucherMayBeOut reports whether another folder may have a valid voucher for a log, as far as the one in dir can tell.
// A missing stamp shows nothing. But Init issues the voucher before it writes any manifest that has the log,
// so the voucher has expired by the time that this folder's manifest is as old as a voucher can be.
func voucherMayBeOut(dir string, log *layout.Log, now time.Time) (bool, error) {
	var known voucherStamp
	err := loadIfThere(voucherOf(dir, log.Name).stampFile, &known)
	if err == nil && known.Log != log.ID() {
		known, err = stampOf(filepath.Join(dir, manifestFile), log)
	}
	return !known.Spent && !known.expired(now), err
}

// HasVoucher reports whether this folder can still give a log its first start.
func (f *Folder) HasVoucher(log *layout.Log) bool {
	return voucherOf(f.Dir, log.Name).valid(log, time.Now())
}

// ForgoVoucher must succeed before the operator vouches for a log's first start. It spends this folder's voucher.
// In any other folder it fails while the voucher may be valid, unless the operator has said that it is deleted.
func (f *Folder) ForgoVoucher(log *layout.Log, deleted bool) error {
	if f.HasVoucher(log) {
		_, err := voucherOf(f.Dir, log.Name).spend(log)
		return err
	}
	if deleted {
		return nil
	}
	if out, err := voucherMayBeOut(f.Dir, log, time.Now()); err != nil || !out {
		return err
	}
	return fmt.Errorf("the folder in which init created log %q may still have its voucher, and could start the log a second time. "+
		"Run `keyferry status` in that folder instead. If you cannot, delete its %s/, and run this again with --voucher-deleted", log.Name, vouchersDir)
}

// OfferVoucher starts a new log if it waits only for the operator's word, and this folder has its voucher.
// It then waits briefly for the first head. It discards the voucher of a log that has started without it.
func (f *Folder) OfferVoucher(ctx context.Context, log *layout.Log) error {
	if !f.HasVoucher(log) {
		return nil
	}
	waiting, started := f.firstStartOf(ctx, log)
	if waiting == "" && !started {
		return nil
	}
	if spent, err := voucherOf(f.Dir, log.Name).spend(log); !spent || started {
		return err
	}
	// A crash here loses the word, and status then asks for `keyferry vouch`.
	if _, err := protocol.Vouch.Call(context.WithoutCancel(ctx), f.Net(), waiting, new(kt.Size), firstHeadLimit); err != nil {
		return fmt.Errorf("vouching for it at %s: %w", waiting, err)
	}
	ctx, cancel := context.WithTimeout(ctx, firstHeadLimit)
	defer cancel()
	for !started && host.Sleep(ctx, host.OS{}, VoucherPoll) == nil {
		_, started = f.firstStartOf(ctx, log)
	}
	return nil
}

// firstStartOf returns the leader that waits for the operator's word, if any, and whether some sequencer has a head.
func (f *Folder) firstStartOf(ctx context.Context, log *layout.Log) (waiting string, started bool) {
	states := make([]protocol.SequencerState, len(log.Sequencers))
	_ = host.Each(host.OS{}, len(states), len(states), func(i int) error { // a silent one stays zero
		state, err := protocol.SequencerStatus.Call(ctx, f.Net(), log.Sequencers[i].Name, &rpc.None{}, voucherCallLimit)
		if err == nil {
			states[i] = *state
		}
		return err
	})
	if i := slices.IndexFunc(states, func(s protocol.SequencerState) bool { return s.Unwitnessed }); i >= 0 {
		waiting = log.Sequencers[i].Name
	}
	return waiting, slices.ContainsFunc(states, func(s protocol.SequencerState) bool { return s.Head.Size > 0 })
}
