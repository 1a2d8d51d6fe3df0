package kt

import (
	"cmp"
	"math/bits"
	"slices"
)

// Contact is the versions of one label that a user was shown, and must monitor until they meet a
// distinguished entry (section 8.2). It is immutable. A nil Contact has nothing to monitor.
type Contact struct {
	label   []byte
	entries monitorMap
	keys    keyring
}

// newContact keeps only the keys that monitoring the entries needs.
func newContact(label []byte, entries monitorMap, keys keyring) *Contact {
	if len(entries) == 0 {
		return nil
	}
	return &Contact{label, entries, keys.only(entries.appendVersions(make([]Version, 0, maxLadder)))}
}

// Label returns the label, which must not be modified.
func (c *Contact) Label() []byte { return c.label }

// Entries returns the monitoring map, in ascending order.
func (c *Contact) Entries() []MapEntry { return slices.Clone(c.entries) }

// Merge returns the Contact that monitors all that c and other do. Either may be nil, and both must
// be for one label in one log. It returns ErrProof if the log has told them contradictory things.
func (c *Contact) Merge(other *Contact) (*Contact, error) {
	if c == nil || other == nil {
		return cmp.Or(c, other), nil
	}
	entries, keys, err := other.mergedWith(c.entries, c.keys)
	if err != nil {
		return nil, err
	}
	return newContact(c.label, entries, keys), nil
}

// Followed returns c once an earlier state of it has been monitored. grown says that searches have added to it since.
func (c *Contact) Followed(earlier *Contact, result *Watched) (_ *Contact, grown bool, err error) {
	if c == nil || c == earlier {
		return result.Contact, false, nil
	}
	added := newContact(c.label, c.entries.without(earlier.entries), c.keys)
	followed, err := added.Merge(result.Contact)
	return followed, added != nil, err
}

func (m monitorMap) without(others monitorMap) monitorMap {
	return slices.DeleteFunc(slices.Clone(m), func(e MapEntry) bool { return slices.Contains(others, e) })
}

func (c *Contact) mergedWith(entries monitorMap, keys keyring) (_ monitorMap, _ keyring, err error) {
	keys = slices.Clone(keys)
	for _, known := range c.keys {
		if !keys.add(known) {
			return nil, nil, badProof("the log has shown two values for one version")
		}
	}
	entries, err = mergeMaps(entries, c.entries)
	return entries, keys, err
}

// Request returns the request for the next page of monitoring.
func (c *Contact) Request(view *View) ContactMonitorRequest {
	page, _ := c.entries.page(view.Size())
	return ContactMonitorRequest{Last: view.Size(), Label: c.label, Entries: page}
}

// Seen returns what that request's Seen would be.
func (c *Contact) Seen(view *View) Hash {
	if c == nil {
		return Hash{}
	}
	if page, _ := c.entries.page(view.Size()); len(page) > 0 {
		if i, ok := c.keys.find(page[len(page)-1].Version); ok {
			return c.keys[i].leaf.Commitment
		}
	}
	return Hash{}
}

// Unbound returns the versions whose commitments monitoring needs, but that no proof has covered. A search leaves some if its
// version was never the greatest. Were one altered on the way, every page would fail. So search for each, and pass that to Bind.
func (c *Contact) Unbound() (versions []Version) {
	if c == nil {
		return nil
	}
	for _, known := range c.keys {
		if known.unbound {
			versions = append(versions, known.version)
		}
	}
	return versions
}

// Bind returns c with the commitment that a search for one of its Unbound versions has proven.
func (c *Contact) Bind(found *Found) *Contact {
	if found.Absent || !slices.Contains(c.Unbound(), found.Version) {
		return c
	}
	bound := newContact(c.label, c.entries, c.keys)
	bound.keys.commit(found.Version, found.Commitment)
	return bound
}

// Without returns c without the entries that cannot be monitored without one version's commitment. It also returns those entries.
func (c *Contact) Without(step Version) (_ *Contact, dropped []MapEntry) {
	if c == nil {
		return nil, nil
	}
	dropped = slices.DeleteFunc(c.Entries(), func(e MapEntry) bool { return !slices.Contains(appendMonitoringLadder(nil, e.Version), step) })
	return newContact(c.label, c.entries.without(dropped), c.keys), dropped
}

