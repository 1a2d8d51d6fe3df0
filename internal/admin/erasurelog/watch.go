package erasurelog

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/publish"
)

// Watch follows the record of erasures for a publisher, and keeps only which labels it names. It counts failed and withdrawn
// erasures too, which at worst makes a row name its label's version. It is safe for concurrent use.
type Watch struct {
	log *Log

	opening sync.Mutex
	stream  *stream // nil until the folder has been read. Its lock guards the rest.
	keys    map[string]bool
	named   map[short]publish.Erasure
}

// Watch returns a Watch that has read nothing yet.
func (f *Folder) Watch(o operator.Operator) *Watch {
	return &Watch{log: f.Open(o), keys: map[string]bool{}, named: map[short]publish.Erasure{}}
}

// Erasures implements publish.Publisher.Erasures.
func (w *Watch) Erasures(ctx context.Context, replica string, labels [][]byte) ([]publish.Erasure, error) {
	s, err := w.open()
	if err != nil {
		return nil, err
	}
	all := erasures.Keepers(w.log.operator.Layout())
	whole, err := s.pull(ctx, slices.DeleteFunc(slices.Clone(all), func(n *layout.Node) bool { return n.Name != replica }))
	if err == nil && !whole {
		whole, err = s.pull(ctx, all)
	}
	if err != nil {
		return nil, err
	} else if !whole {
		return nil, api.Errorf(api.Unavailable, "too few nodes have given it, and those of release 0.7.0 give it to no publisher")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found := make([]publish.Erasure, len(labels))
	for key := range w.keys {
		for i, label := range labels {
			found[i] = max(found[i], w.named[shortOf(erasureLogKey(key).fingerprint(label))])
		}
	}
	return found, nil
}

// open reads the folder's own entries, which release 0.5.0 gave to no keeper. It tries again after a failure, since the folder may have been mended.
func (w *Watch) open() (*stream, error) {
	w.opening.Lock()
	defer w.opening.Unlock()
	if w.stream != nil {
		return w.stream, nil
	}
	s, err := w.log.newStream(func(record *erasureLogRecord) {
		if record.Entry != nil {
			w.add(record.Key, record.Entry)
		} else if len(record.Written) > 0 {
			w.name(record.Key, record.Written, publish.WrittenAndLost)
		}
	})
	if err == nil {
		err = w.log.folder.readKeyedErasureLog(w.add)
	}
	if err != nil {
		return nil, err
	}
	w.stream = s
	return s, nil
}

func (w *Watch) add(key erasureLogKey, e *Entry) {
	kind := publish.ErasedWithMarks
	if e.Sizes == nil {
		kind = publish.ErasedWithoutMarks
	}
	w.name(key, e.Fingerprints, kind)
}

func (w *Watch) name(key erasureLogKey, fingerprints [][]byte, kind publish.Erasure) {
	w.keys[string(key)] = true
	for _, fingerprint := range fingerprints {
		w.named[shortOf(fingerprint)] = max(w.named[shortOf(fingerprint)], kind)
	}
}

// NoteWritten implements recovery.ErasureLog. The filled log has no version of such a label to mark, so a Watch tells publishers.
func (t *Log) NoteWritten(labels [][]byte) error {
	key, err := t.folder.erasureLogKey()
	if err != nil {
		return err
	}
	fingerprints := make([][]byte, len(labels))
	for i, label := range labels {
		fingerprints[i] = key.fingerprint(label)
	}
	slices.SortFunc(fingerprints, bytes.Compare) // so that a repeat makes the same records
	for some := range slices.Chunk(slices.CompactFunc(fingerprints, bytes.Equal), labelsPerRecord) {
		if err := t.note(erasureLogRecord{Key: key, Written: some}); err != nil {
			return err
		}
	}
	return nil
}
