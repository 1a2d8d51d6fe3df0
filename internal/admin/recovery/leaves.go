package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A head signs a log's leaves, but not the records that hold its values. So before anything is copied, the leaves as of the end
// must give that head's prefix root, and the versions as of the end must be exactly those leaves. A version and its leaf lie in
// different partitions, so the two sets are compared by sums of a hash whose key no forger can know.

var sumKey = rand.Text()

// weight is what a leaf, or its version, adds to a sum.
func weight(leaf kt.Leaf, added kt.Position) uint64 {
	fact := append(append(append(make([]byte, 0, 128), sumKey...), leaf.Key[:]...), leaf.Commitment[:]...)
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(fact, uint64(added)))
	return binary.BigEndian.Uint64(hash[:])
}

// matchLeaves fails unless the end signs every version that a source's holders have as of it, and no other.
func (s *source) matchLeaves(ctx context.Context, h host.Host) error {
	vrf, err := kt.NewVRFVerifier(s.log.Config())
	if err != nil {
		return err
	}
	var balance atomic.Uint64
	var forged atomic.Bool
	roots := make([]epoch.Root, len(s.holders))
	err = host.Each(h, len(s.holders), runtime.GOMAXPROCS(0), func(i int) (errLeaves error) {
		v, p, sum := s.holders[i], epoch.Partition(i), uint64(0)
		roots[p], errLeaves = v.ScanLeaves(p, s.end.Size, func(leaf kt.Leaf, added kt.Position) { sum += weight(leaf, added) })
		errLabels := v.Scan(p, s.end.Size, func(_ epoch.LabelHash, label []byte, record *store.Record) {
			versions, sound := weighVersions(vrf, label, record)
			if sum -= versions; !sound {
				forged.Store(true)
			}
		})
		balance.Add(sum)
		return cmp.Or(errLeaves, errLabels, v.Err(), ctx.Err())
	})
	if err != nil || balance.Load() == 0 && !forged.Load() && epoch.NewTop(roots).Root() == s.reaching().Log().Entry(s.end.Size.Last()).PrefixRoot {
		return err
	}
	var names []string
	for _, v := range s.holders {
		names = append(names, v.name)
	}
	slices.Sort(names)
	return fmt.Errorf("the values of log %q are not those that its head %d signs, so one of these has been altered: %s. Use other copies",
		s.log.Name, s.end.Size, strings.Join(slices.Compact(names), ", "))
}

// weighVersions sums a label's versions, whose values Survivor.Verify has held to their commitments. A commitment that opens names
// its label and version. Any other could be another label's, hidden there to take that back, so its key must be proven.
// A log's own records are never erased.
func weighVersions(vrf *kt.VRFVerifier, label []byte, record *store.Record) (sum uint64, sound bool) {
	var last chain.Value
	for version := range kt.Version(record.Count()) {
		step, _ := record.StoredStep(version)
		_, stored, opens := record.Value(version)
		if !opens {
			if key, err := vrf.Verify(label, version, step.Proof); err != nil || key != step.Key || chain.IsReserved(label) {
				return 0, false
			}
		}
		sum += weight(kt.Leaf{Key: step.Key, Commitment: record.Commitment(version)}, record.Position(version))
		last, _ = chain.ParseValue(stored)
	}
	return sum, record.Tombstoned() == (last.Kind == chain.KindTombstone)
}

// VerifyCopy holds a copy of every partition of a log to its last head, as a recovery does with those that it reads.
func VerifyCopy(ctx context.Context, h host.Host, log *layout.Log, c Copy) error {
	s := &source{log: log}
	defer s.close()
	if err := errors.Join(s.open(h, c), s.chooseEnd(Head{}), s.checkOpened(true)); err != nil {
		return err
	}
	s.holders = make([]survivor, log.PartitionBits.All().Len())
	err := host.Each(h, len(s.holders), runtime.GOMAXPROCS(0), func(i int) (err error) {
		s.holders[i], err = s.soundCopy(epoch.Partition(i))
		return cmp.Or(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	return s.matchLeaves(ctx, h)
}
