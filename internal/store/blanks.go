package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Journals lose a value once it is erased. So a replica that catches up from one has the version with no value, until it
// reaches the erasure. Its folder cannot tell that from a value that was lost, but the replicas that are ahead can.

// Blank names a version that has no value, though nothing in the folder has erased it.
type Blank = record.Blank

// ErrBlanks is the damage of a store that has such versions. It is no source for a copy until it has caught up.
var ErrBlanks = checked.Damaged("a value is missing, and its erasure too")

// erasedCall returns those of some versions that the replica knows to be erased.
var erasedCall = rpc.Method[[]Blank, []Blank]{Name: "erased-versions", Bulk: true, Callers: replicas}

const blanksPerCall = 1 << 10

func (s *Store) erased(asked *[]Blank) (*[]Blank, error) {
	var erased []Blank
	var r Record
	defer r.Release()
	head := s.Head()
	if head == nil {
		return &erased, nil
	}
	for _, b := range *asked {
		if err := s.Label(b.Hash, head.Size(), &r); err != nil {
			return nil, err
		}
		gone := b.Version < r.record.Erased
		if head.Final && r.Tombstoned() && int(b.Version) < r.Count() { // an erasure after the seal is in no epoch
			_, _, kept := r.Value(b.Version)
			gone = !kept
		}
		if gone {
			erased = append(erased, b)
		}
	}
	return &erased, s.Err()
}

// Unerased counts the versions that none of some replicas knows to be erased. It also returns the first failure to ask.
func Unerased(ctx context.Context, net rpc.Network, bits epoch.Bits, replicas []*layout.Node, blanks []Blank) (_ int, silence error) {
	erased := map[Blank]bool{}
	for _, node := range replicas {
		held := slices.DeleteFunc(slices.Clone(blanks), func(b Blank) bool { return erased[b] || !node.Partitions.Contains(bits.OfLabel(b.Hash)) })
		for some := range slices.Chunk(held, blanksPerCall) {
			answer, err := erasedCall.Call(ctx, net, node.Name, &some, cloneLimit)
			if err != nil {
				silence = cmp.Or(silence, fmt.Errorf("%s: %w", node.Name, err))
				break
			}
			for _, b := range *answer {
				erased[b] = true
			}
		}
	}
	return len(blanks) - len(erased), silence
}
