package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Copy is the data folder of a stopped replica, or a backup of one.
type Copy struct {
	Name string // for messages
	Disk host.Disk
}

// Head is the operator's choice of where a log ends. A field left at zero is taken from the copies.
type Head struct {
	Size kt.Size
	Root kt.Hash
}

// survivor is a copy whose last head the log has signed.
type survivor struct {
	*store.Survivor
	name string
}

// source is a log as of its last trusted head, read from what survives of it.
type source struct {
	log       *layout.Log
	end       chain.End
	survivors []survivor // the latest first
	problems  []error    // of the copies that are of no use
	later     []*source  // that are read first

	// check sets the rest.
	holders  []survivor        // by partition
	labels   uint64            // users' labels at the end
	names    []uint64          // their fingerprints, in order, if an earlier log may have them too
	records  map[string][]byte // what the log says about the chain, by label, in their envelopes
	erasures []protocol.Item   // its records of sealed logs' erasures, even those after the end
	withheld protocol.Erasures // if it is sealed, its own labels that the audit trail names
}

func (r *Recovery) openCopies(log *layout.Log) *source {
	s := &source{log: log, records: map[string][]byte{}}
	for _, c := range r.Copies[log.Name] {
		if err := s.open(r.Host, c); err != nil {
			s.problems = append(s.problems, fmt.Errorf("%s: %w", c.Name, err))
		}
	}
	slices.SortStableFunc(s.survivors, func(a, b survivor) int { return cmp.Compare(b.Head().Size(), a.Head().Size()) })
	return s
}

func (s *source) open(h host.Host, c Copy) error {
	v, err := store.OpenSurvivor(h, c.Disk, runtime.GOMAXPROCS(0))
	if err != nil {
		return err
	}
	if s.log.Config().VerifyHead(v.Head().Signed()) != nil {
		return errors.Join(fmt.Errorf("log %q did not sign its last head", s.log.Name), v.Close())
	}
	s.survivors = append(s.survivors, survivor{v, c.Name})
	return nil
}

func (s *source) close() {
	for _, v := range s.survivors {
		_ = v.Close() // nothing was written
	}
}

// holding returns the copies that have a partition as of the end, the latest first.
func (s *source) holding(p epoch.Partition) []survivor {
	return slices.DeleteFunc(slices.Clone(s.survivors), func(v survivor) bool { return !v.Range().Contains(p) || !s.reaches(v) })
}

// reaches reports whether a copy's history passes through as much of the end as has been chosen.
func (s *source) reaches(v survivor) bool {
	return v.Head().Size() >= s.end.Size && (s.end.Root == kt.Hash{} || kt.LogRoot(v.Log(), s.end.Size) == s.end.Root)
}

// chooseEnd takes the operator's head, or else the last that survives for every partition. It never
// chooses between the branches of a fork.
func (s *source) chooseEnd(chosen Head) error {
	s.end = chain.End{Log: s.log.ID(), Size: chosen.Size, Root: chosen.Root}
	var whole kt.Size
	for p := range s.log.PartitionBits.All().End {
		holders := s.holding(p)
		if len(holders) == 0 {
			return s.errMissing(p)
		}
		whole = min(cmp.Or(whole, holders[0].Head().Size()), holders[0].Head().Size())
	}
	s.end.Size = cmp.Or(chosen.Size, whole)
	if chosen.Root != (kt.Hash{}) {
		return nil
	}
	s.end.Root = kt.LogRoot(s.survivors[0].Log(), s.end.Size)
	for _, v := range s.survivors {
		size := min(v.Head().Size(), s.end.Size)
		if kt.LogRoot(v.Log(), size) != kt.LogRoot(s.survivors[0].Log(), size) {
			return fmt.Errorf("log %q has forked: %s ends at head %d:%x, and %s at head %d:%x. Choose a branch, by a size and a root",
				s.log.Name, s.survivors[0].name, s.survivors[0].Head().Size(), s.survivors[0].Head().Root, v.name, v.Head().Size(), v.Head().Root)
		}
	}
	return nil
}

func (s *source) errMissing(p epoch.Partition, damage ...error) error {
	what := fmt.Sprintf("no sound copy of log %q has partition %d", s.log.Name, p)
	if s.end.Size > 0 {
		what += fmt.Sprint(" at the head of size ", s.end.Size)
	}
	causes := slices.Concat([]error{fmt.Errorf("%w: %s", ErrNoCopy, what)}, damage, s.problems)
	for _, v := range s.survivors {
		causes = append(causes, fmt.Errorf("%s ends at head %d:%x", v.name, v.Head().Size(), v.Head().Root))
	}
	return errors.Join(causes...)
}

