package kt

import (
	"slices"
	"sort"
)

// Owner is what one device knows of a label that it owns in one log (sections 8.3 and 9).
// It is immutable.
type Owner struct {
	label    []byte
	verified Optional[Position]
	// history holds the greatest version as of each entry that added some. Those that monitoring has
	// passed are folded into one, at verified. A descent leaves only upper bounds: see descentPage.rises.
	history []MapEntry
	entries monitorMap
	keys    keyring
}

// trimmed drops the keys that no later response needs.
func (o Owner) trimmed() *Owner {
	needed := o.entries.appendVersions([]Version{0})
	for _, entry := range o.history {
		needed = AppendLadder(needed, entry.Version)
	}
	o.keys = o.keys.only(needed)
	o.keys.forgetAfter(o.Greatest())
	return &o
}

// Label returns the label, which must not be modified.
func (o *Owner) Label() []byte { return o.label }

// Greatest returns the greatest version that the owner knows.
func (o *Owner) Greatest() Optional[Version] { return o.greatestAt(^Position(0)) }

// ExistedAt reports whether the label had a version in an entry, which must be no earlier than the
// last one that the owner has verified by the draft's own rule.
func (o *Owner) ExistedAt(p Position) bool { return o.greatestAt(p).Set }

// Commitment returns the commitment to the Greatest version, or zeros if there is none.
func (o *Owner) Commitment() Hash { return o.CommitmentTo(o.Greatest().Value) }

// CommitmentTo returns the commitment to a version, or zeros if the owner has no further use for it.
func (o *Owner) CommitmentTo(v Version) Hash {
	if i, ok := o.keys.find(v); ok {
		return o.keys[i].leaf.Commitment
	}
	return Hash{}
}

// Verified returns the rightmost distinguished entry that the owner has checked.
func (o *Owner) Verified() Optional[Position] { return o.verified }

// UpdateRequest returns the request that adds values or, with none, asks for the next versions
// that another device added.
func (o *Owner) UpdateRequest(view *View, values [][]byte) UpdateRequest {
	return UpdateRequest{Last: view.Size(), Label: o.label, Greatest: o.Greatest(), Values: values}
}

// MonitorRequest returns the request for the next page of monitoring.
func (o *Owner) MonitorRequest(view *View) OwnerMonitorRequest {
	page, _ := o.entries.ownerPage(view.Size())
	return OwnerMonitorRequest{view.Size(), o.label, page, o.verified, o.Greatest()}
}

// Pages returns up to some number of pages of the monitoring map. Each can be monitored as a contact, all
// in one round trip, and then passed to Followed.
func (o *Owner) Pages(view *View, most int) (pages []*Contact) {
	for rest := o.entries; len(rest) > 0 && len(pages) < most; {
		var page monitorMap
		page, rest = rest.ownerPage(view.Size())
		pages = append(pages, newContact(o.label, page, o.keys))
	}
	return pages
}

// Backlog is Pages without the first, which MonitorRequest has room for.
func (o *Owner) Backlog(view *View, most int) []*Contact {
	pages := o.Pages(view, 1+most)
	return pages[min(1, len(pages)):]
}

// Followed returns the owner once a page of its map has been monitored.
func (o Owner) Followed(page *Contact, result *Watched) (*Owner, error) {
	others := o.entries.without(page.entries)
	o.entries = others
	if result.Contact == nil {
		return &o, nil
	}
	var err error
	o.entries, o.keys, err = result.Contact.mergedWith(others, o.keys)
	if err != nil {
		return nil, err
	}
	return &o, nil
}

// through returns how many entries of the history are at or before p.
func (o *Owner) through(p Position) int {
	return sort.Search(len(o.history), func(i int) bool { return o.history[i].Position > p })
}

func (o *Owner) greatestAt(p Position) Optional[Version] {
	if n := o.through(p); n > 0 {
		return Some(o.history[n-1].Version)
	}
	return Optional[Version]{}
}

// fold forgets where the versions up to the verified entry were added.
func (o *Owner) fold() {
	if n := o.through(o.verified.Value); o.verified.Set && n > 0 {
		o.history = slices.Concat([]MapEntry{{o.verified.Value, o.history[n-1].Version}}, o.history[n:])
	}
}

// insertionAt describes count new versions at an entry. It reports false if they cannot be there.
func (o *Owner) insertionAt(p Position, count int) (in insertion, ok bool) {
	in.previous = o.Greatest()
	if in.previous.Set {
		in.previousAt = Some(o.history[len(o.history)-1].Position)
	}
	greatest := countThrough(in.previous) + uint64(count) - 1
	in.MapEntry = MapEntry{p, Version(greatest)}
	return in, count > 0 && uint64(in.Version) == greatest && p.after(in.previousAt) && p.after(o.verified)
}

// extended returns the owner once it knows of an insertion. If that is to be watched, it replaces the
// map entries that it will pass, which are all those at or to its right. It leaves trimming to
// monitoring, since an owner may learn of thousands of versions in a row.
func (o Owner) extended(added MapEntry, watch bool, keys keyring) *Owner {
	o.history, o.keys = append(slices.Clip(o.history), added), slices.Clone(keys)
	if watch {
		kept := slices.DeleteFunc(slices.Clone(o.entries), func(e MapEntry) bool { return e.Position >= added.Position })
		o.entries = append(kept, added)
	}
	return &o
}

// Encode returns the owner as bytes to store.
func (o *Owner) Encode() []byte {
	out := appendOptional(appendOpaque[uint8]([]byte(ownerMagic), o.label), o.verified)
	return appendKeyring(appendRising(appendRising(out, o.history), o.entries), o.keys)
}

// ParseOwner is the inverse of Encode.
func ParseOwner(in []byte) (*Owner, error) {
	r := stateReader(in, ownerMagic)
	o := &Owner{slices.Clone(readOpaque[uint8](r)), readOptional[Position](r), readRising(r), readRising(r), readKeyring(r)}
	if err := r.end(); err != nil {
		return nil, err
	}
	o.keys.forgetAfter(o.Greatest()) // which release 0.6.0 kept
	return o, nil
}
