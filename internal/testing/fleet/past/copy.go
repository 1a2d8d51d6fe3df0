package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// copyFiles distributes each of this machine's partitions as it is built.
func (h *holder) copyFiles(ctx context.Context, built <-chan *partition) error {
	return host.Each(host.OS{}, len(h.partitions), h.Workers, func(int) error {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case p := <-built:
			err := h.distribute(ctx, p)
			if err == nil {
				_, err = call(ctx, h.net, copiedCall, h.foremanNode(), &p.number)
			}
			return h.fatal(err)
		}
	})
}

// distribute gives a partition's files to each of its other holders. Each gets one file at a time,
// so that a replica with two volumes knows their room when it places the next.
func (h *holder) distribute(ctx context.Context, p *partition) error {
	names, err := p.disk.List()
	if err != nil {
		return err
	}
	return host.Each(host.OS{}, len(h.log.Cells), fanOut, func(i int) (err error) {
		to := h.log.Cells[i].Holder(p.number)
		for _, name := range store.PartitionFiles(p.number, names) {
			if err == nil && to != p.builder {
				err = h.sendFile(ctx, p.disk, name, to)
			}
		}
		return err
	})
}

func (h *holder) sendFile(ctx context.Context, from host.Disk, name string, to *layout.Node) error {
	return eachPart(from, name, func(part *filePart) error {
		part.Replica = to.Name
		_, err := call(ctx, h.net, copyCall, to, part)
		return err
	})
}

// eachPart shows visit the parts of a file in order. Each holds only during its visit.
func eachPart(from host.Disk, name string, visit func(*filePart) error) error {
	file, err := from.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	buf := checked.Borrow()
	defer buf.Return()
	for part := (filePart{Name: name}); !part.Last; part.Offset += int64(len(buf)) {
		n, err := file.ReadAt(buf[:], part.Offset)
		part.Bytes, part.Last = buf[:n], errors.Is(err, io.EOF)
		if err != nil && !part.Last {
			return err
		}
		if err := visit(&part); err != nil {
			return err
		}
	}
	return nil
}

func (h *holder) receiveFile(_ context.Context, part *filePart) (*rpc.None, error) {
	i := slices.Index(layout.Names(h.replicas), part.Replica)
	if p, ok := tree.PartitionOf(part.Name); !ok || i < 0 || !h.replicas[i].Partitions.Contains(p) {
		return nil, h.fatal(fmt.Errorf("%q has no place for %q here", part.Replica, part.Name))
	}
	return &rpc.None{}, h.fatal(part.write(h.store(h.replicas[i])))
}

// write needs no temporary name, because no node opens the folder until it is finished. It may be repeated.
func (p *filePart) write(to host.Disk) error {
	file, err := to.Open(p.Name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = to.Create(p.Name)
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(p.Bytes, p.Offset); err == nil && p.Last {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func copyFile(from, to host.Disk, name string) error {
	return eachPart(from, name, func(part *filePart) error { return part.write(to) })
}
