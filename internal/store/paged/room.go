package paged

import (
	"fmt"
	"math"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// mostSpare is more than a sweep writes before it frees anything, with the journal's growth meanwhile.
const mostSpare = 512 << 20

// spare returns how much of a folder's disk must stay free, beside files of so many bytes.
func spare(held int64) int64 { return min(held/4, mostSpare) }

// Room returns what the store holds, and how far its files could grow before the first of its folders is full.
func (s *Store) Room() (*protocol.Room, error) {
	c := &s.config
	room := &protocol.Room{Budget: math.MaxInt64, Share: len(c.Share.Partitions), Partitions: c.Bits.All().Len()}
	held := map[host.Disk]int64{c.Disk: s.log.DiskBytes() + s.journal.DiskBytes()}
	room.Held = held[c.Disk]
	for p := range c.Bits.All().End {
		e := s.tree.Extent(p)
		held[c.diskOf(p)] += e.DiskBytes
		room.Held, room.Leaves = room.Held+e.DiskBytes, room.Leaves+e.Leaves
		room.Records, room.RecordBytes = room.Records+e.Fronts, room.RecordBytes+e.FrontBytes
	}
	for _, disk := range c.disks() {
		free, err := disk.Free()
		if err != nil {
			return nil, err
		}
		room.Budget = min(room.Budget, room.Held+max(free-spare(held[disk]), 0))
	}
	return room, nil
}

// checkRoom fails with ErrFull unless each folder of a closed store has its spare room.
func checkRoom(config Config) error {
	for _, disk := range config.disks() {
		held, err := folderBytes(disk)
		if err != nil {
			return err
		}
		free, err := disk.Free()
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
