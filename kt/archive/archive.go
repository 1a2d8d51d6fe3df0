// Package archive reads and writes what remains of a retired log: static files from which a late
// phone proves its head against the final one, and finds the successor. Nothing in them is trusted.
// The package opens no file or connection itself. The format is specified in docs/specification.md.
package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/tile"
)

// MaxFile bounds the size of every file in an archive.
const MaxFile = 1 << 20

const indexMagic = "KFAR\x01"

var (
	// ErrDamaged reports files that are not the log's archive. It says nothing of the log.
	ErrDamaged = errors.New("the archive is damaged")
	// ErrFork reports a head that is not in the history which ends with the final head.
	ErrFork = fmt.Errorf("%w: the log's final head does not extend this one", kt.ErrProof)
)

// Fetch returns a file of an archive, given its slash-separated name.
// Names start with the log's hash, so one place can hold the archives of many logs.
// For a file that is not there it returns fs.ErrNotExist, since a client soon asks again after any other error.
type Fetch func(ctx context.Context, name string) ([]byte, error)

// FS returns the Fetch that reads from a folder.
func FS(files fs.FS) Fetch {
	return func(_ context.Context, name string) ([]byte, error) { return fs.ReadFile(files, name) }
}

// indexName returns the name of the file that holds a log's Index.
func indexName(log kt.Hash) string { return fmt.Sprintf("%x/index", log) }

// tileName returns the name of the file that holds a tile's hashes, end to end.
func tileName(log kt.Hash, p tile.Place) string {
	return fmt.Sprintf("%x/tile/%d/%03d/%03d", log, p.Level, p.Index/1000, p.Index%1000)
}

// Index is the log's responses to the Request of two topics, at its final head.
type Index struct{ Sealed, Successor []byte }

// Encode returns the contents of the index's file.
func (x Index) Encode() []byte {
	b := cryptobyte.NewBuilder([]byte(indexMagic))
	for _, response := range [][]byte{x.Sealed, x.Successor} {
		b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(response) })
	}
	return b.BytesOrPanic()
}

func parseIndex(encoded []byte) (x Index, err error) {
	var magic []byte
	in := cryptobyte.String(encoded)
	if !in.ReadBytes(&magic, len(indexMagic)) || string(magic) != indexMagic ||
		!in.ReadUint24LengthPrefixed((*cryptobyte.String)(&x.Sealed)) ||
		!in.ReadUint24LengthPrefixed((*cryptobyte.String)(&x.Successor)) || !in.Empty() {
		return Index{}, errors.New("malformed index")
	}
	return x, nil
}

// Archive is a retired log whose seal has been verified.
type Archive struct {
	Final     kt.SignedRoot
	Successor chain.Successor
	// Announced says that a distinguished entry holds the successor record, so no phone could miss it.
	Announced bool
	// Seal is the proof of the seal, for [chain.ReadKeptSeal].
	Seal []byte

	log   kt.Hash
	fetch Fetch
}

