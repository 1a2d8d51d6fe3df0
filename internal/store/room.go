package store

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// RoomCall asks a replica what a re-cut would need of its disk. It is refused as unavailable while the replica has no store.
var RoomCall = rpc.Method[Recut, Room]{Name: "recut-room", Callers: []layout.Role{layout.Operator}}

// headroomShare is the part of its files that a replica wants free after a re-cut, or its next epochs would end it.
const headroomShare = 16

// Recut is a change of a replica's partitions.
type Recut struct {
	Given epoch.Range `json:"given"`
	// Reordered says that replicas may wait for each other, so that this one can drop nothing until it has gained.
	Reordered bool `json:"reordered"`
}

// Room is a replica's free disk, and its estimate of how much of that a re-cut takes.
type Room struct {
	Free   int64 `json:"free"`
	Needed int64 `json:"needed"`
}

// changeBytes estimates, for the writer, the disk that merging all changes would take. A delta takes about as much as
// their memory. In a small store that is too much, since new bases take about as much as the files and the journal.
func (s *Store) changeBytes() int64 {
	bases := s.fileBytes() + s.journal.DiskBytes()
	return min(s.memory(), bases+bases/deadShare)
}

// room takes the partitions to be alike.
func (s *Store) room(q *Recut) (*Room, error) {
	held, peak := s.config.Range, q.Given
	if q.Reordered {
		peak = span(held, peak)
	}
	free, err := s.disk.Free()
	room := &Room{Free: free}
	if err != nil || held.Covers(peak) {
		return room, err
	}
	return room, s.exclusively(func() error {
		merged, journal := s.fileBytes()+s.changeBytes(), s.journal.DiskBytes()
		share := func(bytes int64, r epoch.Range) int64 { return bytes * int64(r.Len()) / int64(held.Len()) }
		// The disk is fullest after the gains, or just before the journal is emptied to make room for them.
		fullest := max(share(merged, peak), share(merged+journal, overlap(held, peak)))
		if q.Reordered {
			fullest = share(merged, peak) + journal
		}
		fullest = max(fullest, share(merged+merged/headroomShare, q.Given))
		room.Needed = fullest - s.fileBytes() - journal + s.log.DiskBytes() // each step copies the log tree
		return nil
	})
}
