package journal

// Retract durably removes the last thing appended, which must be an epoch.
// The journal must then be opened again.
func (j *Journal) Retract() error {
	last := j.tail.records[len(j.tail.records)-1]
	if err := j.tail.file.Truncate(last.offset); err != nil {
		return err
	}
	return j.tail.file.Sync()
}
