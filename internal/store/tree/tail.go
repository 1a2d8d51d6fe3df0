package tree

// A tail file has a header like a hot file's, and then a shard's fresh leaves in order. Each record is:
//
//	leaf, the four hashes of a freshLeaf, a byte for each that is 1 if its node has several leaves, checksum
//
// The hashes let a restart rebuild the heap with no read of a page. The file only grows, and the manifest says
// how much of it counts. So a bad record there is damage, and never a torn write.

import (
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const (
	tailFormat checked.Format = "KFTRTAI\x01"
	hashSize                  = len(kt.Hash{})
	recordSize                = leafSize + 4*hashSize + 4 + checked.Overhead
)

func tailLength(records int) int64 { return int64(headerSize + records*recordSize) }

func recordTag(salt checked.Tag, number int) checked.Tag { return salt - checked.Tag(number) }

// createTail makes an empty tail. Its name is durable after the folder's next sync.
func createTail(disk host.Disk, name string, header []byte) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(appendSynced(file, header, 0), file.Close())
}

// appendSynced durably extends a tail or a cold file from the length that counts.
func appendSynced(file host.File, b []byte, length int64) error {
	if len(b) == 0 {
		return nil
	}
	if _, err := file.WriteAt(b, length); err != nil {
		return err
	}
	defer file.Evict(length, int64(len(b))) // hot files have a better use for the cache
	return file.Sync()
}

// extendTail makes the fresh leaves durable up to a size.
func (s *shard) extendTail(size kt.Size) error {
	fresh := s.freshSoFar()
	count := fresh.below(size)
	out := make([]byte, 0, (count-s.saved)*recordSize)
	for number := s.saved + 1; number <= count; number++ {
		l, start := fresh.at(number), len(out)
		out = append(append(appendLeaf(out, &l.Leaf), l.bucketHash[:]...), l.pageHash[:]...)
		out = append(append(out, l.middleHash[:]...), l.rootHash[:]...)
		out = append(out, byteOf(l.bucketMany), byteOf(l.pageMany), byteOf(l.middleMany), byteOf(l.rootMany))
		out = checked.Seal(out, start, recordTag(s.seed, number))
	}
	if err := appendSynced(s.tail, out, tailLength(s.saved)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved = count
	return nil
}

// readTail shows visit the first records of the tail, some at a time. It must run under checked.Catch.
func (s *shard) readTail(count int, visit func([]freshLeaf)) error {
	buffer := checked.Borrow()
	defer buffer.Return()
	leaves := make([]freshLeaf, min(count, 1024))
	for done := 0; done < count; done += len(leaves) {
		leaves = leaves[:min(len(leaves), count-done)]
		if err := checked.Read(s.tail, "a tail", buffer[:len(leaves)*recordSize], tailLength(done)); err != nil {
			return err
		}
		for i := range leaves {
			record := checked.Open(buffer[i*recordSize:][:recordSize], recordTag(s.seed, done+i+1))
			hashes, many := record[leafSize:], record[leafSize+4*hashSize:]
			leaves[i] = freshLeaf{
				Leaf: inPlace[stamped.Leaf](record)[0], bucketHash: kt.Hash(hashes), pageHash: kt.Hash(hashes[hashSize:]),
				middleHash: kt.Hash(hashes[2*hashSize:]), rootHash: kt.Hash(hashes[3*hashSize:]),
				bucketMany: many[0] == 1, pageMany: many[1] == 1, middleMany: many[2] == 1, rootMany: many[3] == 1,
			}
		}
		visit(leaves)
	}
	return nil
}

// loadTail gives a shard that has just been opened its fresh leaves. It hashes the nodes above the pages
// once for each entry of the horizon, and not for the entries between.
func (w *workspace) loadTail(s *shard, h horizon) error {
	var pages []int
	rest := h
	endEntry := func() {
		slices.Sort(pages)
		w.rehash(s, slices.Compact(pages), rest[0], h)
		pages, rest = pages[:0], rest[1:]
	}
	err := s.readTail(s.saved, func(leaves []freshLeaf) {
		for i := range leaves {
			checked.Require(kt.Size(leaves[i].Added) < h.size(), "a tail is ahead of its manifest")
			for leaves[i].Added > rest[0] {
				endEntry()
			}
			s.add(leaves[i : i+1])
			page, _ := s.place(&leaves[i].Key)
			pages = append(pages, page)
		}
	})
	if len(pages) > 0 {
		endEntry()
	}
	return err
}
