package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// Progress is told how far a step has come. Its calls do not overlap.
type Progress = func(step string, done, total uint64)

// Backup says what to back up, and how.
type Backup struct {
	operator.Operator
	// Dir is the operator's folder, and Revision is that of its cluster file.
	Dir      string
	Revision uint64
	// Full has everything copied afresh.
	Full bool
	// Retain is the least time for which the place keeps an erased value, or a log that has left. See DefaultRetain.
	// Zero has every partition copied afresh, and all that is retained removed.
	Retain time.Duration
	// GiveUp names logs without cells, and files that the folder lacks, whose copies the run is to delete.
	GiveUp   []string
	Progress Progress

	votersWait time.Duration // how long to wait for enough voters, or zero for patience
}

// Summary describes a finished backup.
type Summary struct {
	Began time.Time    `json:"began"`
	Logs  []LogSummary `json:"logs"`
	Bytes int64        `json:"bytes"`
	// Written is the part of Bytes that the command has just written.
	Written int64 `json:"written_bytes,omitempty"`
	// Retained is the part of Bytes that holds the logs in RetainedLogs, and the erased values that have left their layers.
	Retained     int64    `json:"retained_bytes"`
	RetainedLogs []string `json:"retained_logs,omitempty"`
	// Mended counts the parts that the command has copied afresh because it could not read the last backup's.
	Mended int64 `json:"mended,omitempty"`
}

// LogSummary describes one log in a backup.
type LogSummary struct {
	Name   string    `json:"log"`
	Size   kt.Size   `json:"tree_size"`
	Root   string    `json:"root"`
	Time   time.Time `json:"time"`
	Sealed bool      `json:"sealed"`
	Labels uint64    `json:"labels"`
}

func (m *manifest) summary() *Summary {
	s := &Summary{Began: time.UnixMilli(int64(m.began)).UTC()}
	for _, o := range m.objects() {
		s.Bytes += o.Length
	}
	for _, l := range m.logs {
		s.Logs = append(s.Logs, LogSummary{
			Name: l.name, Size: l.head.Size(), Root: fmt.Sprintf("%x", l.head.Root), Time: time.UnixMilli(int64(l.head.Timestamp)).UTC(),
			Sealed: l.head.Final, Labels: l.head.Census().Labels,
		})
	}
	for _, o := range m.retainedObjects() {
		s.Retained += o.Length
	}
	for _, l := range m.retainedLogs {
		s.RetainedLogs = append(s.RetainedLogs, l.name)
	}
	return s
}

// log returns the copy of a log, or nil. A log that was replaced may have left its name to another.
func (m *manifest) log(log *layout.Log) *logCopy {
	if i := slices.IndexFunc(m.logs, func(l logCopy) bool { return bytes.Equal(l.configuration, log.Configuration) }); i >= 0 {
		return &m.logs[i]
	}
	return nil
}

// To brings the backup in a place up to date. Wherever it fails or is killed, the place holds the last backup or this one, whole.
// If a head may be old, a log has lost its cells, or an operator's file is lost, To saves all the rest and then fails.
func (b *Backup) To(ctx context.Context, place Place) (*Summary, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	unlock, refusal := place.Lock(ctx, func() { stop(ErrBusy) })
	if refusal == nil {
		defer unlock()
	} else if !errors.Is(refusal, errUnwritable) {
		return nil, refusal
	}
	r, err := openRun(ctx, place)
	if errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("%w. Back up to an empty place, and then delete this one", err)
	} else if err != nil {
		return nil, err
	}
	next := &manifest{began: kt.Timestamp(b.Host.Now().UnixMilli()), first: b.Layout().Logs[0].ID(), revision: b.Revision}
	if err := cmp.Or(next.mayFollow(&r.last), b.checkGivenUp(&r.last), b.checkReplaced(&r.last)); err != nil {
		return nil, err
	}
	if refusal == nil {
		refusal = r.begin(ctx)
	}
	if errors.Is(refusal, errUnwritable) {
		return nil, r.adviseOnRoom(ctx, refusal)
	} else if refusal != nil {
		return nil, refusal
	}
	if err := b.copyAndCommit(ctx, r, next); err != nil {
		if errors.Is(context.Cause(ctx), ErrBusy) || errors.Is(err, ErrDamaged) && r.isOvertaken(ctx) {
			err = ErrBusy
		}
		return nil, errors.Join(err, r.abandon(ctx))
	}
	if len(r.flaws) > 0 {
		return nil, fmt.Errorf("the backup was saved, but %w", errors.Join(r.flaws...))
	}
	summary := next.summary()
	summary.Written, summary.Mended = r.bytes.Load()-r.root.Manifest.Length, r.unreadable.Load()
	return summary, nil
}