// Open fetches and verifies the index of a log's archive.
func Open(ctx context.Context, fetch Fetch, config *kt.Configuration) (*Archive, error) {
	verifier, err := kt.NewVerifier(config, nil)
	if err != nil {
		return nil, err
	}
	a := &Archive{log: config.Hash(), fetch: fetch}
	index, err := fetch(ctx, indexName(a.log))
	if err != nil {
		return nil, err
	}
	if err := a.readIndex(verifier, index); err != nil {
		// The cause is not wrapped, since a file server's kt.ErrProof is no fault of the log.
		return nil, fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return a, nil
}

func (a *Archive) readIndex(v *kt.Verifier, encoded []byte) error {
	index, err := parseIndex(encoded)
	if err != nil {
		return err
	}
	final, successor, err := chain.ReadKeptSeal(v, index.Sealed)
	if err != nil {
		return err
	}
	record, found, err := chain.TopicSuccessor.ReadKept(v, a.log, index.Successor)
	if err != nil {
		return err
	} else if found.View.Head().Root != final.Root {
		return errors.New("the successor is not proved at the final head")
	}
	a.Successor, err = chain.ParseSuccessor(record)
	if err == nil && sha256.Sum256(a.Successor.Configuration) != successor {
		return errors.New("the seal names another successor than the log introduced")
	}
	a.Final, a.Announced, a.Seal = final, found.Watch == nil, index.Sealed
	return err
}

// Prove checks that the log had the given root at the given size, on its way to the final head.
// ErrFork convicts the log only if it signed that root, which the caller must know.
func (a *Archive) Prove(ctx context.Context, size kt.Size, root kt.Hash) error {
	if size > a.Final.Size {
		return ErrFork
	}
	earlier, err := a.RootAt(ctx, size)
	if err == nil && earlier != root {
		return ErrFork
	}
	return err
}

// RootAt returns the root that the final head proves the log to have had at an earlier size.
func (a *Archive) RootAt(ctx context.Context, size kt.Size) (kt.Hash, error) {
	extension, err := a.Extension(ctx, size)
	return extension.Earlier.Root(), err
}

// Extension is a log as it was at some size, with the proof that a later head extends that.
type Extension struct {
	Earlier kt.LogFrontier
	Proof   []byte
}

// LeadsTo checks the proof. It does not check the head's signature.
func (e Extension) LeadsTo(head kt.SignedRoot) bool {
	proof, rest, err := kt.ReadInclusionProof(e.Proof)
	if err != nil || len(rest) > 0 || e.Earlier.Size > head.Size || len(e.Earlier.Heads) != bits.OnesCount64(uint64(e.Earlier.Size)) {
		return false
	}
	later, err := kt.CheckLog(proof, kt.LogClaim{Retained: e.Earlier, Size: head.Size})
	return err == nil && later.Root() == head.Root
}

// Extension returns the checked proof from an earlier size to the final head. It fetches at most two tiles of each level.
func (a *Archive) Extension(ctx context.Context, size kt.Size) (Extension, error) {
	if size > a.Final.Size {
		return Extension{}, fmt.Errorf("the log ends at size %d", a.Final.Size)
	}
	tiles := tile.NewReader(a.Final.Size, func(p tile.Place) ([]kt.Hash, error) { return a.tile(ctx, p) })
	extension := Extension{kt.ReadLogFrontier(tiles, size), kt.ProveLog(nil, tiles, size, a.Final.Size, nil)}
	if err := tiles.Err(); err != nil {
		return Extension{}, err
	}
	if !extension.LeadsTo(a.Final) {
		return Extension{}, fmt.Errorf("%w: its tiles do not lead to the final root", ErrDamaged)
	}
	return extension, nil
}

func (a *Archive) tile(ctx context.Context, p tile.Place) (hashes []kt.Hash, err error) {
	content, err := a.fetch(ctx, tileName(a.log, p))
	if err != nil {
		return nil, err
	}
	if len(content) != p.Len(a.Final.Size)*sha256.Size {
		return nil, fmt.Errorf("%w: %s has the wrong length", ErrDamaged, tileName(a.log, p))
	}
	for hash := range slices.Chunk(content, sha256.Size) {
		hashes = append(hashes, kt.Hash(hash))
	}
	return hashes, nil
}

// NoticeName is the file that holds a directory's latest recovery notice, if it has ever had one.
const NoticeName = "notice"

// HybridNoticeName holds that notice with the signatures of hybrid keys too, if it has any. Apps before 0.7.0 could not read those.
const HybridNoticeName = "notice-hybrid"

// NoticeNames lists both.
var NoticeNames = []string{NoticeName, HybridNoticeName}

// NoticeFiles returns the files that publish a notice.
func NoticeFiles(notice *chain.Notice) ([]File, error) {
	classical := notice.Classical()
	content, err := classical.Encode()
	files := []File{{NoticeName, content}}
	if err == nil && len(classical.Signatures) < len(notice.Signatures) {
		content, err = notice.Encode()
		files = append(files, File{HybridNoticeName, content})
	}
	return files, err
}

// A log that was abandoned has no seal, so its archive has no index. A notice says where it ends.

// Ended returns the archive of a log whose last head the caller trusts. It knows no successor.
func Ended(fetch Fetch, log kt.Hash, size kt.Size, root kt.Hash) *Archive {
	return &Archive{fetch: fetch, log: log, Final: kt.SignedRoot{TreeHead: kt.TreeHead{Size: size}, Root: root}}
}
