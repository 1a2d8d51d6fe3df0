package erasurelog

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/admin/recovery"
)

// erasureLogRecord is one element of the set that replicas and witnesses keep. It has an entry, a withdrawal, a vouch, written labels, or a basis with its suspects.
type erasureLogRecord struct {
	Version int `json:"version"`
	// Entry has some of an erasure's labels, and Part is the place of the first among them all.
	// An erasure is recorded once before it begins, and again with its outcome.
	Entry *Entry        `json:"entry,omitempty"`
	Part  int           `json:"part,omitempty"`
	Key   erasureLogKey `json:"key,omitempty"` // of the entry's fingerprints, since its folder may be lost

	Withdrawn string          `json:"withdrawn,omitempty"` // the ID of an erasure that the operator has given up
	Basis     *recovery.Basis `json:"basis,omitempty"`
	Vouch     *recovery.Vouch `json:"vouch,omitempty"` // which release 0.6.0 passes over
	// Suspects has the IDs of the erasures that a recovery from a theft found only outside its folder.
	// A thief can date a record as he likes, so every later recovery asks about these too.
	Suspects []string `json:"suspects,omitempty"`
	// Written has, under Key, the fingerprints of labels that a recovery left out although a phone may have written them. Release 0.7.0 passes over it.
	Written [][]byte `json:"written,omitempty"`
}

// labelsPerRecord keeps a record to about 100 kB.
const labelsPerRecord = 4096

// records cuts an entry into records.
func (e *Entry) records(key erasureLogKey) (records []erasureLogRecord) {
	for first := 0; first < len(e.Fingerprints) || len(records) == 0; {
		end := min(first+labelsPerRecord, len(e.Fingerprints))
		for end < len(e.Fingerprints) && bytes.Equal(e.Fingerprints[end], e.Fingerprints[end-1]) {
			end++ // Sooner has only the first place of a label that was named twice
		}
		part := e.Summary()
		part.Fingerprints = e.Fingerprints[first:end]
		for _, sooner := range e.Sooner {
			from, _ := slices.BinarySearch(sooner.Labels, first)
			if to, _ := slices.BinarySearch(sooner.Labels, end); to > from {
				sooner.Labels = sooner.Labels[from:to]
				part.Sooner = append(part.Sooner, sooner)
			}
		}
		records = append(records, erasureLogRecord{Version: erasureLogVersion, Entry: &part, Part: first, Key: key})
		first = end
	}
	return records
}

// erasureLogCipher encrypts records with AES-GCM. The nonce is a keyed hash of the record, so every folder
// makes the same bytes of one record, and the keepers hold it once.
type erasureLogCipher struct {
	cipher.AEAD
	nonces erasureLogKey
}

func (f *Folder) erasureLogCipher() (*erasureLogCipher, error) {
	own, err := f.erasureLogKey()
	if err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, own)
	mac.Write([]byte("records"))
	key := [sha256.Size]byte(mac.Sum(nil))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &erasureLogCipher{aead, own}, err
}

func (c *erasureLogCipher) seal(record erasureLogRecord) ([]byte, error) {
	plain, err := json.Marshal(record)
	nonce := slices.Clip(c.nonces.sum("nonce ", plain)[:c.NonceSize()])
	return c.Seal(nonce, nonce, plain, nil), err
}

// isGenuine reports whether an operator of this directory made a record, in any format.
func (c *erasureLogCipher) isGenuine(sealed []byte) bool {
	record, errFormat := c.open(sealed)
	return record != nil || errFormat != nil
}

// open returns nil for bytes that no operator of this directory made. A keeper may be dishonest, and must not stop a recovery.
func (c *erasureLogCipher) open(sealed []byte) (*erasureLogRecord, error) {
	var plain []byte
	if len(sealed) > c.NonceSize() {
		plain, _ = c.Open(nil, sealed[:c.NonceSize()], sealed[c.NonceSize():], nil)
	}
	if plain == nil {
		return nil, nil
	}
	record := new(erasureLogRecord)
	if err := json.Unmarshal(plain, record); err != nil || record.Version != erasureLogVersion {
		return nil, fmt.Errorf("a record of an erasure has format version %d, and this keyferry reads version %d", record.Version, erasureLogVersion)
	}
	return record, nil
}
