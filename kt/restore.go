package kt

import "slices"

// usualGrowth is about how many times as long a response is once its tops are restored.
const usualGrowth = 3

// RestoreTops takes a response of SearchShort and the tops that its request listed. It appends the response that
// a request with no tops would have got, so that an edge can pass that on to a phone. It checks no proof,
// and its only error is ErrMalformed, also for more than limit bytes in all.
func RestoreTops(out, short []byte, held []*Top, limit int) ([]byte, error) {
	x, _ := expanders.Get().(*expander)
	defer x.release()
	own := x.out
	defer func() { x.out = own }()
	x.in, x.out = reader{rest: short}, slices.Grow(out, min(usualGrowth*len(short), len(short)+keptExpansion))
	x.readNames(held)
	unchanged := x.in.rest
	readOpaque[uint32](&x.in)
	proofs := readNumber[uint8](&x.in)
	x.readKeys()
	x.out = append(append(x.out, 0), unchanged[:len(unchanged)-len(x.in.rest)]...)
	x.passed = resetTrails(x.passed, len(x.keys))
	for range x.readPrefixProofs(proofs) {
		x.shortenPrefixProof()
		x.in.require(len(x.out) <= limit)
	}
	x.expandRest(false)
	x.in.require(len(x.out) <= limit)
	if err := x.in.end(); err != nil {
		return nil, err
	}
	return x.out, nil
}

// shortenPrefixProof appends the proof that was last read, for a receiver that holds no top.
func (x *expander) shortenPrefixProof() {
	x.out = append(x.out, 0, byte(len(x.searches)))
	for i, number := range x.numbers {
		var needs depthSet
		key, path, t := &x.keys[number], &x.paths[i], &x.passed[number]
		for _, other := range x.numbers {
			needs.beside(key, &x.keys[other])
		}
		x.out = t.appendEnd(append(x.out, byte(number)), key, path)
		x.out = t.appendChanges(x.out, path.Siblings, 0, 0, &needs)
	}
}

// UnverifiedShortSize is UnverifiedSize for a response of SearchShort.
func UnverifiedShortSize(short []byte) Size {
	in := reader{rest: short}
	in.take(uint64(readNumber[uint8](&in)) * uint64(len(TopName{})))
	return UnverifiedSize(readOpaque[uint32](&in))
}