func (b *Backup) copyAndCommit(ctx context.Context, r *run, next *manifest) error {
	// An erasure is on record before any log takes it, so the record is read after the logs.
	for _, step := range []func(context.Context, *run, *manifest) error{b.copyLogs, b.copyErasures, b.copyFiles, b.keepDeparted, b.dropLapsed} {
		if err := step(ctx, r, next); err != nil {
			return err
		}
	}
	return r.commit(ctx, next)
}

var errMayBeOld = api.Errorf(api.Unfinished, "too few voters answered, so it may lack updates and keep erased values")

var errOtherDirectory = errors.New("that place holds the backup of another directory")

// mayFollow refuses a folder that would drop a log from the backup merely because it does not know that log.
func (m *manifest) mayFollow(last *manifest) error {
	switch {
	case last.first == kt.Hash{}:
		return nil
	case m.first != last.first:
		return errOtherDirectory
	case m.revision < last.revision:
		return fmt.Errorf("the operator's folder has revision %d, and the last backup was made from revision %d: use the latest folder", m.revision, last.revision)
	}
	return nil
}

func (b *Backup) copyLogs(ctx context.Context, r *run, next *manifest) error {
	mayLack := func(log *layout.Log) bool { return b.keepEnded(ctx, r, next, log) }
	sources, err := chooseHeads(ctx, store.Donors{Host: b.Host, Net: b.Net}, b.Layout(), cmp.Or(b.votersWait, patience), mayLack)
	r.now = moment{next.began, clusterTime(ctx, b.Operator, sources)}
	for _, s := range sources {
		c := &copier{Backup: b, source: s, run: r, last: r.last.log(s.log), sources: sources}
		copied, err := c.copyLog(ctx)
		if api.Is(err, api.Unavailable) && ctx.Err() == nil && s.head.Final {
			copied, err = c.standInForSealed(ctx, err)
		}
		if err != nil {
			return fmt.Errorf("log %q: %w", s.log.Name, err)
		}
		next.logs = append(next.logs, copied)
		if s.mayBeOld {
			signed := time.UnixMilli(int64(s.head.Timestamp)).UTC().Format(time.RFC3339)
			r.flaws = append(r.flaws, fmt.Errorf("it has log %q as of %s: %w", s.log.Name, signed, errMayBeOld))
		}
	}
	return err
}

// copyErasures takes the union of the last backup's record and of those on the nodes that answer, so it never loses one.
func (b *Backup) copyErasures(ctx context.Context, r *run, next *manifest) error {
	var had recordList
	var lost error
	if r.last.erasures.Name != "" {
		lost = r.last.erasures.parse(ctx, r.place, &had)
	}
	set, cluster := new(erasures.Set), b.Layout()
	if err := set.Add(had...); err != nil {
		return err
	}
	answers := erasures.Peers{Host: b.Host, Net: b.Net}.Pull(ctx, set, cluster, erasures.Keepers(cluster), nil)
	switch {
	case lost != nil && !errors.Is(lost, ErrDamaged):
		return lost
	case len(answers) == 0, lost != nil && !answers.Whole(cluster):
		return cmp.Or[error](ctx.Err(), api.Errorf(api.Unavailable, "too few replicas and witnesses have given the record of erasures"))
	}
	content := wire.Append(nil, new(recordList(set.Records())))
	if next.erasures = r.last.erasures; lost == nil && next.erasures.holds(content) {
		return nil
	}
	var err error
	next.erasures, err = r.putAndCheck(ctx, content)
	return err
}
