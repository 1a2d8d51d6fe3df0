package store

import (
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

// usage is what a store takes of its disk.
type usage struct {
	held                         epoch.Range
	files, changes, journal, log int64
}

// usage is for the writer.
func (s *Store) usage() usage {
	return usage{s.config.Range, s.fileBytes(), s.changeBytes(), s.journal.DiskBytes(), s.log.DiskBytes()}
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

// room takes the partitions to be alike.
func (u *usage) room(disk host.Disk, q *Recut) (*Room, error) {
	peak := q.Given
	if q.Reordered {
		peak = span(u.held, peak)
	}
	free, err := disk.Free()
	if err != nil || u.held.Covers(peak) {
		return &Room{Free: free}, err
	}
	merged := u.files + u.changes
	share := func(bytes int64, r epoch.Range) int64 { return bytes * int64(r.Len()) / int64(u.held.Len()) }
	// The disk is fullest after the gains, or just before the journal is emptied to make room for them.
	fullest := max(share(merged, peak), share(merged+u.journal, overlap(u.held, peak)))
	if q.Reordered {
		fullest = share(merged, peak) + u.journal
	}
	fullest += share(merged, q.Given) / headroomShare
	return &Room{Free: free, Needed: fullest - u.files - u.journal + u.log}, nil // each step copies the log tree
}
