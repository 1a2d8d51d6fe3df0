package paged

import (
	"fmt"
	"math"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// mostSpare is more than a sweep writes before it frees anything, with the journal's growth meanwhile.
const mostSpare = 512 << 20

// spare returns how much of a folder's disk must stay free, beside files of so many bytes.
func spare(held int64) int64 { return min(held/4, mostSpare) }

// A partition's records grow about recordsWeight times as fast as its leaves, in a move.
// No disk counts as larger than largestDisk, which keeps the sums from overflowing.
const recordsWeight, largestDisk = 6, 1 << 47

// Room returns what the store holds, and how far its files could grow before the first of its folders is full.
func (s *Store) Room() (*protocol.Room, error) {
	c := s.currentConfig()
	room := &protocol.Room{Budget: math.MaxInt64, Share: len(c.Share.Partitions), Partitions: c.Bits.All().Len()}
	held := map[host.Disk]int64{c.Disk: s.log.DiskBytes() + s.journal.DiskBytes()}
	room.Held, room.Loaded = held[c.Disk], !s.backfilling()
	weights, total := map[host.Disk]int64{}, int64(room.Partitions+recordsWeight*room.Share)
	weights[c.Disk] = int64(recordsWeight * room.Share)
	for p := range c.Bits.All().End {
		e := s.tree.Extent(p)
		held[c.diskOf(p)] += e.DiskBytes
		weights[c.diskOf(p)]++
		room.Held, room.Leaves = room.Held+e.DiskBytes, room.Leaves+e.Leaves
		room.Records, room.RecordBytes = room.Records+e.Fronts, room.RecordBytes+e.FrontBytes-e.VersionBytes
		room.PastBytes += e.HistoryBytes + e.VersionBytes
	}
	for _, disk := range c.disks() {
		free, err := disk.Free()
		if err != nil {
			return nil, err
		}
		room.Budget = min(room.Budget, room.Held+min(max(free-spare(held[disk]), 0), largestDisk)*total/max(weights[disk], 1))
	}
	// The journal's epochs may have yet to reach the partitions' files, where they take up to twice the room.
	room.Budget = max(room.Budget-2*s.journal.DiskBytes(), room.Held)
	return room, nil
}

// FullRoom is the Room of a store that is closed for lack of it. Some of the folders may be nil.
func FullRoom(bits epoch.Bits, disks ...host.Disk) *protocol.Room {
	room := &protocol.Room{Full: true, Partitions: bits.All().Len()}
	for _, disk := range disks {
		if disk != nil {
			held, _ := folderBytes(disk) // the server's log has any failure of the disk
			room.Held += held
		}
	}
	room.Budget = room.Held
	return room
}

// checkRoom fails with ErrFull unless each folder of a closed store has its spare room.
func checkRoom(config Config) error {
	for _, disk := range config.disks() {
		free, err := disk.Free()
		if err != nil {
			return err
		} else if free > mostSpare {
			continue
		}
		held, err := folderBytes(disk)
		if err != nil {
			return err
		}
		if free <= spare(held) {
			return fmt.Errorf("%w: free %d MiB, give the server a larger disk, or add lookup servers", ErrFull, (spare(held)-free)>>20+1)
		}
	}
	return nil
}

func folderBytes(disk host.Disk) (total int64, err error) {
	names, err := disk.List()
	for _, name := range names {
		if file, err := disk.Open(name); err == nil { // a file that has just gone takes no room
			size, _ := file.Size()
			total += size
			_ = file.Close() // nothing was written
		}
	}
	return total, err
}
