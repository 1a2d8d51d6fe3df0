package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A record's key starts with its kind. They are loaded in this order.
const (
	kindFormat     = "0" // the format, and the first log's ID; or one of the labels below
	kindLog        = "1" // then the index
	kindContact    = "2" // then the log's index and the label
	kindAccount    = "3" // then the label
	kindNotice     = "4" // then the serial
	kindMark       = "5" // then the label
	kindUnowned    = "6" // then the label; only releases up to 0.6.1 made these
	kindSighted    = "7" // no longer written
	kindDistrusted = "8" // then the label
	kindAddresses  = "a"

	serialLabel   = "n" // the last notice's serial, so that an old report never acknowledges a new notice
	recoveryLabel = "r"
	numberSize    = 8
)

// formats has the current one last. The others lack the last fields of some records. Loading one of those
// has the next save rewrite the whole state.
var formats = []string{
	"keyferry client 1\n", "keyferry client 2\n", "keyferry client 3\n", "keyferry client 4\n", "keyferry client 5\n", "keyferry client 6\n",
	"keyferry client 7\n", "keyferry client 8\n", "keyferry client 9\n", "keyferry client 10\n", "keyferry client 11\n",
	"keyferry client 12\n",
}

// legacyFormats is how many of them have other records for accounts.
const legacyFormats = 2

// formatsWithoutDistrust is how many of them have no records of kindDistrusted. In the next, such a record is one digest.
const formatsWithoutDistrust = 10

// ErrUncompared is why a comparison is owed after a restart. The duty is stored, but not why it is undone.
var ErrUncompared = api.Errorf(api.Unavailable, "the device has heads that it has yet to compare")

func numbered(kind string) bool { return kind == kindLog || kind == kindContact || kind == kindNotice }

// keyOf joins the parts of a key, whichever of them its kind has.
func keyOf(kind string, n uint64, label string) string {
	if numbered(kind) {
		return string(binary.BigEndian.AppendUint64([]byte(kind), n)) + label
	}
	return kind + label
}

// splitKey returns no kind for a key that is too short.
func splitKey(key string) (kind string, n uint64, label string) {
	kind, label = key[:min(len(key), 1)], key[min(len(key), 1):]
	switch {
	case !numbered(kind):
		return kind, 0, label
	case len(label) < numberSize:
		return "", 0, ""
	}
	return kind, binary.BigEndian.Uint64([]byte(label[:numberSize])), label[numberSize:]
}

func (s *State) touch(kind string, n uint64, label string) {
	if s.unsaved != nil {
		s.unsaved[keyOf(kind, n, label)] = struct{}{}
	}
}

func (s *State) touchAll() {
	if s.unsaved != nil {
		s.Unsave(s.Keys())
	}
}

// TouchLog notes that a log's record has changed.
func (s *State) TouchLog(l *Log) { s.touch(kindLog, uint64(l.Index), "") }

// TouchRecovery notes that the record of a recovery has changed.
func (s *State) TouchRecovery() { s.touch(kindFormat, 0, recoveryLabel) }

// TakeUnsaved returns the keys of the records that storage lacks, in order, and counts them as saved.
func (s *State) TakeUnsaved() []string {
	keys := slices.Sorted(maps.Keys(s.unsaved))
	clear(s.unsaved)
	return keys
}

// Unsave takes back keys whose saving has failed.
func (s *State) Unsave(keys []string) {
	for _, key := range keys {
		s.unsaved[key] = struct{}{}
	}
}

// Keys returns the key of every record of an export, in order.
func (s *State) Keys() []string {
	keys := []string{kindFormat}
	for _, l := range s.Logs {
		keys = append(keys, keyOf(kindLog, uint64(l.Index), ""))
		for label := range l.Contacts {
			keys = append(keys, keyOf(kindContact, uint64(l.Index), label))
		}
	}
	for label := range s.Accounts {
		keys = append(keys, kindAccount+label)
	}
	for _, n := range s.Notices {
		keys = append(keys, keyOf(kindNotice, n.Serial, ""))
	}
	if s.lastNotice > 0 {
		keys = append(keys, kindFormat+serialLabel)
	}
	if s.Recovery.Notice != nil {
		keys = append(keys, kindFormat+recoveryLabel)
	}
	for label := range s.Recovery.Marks {
		keys = append(keys, kindMark+label)
	}
	for label := range s.Unowned {
		keys = append(keys, kindUnowned+label)
	}
	for label := range s.Distrusted {
		keys = append(keys, kindDistrusted+label)
	}
	slices.Sort(keys)
	return keys
}

