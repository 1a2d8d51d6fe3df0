package admission

// SpendRespites leaves the scheduler as an overload does that has lasted for over ten seconds.
func (s *Scheduler) SpendRespites() { s.respite.earned = s.host.Uptime() + respiteSpan }
