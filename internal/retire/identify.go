package retire

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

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
