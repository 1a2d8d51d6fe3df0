package erasurelog

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// The erasure log is a folder with a file for each. A label appears there only as a
// keyed fingerprint, and the key lies outside the folder, so the folder can go to an auditor.
// The key comes from config/, so every operator has the same. Replicas and witnesses keep every entry too: see Log.
const (
	erasureLogFolder   = "erasures"
	erasureLogKeyFiles = "erasures*.key" // up to release 0.4.0, each folder drew a key of its own
	erasureLogVersion  = 1
	fingerprintSize    = 16
)

// Entry is the record of one erasure.
type Entry struct {
	Version   int       `json:"version"`
	ID        string    `json:"id"`
	Reference string    `json:"reference,omitempty"` // the operator's own, such as a ticket's number
	Started   time.Time `json:"started"`
	// Finished is zero if the command was killed. Any of the labels may then have been erased.
	Finished time.Time `json:"finished,omitzero"`
	// Complete says that no running replica served a value of the labels by then.
	Complete bool                  `json:"complete"`
	Labels   int                   `json:"labels"`
	Unknown  int                   `json:"unknown"` // labels that no log which answered has ever had
	Logs     []operator.LogErasure `json:"logs"`
	// IncludingLater says that the operator meant it for values that were saved after any earlier erasure too.
	IncludingLater bool `json:"including_later,omitempty"`
	// Unsure says that too few nodes answered to show whether it repeats an earlier erasure.
	Unsure bool `json:"unsure,omitempty"`
	// Starts has a head that each log had when the command began. Releases up to 0.7.0 recorded none.
	Starts map[string]operator.Start `json:"starts,omitempty"`
	// Sizes has the sizes of those heads that were the latest, and zero for the other logs. Release 0.7.0 recorded and reads only this.
	Sizes map[string]kt.Size `json:"sizes,omitempty"`
	// Follows has the IDs of the incomplete erasures of its labels that were on record when the command began.
	Follows []string `json:"follows,omitempty"`
	// Withdrawn is only in a listing, and says that the operator has given the erasure up.
	Withdrawn bool `json:"withdrawn,omitempty"`

	KeyID        []byte   `json:"key_id,omitempty"`
	Fingerprints [][]byte `json:"fingerprints,omitempty"` // sorted, so their order tells nothing
	// Sooner has the labels whose erasure ended before the head in Logs. Their owners may have saved again since.
	Sooner []Part `json:"sooner,omitempty"`

	places []int // of the command's labels among the fingerprints
}

// Part is where an erasure ends in one log for some of its labels.
type Part struct {
	Log string `json:"log"`
	protocol.Moment
	Labels []int `json:"labels"` // places among the fingerprints, in order
}

// startErasure records that some labels are about to be erased. It fills in an entry that has what the command knows.
func (f *Folder) startErasure(labels [][]byte, spared operator.Spared, e *Entry, now time.Time) (*Entry, error) {
	key, err := f.erasureLogKey()
	if err != nil {
		return nil, err
	}
	now = now.UTC()
	e.Version, e.ID = erasureLogVersion, now.Format("20060102T150405.000Z-")+rand.Text()[:8]
	e.Started, e.Labels, e.KeyID = now, len(labels), key.id()
	for _, label := range labels {
		e.Fingerprints = append(e.Fingerprints, key.fingerprint(label))
	}
	unsorted := slices.Clone(e.Fingerprints)
	slices.SortFunc(e.Fingerprints, bytes.Compare)
	for _, fingerprint := range unsorted {
		place, _ := slices.BinarySearchFunc(e.Fingerprints, fingerprint, bytes.Compare)
		e.places = append(e.places, place)
	}
	e.noteSpared(labels, spared)
	return e, f.saveErasureEntry(e)
}

// beforeEverything is where a repeat ends in a log that spares a label, until that log has taken it.
var beforeEverything = protocol.Moment{Time: 1}

// noLog names the Part that lists the labels for which an attempt is a repeat. No outcome replaces that part, and release 0.7.0 passes over it.
const noLog = ""

// noteSpared makes the entry cover no version of a label in the logs that spare it, so that no recovery destroys a spared value
// even if the command is killed. Each log that takes the erasure then says where it ends, which is before any such value.
func (e *Entry) noteSpared(labels [][]byte, spared operator.Spared) {
	ends := map[string]map[int]protocol.Moment{}
	note := func(log string, place int, at protocol.Moment) {
		if ends[log] == nil {
			ends[log] = map[int]protocol.Moment{}
		}
		ends[log][place] = at
	}
	for i, label := range labels {
		if _, repeated := spared[string(label)]; repeated {
			note(noLog, e.places[i], beforeEverything)
		}
		for _, log := range spared[string(label)].Logs {
			note(log, e.places[i], beforeEverything)
		}
		for log, at := range spared[string(label)].Sealed {
			note(log, e.places[i], at)
		}
	}
	for _, log := range slices.Sorted(maps.Keys(ends)) {
		e.addParts(log, ends[log])
	}
}

// finishErasure adds the outcome to an erasure's record.
func (f *Folder) finishErasure(e *Entry, erasure operator.Erasure, complete bool, now time.Time) error {
	e.Finished, e.Complete, e.Logs = now.UTC(), complete, erasure.Logs
	for _, known := range erasure.Known {
		if !known {
			e.Unknown++
		}
	}
	for _, log := range erasure.Logs {
		e.notePartsOf(log, erasure.Emptied[log.Log])
	}
	return f.saveErasureEntry(e)
}

