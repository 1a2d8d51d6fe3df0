package cell

import (
	"context"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// A task that waits for a mapped page keeps its processor and its turn. So a job asks the disk for all that it will
// read before it reads any, and then waits about once, and not once for each key or partition.

// Prefetcher is Holdings that can start the disk's reads for later calls of Paths and Roots. It ignores what it does not hold.
type Prefetcher interface {
	PrefetchPaths(key *kt.SearchKey, entries []kt.Position)
	PrefetchRoots(p epoch.Partition, entries []kt.Position)
}

func (c *Cell) prefetchRoots(ctx context.Context, requests []rootsRequest, turn *admission.Turn) {
	held, _ := c.local(ctx, requests[0].partitions, 0) // the read will meet any failure again
	if disk, ok := held.(Prefetcher); ok {
		for _, q := range requests {
			for p := q.partitions.First; p < q.partitions.End; p++ {
				disk.PrefetchRoots(p, q.entries)
				turn.Yield()
			}
		}
	}
}

func (s *search) prefetch(held Holdings) {
	if disk, ok := held.(Prefetcher); ok {
		disk.PrefetchPaths(&s.key, s.entries)
	}
}
