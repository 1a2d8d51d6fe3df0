package check

import (
	"encoding/hex"
	"slices"
)

// step is the record of an erasure, or of a step towards retirement.
type step struct {
	*Record
	at place
}

func (s step) cohort(name string) (Cohort, bool) {
	i := slices.IndexFunc(s.Cohorts, func(c Cohort) bool { return c.Name == name })
	if i < 0 {
		return Cohort{}, false
	}
	return s.Cohorts[i], true
}

// before returns the steps of one kind that could have taken effect by the end of another, and
// those of them that were acknowledged before it began.
func (c *Checker) before(later step, op Op) (sent, acknowledged []step) {
	slack := c.Tolerance.Seconds()
	for _, s := range c.steps {
		if s.Op != op || s.Outcome == Refused || s.Start > later.End+slack {
			continue
		}
		sent = append(sent, s)
		if s.Outcome == OK && s.End+slack < later.Start {
			acknowledged = append(acknowledged, s)
		}
	}
	return sent, acknowledged
}

// senders counts the distinct clients whose steps are about a cohort.
func senders(steps []step, cohort string) uint32 {
	clients := map[string]bool{}
	for _, s := range steps {
		if _, about := s.cohort(cohort); about {
			clients[s.Client] = true
		}
	}
	return uint32(len(clients))
}

// Retired reports whether the histories say that the first log has retired, or was recovered from.
func (c *Checker) Retired() bool {
	return c.recovered() || slices.ContainsFunc(c.steps, func(s step) bool { return s.Op == Retire && s.Outcome == OK })
}

func (c *Checker) checkRetirement() {
	for _, s := range c.steps {
		switch {
		case s.Op == Attest && s.Outcome == Refused:
			c.checkTurnedAway(s)
		case s.Outcome != OK:
		case s.Op == List:
			c.checkList(Counted, s)
		case s.Op == Receipt:
			c.checkList(Receipted, s)
			c.checkReceipt(s)
		case s.Op == Retire:
			if receipts, _ := c.before(s, Receipt); len(receipts) == 0 {
				c.violate(Receipted, "the log retired at %v with no receipt", s.at)
			}
		}
	}
}

func (c *Checker) checkTurnedAway(s step) {
	_, enrolled := c.before(s, Enrol)
	for _, cohort := range s.Cohorts {
		if senders(enrolled, cohort.Name) > 0 {
			c.violate(Counted, "a device of cohort %q was told at %v that it is in none", cohort.Name, s.at)
		}
	}
}

// checkList holds a list of cohorts, or a receipt, to all that came before it.
func (c *Checker) checkList(rule Rule, list step) {
	_, enrolments := c.before(list, Enrol)
	for _, e := range enrolments {
		for _, enrolled := range e.Cohorts {
			if listed, _ := list.cohort(enrolled.Name); listed.Devices != enrolled.Devices {
				c.violate(rule, "cohort %q was enrolled with %d devices at %v, and has %d at %v", enrolled.Name, enrolled.Devices, e.at, listed.Devices, list.at)
			}
		}
	}
	for _, listed := range list.Cohorts {
		c.checkStatements(rule, list, listed)
		c.checkException(rule, list, listed)
	}
}

func (c *Checker) checkStatements(rule Rule, list step, listed Cohort) {
	sent, acknowledged := c.before(list, Attest)
	most, least := senders(sent, listed.Name), senders(acknowledged, listed.Name)
	if listed.Closed < least || listed.Closed > most {
		c.violate(rule, "cohort %q has %d statements at %v, but %d were acknowledged and %d sent", listed.Name, listed.Closed, list.at, least, most)
	}
}

func (c *Checker) checkException(rule Rule, list step, listed Cohort) {
	sent, acknowledged := c.before(list, Except)
	signed := slices.ContainsFunc(sent, func(s step) bool {
		excepted, _ := s.cohort(listed.Name)
		return excepted.Exception == listed.Exception
	})
	switch {
	case listed.Exception != "" && !signed:
		c.violate(rule, "cohort %q has an exception at %v that the operator did not make", listed.Name, list.at)
	case listed.Exception == "" && listed.Closed < listed.Devices && senders(acknowledged, listed.Name) > 0:
		c.violate(rule, "cohort %q has lost its exception at %v", listed.Name, list.at)
	}
}

func (c *Checker) checkReceipt(receipt step) {
	c.result.Receipts++
	for _, listed := range receipt.Cohorts {
		if listed.Closed < listed.Devices && listed.Exception == "" {
			c.violate(Receipted, "cohort %q is neither finished nor excepted in the receipt at %v", listed.Name, receipt.at)
		}
	}
	for _, h := range c.heads[0].sorted() {
		if h.Size > receipt.TreeSize || h.Size == receipt.TreeSize && hex.EncodeToString(h.Root[:]) != receipt.Root {
			c.violate(Receipted, "the head of size %d at %v contradicts the final head in the receipt at %v", h.Size, h.at, receipt.at)
		}
	}
}
