package client

import (
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// bookmark says how far an unfinished MonitorWithin has got through a log's contacts, which it takes in
// order. Nothing else would say: a contact that has been checked may still need checking next week.
type bookmark struct {
	// tombstones and watches sort just after the last label of each kind that was checked.
	tombstones, watches string
	// searchedAt is the least head at which those tombstones were searched for.
	searchedAt kt.Size
}

func (b *bookmark) Code(c *wire.Codec) {
	wire.String(c, &b.tombstones)
	wire.String(c, &b.watches)
	wire.Uint(c, &b.searchedAt)
}

// resume counts as checked what comes before the log's bookmark. A seal since then still has each checked again.
func (e *contactsTask) resume(c *Client, l *logState) {
	for _, label := range c.followed(l) {
		if label < l.bookmark.tombstones {
			put(&e.searched, label, l.bookmark.searchedAt)
		}
	}
	for _, label := range l.watched() {
		if label < l.bookmark.watches {
			put(&e.done, label, true)
		}
	}
}

// bookmark returns the place before which every contact is checked, and how many checks are left.
func (e *contactsTask) bookmark(c *Client, l *logState) (b bookmark, left int) {
	for _, label := range c.followed(l) {
		size := e.searched[label]
		if size == 0 || l.final != nil && size < l.final.Size {
			left++
		} else if left == 0 {
			b.tombstones = label + "\x00"
			if b.searchedAt == 0 || size < b.searchedAt {
				b.searchedAt = size
			}
		}
	}
	tombstonesLeft := left
	for _, label := range l.watched() {
		if !e.done[label] || l.final != nil {
			left++
		} else if left == tombstonesLeft {
			b.watches = label + "\x00"
		}
	}
	return b, left
}

// setBookmark reports whether that changed it. Client.mu must be held.
func (c *Client) setBookmark(l *logState, b bookmark) bool {
	if l.bookmark == b {
		return false
	}
	l.bookmark = b
	c.touchLog(l)
	return true
}

// dropBookmarks makes the next monitoring of some logs start with the first contact.
func (c *Client) dropBookmarks(of func(*logState) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.logs {
		if of(l) {
			c.setBookmark(l, bookmark{})
		}
	}
}
