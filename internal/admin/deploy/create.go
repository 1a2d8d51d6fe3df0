package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/sequencer"
)

// Init is like Prepare, but also creates each new log. It does so before the log's keys reach any
// node folder, so a key that may have signed anything never gets a second, empty log.
func Init(dir string, spec *Spec, o Options) error {
	o.create = true
	return Prepare(dir, spec, o)
}

// uncreated returns the logs that this run is to create: the new ones, and those of a run that was cut short.
func (d *deployment) uncreated() (logs []*layout.Log) {
	for _, l := range d.manifest.Layout.Logs {
		if d.secrets.Logs[l.Name].Uncreated {
			logs = append(logs, l)
		}
	}
	return logs
}

// refuseUnwitnessed implements Options.NeedWitnesses. A log that already had none passes, so that its operator can make other changes.
func (d *deployment) refuseUnwitnessed(before *layout.Cluster) error {
	for _, log := range d.manifest.Layout.Logs {
		if !d.options.NeedWitnesses || len(log.Witnesses) > 0 || len(log.Sequencers) == 0 {
			continue
		}
		if before == nil || before.Log(log.Name) == nil || len(before.Log(log.Name).Witnesses) > 0 {
			return fmt.Errorf("log %q would have no witnesses, so nothing could tell that it was restored from a backup, and a restore could fork it. "+
				"Give it three, or say --trial if no real phone will use it", log.Name)
		}
	}
	return nil
}

// refuseUsedFolders keeps a log whose keys are new out of a folder that holds another.
func (d *deployment) refuseUsedFolders(log *layout.Log) error {
	for _, n := range log.Sequencers {
		data := Data(NodeFolder(d.dir, n.Name))
		if _, err := sequencer.Check(host.Dir(data)); !errors.Is(err, sequencer.ErrNoLog) {
			return fmt.Errorf("%s already holds a log, and %s has no keys for log %q: %s", data, d.dir, log.Name, restoreAdvice)
		}
	}
	return nil
}

// refuseEmptyReturn fails for a log whose sequencers were once taken out of the file, unless it still exists. Its keys are never given a second, empty log.
func (d *deployment) refuseEmptyReturn(before *layout.Cluster) error {
	if before == nil || !d.options.create {
		return nil
	}
	for _, log := range d.manifest.Layout.Logs {
		if was := before.Log(log.Name); was != nil && len(was.Sequencers) > 0 || len(log.Sequencers) == 0 || d.secrets.Logs[log.Name].Uncreated {
			continue
		}
		exists, unused := false, ""
		for _, n := range log.Sequencers {
			data := Data(NodeFolder(d.dir, n.Name))
			if held, err := sequencer.Check(host.Dir(data)); err == nil && held.Size > 0 || listening(n.Address) == n.Identity {
				exists = true
			} else if err == nil { // where the nodes run elsewhere, a node folder keeps the empty log that it was made with
				unused = data
			}
		}
		if !exists {
			return fmt.Errorf("log %q was in the cluster before, and none of its sequencers runs or has its data under %s. "+
				"If it has ended, leave them out: this may be an earlier cluster file. Otherwise start them, or give a new log a new name", log.Name, d.dir)
		} else if unused != "" {
			return fmt.Errorf("%s holds log %q as it was before its first head, and would fork it: empty that folder, and run this again", unused, log.Name)
		}
	}
	return nil
}

// createLogs may be cut short at any point. The saved secrets then still say Uncreated, so the next run finishes.
func (d *deployment) createLogs() error {
	for _, log := range d.uncreated() {
		for _, n := range log.Sequencers {
			if !d.options.selects(n.Name) {
				continue
			}
			if err := create(d.dir, log, n); err != nil && !errors.Is(err, sequencer.ErrExists) {
				return err
			}
		}
		if err := voucherOf(d.dir, log.Name).issue(log); err != nil {
			return err
		}
		if err := durable.Save(stampingMark(d.dir, log), nil); err != nil {
			return err
		}
		keys := d.secrets.Logs[log.Name]
		keys.Uncreated = false
		d.secrets.Logs[log.Name] = keys
	}
	return d.saveSecrets()
}

// stampingMark returns the path of an empty file, which says that release 0.8.0 or a later one created a log.
func stampingMark(dir string, log *layout.Log) string {
	return filepath.Join(dir, configDir, fmt.Sprintf("stamping-1-%.8x", log.ID()))
}

// IsStamping reports whether a log is known never to have had a replica that saved rows without a stamp of their origin.
func (f *Folder) IsStamping(log *layout.Log) bool {
	_, err := os.Stat(stampingMark(f.Dir, log))
	return err == nil
}

// dropEmptyLogs takes the empty log out of removed sequencers' folders, from which an ended log could be started afresh.
// Only what [create] wrote and no node has added to is removed, so nothing is lost.
func (d *deployment) dropEmptyLogs() error {
	nodeDirs, err := NodeFolders(d.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	nodes := byName(d.manifest.Layout)
	for _, name := range nodeDirs {
		if nodes[name] != nil {
			continue
		}
		disk := host.Dir(Data(NodeFolder(d.dir, name)))
		if held, err := sequencer.Check(disk); err == nil && held == (sequencer.Summary{Term: 1}) {
			if err := sequencer.Wipe(disk); err != nil {
				return err
			}
		}
	}
	return nil
}

// Create puts an empty log in the folder of each of its sequencers that has one under dir.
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
		if Exists(NodeFolder(dir, n.Name)) {
			if err := create(dir, l, n); err != nil {
				return err
			}
		}
	}
	return nil
}

func create(dir string, log *layout.Log, n *layout.Node) error {
	data := Data(NodeFolder(dir, n.Name))
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	if err := sequencer.Init(host.Dir(data), sequencer.Genesis{Log: log}); err != nil {
		return fmt.Errorf("creating log %q for %s: %w", log.Name, n.Name, err)
	}
	return errors.Join(Flush(NodeFolder(dir, n.Name)), Flush(dir)) // the folders that lead to it are new too
}

func errNoLog(dir, log string) error { return fmt.Errorf("%s has no log called %q", dir, log) }
