package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"keyferry.example/keyferry/internal/publish"
)

// A row may resolve a conflict only if it was read from its source afterwards. An older row may hold the very value that was
// erased or revoked, whatever the conflict's reason, since a recovery can lose an erasure. A file's time says nothing
// of a dump that was copied or piped, so each row must say when it was read.

// clockSlack is how far the source's clock may be ahead of this machine's.
const clockSlack = time.Minute

// Conflict is what a list of refusals says of one label.
type Conflict struct {
	Replaces publish.Place
	// ListedAt is no earlier than the write that Replaces names, nor than the reading of the row that was refused.
	ListedAt time.Time
}

// listedAt returns Conflict.ListedAt for a row that has just been refused. That row can never pass for a later one, whatever the clocks.
func listedAt(refused publish.Row, now time.Time) time.Time {
	if refused.DumpedAt.After(now) {
		return refused.DumpedAt.UTC()
	}
	return now.UTC()
}

// resolvedBy returns the Replaces for a row, unless that may have been read before the conflict.
func (c Conflict) resolvedBy(row publish.Row, now time.Time) (publish.Place, error) {
	switch {
	case row.DumpedAt.IsZero():
		return publish.Place{}, errors.New(`to resolve its conflict the row needs "dumped_at", such as "2027-01-09T16:30:34.567Z": ` +
			`dump your database again, and have it write the time at which the dump begins in each row`)
	case row.DumpedAt.After(now.Add(clockSlack)):
		return publish.Place{}, errors.New(`the row's "dumped_at" is in the future: correct the clock or the time zone, and list the conflicts again from a new dump`)
	case !row.DumpedAt.After(c.ListedAt):
		return publish.Place{}, fmt.Errorf("the row was dumped before its conflict, and could bring an erased or revoked value back: dump your database again after %s",
			c.ListedAt.Format(time.RFC3339Nano))
	}
	return c.Replaces, nil
}

// Conflicts reads a list of refusals, and returns each label's conflict. It leaves out those that name an erasure,
// so that no clock decides about a label which is known to be erased.
func Conflicts(in io.Reader) (map[string]Conflict, error) {
	conflicts := map[string]Conflict{}
	return conflicts, scanLines(in, func(line int, text []byte) error {
		var f struct {
			labelFields
			Outcome  field     `json:"outcome"`
			Reason   field     `json:"reason"`
			Replaces optional  `json:"replaces"`
			ListedAt time.Time `json:"listed_at"`
		}
		switch {
		case parseObject(text, &f, "") != nil || !f.Outcome.seen:
			return &LineError{line, errors.New("it is not from a list that --refused wrote")}
		case !f.Replaces.seen || publish.Reason(f.Reason.text) == publish.Erased:
			return nil
		case f.ListedAt.IsZero():
			return &LineError{line, errors.New("an earlier release wrote this list: make it again with --refused, and then dump your database again")}
		}
		label, errLabel := f.decode()
		place, err := f.Replaces.place()
		if err := cmp.Or(errLabel, err); err != nil {
			return &LineError{line, err}
		}
		place.Next = 0 // only the row itself may overrule a revision
		conflicts[string(label)] = Conflict{place, f.ListedAt}
		return nil
	})
}
