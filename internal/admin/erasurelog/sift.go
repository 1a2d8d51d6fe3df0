package erasurelog

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"keyferry.example/keyferry/internal/erasures"
)

// An attempt at an erasure reads every record, and keeps only what concerns its own labels. So its memory does not grow with the directory's age.

// sifter picks out what the records say of some labels.
type sifter struct {
	labels  [][]byte
	keys    map[string]bool
	sought  map[short]bool // the labels' fingerprints under those keys
	records []sourced
}

func newSifter(labels [][]byte) *sifter {
	return &sifter{labels: labels, keys: map[string]bool{}, sought: map[short]bool{}}
}

func (s *sifter) learn(key erasureLogKey) {
	if s.keys[string(key)] {
		return
	}
	s.keys[string(key)] = true
	for _, label := range s.labels {
		s.sought[shortOf(key.fingerprint(label))] = true
	}
}

// take keeps a record, unless it is an entry that names none of the labels. It drops the other labels of one that does.
func (s *sifter) take(r sourced) {
	if e := r.Entry; e != nil {
		s.learn(r.Key)
		all := e.Fingerprints
		e.Fingerprints = nil
		for i, fingerprint := range all {
			s.pick(&r, fingerprint, r.Part+i)
		}
	}
	s.keep(r)
}

func (s *sifter) pick(r *sourced, fingerprint []byte, place int) {
	if s.sought[shortOf(fingerprint)] {
		r.Entry.Fingerprints, r.places = append(r.Entry.Fingerprints, fingerprint), append(r.places, place)
	}
}

func (s *sifter) keep(r sourced) {
	if r.Entry == nil || len(r.places) > 0 {
		s.records = append(s.records, r)
	}
}

// wholeEntry stands for the part of a record that has all of an entry. No part from a keeper takes its place.
const wholeEntry = -1

// takeFile is take for an entry in a folder, whose key the sifter has learnt if the folder has it. It reads the fingerprints one by one.
func (s *sifter) takeFile(path string, keys map[string]erasureLogKey) (*Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := sourced{erasureLogRecord: &erasureLogRecord{Entry: new(Entry), Part: wholeEntry}, own: true}
	decoder, rest := json.NewDecoder(bufio.NewReader(file)), map[string]json.RawMessage{}
	err = eachWithin(decoder, '{', func(int) error {
		name, err := decoder.Token()
		if err != nil {
			return err
		} else if name != "fingerprints" {
			var value json.RawMessage
			err = decoder.Decode(&value)
			rest[fmt.Sprint(name)] = value
			return err
		}
		return eachWithin(decoder, '[', func(place int) error {
			var fingerprint []byte
			err := decoder.Decode(&fingerprint)
			s.pick(&r, fingerprint, place)
			return err
		})
	})
	if err != nil {
		return nil, err
	} else if decoder.More() {
		return nil, errors.New("it goes on after its entry")
	}
	content, err := json.Marshal(rest)
	if err == nil {
		err = r.Entry.parse(content)
	}
	r.Key = keys[string(r.Entry.KeyID)]
	s.keep(r)
	return r.Entry, err
}

// eachWithin reads a JSON object or array, and has read take each of its elements.
func eachWithin(decoder *json.Decoder, opening json.Delim, read func(place int) error) error {
	token, err := decoder.Token()
	if err == nil && token != opening {
		err = fmt.Errorf("it has %v in place of %v", token, opening)
	}
	for place := 0; err == nil && decoder.More(); place++ {
		err = read(place)
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return err
}

// takeFolder sifts the folder's entries and notes. It returns, by ID, whether each entry has its outcome.
func (s *sifter) takeFolder(t *Log, c *erasureLogCipher) (finished map[string]bool, _ error) {
	keys, errKeys := t.folder.erasureLogKeys()
	notes, errNotes := t.withNotes(nil)
	var files erasureLogFiles
	if err := errors.Join(errKeys, errNotes, files.add(t.path())); err != nil {
		return nil, err
	}
	for _, key := range keys {
		s.learn(key)
	}
	finished = map[string]bool{}
	for _, path := range files.entries {
		e, err := s.takeFile(path, keys)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		} else if keys[string(e.KeyID)] != nil {
			finished[e.ID] = finished[e.ID] || !e.Finished.IsZero()
		}
	}
	for _, sealed := range notes.Records() {
		if note, err := c.open(sealed); err != nil {
			return nil, err
		} else if note != nil {
			s.take(sourced{erasureLogRecord: note, own: true})
		}
	}
	return finished, nil
}

// sift is Browse for some labels. It returns the stream by which it has read the keepers' records.
func (t *Log) sift(ctx context.Context, labels [][]byte) (*stream, error) {
	var finished map[string]bool
	s := newSifter(labels)
	keepers, err := t.newStream(func(record *erasureLogRecord) {
		if e := record.Entry; e != nil {
			if hasOutcome, held := finished[e.ID]; held && (hasOutcome || e.Finished.IsZero()) {
				return
			}
		}
		s.take(sourced{erasureLogRecord: record})
	})
	if err == nil {
		finished, err = s.takeFolder(t, keepers.cipher)
	}
	if err != nil {
		return nil, err
	}
	whole, err := keepers.pull(ctx, erasures.Keepers(t.operator.Layout()))
	t.setIndex(indexRecords(s.records), whole)
	return keepers, err
}
