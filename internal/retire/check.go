package retire

import (
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt"
)

// Summary is what a registrar's folder holds.
type Summary struct {
	Cohorts             int
	Devices, Statements int64
}

func (s Summary) String() string {
	return fmt.Sprintf("%d cohorts of %d devices, with %d statements", s.Cohorts, s.Devices, s.Statements)
}

// Check reads all of a stopped registrar's folder and changes nothing. Unlike a start, it counts a
// damaged statement as an error. It leaves signatures to the recording of the receipt.
func Check(disk host.Disk) (s Summary, err error) {
	names, err := disk.List()
	if err != nil {
		return s, err
	}
	m, err := readManifest(disk, names)
	if errors.Is(err, errUnused) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	var dropped int64
	for i := range m.Entries {
		e := &m.Entries[i]
		if err := e.load(disk); err != nil {
			return s, fmt.Errorf("cohort %q: %w", e.Cohort.Name, err)
		}
		journal := e.open.journal
		s.Cohorts, s.Devices, s.Statements = s.Cohorts+1, s.Devices+int64(e.Cohort.Devices), s.Statements+int64(journal.count())
		dropped += journal.records - int64(journal.count())
		e.open.close()
	}
	if dropped > 0 {
		return s, fmt.Errorf("%d stored statements are torn or %w; the registrar fetches them from the logs when it starts", dropped, durable.ErrDamaged)
	}
	return s, nil
}

// Identify returns the ID of each cohort's log in a stopped registrar's folder, if its manifest is readable.
func Identify(disk host.Disk) (logs []kt.Hash) {
	var m manifest
	if manifestFile.Load(disk, &m) != nil {
		return nil
	}
	for _, e := range m.Entries {
		logs = append(logs, e.Log)
	}
	return logs
}
