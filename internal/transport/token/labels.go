package token

import (
	"bytes"
	"encoding/json"
	"slices"
)

// Labels says which labels a token may look up, and which of their versions. The zero value allows all.
type Labels struct {
	limited    bool
	latestOnly bool // which the scope says, and not the claim
	sorted     []Base64URL
	guesses    *guesses // nil unless limited, and shared by every copy
}

// Only returns the limit to some labels, or to none.
func Only(labels ...Base64URL) Labels {
	return Labels{limited: true, sorted: slices.SortedFunc(slices.Values(labels), compareLabels), guesses: new(guesses)}
}

// Allow reports whether the token may look a label up.
func (l Labels) Allow(label []byte) bool {
	_, listed := slices.BinarySearchFunc(l.sorted, Base64URL(label), compareLabels)
	return listed || !l.limited
}

// Limited reports whether the token has a list of labels.
func (l Labels) Limited() bool { return l.limited }

// AllowVersions reports whether the token may ask for a version by its number.
func (l Labels) AllowVersions() bool { return !l.latestOnly }

func compareLabels(a, b Base64URL) int { return bytes.Compare(a, b) }

// MarshalJSON implements json.Marshaler.
func (l Labels) MarshalJSON() ([]byte, error) {
	return json.Marshal(append([]Base64URL{}, l.sorted...))
}

// UnmarshalJSON takes null for an empty list, which is how some account services write one.
func (l *Labels) UnmarshalJSON(text []byte) error {
	var labels []Base64URL
	err := json.Unmarshal(text, &labels)
	*l = Only(labels...)
	return err
}
