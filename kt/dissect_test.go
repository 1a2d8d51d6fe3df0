package kt_test

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/kt"
)

// dissector walks a response by the draft's grammar, sharing no code with the package's decoder,
// and forges a copy for each way of tampering with each field.
type dissector struct {
	suite     kt.Suite
	response  []byte
	at        int
	forgeries []forgery
}

type forgery struct {
	field, how string
	response   []byte
}

func dissect(suite kt.Suite, s sample) []forgery {
	d := &dissector{suite: suite, response: s.response}
	if d.fixed("head type", 1) == 2 {
		d.fixed("tree size", 8)
		d.opaque("signature", 2)
	}
	s.fields(d)
	d.vector("timestamp", 1, func() { d.fixed("timestamp", 8) })
	d.vector("prefix proof", 1, d.prefixProof)
	d.hashes("prefix root", 1)
	d.hashes("inclusion element", 2)
	if d.at != len(d.response) {
		panic(s.name + " does not follow the grammar")
	}
	d.forge("response", "extended", d.response, []byte{0})
	d.forge("response", "emptied")
	return d.forgeries
}

func (d *dissector) forge(field, how string, parts ...[]byte) {
	if forged := slices.Concat(parts...); !bytes.Equal(forged, d.response) {
		d.forgeries = append(d.forgeries, forgery{field, how, forged})
	}
}

// fixed passes a field of some size, and returns it as a number.
func (d *dissector) fixed(name string, size int) (value uint64) {
	before, field, after := d.response[:d.at], d.response[d.at:d.at+size], d.response[d.at+size:]
	d.at += size
	if size > 0 {
		d.forge(name, "changed at its start", before, []byte{field[0] ^ 0x80}, field[1:], after)
		d.forge(name, "changed at its end", before, field[:size-1], []byte{field[size-1] ^ 1}, after)
	}
	d.forge(name, "dropped", before, after)
	d.forge(name, "repeated", before, field, field, after)
	d.forge(name, "zeroed", before, make([]byte, size), after)
	for _, b := range field {
		value = value<<8 | uint64(b)
	}
	return value
}

// vector also forges lists that are well formed: their counts fit their elements.
func (d *dissector) vector(name string, width int, element func()) {
	before := d.response[:d.at]
	var elements [][]byte
	for range d.fixed(name+" count", width) {
		start := d.at
		element()
		elements = append(elements, d.response[start:d.at])
	}
	list := func(how string, elements ...[][]byte) {
		all := slices.Concat(elements...)
		d.forge(name, how, before, count(len(all), width), slices.Concat(all...), d.response[d.at:])
	}
	list("list emptied")
	for i := range elements {
		list("dropped from its list", elements[:i], elements[i+1:])
		list("repeated in its list", elements[:i+1], elements[i:])
		list("swapped with the first", elements[i:i+1], elements[min(1, i):i], elements[:min(1, i)], elements[i+1:])
	}
	if name == "prefix proof" {
		for i := range len(elements) + 1 {
			list("added, with no results", elements[:i], [][]byte{make([]byte, 8)}, elements[i:])
			list("replaced by one with no results", elements[:i], [][]byte{make([]byte, 8)}, elements[min(i+1, len(elements)):])
		}
	}
}

func count(n, width int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n))[8-width:] }

func (d *dissector) opaque(name string, width int) {
	before := d.response[:d.at]
	size := int(d.fixed(name+" length", width))
	content := d.response[d.at : d.at+size]
	d.fixed(name, size)
	d.forge(name, "emptied", before, count(0, width), d.response[d.at:])
	d.forge(name, "doubled", before, count(2*size, width), content, content, d.response[d.at:])
}

func (d *dissector) hashes(name string, width int) {
	d.vector(name, width, func() { d.fixed(name, 32) })
}

func (d *dissector) vrfProof() { d.fixed("VRF proof", d.suite.ProofSize()) }

func (d *dissector) prefixProof() {
	d.vector("result", 4, func() {
		if d.fixed("result type", 1) == 2 {
			d.fixed("leaf key", 32)
			d.fixed("leaf commitment", 32)
		}
		d.fixed("depth", 1)
	})
	d.hashes("prefix element", 4)
}

func (d *dissector) ladder(width int) { d.vector("ladder step", width, d.step) }

func (d *dissector) step() {
	d.vrfProof()
	before := d.response[:d.at]
	if d.fixed("presence", 1) == 1 {
		d.fixed("ladder commitment", 32)
		d.forge("ladder commitment", "left out", before, []byte{0}, d.response[d.at:])
	} else {
		d.forge("ladder commitment", "added", before, []byte{1}, make([]byte, 32), d.response[d.at:])
	}
}

func (d *dissector) found() {
	d.fixed("opening", 16)
	d.opaque("value", 4)
	d.ladder(1)
}

func (d *dissector) ownerInit() {
	d.vector("greatest version", 1, func() { d.fixed("greatest version", 4) })
	d.ladder(2)
}

func (d *dissector) update() {
	d.fixed("position", 8)
	d.vector("value", 1, func() { d.opaque("value", 4) })
	d.vector("opening", 1, func() { d.fixed("opening", 16) })
	d.ladder(1)
}

func (d *dissector) ownerClose() {
	d.fixed("end", 8)
	d.vector("opened version", 2, func() {
		d.fixed("opening", 16)
		d.opaque("value", 4)
	})
	steps := 0
	d.vector("step's version", 2, func() { d.fixed("step's version", 4); steps++ })
	for range steps {
		d.step()
	}
}
