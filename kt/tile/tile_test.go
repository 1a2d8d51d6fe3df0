package tile_test

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/tile"
)

func entry(i kt.Size) kt.LogEntry { return kt.LogEntry{Timestamp: kt.Timestamp(i)} }

func build(t *testing.T, size kt.Size) (map[tile.Place][]kt.Hash, kt.Hash) {
	tiles := make(map[tile.Place][]kt.Hash)
	b := tile.Builder{Emit: func(p tile.Place, hashes []kt.Hash) {
		if tiles[p] != nil || len(hashes) != p.Len(size) {
			t.Fatalf("size %d: tile %v is repeated or has %d hashes", size, p, len(hashes))
		}
		tiles[p] = hashes
	}}
	for i := range size {
		b.Append(entry(i).Value())
	}
	return tiles, b.Finish()
}

func TestTilesGiveTheRootsOfTheLogTree(t *testing.T) {
	const top = tile.Width * tile.Width
	roots := []kt.Hash{{}}
	for log := (kt.LogFrontier{}); log.Size < top+tile.Width+1; {
		log.Append(entry(log.Size))
		roots = append(roots, log.Root())
	}
	for _, size := range []kt.Size{0, 1, 2, 3, 255, 256, 257, 512, 777, top - 1, top, top + tile.Width + 1} {
		tiles, root := build(t, size)
		if root != roots[size] {
			t.Errorf("size %d: wrong root", size)
		}
		for earlier := size; earlier <= size; earlier -= 1 + size/300 {
			reader := tile.NewReader(size, func(p tile.Place) ([]kt.Hash, error) { return tiles[p], nil })
			if kt.LogRoot(reader, earlier) != roots[earlier] || reader.Err() != nil {
				t.Fatalf("size %d: wrong root at %d (%v)", size, earlier, reader.Err())
			}
		}
	}
}

func TestReaderReportsTilesThatFailOrAreShort(t *testing.T) {
	for _, failure := range []error{errors.New("gone"), nil} {
		reader := tile.NewReader(300, func(tile.Place) ([]kt.Hash, error) { return make([]kt.Hash, 3), failure })
		kt.LogRoot(reader, 299)
		if err := reader.Err(); err == nil || failure != nil && !errors.Is(err, failure) {
			t.Errorf("after %v: got %v", failure, err)
		}
	}
}
