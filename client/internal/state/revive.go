package state

import "keyferry.example/keyferry/client/internal/update"

// Revive opens a retired log that has answered after all. An account that has read nothing in the next log goes back
// to this one, and so checks its tombstone and then its copy as if the log had never gone. For any other that is too late.
func Revive(s *State, l *Log) {
	l.Retired, l.History = false, Open
	unchecked := l.CopyUnchecked
	for _, a := range s.Accounts {
		if t := a.Track(l.Index); t == nil || t.Copy != CopySkipped {
			continue
		}
		if back := returned(s, a, l.Index); back != nil {
			s.SetAccount(back)
		} else {
			unchecked = true
		}
	}
	l.CopyUnchecked = unchecked
	s.TouchLog(l)
}

// returned undoes what past did to an account's ownership, or returns nil if that cannot be done. Its updates stay where they are.
func returned(s *State, a *Account, log int) *Account {
	if home := a.Home(); home.Log != log+1 || home.Owner != nil || home.Copy != CopyPossible {
		return nil
	}
	a = a.Clone()
	a.Tracks = a.Tracks[:len(a.Tracks)-1]
	t := a.Home()
	switch promised := t.Arrival.CopiedBy > 0 && t.Versions() == 0; {
	case s.Logs[log].CopyUnchecked: // it has been back before, and versions read then were not taken for the last value
		return nil
	case promised && (t.Copied.Kind == update.Unknown || s.Logs[log-1].CopyUnchecked): // the rule for version 0 is lost
		return nil
	case promised:
		t.Copy, a.Last = CopyDue, t.Copied
	case t.Copied.Kind != update.Unknown:
		t.Copy, a.Last = CopyPossible, t.Copied
	default:
		t.Copy = CopyNone
		if unread, ok := a.Writes.Unread(log); ok {
			a.Last = unread.Content
		}
	}
	t.Copied = update.Content{}
	return a
}
