package archive

import (
	"crypto/sha256"
	"fmt"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/tile"
)

// File is one file of an archive.
type File struct {
	Name    string
	Content []byte
}

// Writer turns a sealed log's leaves into the files of its archive.
type Writer struct {
	archive Archive
	index   File
	tree    tile.Builder
	ready   []File
}

// NewWriter verifies the index, and returns a writer that awaits the first leaf.
func NewWriter(config *kt.Configuration, index Index) (*Writer, error) {
	verifier, err := kt.NewVerifier(config, nil)
	if err != nil {
		return nil, err
	}
	w := &Writer{archive: Archive{log: config.Hash()}, index: File{indexName(config.Hash()), index.Encode()}}
	w.tree.Emit = w.collect
	return w, w.archive.readIndex(verifier, w.index.Content)
}

func (w *Writer) collect(p tile.Place, hashes []kt.Hash) {
	content := make([]byte, 0, len(hashes)*sha256.Size)
	for _, hash := range hashes {
		content = append(content, hash[:]...)
	}
	w.ready = append(w.ready, File{tileName(w.archive.log, p), content})
}

// Size returns how many leaves the log has.
func (w *Writer) Size() kt.Size { return w.archive.Final.Size }

// Add takes the values of the next leaves, end to end, and returns the tiles that they fill.
func (w *Writer) Add(leaves []byte) (tiles []File) {
	for ; len(leaves) >= sha256.Size; leaves = leaves[sha256.Size:] {
		w.tree.Append(kt.Hash(leaves))
	}
	tiles, w.ready = w.ready, nil
	return tiles
}

// Finish checks the leaves against the final root, and returns the remaining tiles and the index.
// Store the index last, so that an archive which has one is whole.
func (w *Writer) Finish() (tiles []File, index File, err error) {
	if w.tree.Finish() != w.archive.Final.Root {
		return nil, File{}, fmt.Errorf("%w: the leaves do not lead to the log's final root", kt.ErrProof)
	}
	return w.ready, w.index, nil
}

// NewEndedWriter returns a writer of the tiles that Ended reads. Its Finish returns no index.
func NewEndedWriter(log kt.Hash, size kt.Size, root kt.Hash) *Writer {
	w := &Writer{archive: *Ended(nil, log, size, root)}
	w.tree.Emit = w.collect
	return w
}
