package api

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/kt"
)

// A request names only the signatures that its sender held when it was made, so every request in a queue would get the next
// head's. Both ends of a pipeline therefore remember the last few that the connection has carried. api/README.md has the format.

const (
	// A note is its mark, a slot and an offset. No grant or reply starts with either mark.
	keepMark, repeatMark = grantMark + 1, grantMark + 2
	noteSize             = 4
	longestOffset        = 1<<16 - 1
)

// Repeats is one end's memory of the long signatures on one connection of NamedPipelineProtocol. The zero value is ready.
// Each end must pass the answers through it one at a time, in the order in which they travel.
type Repeats struct {
	slots [heldSignatures][]byte
	next  int // the slot that a sender fills next
}

// Omit takes those of some signatures that the connection has carried out of an answer, which is lead and then body.
// It returns what to send in place of the two, and overwrites body.
func (r *Repeats) Omit(lead, body []byte, known HeldSignatures) (_, _ []byte) {
	var found []cut
	for i, signature := range known.signatures {
		if at := bytes.Index(body, signature); at >= 0 && len(lead)+at <= longestOffset {
			found = append(found, cut{at, i})
		}
	}
	if len(found) == 0 {
		return lead, body
	}
	slices.SortFunc(found, func(a, b cut) int { return a.offset - b.offset })
	var notes []byte
	omitted, end := 0, 0
	for _, c := range found {
		if c.offset < end {
			continue
		}
		end = c.offset + kt.MaxSignatureSize
		mark, slot := byte(repeatMark), indexOfSignature(r.slots[:], known.signatures[c.index])
		if slot < 0 {
			mark, slot, r.next = keepMark, r.next, (r.next+1)%len(r.slots)
			r.slots[slot] = known.signatures[c.index]
		} else {
			body = append(body[:c.offset-omitted], body[end-omitted:]...)
			omitted += kt.MaxSignatureSize
		}
		notes = binary.BigEndian.AppendUint16(append(notes, mark, byte(slot)), uint16(len(lead)+c.offset))
	}
	return append(notes, lead...), body
}

// Restore is the inverse of Omit, except that it leaves the notes for CutNotes. It returns nothing for an answer that is malformed.
func (r *Repeats) Restore(answer []byte) []byte {
	omitted, rest := CutNotes(answer)
	notes := answer[:len(answer)-len(rest)]
	if len(notes) == 0 {
		return answer
	}
	whole := append(make([]byte, 0, len(answer)+omitted), notes...)
	for note := range slices.Chunk(notes, noteSize) {
		slot, before := int(note[1]), int(binary.BigEndian.Uint16(note[2:]))-(len(whole)-len(notes))
		if slot >= len(r.slots) || before < 0 || before > len(rest) {
			return nil
		}
		whole, rest = append(whole, rest[:before]...), rest[before:]
		if note[0] == keepMark && len(rest) >= kt.MaxSignatureSize {
			r.slots[slot], rest = bytes.Clone(rest[:kt.MaxSignatureSize]), rest[kt.MaxSignatureSize:]
		} else if note[0] == keepMark || r.slots[slot] == nil {
			return nil
		}
		whole = append(whole, r.slots[slot]...)
	}
	return append(whole, rest...)
}

// CutNotes returns how many bytes the notes at an answer's start stand for, and what follows those notes.
func CutNotes(answer []byte) (omitted int, rest []byte) {
	rest = answer
	for range heldSignatures {
		if len(rest) < noteSize || rest[0] != keepMark && rest[0] != repeatMark {
			break
		}
		if rest[0] == repeatMark {
			omitted += kt.MaxSignatureSize
		}
		rest = rest[noteSize:]
	}
	return omitted, rest
}