// Encode returns the value of a record, or nil if it no longer exists.
func (s *State) Encode(key string) []byte {
	switch kind, n, label := splitKey(key); {
	case key == kindFormat:
		return append([]byte(formats[len(formats)-1]), s.Trust.First.ID[:]...)
	case kind == kindFormat && label == serialLabel:
		return binary.BigEndian.AppendUint64(nil, s.lastNotice)
	case kind == kindFormat:
		return wire.Append(nil, &s.Recovery)
	case kind == kindLog && n < uint64(len(s.Logs)):
		return wire.Append(nil, &logRecord{s.Logs[n].introduction, s.Logs[n]})
	case kind == kindContact && n < uint64(len(s.Logs)):
		if known, ok := s.Logs[n].Contacts[label]; ok {
			return wire.Append(nil, &known)
		}
	case kind == kindAccount && s.Accounts[label] != nil:
		return wire.Append(nil, s.Accounts[label])
	case kind == kindUnowned && s.Unowned[label] != nil:
		return wire.Append(nil, s.Unowned[label])
	case kind == kindNotice:
		if i, ok := slices.BinarySearchFunc(s.Notices, n, func(x Notice, n uint64) int { return cmp.Compare(x.Serial, n) }); ok {
			return wire.Append(nil, &s.Notices[i])
		}
	case kind == kindMark:
		if m, ok := s.Recovery.Marks[label]; ok {
			return wire.Append(nil, &m)
		}
	case kind == kindDistrusted:
		if d, ok := s.Distrusted[label]; ok {
			return wire.Append(nil, &d)
		}
	case kind == kindAddresses:
		return s.Addresses
	}
	return nil
}

// Load fills a new state from records, which must come in order of their keys. With none it stays new.
func (s *State) Load(records iter.Seq2[string, []byte]) error {
	var (
		format, count int
		first         kt.Hash
		previous      string
	)
	for key, value := range records {
		if count == 0 {
			format = slices.IndexFunc(formats, func(f string) bool { return bytes.HasPrefix(value, []byte(f)) })
			if key != kindFormat || format < 0 || len(value) != len(formats[format])+len(first) {
				return errors.New("it is damaged, or from a later version")
			}
			if first = kt.Hash(value[len(formats[format]):]); first != s.Trust.First.ID {
				s.Logs[0].Identity = &Identity{Name: Name{ID: first}}
			}
		} else if key == previous || !s.decode(key, value, format) {
			return fmt.Errorf("record %d is damaged", count)
		}
		previous, count = key, count+1
	}
	s.Reverted = revertedIn(s.Notices)
	if format <= formatsWithoutDistrust {
		inferDistrust(s, format == formatsWithoutDistrust)
	}
	switch {
	case count == 0:
		s.touch(kindFormat, 0, "")
	case first != s.Trust.First.ID:
		if err := s.rebase(); err != nil {
			return err
		}
	case format < len(formats)-1:
		s.touchAll()
	}
	s.judgeStoredAbsences()
	keepOwnedTombstones(s)
	for _, a := range s.Accounts {
		reopenFor(s, a)
		if format <= formatsWithoutDistrust { // which had no such bound either
			BoundChanges(s, a.Label)
		}
	}
	for _, l := range s.Logs {
		if l.OwesComparison() {
			l.Cache.Uncompared = ErrUncompared
		}
	}
	return nil
}

