package archive

import "keyferry.example/keyferry/kt"

// NoticeName is the file that holds a directory's latest recovery notice, if it has ever had one.
const NoticeName = "notice"

// A log that was abandoned has no seal, so its archive has no index. A notice says where it ends.

// Ended returns the archive of a log whose last head the caller trusts. It knows no successor.
func Ended(fetch Fetch, log kt.Hash, size kt.Size, root kt.Hash) *Archive {
	return &Archive{fetch: fetch, log: log, Final: kt.SignedRoot{TreeHead: kt.TreeHead{Size: size}, Root: root}}
}

// NewEndedWriter returns a writer of the tiles that Ended reads. Its Finish returns no index.
func NewEndedWriter(log kt.Hash, size kt.Size, root kt.Hash) *Writer {
	w := &Writer{archive: *Ended(nil, log, size, root)}
	w.tree.Emit = w.collect
	return w
}
