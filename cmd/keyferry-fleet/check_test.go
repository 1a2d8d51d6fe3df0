package main

import (
	"fmt"
	"os"
	"testing"
)

func TestCheckJoinsTheShardsHistories(t *testing.T) {
	t.Chdir(t.TempDir())
	const lookup = `{"op": "lookup", "label": "a", "start": %d, "end": %[1]d, "outcome": "absent", "log": %q, "tree_size": 1, "root": "%064x", "timestamp_ms": 1}`
	for name, text := range map[string]string{"moved": fmt.Sprintf(lookup, 1, "new", 1), "stale": fmt.Sprintf(lookup, 2, "old", 2), "empty": ""} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for line, code := range map[string]int{
		"check stale":                        0,
		"check moved stale --tolerance 2s":   0,
		"check moved stale --tolerance 0":    exitViolated,
		"check moved stale":                  exitError,
		"check empty":                        exitError,
		"check stale --updates some":         exitUsage,
		"drill faults --faults meteor":       exitError,
		"drill faults --at-seal old-replica": exitError,
	} {
		fleet(t, code, line)
	}
}
