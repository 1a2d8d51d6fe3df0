package store

import (
	"cmp"
	"errors"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// RoomCall asks a replica what a re-cut would need of its disk. It is refused as unavailable while the replica is repairing its store.
var RoomCall = rpc.Method[Recut, Room]{Name: "recut-room", Callers: []layout.Role{layout.Operator}}

// headroomShare is the part of its files that a replica wants free throughout a re-cut, for the epochs that come before and after.
const headroomShare = 16

// Recut is a change of a replica's partitions.
type Recut struct {
	Given epoch.Range `json:"given"`
	// Reordered says that replicas may wait for each other, so that this one can drop nothing until it has gained.
	Reordered bool `json:"reordered"`
	// Files has the Files of the cell's replicas, for as many partitions as they have told of.
	Files map[epoch.Partition]int64 `json:"files,omitempty"`
}

// Room is a replica's free disk, and its estimate of how much of that a re-cut takes.
type Room struct {
	Free   int64 `json:"free"`
	Needed int64 `json:"needed"`
	// Files is the length of each of its partitions' files. Release 0.6.0 does not say.
	Files map[epoch.Partition]int64 `json:"files,omitempty"`
}

// sweepBytes estimates, for the writer, the disk that sweeping all changes would take. They take the most while
// they are in tails, and a shard that is being swept has two hot files.
func (s *shelf) sweepBytes() int64 {
	var tails, hot int64
	for _, c := range s.partitions {
		tails, hot = tails+c.unsaved.bytes, max(hot, c.tree.LongestSweep())
	}
	return tails + hot*int64(s.savers())
}

// changeBytes is sweepBytes, unless that is too much. The shards of a small store get no tails in a sweep, and their new
// files take about as much as the old ones and the journal.
func (s *Store) changeBytes() int64 {
	anew := s.fileBytes() + s.journal.DiskBytes()
	return min(s.sweepBytes(), anew+anew/8)
}

// usage is what a store takes of its disk.
type usage struct {
	held                         epoch.Range
	files, changes, journal, log int64
	longest                      int64                     // of the journal's records
	shard                        int64                     // the longest file that a sweep would write again
	each                         map[epoch.Partition]int64 // partition's part of files
}

// usage measures the disk that the store takes. Only the writer may call it.
func (s *Store) usage() usage {
	u := usage{
		held: s.Range(), files: s.fileBytes(), changes: s.changeBytes(), journal: s.journal.DiskBytes(), log: s.log.DiskBytes(),
		longest: s.journal.Longest(), each: map[epoch.Partition]int64{},
	}
	for _, c := range s.partitions {
		u.each[c.partition], u.shard = c.tree.Extent().DiskBytes, max(u.shard, c.tree.LargestShard())
	}
	return u
}

func (s *Store) room(q *Recut) (*Room, error) {
	var u usage
	if err := s.exclusively(func() error { u = s.usage(); return nil }); err != nil {
		return nil, err
	}
	return u.room(s.disk, q)
}

// room goes by the check that the folder passed when it began to wait for a new holder.
func (s *Salvage) room(q *Recut) (*Room, error) {
	u := s.checked.Load()
	if u == nil || u.held.Len() == 0 {
		return nil, errors.New("this replica has no whole store")
	}
	return u.room(s.disk, q)
}

// room takes the partitions to be alike, unless it is told that those to be gained are larger.
func (u *usage) room(disk host.Disk, q *Recut) (*Room, error) {
	peak := q.Given
	if q.Reordered {
		peak = u.held.Span(peak)
	}
	free, err := disk.Free()
	room := &Room{Free: free, Files: u.each}
	if !peak.Covers(u.held) {
		room.Needed = u.toDrop(u.held.Intersect(peak))
	}
	if !u.held.Covers(peak) {
		room.Needed = max(room.Needed, u.toGain(peak, q))
	}
	// Each step copies the log tree, which cannot go to a second folder.
	if first, _ := firstVolume(disk).Free(); free >= room.Needed && first < min(u.log, room.Needed) { // a failure is in err too
		room.Free, room.Needed = first, min(u.log, room.Needed)
	}
	return room, err
}

func (u *usage) share(bytes int64, r epoch.Range) int64 {
	return bytes * int64(r.Len()) / int64(u.held.Len())
}

// manifestRoom is a block of most file systems.
const manifestRoom = 4 << 10

// toDrop returns the free bytes needed to drop the partitions outside kept: for a new manifest and, once their files
// are gone, to take them out of the journal.
// That is done an epoch at a time, or else by a repair, which sweeps all that is left and copies the log tree.
func (u *usage) toDrop(kept epoch.Range) int64 {
	freed := u.files - u.share(u.files, kept)
	rewrite, sweep := 2*u.share(u.longest, kept), u.share(u.changes+u.changes/headroomShare, kept)+u.log
	return manifestRoom + max(0, min(rewrite, sweep)-freed)
}

func (u *usage) toGain(peak epoch.Range, q *Recut) int64 {
	swept := u.files + u.changes
	fullest := u.share(swept, peak) + u.journal // a store that stays open keeps its journal
	fullest += u.share(swept, q.Given) / headroomShare
	var told int64
	for p := peak.First; p < peak.End; p++ {
		told += cmp.Or(q.Files[p], u.share(u.files, p.Range()))
	}
	fullest += max(0, told-u.share(u.files, peak))
	// Each step copies the log tree, and sweeps the shards that have changed since the donor saved them. The changes count a sweep too.
	return fullest - u.files - u.journal + u.log + max(0, u.shard-u.changes)
}
