package sim

import (
	"bytes"
	"maps"
	"math"
)

// Op is a set of kinds of disk operation.
type Op uint8

// The kinds of operation.
const (
	Read  Op = 1 << iota // Open, List, ReadAt, Size and Map
	Write                // Create, Rename, Remove, WriteAt and Truncate
	Sync                 // of a file or of the folder
	AnyOp = Read | Write | Sync
)

func (op Op) String() string {
	return [...]string{Read: "read", Write: "write", Sync: "sync", AnyOp: "any"}[op]
}

// countdown picks the n-th operation of some kinds. Its zero value picks none.
type countdown struct {
	ops  Op
	left int
}

func (c *countdown) reaches(op Op) bool {
	if c.ops&op == 0 {
		return false
	}
	c.left--
	return c.left < 0
}

type faults struct {
	fail    countdown
	lasting bool
	struck  bool

	trip   countdown
	onTrip func()

	limited  bool
	capacity int
}

func (f *faults) strike(op Op) bool {
	if !f.fail.reaches(op) {
		return false
	}
	f.struck = true
	if !f.lasting {
		f.fail = countdown{}
	}
	return true
}

func (d *Disk) locked(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
}

// FailOnce lets n more operations of the given kinds pass, and fails the next.
func (d *Disk) FailOnce(ops Op, n int) { d.fail(countdown{ops, n}, false) }

// FailFrom lets n more operations of the given kinds pass, and fails all later ones until Mend.
func (d *Disk) FailFrom(ops Op, n int) { d.fail(countdown{ops, n}, true) }

func (d *Disk) fail(c countdown, lasting bool) {
	d.locked(func() { d.faults.fail, d.faults.lasting, d.faults.struck = c, lasting, false })
}

// Struck reports whether the last FailOnce or FailFrom has failed an operation.
func (d *Disk) Struck() (struck bool) {
	d.locked(func() { struck = d.faults.struck })
	return struck
}

// Before lets n more operations of the given kinds pass, and calls trip just before the next.
// With a power cut for trip, that is a crash between any two operations.
func (d *Disk) Before(ops Op, n int, trip func()) {
	d.locked(func() { d.faults.trip, d.faults.onTrip = countdown{ops, n}, trip })
}

func (d *Disk) tripBefore(op Op) {
	trip := harmless
	d.locked(func() {
		if d.faults.trip.reaches(op) {
			trip, d.faults.trip = d.faults.onTrip, countdown{}
		}
	})
	trip()
}

// Fill leaves room for only so many more bytes, until Mend. Removing files makes room.
func (d *Disk) Fill(room int) {
	d.locked(func() { d.faults.limited, d.faults.capacity = true, d.used()+room })
}

func (d *Disk) used() (total int) {
	for _, n := range d.names {
		total += len(n.data)
	}
	return total
}

func (d *Disk) free() int {
	if !d.faults.limited {
		return math.MaxInt / 2
	}
	return max(d.faults.capacity-d.used(), 0)
}

// Mend withdraws FailOnce, FailFrom, Before and Fill.
func (d *Disk) Mend() { d.locked(func() { d.faults = faults{} }) }

// PowerCut loses any part of what was not synced. Files that were open fail from now on.
func (d *Disk) PowerCut() {
	d.locked(func() {
		names, keep := maps.Clone(d.durable), drawShare(d.rand)
		for _, change := range d.renames {
			if d.rand.Float64() < keep {
				names.apply(change)
			}
		}
		left := Snapshot{}
		for _, name := range names.sorted() {
			left[name] = names[name].survivor(d.rand)
		}
		d.restore(left)
	})
}

// Snapshot is the contents of every file of a disk.
type Snapshot map[string][]byte

// Snapshot copies the files as a reader would now see them.
func (d *Disk) Snapshot() Snapshot {
	s := Snapshot{}
	d.locked(func() {
		for name, n := range d.names {
			s[name] = bytes.Clone(n.data)
		}
	})
	return s
}

// Restore replaces every file with those of s. Files that were open fail from now on.
func (d *Disk) Restore(s Snapshot) { d.locked(func() { d.restore(s) }) }

// Wipe leaves the disk empty.
func (d *Disk) Wipe() { d.Restore(nil) }

func (d *Disk) restore(s Snapshot) {
	d.names, d.renames = folder{}, nil
	for name, data := range s {
		d.names[name] = &inode{data: bytes.Clone(data), durable: bytes.Clone(data)}
	}
	d.durable = maps.Clone(d.names)
	d.remount()
}

// FlipBit inverts one bit of a file, counted from its start. Open files and their views see it.
func (d *Disk) FlipBit(name string, bit int) { d.locked(func() { d.names[name].flip(bit) }) }

// Rot makes every ReadAt of one byte of a file fail, for as long as that file lasts. A mapped view has a flipped bit there.
func (d *Disk) Rot(name string, offset int) {
	d.FlipBit(name, 8*offset)
	d.locked(func() { d.names[name].rotten = append(d.names[name].rotten, offset) })
}

// FlipAnyBit inverts one bit of some file that is not empty, and returns its name if there is one.
func (d *Disk) FlipAnyBit() (flipped string) {
	d.locked(func() {
		var names []string
		for _, name := range d.names.sorted() {
			if len(d.names[name].data) > 0 {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			flipped = names[d.rand.IntN(len(names))]
			d.names[flipped].flip(d.rand.IntN(8 * len(d.names[flipped].data)))
		}
	})
	return flipped
}

func (n *inode) flip(bit int) {
	at, mask := bit/8, byte(1)<<(bit%8)
	n.data[at] ^= mask
	if at < len(n.durable) {
		n.durable[at] ^= mask
	}
	n.show(at, n.data[at:at+1])
}
