package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// A hybrid signature is longer than the rest of a short answer, and all answers at one head repeat it. So a response is
// sent cut: without the long signatures that its receiver holds. docs/specification.md has the format.

const (
	// heldSignatures has room for the latest two heads of two logs and of their auditors.
	heldSignatures = 8
	// signatureNameSize is how much of a signature's SHA-256 names it. A server that sends a wrong signature
	// therefore cannot have it put into the answers of other servers.
	signatureNameSize = 8
	// mostCuts is how many long signatures one response begins with.
	mostCuts = 3
)

// cut says that the receiver's signature of some index belongs at an offset of the whole response.
type cut struct{ offset, index int }

// findCuts appends a cut for each long signature of a response to which index gives a number that is not negative.
func findCuts(cuts []cut, response []byte, short bool, index func(signature []byte) int) []cut {
	var room [mostCuts]int
	for _, offset := range kt.LongSignatures(room[:0], response, short) {
		if i := index(response[offset : offset+kt.MaxSignatureSize]); i >= 0 {
			cuts = append(cuts, cut{offset, i})
		}
	}
	return cuts
}

// appendCut appends the list of cuts, and then what they leave of a response.
func appendCut(out, response []byte, cuts []cut) []byte {
	out = append(out, byte(len(cuts)))
	for _, c := range cuts {
		out = append(binary.BigEndian.AppendUint16(out, uint16(c.offset)), byte(c.index))
	}
	from := 0
	for _, c := range cuts {
		out, from = append(out, response[from:c.offset]...), c.offset+kt.MaxSignatureSize
	}
	return append(out, response[from:]...)
}

// restoreCut is the inverse of appendCut. The response shares no memory with in.
func restoreCut(in cryptobyte.String, held [][]byte) (response []byte, ok bool) {
	var (
		count uint8
		cuts  []byte
	)
	if !in.ReadUint8(&count) || count > mostCuts || !in.ReadBytes(&cuts, 3*int(count)) {
		return nil, false
	}
	response = make([]byte, 0, len(in)+int(count)*kt.MaxSignatureSize)
	for ; len(cuts) > 0; cuts = cuts[3:] {
		var before []byte
		offset, index := int(binary.BigEndian.Uint16(cuts)), int(cuts[2])
		if index >= len(held) || offset < len(response) || !in.ReadBytes(&before, offset-len(response)) {
			return nil, false
		}
		response = append(append(response, before...), held[index]...)
	}
	return append(response, in...), true
}

func indexOfSignature(held [][]byte, signature []byte) int {
	return slices.IndexFunc(held, func(other []byte) bool { return bytes.Equal(other, signature) })
}

// SignatureNames lists the long signatures that the sender of a request holds.
type SignatureNames []byte

func (n SignatureNames) index(name []byte) int {
	for i := range min(len(n)/signatureNameSize, heldSignatures) {
		if bytes.Equal(n[i*signatureNameSize:][:signatureNameSize], name) {
			return i
		}
	}
	return -1
}

// HeldSignatures is some long signatures, which never change. The zero value holds none.
type HeldSignatures struct {
	Names      SignatureNames
	signatures [][]byte
}

// Signatures remembers the latest long signatures that it has met. A pipeline's caller offers their names, and a
// server is spared hashing them again. The zero value is ready, and it is safe for concurrent use.
type Signatures struct {
	held atomic.Pointer[HeldSignatures]
}

// Held returns the signatures that are remembered now.
func (s *Signatures) Held() HeldSignatures {
	if held := s.held.Load(); held != nil {
		return *held
	}
	return HeldSignatures{}
}

// Learn remembers the long signatures of a reply to anything but a batch.
func (s *Signatures) Learn(reply *Reply) {
	findCuts(nil, reply.Body, reply.Short, func(signature []byte) int { s.name(signature); return -1 })
}

// name returns a signature's name, and remembers it in place of the oldest.
func (s *Signatures) name(signature []byte) []byte {
	for {
		was := s.held.Load()
		var held HeldSignatures
		if was != nil {
			held = *was
		}
		if i := indexOfSignature(held.signatures, signature); i >= 0 {
			return held.Names[i*signatureNameSize:][:signatureNameSize]
		}
		digest, kept := sha256.Sum256(signature), min(len(held.signatures), heldSignatures-1)
		s.held.CompareAndSwap(was, &HeldSignatures{
			Names:      slices.Concat(digest[:signatureNameSize], held.Names[:kept*signatureNameSize]),
			signatures: append([][]byte{bytes.Clone(signature)}, held.signatures[:kept]...),
		})
	}
}

// Cut returns a reply to anything but a batch without the named signatures, and the flag to add to those of its PipedReply.
// What it cuts is appended to spare, which is empty.
func (s *Signatures) Cut(spare *[]byte, reply Reply, names SignatureNames) (_ Reply, flag byte) {
	if len(names) == 0 {
		return reply, 0
	}
	var room [mostCuts]cut
	index := func(signature []byte) int { return names.index(s.name(signature)) }
	cuts := findCuts(room[:0], reply.Body, reply.Short, index)
	if len(cuts) == 0 {
		return reply, 0
	}
	*spare = appendCut(*spare, reply.Body, cuts)
	reply.Body = *spare
	if len(reply.Attached) > 0 {
		*spare = appendCut(*spare, reply.Attached, findCuts(room[:0], reply.Attached, reply.Short, index))
		reply.Attached = (*spare)[len(reply.Body):]
	}
	return reply, flagCut
}

// restore is the inverse of Signatures.Cut.
func (h HeldSignatures) restore(reply *Reply) (ok bool) {
	if reply.Body, ok = restoreCut(reply.Body, h.signatures); ok && len(reply.Attached) > 0 {
		reply.Attached, ok = restoreCut(reply.Attached, h.signatures)
	}
	return ok
}
