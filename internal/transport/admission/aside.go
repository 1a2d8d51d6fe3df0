package admission

// Aside runs a wait for a disk. A turn that has begun ends meanwhile, so that the wait
// is not charged as work and keeps no other task from computing.
func (t *Turn) Aside(wait func() error) error {
	if !t.timed {
		return wait()
	}
	t.End()
	if err := wait(); err != nil {
		return err
	}
	return t.Begin()
}
