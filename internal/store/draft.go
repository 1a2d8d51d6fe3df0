package store

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/labels"
	"keyferry.example/keyferry/internal/store/prefix"
	"keyferry.example/keyferry/kt"
)

// draft is all that goes into a new layer, which takes the place of those from its depth up.
type draft struct {
	footer
	from       *content
	treeCopy   *prefix.Snapshot
	labelsCopy *labels.Table
	pace       checked.Pace
}

// draft captures the content as it is, which must be as of the given size.
func (c *content) draft(size kt.Size, depth int) *draft {
	d := &draft{
		footer: footer{depth: depth, bits: c.bits, partition: c.partition, size: size, state: c.state()},
		from:   c, treeCopy: c.tree.Snapshot(), labelsCopy: c.labels.Snapshot(), pace: checked.Unpaced,
	}
	if depth > 0 {
		d.below = c.layers[depth-1].id
	}
	return d
}

func (d *draft) name() string { return layerFile(d.partition, d.depth) }

// write durably puts the layer in place. The rename is what commits it: deltas that a crash leaves
// above it are of no greater size, which is how the next start knows them for litter.
func (d *draft) write(disk host.Disk) (err error) {
	merged := d.from.layers[d.depth:]
	// Damage must not be copied under a new checksum. This also reads the old files in order,
	// which is far quicker than the page faults that would otherwise fetch them.
	if err := scrubLayers(merged, d.pace); err != nil {
		return err
	}
	if d.from.outdated() {
		return d.upgrade(disk)
	}
	if err := checked.Replace(disk, d.name(), d.fill); err != nil || len(merged) < 2 {
		return err
	}
	var names []string
	for _, l := range merged[1:] {
		names = append(names, l.name)
	}
	return remove(disk, names...)
}

func (d *draft) fill(w *checked.Writer) (err error) {
	defer d.from.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	w.Pace = d.pace
	published := d.labelsCopy.HasPublications()
	d.labels.Published = published
	w.Add([]byte(d.format()))
	d.tree, err = d.treeCopy.Write(w, d.size, d.depth)
	if err != nil {
		return err
	}
	d.labels = d.labelsCopy.Write(w, d.depth)
	d.labels.Published = published
	piece := checked.Seal(wire.Append([]byte(d.format()), &d.footer), 0, 0)
	w.Add(binary.LittleEndian.AppendUint32(piece, uint32(len(piece))))
	w.Sum()
	return nil
}

// open returns the content that has the new layer, from the file with the given name, on top.
func (d *draft) open(disk host.Disk, name string) (*content, error) {
	c := newContent(d.bits, d.partition)
	c.tree.Lean = d.from.tree.Lean
	err := c.share(d.from.layers[:d.depth])
	if err == nil {
		err = c.openLayer(disk, name, d.depth)
	}
	if err != nil {
		c.release()
		return nil, err
	}
	return c, nil
}
