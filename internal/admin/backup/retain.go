package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/kt"
)

// A run cannot tell the operator's erasures from a thief's, so it deletes no value at once. An erased value stays in its layer,
// which unpacking passes over, until its partition is next copied whole. That run moves the value to a list beside the new copy,
// and a later run removes the list once Backup.Retain has passed. A log that leaves the backup is retained for as long.

// DefaultRetain lets an erased value stay for at least 7 days, and for at most 14 if a run succeeds every day.
const DefaultRetain = 7 * 24 * time.Hour

// isDue reports whether a whole copy is old enough to be made afresh. A copy that seems to be from the future has an unknown age.
// At the default the age is 5 days, so that copying and removing may each come a day late.
func (p *partitionCopy) isDue(now kt.Timestamp, retain time.Duration) bool {
	return now < p.copied || hasPassed(retain/7*5, p.copied, now)
}

func hasPassed(d time.Duration, from, to kt.Timestamp) bool {
	return to >= from && int64(to-from) >= d.Milliseconds()
}

// moment is one time by two clocks: that of the machine which backs up, and the cluster's.
type moment struct{ local, cluster kt.Timestamp }

func (m *moment) Code(c *wire.Codec) {
	wire.Uint(c, &m.local)
	wire.Uint(c, &m.cluster)
}

// hasLapsed reports whether both clocks have advanced by retain, so that neither a wrong clock nor a thief's nodes can hasten a removal.
// It first takes m back to any clock that is now earlier, so that a clock which was far ahead cannot prevent the removal.
func (m *moment) hasLapsed(now moment, retain time.Duration) bool {
	m.local, m.cluster = min(m.local, now.local), min(m.cluster, now.cluster)
	return hasPassed(retain, m.local, now.local) && hasPassed(retain, m.cluster, now.cluster)
}

var errOverdue = api.Errorf(api.Unfinished, "it keeps erased values that this machine's clock says are overdue, and the cluster's does not. "+
	"Check both clocks, and that the logs are signing. To remove all that it retains now, back up with --retain 0")

// ends reports whether a retention has lapsed. The run fails for one that only the cluster's clock prolongs, by over a day at the default.
func (r *run) ends(since *moment, retain time.Duration) bool {
	if since.hasLapsed(r.now, retain) {
		return true
	}
	if hasPassed(retain+max(retain/7, time.Minute), since.local, r.now.local) && !slices.Contains(r.flaws, error(errOverdue)) {
		r.flaws = append(r.flaws, errOverdue)
	}
	return false
}

// retainedValues is one object of erased values, as a valueList.
type retainedValues struct {
	since  moment
	object object
}

func (v *retainedValues) Code(c *wire.Codec) {
	v.since.Code(c)
	v.object.Code(c)
}

// retainedLog is the last copy of a log that has retired, or that a recovery has left.
type retainedLog struct {
	since moment
	logCopy
}

func (l *retainedLog) Code(c *wire.Codec) {
	l.since.Code(c)
	l.code(c, currentFormat)
}

// erasedValue has no label, since a recovery finds it by its commitment.
type erasedValue struct {
	commitment kt.Hash
	epoch.OpenedValue
}

type valueList []erasedValue

func (l *valueList) Code(c *wire.Codec) {
	wire.Slice(c, (*[]erasedValue)(l), func(v *erasedValue, c *wire.Codec) {
		c.Fixed(v.commitment[:])
		c.Fixed(v.Opening[:])
		c.Bytes(&v.Value)
	})
}

// erasedCounts has, for each label that an erasure has reached, how many of its first versions have lost their values.
type erasedCounts map[epoch.LabelHash]kt.Version

func (e erasedCounts) add(chunk *dump.Chunk) {
	for i := range chunk.Labels {
		part := &chunk.Labels[i]
		count := part.Erased
		for j := range part.Versions { // the summary of a sealed log's label does not count the erasures after the seal
			if len(part.Versions[j].Value) == 0 {
				count = max(count, part.First+kt.Version(j)+1)
			}
		}
		if count > e[part.Hash] {
			e[part.Hash] = count
		}
	}
}

