package store

import (
	"context"
	"errors"
	"fmt"
	"math"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/legacy"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// layerCall is how replicas of release 0.5.0 copy a partition's files. A replica of this release can copy from
// one of those, and converts what it gets. It has no such files to give.
var layerCall = rpc.Method[layerRequest, layerPart]{Name: "clone-layer", Callers: replicas}

type layerRequest struct {
	partition epoch.Partition
	depth     int
	offset    int64
}

func (q *layerRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.partition)
	wire.Uint(c, &q.depth)
	wire.Uint(c, &q.offset)
}

// layerPart is a stretch of a layer's file. It is zero if the partition has no layer at that depth.
type layerPart struct {
	id, below legacy.LayerID
	above     uint8 // how many layers lie on this one
	data      []byte
}

func (p *layerPart) Code(c *wire.Codec) {
	p.id.Code(c)
	p.below.Code(c)
	wire.Uint(c, &p.above)
	c.Bytes(&p.data)
}

// refuseOldCopies sends a replica of release 0.5.0 on to its next donor.
func refuseOldCopies(mux *rpc.Mux) {
	layerCall.Handle(mux, func(context.Context, *layerRequest) (*layerPart, error) {
		return nil, api.Errorf(api.Invalid, "this replica's files are of a later release: upgrade the replica that copies")
	})
}

// oldLengthAt returns the length of a partition's files at a donor of release 0.5.0.
func (r *copier) oldLengthAt(ctx context.Context, donor string, p epoch.Partition) (total int64, err error) {
	for depth := range legacy.MostLayers {
		part, err := CallDonor(ctx, r.donors, layerCall, donor, &layerRequest{p, depth, math.MaxInt64})
		if rpc.Answered(err) && err != nil { // its files are damaged, as the copy will find
			break
		} else if err != nil {
			return 0, err
		}
		if total += part.id.Length; part.above == 0 {
			break
		}
	}
	return total, nil
}

// downloadOld gives a shelf on the stage its partition, from a donor of release 0.5.0. The caller checks the files.
func (r *copier) downloadOld(ctx context.Context, donor string, to *shelf) error {
	p := to.config.Range.First
	names, err := r.downloadLayers(ctx, donor, p, to.disk)
	if err != nil || len(names) == 0 {
		return err
	}
	err = withLegacy(to.disk, to.config.Bits, p, names, func(from *PartitionSource) error {
		if err := to.writeSource(from); err != nil {
			return err
		}
		c, err := to.openContent(p, []string{PartitionFile(p)})
		if err != nil {
			return err
		}
		if c.close(); c.state() != *from.Want {
			return errors.New("it has another state")
		}
		return nil
	})
	if err != nil && !isDiskError(err) { // another donor may do better
		return checked.Damaged("the files of %s: %v", donor, err)
	} else if err != nil {
		return err
	}
	return remove(to.disk, names...)
}

// downloadLayers copies layers from the base up, until it has one that was the donor's top one.
func (r *copier) downloadLayers(ctx context.Context, donor string, p epoch.Partition, to host.Disk) (names []string, err error) {
	var below legacy.LayerID
	for depth := range legacy.MostLayers {
		q := layerRequest{partition: p, depth: depth}
		first, err := CallDonor(ctx, r.donors, layerCall, donor, &q)
		switch {
		case err != nil:
			return nil, err
		case first.below != below:
			return nil, errReplaced
		case first.id.Length == 0:
			return nil, nil // the partition has no files yet
		}
		if err := r.downloadLayer(ctx, donor, q, first, to); err != nil {
			return nil, err
		}
		if names, below = append(names, legacy.File(p, depth)), first.id; first.above == 0 {
			return names, nil
		}
	}
	return nil, fmt.Errorf("%s has more than %d files for partition %d", donor, legacy.MostLayers, p)
}

func (r *copier) downloadLayer(ctx context.Context, donor string, q layerRequest, first *layerPart, to host.Disk) error {
	return checked.Replace(to, legacy.File(q.partition, q.depth), func(w *checked.Writer) error {
		for w.Add(first.data); w.Offset() < first.id.Length && w.Err() == nil; {
			q.offset = w.Offset()
			part, err := CallDonor(ctx, r.donors, layerCall, donor, &q)
			if err != nil {
				return err
			} else if part.id != first.id || len(part.data) == 0 {
				return errReplaced
			}
			w.Add(part.data)
		}
		return nil
	})
}
