package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
)

// The files of a deployment. Those under config/ are in every node folder too.
const (
	configDir       = "config"
	manifestFile    = "config/cluster.json"
	authoritiesFile = "config/authorities.pem"
	identityFile    = "config/identity.pem"
	keysFile        = "config/keys.json"
	webFile         = "config/web.pem"      // optional, and supplied by the operator
	ticketsFile     = "config/tickets.json" // only for the servers that phones call
	secretsFile     = "secrets/secrets.json"
	// ViewerDir is a folder like the operator's, whose credential may only watch.
	ViewerDir = "viewer"
	// PublisherDir is another such folder, whose credential may only publish values.
	PublisherDir = "publisher"
	// PublicFile holds a Public.
	PublicFile = "public.json"
)

// limitedFolders has the role of each folder whose credential may do less than the operator's. The folder's name is the credential's.
var limitedFolders = map[string]layout.Role{ViewerDir: layout.Viewer, PublisherDir: layout.Publisher}

// NodeFolder returns the folder that the named node runs from.
func NodeFolder(dir, node string) string { return filepath.Join(dir, "nodes", node) }

// NodeFolders returns the names of the nodes that have a node folder under dir, removed ones included.
func NodeFolders(dir string) ([]string, error) {
	entries, err := os.ReadDir(NodeFolder(dir, ""))
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Data returns the folder in which a node keeps its state.
func Data(nodeDir string) string { return filepath.Join(nodeDir, "data") }

// Exists reports whether dir is an operator's folder or a node folder.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, manifestFile))
	return err == nil
}

// document is a JSON file whose "format" field names its kind and version.
type document interface{ format() string }

// versionedDocument is read in any of some formats, and written in the earliest that can hold it.
type versionedDocument interface{ formats() []string }

type summedDocument interface{ sum() *summed }

func encode(d document) []byte {
	fields, err := json.MarshalIndent(d, "", " ")
	if err != nil {
		panic(err) // documents hold only plain values
	}
	content := fmt.Appendf(nil, "{\n \"format\": %q,%s\n", d.format(), fields[1:])
	if string(fields) == "{}" {
		content = fmt.Appendf(nil, "{\"format\": %q}\n", d.format())
	}
	if _, wanted := d.(summedDocument); wanted {
		s, _ := digestOf(content) // it is JSON, and states no digest
		content = fmt.Appendf(nil, "{\n \"digest\": %q,%s", s.digest, content[1:])
	}
	return content
}

func decode(content []byte, d document) error {
	var header struct{ Format string }
	if err := json.Unmarshal(content, &header); err != nil {
		return err
	}
	known := []string{d.format()}
	if v, several := d.(versionedDocument); several {
		known = v.formats()
	}
	if !slices.Contains(known, header.Format) {
		return fmt.Errorf("its format is %q, and this program reads %q", header.Format, known[len(known)-1])
	}
	if s, wanted := d.(summedDocument); wanted {
		sum, err := digestOf(content)
		if err != nil {
			return err
		}
		*s.sum() = sum
	}
	return textfile.UnmarshalJSON(content, d)
}

func load(path string, d document) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return parse(path, content, d)
}

func parse(path string, content []byte, d document) error {
	if len(content) == 0 {
		return fmt.Errorf("%s is empty, as after a copy that was cut short: copy it again", path)
	}
	if err := decode(content, d); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// loadIfThere is load, but leaves d as it is if there is no such file.
func loadIfThere(path string, d document) error {
	if err := load(path, d); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Flush makes a folder's files, and its own name, survive a loss of power. It skips subfolders.
// NodeFolders arrive by cp or rsync, which sync nothing, so a node does this before it relies on them.
func Flush(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() && entry.Type() != fs.ModeSocket { // a signer's may be here
			err = errors.Join(err, flushPath(filepath.Join(dir, entry.Name())))
		}
	}
	return errors.Join(err, flushPath(dir), flushPath(filepath.Dir(filepath.Clean(dir))))
}

func flushPath(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil // a copy's temporary file, or something else that the node does not read
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) { // a read-only image has nothing to lose
		return err
	}
	return nil
}
