package deploy

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
)

// keptFile is in a node's data folder. It has a folder of its own, because every file there is the role's.
const keptFile = "revision/kept.json"

// kept is the last revision that a node took up. With it the node never goes back, even over a restart, and
// can start while its config/ is damaged. Data folders are backed up and handed on, so it holds no secret.
type kept struct {
	summed
	Node        layout.Identity `json:"node"`
	Manifest    json.RawMessage `json:"manifest"`
	Authorities string          `json:"authorities"`
}

func (*kept) format() string { return "keyferry kept revision 1" }

// OpenNodeFolder is Open for the node that runs from a node folder, with its data folder. If config/ is damaged or is not
// a step forward, the node gets the revision that it last took up, as long as its own key files fit that.
func OpenNodeFolder(dir, data string) (*Folder, error) {
	given, errGiven := readConfig(dir)
	var k kept
	if load(filepath.Join(data, keptFile), &k) != nil { // as on a new disk
		return Open(dir)
	}
	last := &config{manifestText: k.Manifest, authorities: []byte(k.Authorities)}
	if last.parseShared() != nil {
		return Open(dir)
	}
	if errGiven == nil {
		if given.credentials.Identity != k.Node || given.Layout.Logs[0].ID() != last.Layout.Logs[0].ID() {
			return newFolder(dir, given) // another node left it there
		}
		if errGiven = given.mayReplace(last); errGiven == nil {
			return newFolder(dir, given)
		}
	}
	if last.readOwn(dir) != nil || last.credentials.Identity != k.Node {
		return nil, fmt.Errorf("%s: %w", dir, errGiven)
	}
	return newFolder(dir, last)
}

// KeepIn has the folder of a node record each revision that it takes up, from the present one on, in a data folder
// that the node has locked and claimed. Like Reload, it fails if config/ cannot be taken up, and the node can go on.
func (f *Folder) KeepIn(data *host.Held) error {
	f.reloading.Lock()
	f.data = data
	f.reloading.Unlock()
	_, err := f.Reload()
	return err
}

func (f *Folder) keep() error {
	if f.data == nil {
		return nil
	}
	c := f.config.Load()
	record := encode(&kept{Node: c.credentials.Identity, Manifest: c.manifestText, Authorities: string(c.authorities)})
	err := f.data.Within(filepath.Dir(keptFile), func(disk host.Disk) error { return durable.Update(disk, filepath.Base(keptFile), record) })
	if err != nil {
		return fmt.Errorf("revision %d is in force, but could not be recorded: %w", c.Revision, err)
	}
	return nil
}