// decode adds a record to the state. It reports false if no client could have written it.
func (s *State) decode(key string, value []byte, format int) bool {
	legacy := format < legacyFormats
	switch kind, n, label := splitKey(key); {
	case len(label) > api.MaxLabel:
	case kind == kindFormat && label == serialLabel && len(value) == numberSize:
		s.lastNotice = binary.BigEndian.Uint64(value)
		return true
	case kind == kindFormat && label == recoveryLabel:
		return s.decodeRecovery(value)
	case kind == kindLog && label == "":
		return s.decodeLog(n, value)
	case kind == kindContact && n < uint64(len(s.Logs)):
		var known Contact
		err := wire.Parse(value, &known)
		put(&s.Logs[n].Contacts, label, known)
		return err == nil
	case kind == kindAccount:
		a := &Account{Label: []byte(label)}
		put(&s.Accounts, label, a)
		err := parseAccount(value, a, legacy)
		if a.Last.Kind == update.Tombstone { // 0.6.0 stored this for one that was shown as erased; the next search follows it
			a.Last = update.Content{}
		}
		return err == nil && s.plausible(a)
	case kind == kindUnowned:
		a := &Account{Label: []byte(label)}
		put(&s.Unowned, label, a)
		return parseAccount(value, a, legacy) == nil
	case kind == kindSighted: // releases up to 0.6.1 kept these to choose the base of a first Update
		s.touch(kind, 0, label) // so the next save deletes it
		return true
	case kind == kindNotice && label == "":
		s.Notices, s.lastNotice = append(s.Notices, Notice{Serial: n}), max(s.lastNotice, n)
		return wire.Parse(value, &s.Notices[len(s.Notices)-1]) == nil
	case kind == kindMark:
		var m Mark
		err := wire.Parse(value, &m)
		put(&s.Recovery.Marks, label, m)
		return err == nil && s.Recovery.Notice != nil
	case kind == kindDistrusted && format <= formatsWithoutDistrust && len(value) == len(kt.Hash{}):
		put(&s.Distrusted, label, Distrust{Revived: []kt.Hash{kt.Hash(value)}})
		return true
	case kind == kindDistrusted && format > formatsWithoutDistrust:
		var d Distrust
		err := wire.Parse(value, &d)
		put(&s.Distrusted, label, d)
		return err == nil
	case key == kindAddresses:
		s.Addresses = value
		return true
	}
	return false
}

// decodeRecovery comes before the logs' records, since it says which log is the first.
func (s *State) decodeRecovery(value []byte) bool {
	err := wire.Parse(value, &s.Recovery)
	if err == nil && s.Recovery.First {
		s.Logs[0].Identity, err = s.Trust.Successor(0, s.Recovery.Notice.Successor)
	}
	return err == nil
}

func (s *State) decodeLog(index uint64, value []byte) bool {
	record := logRecord{Log: &Log{Identity: s.Logs[0].Identity}}
	if wire.Parse(value, &record) != nil {
		return false
	}
	if index == 0 {
		s.Logs[0] = record.Log
		return len(record.introduction) == 0 || s.Recovery.First
	}
	var err error
	record.Identity, err = s.Trust.introduced(len(s.Logs), record.introduction)
	s.Logs = append(s.Logs, record.Log)
	return err == nil && index == uint64(len(s.Logs)-1)
}

// plausible checks what the rest of the client takes for granted about an account.
func (s *State) plausible(a *Account) bool {
	for i, t := range a.Tracks {
		known := t.Log < len(s.Logs)
		if t.Log > len(s.Logs) || i > 0 && t.Log <= a.Tracks[i-1].Log || t.Owner != nil && !known ||
			t.Log == 0 && t.Arrival != (chain.Tombstone{}) || t.Owner == nil && t.Claimed() {
			return false
		}
	}
	return a.Last.Kind < update.Tombstone && a.Writes.Latest.Log <= len(s.Logs) &&
		(a.Reserved() || len(a.Tracks) > 0 && a.Home().Log <= a.Writes.Latest.Log) &&
		(a.Writes.Latest.Log > 0 || a.Writes.Arrival == chain.Tombstone{})
}