// mayBeUnbound reports whether any search could have left a version's commitment unbound. Each search proves its target,
// and the first steps of its ladder, which are one less than a power of two.
func (c *Contact) mayBeUnbound(known knownVersion) bool {
	v := known.version
	return v&(v+1) != 0 && !slices.ContainsFunc(c.entries, func(e MapEntry) bool { return e.Version == v })
}

// Encode returns the contact as bytes to store. They end in the Unbound versions, if it could have any.
func (c *Contact) Encode() []byte {
	out := appendKeyring(appendRising(appendOpaque[uint8]([]byte(contactMagic), c.label), c.entries), c.keys)
	if slices.ContainsFunc(c.keys, c.mayBeUnbound) {
		out = appendVector[uint32](out, c.Unbound(), appendNumber)
	}
	return out
}

// ParseContact is the inverse of Encode.
func ParseContact(in []byte) (*Contact, error) {
	r := stateReader(in, contactMagic)
	c := &Contact{slices.Clone(readOpaque[uint8](r)), readRising(r), readKeyring(r)}
	r.require(len(c.entries) > 0)
	var unbound []Version
	listed := len(r.rest) > 0 && slices.ContainsFunc(c.keys, c.mayBeUnbound) // releases up to 0.6.0 did not say
	if listed {
		unbound = readVector[uint32](r, nil, readNumber[Version])
	}
	for i, known := range c.keys {
		c.keys[i].unbound = c.mayBeUnbound(known) && (!listed || slices.Contains(unbound, known.version))
	}
	if err := r.end(); err != nil {
		return nil, err
	}
	return c, nil
}

// monitorMap is a monitoring map. It rises strictly in both position and version.
type monitorMap []MapEntry

// mergeMaps drops each entry that another will pass with a version at least as great. In an honest
// log what is left then rises.
func mergeMaps(a, b monitorMap) (monitorMap, error) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y MapEntry) int {
		return cmp.Or(cmp.Compare(x.Position, y.Position), cmp.Compare(y.Version, x.Version))
	})
	merged := all[:0]
	for _, entry := range all {
		if n := len(merged); n == 0 || merged[n-1].Version < entry.Version {
			merged = append(merged, entry)
		} else if !entry.Position.covers(merged[n-1].Position) {
			return nil, badProof("a version that was in the log is missing from a later entry")
		}
	}
	return merged, nil
}

// pageAncestors bounds the entries off the frontier that one request makes the log climb through.
// It leaves room, under maxVector, for the view update and the owner's descent in any log of fewer
// than 2^48 entries.
const pageAncestors = 100

// page splits the map into the entries for one request and the rest. Entries on the frontier of the
// user's view cost nothing more, since the view update follows the same path.
func (m monitorMap) page(view Size) (page, rest monitorMap) {
	ancestors, previous := 0, Position(view)
	for _, entry := range m {
		if view == 0 || !view.onFrontier(entry.Position) {
			ancestors, previous = ancestors+bits.Len64(uint64(entry.Position^previous)), entry.Position
			if ancestors > pageAncestors {
				rest = append(rest, entry)
				continue
			}
		}
		page = append(page, entry)
	}
	return page, rest
}

// ownerPage is page, but it puts no entry in one request with an ancestor of its own, where its climb would end unchecked.
// An update omits from its entry the steps that a descendant has shown, and a search that passes the entry sees no descendant.
func (m monitorMap) ownerPage(view Size) (page, rest monitorMap) {
	var apart monitorMap
	for _, entry := range m {
		if len(apart) == 0 || !entry.Position.covers(apart[len(apart)-1].Position) {
			apart = append(apart, entry)
		}
	}
	page, _ = apart.page(view)
	return page, m.without(page)
}

// appendVersions appends the versions in the entries' monitoring ladders.
func (m monitorMap) appendVersions(dst []Version) []Version {
	for _, entry := range m {
		dst = appendMonitoringLadder(dst, entry.Version)
	}
	return dst
}

func appendRising(out []byte, entries []MapEntry) []byte {
	return appendVector[uint32](out, entries, appendMapEntry)
}

func readRising(r *reader) []MapEntry {
	entries := readVector[uint32](r, nil, readMapEntry)
	r.require(rises(entries))
	return entries
}

func rises(entries []MapEntry) bool {
	for i := 1; i < len(entries); i++ {
		if entries[i].Position <= entries[i-1].Position || entries[i].Version <= entries[i-1].Version {
			return false
		}
	}
	return true
}
