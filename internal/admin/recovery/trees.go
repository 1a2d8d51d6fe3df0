package recovery

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// A phone tells from a log's tree whether its head leads to the end, so the archive needs that of every log.

const leavesLimit = 10 * time.Second

// trees has those that the archive lacks, and where to read them.
type trees struct {
	missing []tree
	opened  []*source // for this alone
}

type tree struct {
	log    string
	end    chain.End
	leaves func(protocol.Span) ([]byte, error)
}

func (t *trees) close() {
	for _, s := range t.opened {
		s.close()
	}
}

// findTrees fails if a tree is in no copy and on no running replica, unless the operator has given it up.
func (r *Recovery) findTrees(ctx context.Context, t *trees, notice *chain.Notice, opened func(log string) *source, givenUp func(log string) bool) error {
	for _, log := range r.earlier() {
		end, _ := notice.End(log.ID())
		if end.Size == 0 || givenUp(log.Name) || r.archived(ctx, end) {
			continue
		}
		s := opened(log.Name)
		if s == nil {
			s = r.openCopies(log, end.Root)
			s.end, t.opened = end, append(t.opened, s)
			if err := s.checkOpened(false); err != nil {
				return err
			}
		}
		found := tree{log.Name, end, r.leavesOfReplicas(ctx, log)}
		if at := slices.IndexFunc(s.survivors, s.reaches); at >= 0 {
			found.leaves = s.survivors[at].leaves
		} else if _, err := found.leaves(protocol.Span{First: end.Size.Last(), End: end.Size}); err != nil {
			if r.GaveUpTree(log) {
				continue
			}
			return fmt.Errorf("phones need the tree of log %q to prove their heads, and it is not in %s, in a copy, or on a running replica (%v). "+
				"Copy the published archive there, start one of its replicas, or give a --copy. To give up the tree and the log's nodes, say --lost %s",
				log.Name, r.Archive, err, log.Name)
		}
		t.missing = append(t.missing, found)
	}
	return nil
}

// GaveUpTree reports whether a published recovery has left a log that it did not read, as the operator said with --lost.
// The erasure log must have been gathered.
func (r *Recovery) GaveUpTree(log *layout.Log) bool {
	return slices.ContainsFunc(append(slices.Clip(r.Earlier), r.Shipped), func(encoded []byte) bool {
		n, err := chain.ParseNotice(encoded)
		return err == nil && slices.ContainsFunc(r.ErasureLog.Bases(), func(b Basis) bool {
			return b.ID == successorOf(n) && slices.Contains(b.Abandoned, log.Name) && !slices.Contains(b.Read, log.Name)
		})
	})
}

// archived reports whether the archive has a log's whole tree. The operator may have copied only part of the published one.
func (r *Recovery) archived(ctx context.Context, end chain.End) bool {
	return retire.VerifyTiles(ctx, r.Host, archive.FS(os.DirFS(r.Archive)), end) == nil
}

func (r *Recovery) leavesOfReplicas(ctx context.Context, log *layout.Log) func(protocol.Span) ([]byte, error) {
	rotation, replicas := new(rpc.Rotation), layout.Names(log.Replicas())
	return func(span protocol.Span) ([]byte, error) {
		if len(replicas) == 0 {
			return nil, fmt.Errorf("log %q has none in the cluster file", log.Name)
		}
		leaves, err := protocol.Leaves.CallAny(ctx, r.Net, rotation, replicas, &span, leavesLimit)
		if err != nil {
			return nil, err
		}
		return *leaves, nil
	}
}

func (v survivor) leaves(span protocol.Span) (leaves []byte, _ error) {
	for i := uint64(span.First); i < uint64(span.End); i++ {
		leaf := v.Log().Subtree(0, i)
		leaves = append(leaves, leaf[:]...)
	}
	if err := v.Err(); err != nil {
		return nil, fmt.Errorf("%s: %w", v.name, err)
	}
	return leaves, nil
}

func (r *Recovery) publisher() retire.Operator {
	return retire.Operator{Host: r.Host, Progress: r.Progress}
}

func (r *Recovery) exportTrees(t *trees) error {
	for _, missing := range t.missing {
		w := archive.NewEndedWriter(missing.end.Log, missing.end.Size, missing.end.Root)
		if _, err := r.publisher().PublishTree(r.Archive, "exporting the log tree of "+missing.log, w, missing.leaves); err != nil {
			return fmt.Errorf("the tree of log %q: %w", missing.log, err)
		}
	}
	return nil
}