// check finds a sound copy of every partition, and reads the log's own records.
func (r *Recovery) check(ctx context.Context, s *source) error {
	var mu sync.Mutex
	done, partitions := uint64(0), s.log.PartitionBits.All().Len()
	s.holders = make([]survivor, partitions)
	defer func() { slices.Sort(s.names) }()
	return host.Each(r.Host, partitions, runtime.GOMAXPROCS(0), func(i int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		holder, err := s.soundCopy(epoch.Partition(i))
		if err != nil {
			return err
		}
		found, err := r.survey(s, holder, epoch.Partition(i))
		mu.Lock()
		defer mu.Unlock()
		s.holders[i], s.labels, done = holder, s.labels+found.labels, done+1
		s.names = append(s.names, found.names...)
		s.erasures, s.withheld = append(s.erasures, found.erasures...), append(s.withheld, found.withheld...)
		for _, item := range found.records {
			s.records[string(item.Label)] = item.Value
		}
		r.Progress("checking the copy of "+s.log.Name, done, uint64(partitions))
		return err
	})
}

func (s *source) soundCopy(p epoch.Partition) (survivor, error) {
	var damage []error
	for _, v := range s.holding(p) {
		err := v.Verify(p)
		if err == nil {
			return v, nil
		}
		damage = append(damage, fmt.Errorf("%s: %w", v.name, err))
	}
	return survivor{}, s.errMissing(p, damage...)
}

// findings is one partition's share of what check sets.
type findings struct {
	labels            uint64
	names             []uint64
	records, erasures []protocol.Item
	withheld          protocol.Erasures
}

// survey reads past the end, since an erasure stands whichever head is trusted.
func (r *Recovery) survey(s *source, v survivor, p epoch.Partition) (found findings, _ error) {
	sealed := s.sealed()
	err := v.Scan(p, v.Head().Size(), func(hash epoch.LabelHash, label []byte, record *store.Record) {
		topic, _ := chain.ParseLabel(label)
		switch {
		case protocol.IsErasuresLabel(label):
			found.erasures = append(found.erasures, recordItem(label, record))
		case record.Position(0).Size() > s.end.Size:
		case slices.Contains(chain.Topics, topic):
			found.records = append(found.records, recordItem(label, record))
		case !chain.IsReserved(label):
			found.labels++
			if s.log.Predecessor != "" {
				found.names = append(found.names, fingerprint(label))
			}
			if sealed && r.erased(s, v, label, record.Position(0)) {
				found.withheld = append(found.withheld, hash)
			}
		}
	})
	return found, cmp.Or(err, v.Err())
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(label []byte) uint64 { return maphash.Bytes(fingerprintSeed, label) }

// counted reports whether a later log has a label too. It decides only how the label is counted.
func (s *source) counted(label []byte) bool {
	return slices.ContainsFunc(s.later, func(later *source) bool {
		_, found := slices.BinarySearch(later.names, fingerprint(label))
		return found
	})
}

func recordItem(label []byte, record *store.Record) protocol.Item {
	_, value, _ := record.Value(0)
	return protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)}
}

// sealed reports whether the end is the log's own final head.
func (s *source) sealed() bool {
	return slices.ContainsFunc(s.survivors, func(v survivor) bool { return v.Head().Final && v.Head().Root == s.end.Root })
}

// earlierEnds returns where the log says that the logs before it end. If that includes its
// predecessor, it had taken over every label.
func (s *source) earlierEnds() ([]chain.End, error) {
	var ends []chain.End
	for label, stored := range s.records {
		topic, about := chain.ParseLabel([]byte(label))
		value, err := chain.ParseValue(stored)
		switch {
		case err != nil:
			return nil, err
		case topic == chain.TopicFinal:
			final, err := chain.ParseFinal(value.Bytes)
			if err != nil {
				return nil, err
			}
			ends = append(ends, chain.End{Log: about, Size: final.Size, Root: final.Root})
		case topic == chain.TopicRecovery:
			notice, err := chain.ParseNotice(value.Bytes)
			if err != nil {
				return nil, err
			}
			ends = append(ends, notice.Ends...)
		}
	}
	return ends, nil
}
