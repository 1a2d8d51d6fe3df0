package deploy

import (
	"fmt"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer"
)

// Init is Prepare, followed by Create for each log whose keys it has just made.
// So a key that may have signed anything never gets a second, empty log.
func Init(dir string, spec *Spec, o Options) error {
	newLogs, err := Prepare(dir, spec, o)
	if err != nil {
		return err
	}
	for _, log := range newLogs {
		if err := Create(dir, log); err != nil {
			return err
		}
	}
	return nil
}

// Create puts an empty log in the bundle of each of its sequencers that has one under dir.
func Create(dir, log string) error {
	var m manifest
	if err := load(filepath.Join(dir, manifestFile), &m); err != nil {
		return err
	}
	l := m.Layout.Log(log)
	if l == nil {
		return errNoLog(dir, log)
	}
	for _, n := range l.Sequencers {
		if bundle := Bundle(dir, n.Name); Exists(bundle) {
			if err := sequencer.Init(host.Dir(Data(bundle)), sequencer.Genesis{Log: l}); err != nil {
				return fmt.Errorf("creating log %q for %s: %w", log, n.Name, err)
			}
		}
	}
	return nil
}

func errNoLog(dir, log string) error { return fmt.Errorf("%s has no log called %q", dir, log) }
