package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/host"
)

// lockLife is how long a lock outlasts a holder that was killed. The lock's object holds the time at which it lapses.
// A pause or a wrong clock can let two backups in. The earlier then fails to commit, so no safety rests on this time.
const lockLife = time.Minute

// probeName is a name that no object of a backup has.
const probeName = "backup.probe"

func lapsingAt(t time.Time) []byte { return t.UTC().AppendFormat(nil, time.RFC3339Nano) }

// isHeld reports whether a lock is in force. A clock that was far ahead must not keep backups out for long.
func isHeld(lock []byte, now time.Time) bool {
	lapses, err := time.Parse(time.RFC3339Nano, string(lock))
	return err == nil && lapses.After(now) && lapses.Before(now.Add(5*lockLife))
}

// Lock implements backup.Place.
func (p *Place) Lock(ctx context.Context, lost func()) (unlock func(), _ error) {
	if err := p.Remove(ctx, probeName); err != nil { // a bucket that keeps versions is refused before it is given anything
		return nil, err
	}
	found, err := p.Get(ctx, backup.LockName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if isHeld(found, time.Now()) {
		return nil, fmt.Errorf("%w, or was killed less than a minute ago", backup.ErrBusy)
	}
	held := lapsingAt(time.Now().Add(lockLife))
	if err := p.Swap(ctx, backup.LockName, found, held); err != nil {
		return nil, backup.Unwritable(err)
	}
	// Some stores take a conditional write and ignore its condition. There, one backup could remove what another needs.
	if err := p.put(ctx, backup.LockName, held, s3.PutObjectInput{IfMatch: new(`"0"`)}); !errors.Is(err, backup.ErrBusy) {
		return nil, cmp.Or(err, errors.New("that store ignores If-Match, which a backup needs"))
	}
	var holding sync.WaitGroup
	ctx, release := context.WithCancel(ctx)
	holding.Go(func() { p.hold(ctx, lockLife/4, lost) })
	return func() { release(); holding.Wait() }, nil
}

// hold renews the lock at an interval until ctx ends, and then gives it up. If either fails, the lock merely lapses.
func (p *Place) hold(ctx context.Context, interval time.Duration, lost func()) {
	for host.Sleep(ctx, host.OS{}, interval) == nil {
		if p.renew(ctx, time.Now().Add(lockLife)) {
			lost()
			return
		}
	}
	p.renew(ctx, time.Time{})
}

// renew tries to set the time at which the lock lapses, unless it finds that another backup has taken the lock.
func (p *Place) renew(ctx context.Context, lapses time.Time) (taken bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockLife/4)
	defer cancel()
	lock, err := p.get(ctx, backup.LockName)
	if err == nil && lock.writer == p.writer {
		_ = p.put(ctx, backup.LockName, lapsingAt(lapses), s3.PutObjectInput{IfMatch: lock.tag}) // the next renewal finds out
	}
	return err == nil && lock.writer != p.writer
}
