package status

import "keyferry.example/keyferry/internal/transport/protocol"

// Footprint describes a log that does not exist yet. Its sizes come from the figures by which a Forecast judges a running one.
type Footprint struct {
	Entries    int64
	Labels     int64
	Versions   int64 // with the tombstones
	Tombstones int64
	ValueBytes int64
}

// Moved returns the log and its successor once every label has moved.
func (f Footprint) Moved() (from, to Footprint) {
	f.Versions, f.Tombstones = f.Versions+f.Labels, f.Labels
	return f, Footprint{Labels: f.Labels, Versions: f.Labels, ValueBytes: f.ValueBytes}
}

// ReplicaDisk returns the bytes in the files of a replica that holds some part of the labels.
func (f Footprint) ReplicaDisk(part float64) int64 {
	values := float64(f.Versions - f.Tombstones)
	bytes := values*float64(versionBytes+f.ValueBytes) + float64(f.Labels)*(copyBytes-versionBytes) + float64(f.Tombstones)*tombstoneBytes
	return int64(bytes*part*deadAllowance + float64(f.Entries)*entryBytes)
}

// LookupDisk returns the bytes in the files of a lookup server that keeps all history, where so many servers divide so many copies of the records.
func (f Footprint) LookupDisk(copies, servers int) int64 {
	room := protocol.Room{Share: copies, Partitions: servers}
	earlier := float64(f.Versions-f.Labels) * float64(earlierBytes+f.ValueBytes) * float64(copies) / float64(servers)
	return room.Growth(f.Versions, f.Labels, recordBytes+f.ValueBytes, true) + int64(earlier+float64(f.Entries)*entryBytes)
}

// LookupCache returns the bytes that such a server's searches read, and that its machine should therefore cache.
func (f Footprint) LookupCache(copies, servers int) int64 {
	var m Memory
	held := holding{leaves: f.Versions - f.Labels, leafShare: 1, recordShare: float64(copies) / float64(servers)}
	m.addFiles(held, f.Labels, recordBytes+f.ValueBytes, false)
	return m.Needs()
}
