package kt

// OutlineSearch calls visit, in order, with each stretch of a response to a greatest-version search
// that other responses may repeat, and that no erasure destroys. It checks nothing, and stops where
// the response is malformed.
func (s Suite) OutlineSearch(response []byte, absent bool, visit func(from, to int)) {
	o := outline{reader{rest: response}, len(response), visit}
	if readNumber[uint8](&o.reader) == headUpdated {
		readNumber[Size](&o.reader)
		o.note(readOpaque[uint16](&o.reader))
	}
	if absent {
		o.take(uint64(s.ProofSize()))
	} else {
		o.found(s)
	}
	o.take(8 * uint64(readNumber[uint8](&o.reader)))
	for range readNumber[uint8](&o.reader) {
		o.prefixProof()
	}
	o.note(o.take(uint64(hashSize) * uint64(readNumber[uint8](&o.reader))))
	o.note(o.take(uint64(hashSize) * uint64(readNumber[uint16](&o.reader))))
}

type outline struct {
	reader
	length int
	visit  func(from, to int)
}

// note reports the bytes that were read last.
func (o *outline) note(read []byte) {
	if to := o.length - len(o.rest); len(read) > 0 && !o.failed {
		o.visit(to-len(read), to)
	}
}

// found takes the ladder as one stretch, which is the same until the next update. It leaves out the
// opening and the value, since whoever keeps stretches would not hear of their erasure.
func (o *outline) found(s Suite) {
	readNumber[Version](&o.reader)
	readOpening(&o.reader)
	readOpaque[uint32](&o.reader)
	start := o.rest
	for range readNumber[uint8](&o.reader) {
		if o.take(uint64(s.ProofSize())); o.flag() {
			readHash(&o.reader)
		}
	}
	o.note(start[:len(start)-len(o.rest)])
}

func (o *outline) prefixProof() {
	for left := readNumber[uint32](&o.reader); left > 0 && !o.failed; left-- {
		if readNumber[uint8](&o.reader) == resultOtherLeaf {
			o.note(o.take(2 * uint64(hashSize)))
		}
		o.take(1)
	}
	o.note(o.take(uint64(hashSize) * uint64(readNumber[uint32](&o.reader))))
}
