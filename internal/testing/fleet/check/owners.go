package check

import "slices"

// The rules here need devices that say which value each update followed, and that never choose a value twice.

// owner is what Monitor has told one device of one label.
type owner struct {
	told    map[digest]place
	caveats []string
	last    step // its last call that succeeded
}

func (c *Checker) addMonitoring(r *Record, at place) {
	l := c.label(r.Label)
	if l.owners == nil {
		l.owners = map[string]*owner{}
	}
	o := l.owners[r.Client]
	if o == nil {
		o = &owner{told: map[digest]place{}}
		l.owners[r.Client] = o
	}
	for _, value := range r.Told {
		o.told[digestOf(value)] = at
	}
	o.caveats = append(o.caveats, r.Caveats...)
	if r.Outcome == OK && (o.last.Record == nil || r.Start > o.last.Start) {
		o.last = step{r, at}
	}
}

// checkConflict finds an update that lost to no other device.
func (c *Checker) checkConflict(r *Record, at place) {
	if len(r.Winner) > 0 && (slices.Equal(r.Winner, r.Value) || slices.Equal(r.Winner, r.Base)) {
		c.violate(Slot, "label %q: the update at %v conflicts with its own value, or with its base", r.Label, at)
	}
}

// checkSlots finds a value that was saved over another than its base.
func (c *Checker) checkSlots(l *label) {
	for i, s := range l.sightings {
		if s.origin == nil || s.origin.base == nil {
			continue
		}
		if i == 0 || l.sightings[i-1].value != *s.origin.base {
			c.violate(Slot, "label %q: the update at %v made %s, which does not follow its base", l.name, s.origin.at, c.name(s.version))
		}
	}
}

// checkOwners compares what each device was told with who wrote each version, up to the one that its last call returned.
// A recovery ends the monitoring of the log that it abandons.
func (c *Checker) checkOwners(l *label) {
	for device, o := range l.owners {
		reached := -1
		if o.last.Record != nil && len(o.last.Value) > 0 {
			reached = slices.IndexFunc(l.sightings, func(s *sighting) bool { return s.value == digestOf(o.last.Value) })
		}
		for i, s := range l.sightings {
			switch at, told := o.told[s.value]; {
			case s.origin == nil, s.log == 0 && c.recovered():
			case told && s.origin.client == device:
				c.violate(Told, "label %q: %s was told at %v that it did not write its own update at %v", l.name, device, at, s.origin.at)
			case !told && s.origin.client != device && i <= reached:
				c.violate(Told, "label %q: %s had not been told of the update at %v by %v", l.name, device, s.origin.at, o.last.at)
			}
		}
	}
}
