// Package arena keeps many small byte strings in a few large blocks, where the garbage collector
// has no pointers to follow.
package arena

// Ref names a string. It leaves its top two bits to the caller.
type Ref uint32

const (
	grain      = 32 // strings take up a multiple of it
	firstBlock = 512
	slotBits   = 11
	fullBlock  = grain << slotBits
)

// Blocks reads strings. A copy can read those that existed when it was made, while the arena grows.
type Blocks [][]byte

// From returns a string and whatever follows it in its block, or nothing if there is no such place.
func (b Blocks) From(r Ref) []byte {
	if int(r>>slotBits) >= len(b) {
		return nil
	}
	block := b[r>>slotBits]
	return block[min(int(r%(1<<slotBits))*grain, len(block)):]
}

// Arena stores strings. Its zero value is empty.
type Arena struct {
	Blocks
	used  int // of the last block
	bytes int64
	free  [][]Ref // by size in grains
}

// Bytes returns the memory held.
func (a *Arena) Bytes() int64 { return a.bytes }

func grains(size int) int { return (size + grain - 1) / grain }

// Put stores a copy of a string that is not empty.
func (a *Arena) Put(s []byte) Ref {
	r := a.allocate(grains(len(s)))
	copy(a.From(r), s)
	return r
}

func (a *Arena) allocate(n int) Ref {
	if n < len(a.free) && len(a.free[n]) > 0 {
		last := len(a.free[n]) - 1
		r := a.free[n][last]
		a.free[n] = a.free[n][:last]
		return r
	}
	if len(a.Blocks) == 0 || a.used+n*grain > len(a.Blocks[len(a.Blocks)-1]) {
		size := max(n*grain, min(max(int(a.bytes), firstBlock), fullBlock))
		a.Blocks, a.used, a.bytes = append(a.Blocks, make([]byte, size)), 0, a.bytes+int64(size)
	}
	a.used += n * grain
	return Ref((len(a.Blocks)-1)<<slotBits | (a.used/grain - n))
}

// Free lets a later Put overwrite a string of the given length.
func (a *Arena) Free(r Ref, size int) {
	n := grains(size)
	for len(a.free) <= n {
		a.free = append(a.free, nil)
	}
	a.free[n] = append(a.free[n], r)
}
