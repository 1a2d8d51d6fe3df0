package lease

// InTouch reports whether the server was granted a lease within the last idle_lease, however short that lease was.
// If not, values may have been erased and token keys dropped without its knowledge.
func (k *Keeper) InTouch() bool {
	s := k.state.Load()
	if len(s.leases) == 0 {
		return false
	}
	grace := max(k.server.Place().Log.IdleLease-s.duration, 0)
	return readClocks(k.env.Host).before(s.leases[len(s.leases)-1].expires.add(grace))
}
