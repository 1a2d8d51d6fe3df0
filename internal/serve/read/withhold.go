package read

import (
	"crypto/subtle"

	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// isUnseen reports whether a query asks for a tombstone that its label does not have. All such labels get one
// refusal before any proof is made, whether they exist, have changed or have not.
func isUnseen(q *query.Query, label kt.LabelReader) bool {
	return q.AsksTombstone() && (!endsWith(label, q.Search.Seen) || !isTombstoned(label))
}

func endsWith(label kt.LabelReader, commitment kt.Hash) bool {
	if label.Count() == 0 {
		return false
	}
	last := label.Commitment(kt.Version(label.Count() - 1))
	return subtle.ConstantTimeCompare(last[:], commitment[:]) == 1
}

// isTombstoned takes a label that has some version.
func isTombstoned(label kt.LabelReader) bool {
	_, stored, opens := label.Value(kt.Version(label.Count() - 1))
	value, err := chain.ParseValue(stored)
	return opens && err == nil && value.Kind == chain.KindTombstone
}