// eachValue shows visit those of the erased values that some layers still hold.
func (e erasedCounts) eachValue(ctx context.Context, from Place, l layers, visit func(erasedValue) error) error {
	if len(e) == 0 {
		return nil
	}
	return eachChunk(ctx, from, l, func(chunk *dump.Chunk) error {
		for i := range chunk.Labels {
			part := &chunk.Labels[i]
			for j, v := range part.Versions {
				if part.First+kt.Version(j) >= e[part.Hash] || len(v.Value) == 0 {
					continue
				}
				if err := visit(erasedValue{v.Commitment, epoch.OpenedValue{Opening: v.Opening, Value: slices.Clone(v.Value)}}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// eachChunk shows visit the chunks of some layers, except those that are damaged.
func eachChunk(ctx context.Context, from Place, l layers, visit func(*dump.Chunk) error) error {
	for _, o := range l.objects() {
		var chunk dump.Chunk
		err := o.parse(ctx, from, &chunk)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err == nil {
			err = visit(&chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retainErased returns what a partition's new whole copy must retain: the lists of the copy that it replaces,
// and the values which that copy's layers hold and the new one lacks. Those in a damaged object are lost already.
func (r *run) retainErased(ctx context.Context, replaced *partitionCopy, erased erasedCounts) ([]retainedValues, error) {
	retained, pending, bytes := slices.Clone(replaced.retained), valueList{}, 0
	flush := func() error {
		o, err := r.putAndCheck(ctx, wire.Append(nil, &pending))
		retained, pending, bytes = append(retained, retainedValues{r.now, o}), nil, 0
		return err
	}
	err := erased.eachValue(ctx, r.place, replaced.layers, func(v erasedValue) error {
		if pending, bytes = append(pending, v), bytes+len(v.commitment)+len(v.Opening)+len(v.Value); bytes < chunkBytes {
			return nil
		}
		return flush()
	})
	if err == nil && len(pending) > 0 {
		err = flush()
	}
	return retained, err
}

// dropLapsed takes out of the next manifest all that has been retained for long enough, and reads the rest back.
// Nothing can mend what is retained, so a damaged list is reported and dropped, and a damaged log is reported until it lapses.
func (b *Backup) dropLapsed(ctx context.Context, r *run, next *manifest) error {
	var logs []retainedLog
	for _, l := range next.retainedLogs {
		if r.ends(&l.since, b.Retain) || slices.Contains(b.GiveUp, l.name) {
			continue
		}
		if err := join(ctx, r.place, l.layerObjects(), io.Discard); errors.Is(err, ErrDamaged) {
			r.flaws = append(r.flaws, fmt.Errorf("its retained copy of log %q cannot be read, or made afresh (%w). To delete that now, back up with --give-up %[1]s", l.name, err))
		} else if err != nil {
			return err
		}
		logs = append(logs, l)
	}
	next.retainedLogs = logs
	for _, l := range next.everyLog() {
		l.partitions = slices.Clone(l.partitions) // which the last manifest may share
		for p := range l.partitions {
			var kept []retainedValues
			for _, v := range l.partitions[p].retained {
				if r.ends(&v.since, b.Retain) {
					continue
				}
				switch _, err := v.object.read(ctx, r.place); {
				case err == nil:
					kept = append(kept, v)
				case errors.Is(err, ErrDamaged):
					r.flaws = append(r.flaws, fmt.Errorf("some erased values of log %q, which it retained in case of a theft, are lost: %w", l.name, err))
				default:
					return err
				}
			}
			l.partitions[p].retained = kept
		}
	}
	return nil
}

// retainedObjects returns all that the manifest names and an ordinary recovery does not read.
func (m *manifest) retainedObjects() (all []object) {
	for _, l := range m.logs {
		all = append(all, l.listObjects()...)
	}
	for _, l := range m.retainedLogs {
		all = append(all, l.objects()...)
	}
	return all
}

// checkRetained names each of those that is damaged.
func (r *Reader) checkRetained(ctx context.Context) (damage error) {
	for _, o := range r.manifest.retainedObjects() {
		if _, err := o.read(ctx, r.place); errors.Is(err, ErrDamaged) {
			damage = errors.Join(damage, fmt.Errorf("what it retains: %w", err))
		} else if err != nil {
			return err
		}
	}
	return damage
}

// AddErased gives the result of Copies each erased value that the place still holds. It is for a recovery from a theft.
func (r *Reader) AddErased(ctx context.Context, cluster *layout.Cluster, copies map[string][]recovery.Copy) error {
	for name, copied := range copies {
		l := r.manifest.log(cluster.Log(name))
		values, damage := make([]valueList, len(l.partitions)), make([]error, len(l.partitions))
		err := eachPartition(ctx, host.OS{}, l, "reading the erased values of", r.progress, func(ctx context.Context, p epoch.Partition) (err error) {
			values[p], damage[p], err = l.partitions[p].erasedValues(ctx, r.place)
			return err
		})
		if err != nil {
			return fmt.Errorf("log %q: %w", name, err)
		}
		lost := r.explain(ctx, errors.Join(damage...))
		if lost != nil && !errors.Is(lost, ErrDamaged) {
			return lost
		}
		copied[0].Erased, copied[0].Damage = map[kt.Hash]epoch.OpenedValue{}, errors.Join(copied[0].Damage, lost)
		for _, v := range slices.Concat(values...) {
			copied[0].Erased[v.commitment] = v.OpenedValue
		}
	}
	return nil
}

// erasedValues returns those in the layers and those in the lists. Damage names only lists, since unpacking reports the layers.
func (p *partitionCopy) erasedValues(ctx context.Context, from Place) (all valueList, damage, _ error) {
	erased := erasedCounts{}
	if err := eachChunk(ctx, from, p.layers, func(chunk *dump.Chunk) error { erased.add(chunk); return nil }); err != nil {
		return nil, nil, err
	}
	if err := erased.eachValue(ctx, from, p.layers, func(v erasedValue) error { all = append(all, v); return nil }); err != nil {
		return nil, nil, err
	}
	for _, v := range p.retained {
		var list valueList
		if err := v.object.parse(ctx, from, &list); errors.Is(err, ErrDamaged) {
			damage = errors.Join(damage, fmt.Errorf("the erased values that it retains: %w", err))
		} else if err != nil {
			return nil, nil, err
		}
		all = append(all, list...)
	}
	return all, damage, nil
}
