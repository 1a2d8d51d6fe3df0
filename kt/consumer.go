package kt

// consumer is the verifier's transcript. It hands out the parts of a CombinedTreeProof in the order
// that the algorithms ask for them, and checks each against what it already holds.
type consumer struct {
	// The parts not yet consumed.
	timestamps reader
	proofs     []PrefixProof
	roots      reader
	inclusion  InclusionProof

	keys   keyring
	ledger ledger
	caches *hashCaches
	err    error

	// The PrefixProof being consumed, if there are lookups.
	entry   Position
	results PrefixResults
	lookups []PrefixLookup

	proofSpace []PrefixProof
	leaves     []LogLeaf
}

// reset starts on a response to a user with the given view.
func (c *consumer) reset(view *View) {
	c.ledger, c.keys, c.lookups, c.err = view.appendLedger(c.ledger[:0]), c.keys[:0], c.lookups[:0], nil
}

// read decodes the CombinedTreeProof that ends every response.
func (c *consumer) read(r *reader) {
	c.timestamps = reader{rest: r.take(8 * uint64(readNumber[uint8](r)))}
	c.proofSpace = readVector[uint8](r, c.proofSpace[:0], func(r *reader) PrefixProof {
		proof, rest, err := ReadPrefixProof(r.rest)
		r.rest = rest
		r.require(err == nil)
		return proof
	})
	c.proofs = c.proofSpace
	c.roots = reader{rest: r.take(uint64(hashSize) * uint64(readNumber[uint8](r)))}
	inclusion, rest, err := ReadInclusionProof(r.rest)
	c.inclusion, r.rest = inclusion, rest
	r.require(err == nil)
}

func (c *consumer) fail(reason string) { c.note(badProof(reason)) }

func (c *consumer) note(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *consumer) timestamp(p Position) Timestamp {
	if entry := c.logEntry(p); c.err == nil {
		return entry.Timestamp
	}
	return 0
}

// logEntry consumes a timestamp the first time that an entry is needed. It is nil after a failure.
func (c *consumer) logEntry(p Position) *ledgerEntry {
	if c.err != nil {
		return nil
	}
	i, ok := c.ledger.find(p)
	if ok {
		return &c.ledger[i]
	}
	switch t := readNumber[Timestamp](&c.timestamps); {
	case c.timestamps.failed:
		c.fail("a timestamp is missing")
	case i > 0 && t < c.ledger[i-1].Timestamp, i < len(c.ledger) && t > c.ledger[i].Timestamp:
		c.fail("timestamps go backwards")
	default:
		c.ledger.insert(i, ledgerEntry{position: p, LogEntry: LogEntry{Timestamp: t}})
		return &c.ledger[i]
	}
	return nil
}

func (c *consumer) lookup(p Position, v Version) bool {
	if len(c.lookups) == 0 && len(c.proofs) > 0 {
		c.entry, c.results = p, c.proofs[0].Results()
	} else if len(c.lookups) == 0 {
		c.fail("a prefix proof is missing")
	}
	included, ok := c.results.Next()
	switch i, known := c.keys.find(v); {
	case c.err != nil:
	case !ok:
		c.fail("a prefix proof lacks results")
	case !known || included && !c.keys[i].committed:
		c.fail("an entry holds a version that the log has not declared")
	default:
		c.lookups = append(c.lookups, PrefixLookup{c.keys[i].leaf, included})
		c.keys[i].unbound = c.keys[i].unbound && !included
		return included
	}
	return false
}

func (c *consumer) endProof() {
	if len(c.lookups) == 0 || c.err != nil {
		return
	}
	cache := c.caches.borrow()
	root, err := cache.prefixRoot(c.proofs[0], c.lookups)
	c.caches.giveBack(cache)
	c.proofs, c.lookups = c.proofs[1:], c.lookups[:0]
	c.note(err)
	switch entry := c.logEntry(c.entry); {
	case entry == nil:
	case entry.hasRoot && entry.PrefixRoot != root:
		c.fail("a prefix proof leads to another root than its entry has")
	default:
		entry.PrefixRoot, entry.hasRoot = root, true
	}
}

func (c *consumer) stop(Position) bool { return c.err != nil || len(c.proofs) == 0 }

// provenLeaves ends the transcript, and returns the leaves that the inclusion proof must cover.
func (c *consumer) provenLeaves() []LogLeaf {
	c.leaves = c.leaves[:0]
	for i := range c.ledger {
		entry := &c.ledger[i]
		if !entry.hasRoot {
			entry.PrefixRoot = readHash(&c.roots)
		}
		if !entry.retained {
			c.leaves = append(c.leaves, LogLeaf{entry.position, entry.Value()})
		}
	}
	if c.timestamps.end() != nil || c.roots.end() != nil || len(c.proofs) > 0 {
		c.fail("the response has too many or too few parts")
	}
	return c.leaves
}

// frontier returns the entries on the frontier, all of which the view update has asked for.
func (c *consumer) frontier(size Size) []LogEntry {
	entries := make([]LogEntry, 0, countFullSubtrees(size))
	for i := range c.ledger {
		if size.onFrontier(c.ledger[i].position) {
			entries = append(entries, c.ledger[i].LogEntry)
		}
	}
	return entries
}
