package chain

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/kt"
)

// A recovered log lists the copies that its operator knows to have been replaced after the chosen head. A copy is named
// by the start of its commitment, which only those who may look the label up can know. The list is a trie of small records.

// TopicDoubts starts the labels of those records. It is not among Topics, since they are carried on when a move starts, and not at its seal.
const TopicDoubts Topic = "doubts"

const (
	doubtsList, doubtsSplit = 1, 2 // the first byte of a record
	doubtSize               = 8
	mostDoubts              = 256 // in one record
)

func doubtsLabel(log kt.Hash, prefix []byte) []byte { return append(TopicDoubts.Label(log), prefix...) }

// IsDoubtsLabel reports whether a label is that of a record of a log's doubts.
func IsDoubtsLabel(log kt.Hash, label []byte) bool {
	return bytes.HasPrefix(label, TopicDoubts.Label(log))
}

// EncodeDoubts gives add each record that lists some commitments, and its label.
func EncodeDoubts(log kt.Hash, commitments []kt.Hash, add func(label, record []byte)) {
	doubts := make([][]byte, len(commitments))
	for i := range commitments {
		doubts[i] = commitments[i][:doubtSize]
	}
	slices.SortFunc(doubts, bytes.Compare)
	if doubts = slices.CompactFunc(doubts, bytes.Equal); len(doubts) > 0 {
		encodeDoubts(log, doubts, 0, add)
	}
}

func encodeDoubts(log kt.Hash, doubts [][]byte, depth int, add func(label, record []byte)) {
	label := doubtsLabel(log, doubts[0][:depth])
	if len(doubts) <= mostDoubts {
		add(label, append([]byte{doubtsList}, bytes.Join(doubts, nil)...))
		return
	}
	add(label, []byte{doubtsSplit})
	for len(doubts) > 0 {
		same := 1
		for same < len(doubts) && doubts[same][depth] == doubts[0][depth] {
			same++
		}
		encodeDoubts(log, doubts[:same], depth+1, add)
		doubts = doubts[same:]
	}
}

// ParseDoubts returns the commitments that a record lists, each with its end left at zero, or else the labels of the records that may be below it.
func ParseDoubts(label, record []byte) (listed []kt.Hash, below [][]byte) {
	if bytes.Equal(record, []byte{doubtsSplit}) {
		for next := range 256 {
			below = append(below, append(slices.Clip(label), byte(next)))
		}
		return nil, below
	}
	for doubt := range slices.Chunk(record[min(len(record), 1):], doubtSize) {
		var commitment kt.Hash
		copy(commitment[:], doubt)
		listed = append(listed, commitment)
	}
	return listed, nil
}

// Doubted reports whether a log lists the copy with a commitment, or else returns the label of the next record that it needs.
// read returns a record, which is empty if the log has none, and whether it knows. A record that makes no sense lists everything.
func Doubted(log, commitment kt.Hash, read func(label []byte) (record []byte, known bool)) (doubted bool, needs []byte) {
	for depth := range doubtSize {
		label := doubtsLabel(log, commitment[:depth])
		switch record, known := read(label); {
		case !known:
			return false, label
		case len(record) == 0:
			return false, nil
		case record[0] == doubtsList && len(record)%doubtSize == 1:
			return slices.ContainsFunc(slices.Collect(slices.Chunk(record[1:], doubtSize)), func(d []byte) bool { return bytes.HasPrefix(commitment[:], d) }), nil
		case record[0] != doubtsSplit || len(record) > 1:
			return true, nil
		}
	}
	return true, nil
}