func (e *Entry) notePartsOf(log operator.LogErasure, emptied []protocol.Moment) {
	if len(emptied) > 0 { // so noteSpared's part has served its turn
		e.Sooner = slices.DeleteFunc(e.Sooner, func(part Part) bool { return part.Log == log.Log })
	}
	last := map[int]protocol.Moment{} // a label may have been named twice
	for i, at := range emptied {
		if at.Size = cmp.Or(at.Size, log.Size); at.Size > last[e.places[i]].Size {
			last[e.places[i]] = at
		}
	}
	maps.DeleteFunc(last, func(_ int, at protocol.Moment) bool { return at.Size >= log.Size })
	e.addParts(log.Log, last)
}

// addParts records where the erasure ends in a log for some labels, which are given by their places.
func (e *Entry) addParts(log string, ends map[int]protocol.Moment) {
	parts := map[protocol.Moment]int{}
	for _, place := range slices.Sorted(maps.Keys(ends)) {
		at := ends[place]
		if _, begun := parts[at]; !begun {
			parts[at], e.Sooner = len(e.Sooner), append(e.Sooner, Part{Log: log, Moment: at})
		}
		e.Sooner[parts[at]].Labels = append(e.Sooner[parts[at]].Labels, place)
	}
}

func (f *Folder) saveErasureEntry(e *Entry) error {
	content, err := json.MarshalIndent(e, "", "\t")
	if err != nil {
		return err
	}
	return durable.Save(filepath.Join(f.Dir, erasureLogFolder, e.ID+".json"), append(content, '\n'))
}

// Summary returns the entry without its fingerprints.
func (e *Entry) Summary() Entry {
	summary := *e
	summary.KeyID, summary.Fingerprints, summary.Sooner, summary.places = nil, nil, nil, nil
	return summary
}

// readKeyedErasureLog is EachEntry, with the key that each entry was made with.
func (f *Folder) readKeyedErasureLog(visit func(erasureLogKey, *Entry)) error {
	keys, err := f.erasureLogKeys()
	if err != nil {
		return err
	}
	return f.EachEntry(func(e *Entry) error {
		key := keys[string(e.KeyID)]
		if key == nil {
			return fmt.Errorf("its labels cannot be matched without the erasures.key of the folder that made it: copy that file to %s, "+
				"under any name like %s. If it is lost, move this entry out of the erasure log, which gives it up", f.Dir, erasureLogKeyFiles)
		}
		visit(key, e)
		return nil
	})
}

// EachEntry shows visit each entry in the folder.
func (f *Folder) EachEntry(visit func(*Entry) error) error {
	var files erasureLogFiles
	if err := files.add(filepath.Join(f.Dir, erasureLogFolder)); err != nil {
		return err
	}
	for _, path := range files.entries {
		e, err := readErasureEntry(path)
		if err == nil {
			err = visit(e)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// erasureLogFiles has the paths of an erasure log's files. Others are those that are no entry, note, draft or key.
type erasureLogFiles struct{ entries, notes, others []string }

// add looks in subfolders too, since that is where other operators' erasure logs are put.
func (t *erasureLogFiles) add(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		name, path := file.Name(), filepath.Join(dir, file.Name())
		switch info, err := os.Stat(path); {
		case strings.HasPrefix(name, ".") && name != notesFolder, name == "lost+found", strings.HasSuffix(name, ".key"):
		case strings.HasSuffix(name, ".json.new"), strings.HasSuffix(name, ".note.new"):
		case err != nil:
			return err
		case info.IsDir():
			if err := t.add(path); err != nil {
				return err
			}
		case strings.HasSuffix(name, ".json"):
			t.entries = append(t.entries, path)
		case strings.HasSuffix(name, ".note"):
			t.notes = append(t.notes, path)
		default:
			t.others = append(t.others, path)
		}
	}
	return nil
}

func readErasureEntry(path string) (*Entry, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	e := new(Entry)
	return e, e.parse(content)
}

func (e *Entry) parse(content []byte) error {
	if err := json.Unmarshal(content, e); err != nil {
		return err
	}
	if e.Version != erasureLogVersion {
		return fmt.Errorf("it has format version %d, and this keyferry reads version %d", e.Version, erasureLogVersion)
	}
	return nil
}

type erasureLogKey []byte

// erasureLogKeys returns every key that an entry may have been made with, by its ID.
func (f *Folder) erasureLogKeys() (map[string]erasureLogKey, error) {
	own, errOwn := f.erasureLogKey()
	names, errNames := fs.Glob(os.DirFS(f.Dir), erasureLogKeyFiles)
	if err := cmp.Or(errOwn, errNames); err != nil {
		return nil, err
	}
	keys := map[string]erasureLogKey{string(own.id()): own}
	for _, name := range names {
		key, err := os.ReadFile(filepath.Join(f.Dir, name))
		if err != nil {
			return nil, err
		}
		keys[string(erasureLogKey(key).id())] = key
	}
	return keys, nil
}

func (k erasureLogKey) fingerprint(label []byte) []byte { return k.sum("label ", label) }

func (k erasureLogKey) id() []byte { return k.sum("key", nil) }

func (k erasureLogKey) sum(purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write(append([]byte(purpose), data...))
	return mac.Sum(nil)[:fingerprintSize]
}
