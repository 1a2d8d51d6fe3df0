package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/platform/durable"
)

// portBook has the addresses of each of a user's local clusters, by its folder. A port that nobody
// listens on may belong to a node that is down, so a cluster keeps its ports for as long as its folder exists.
type portBook map[string][]string

// withPortBook lets choose give a cluster's nodes addresses that no other cluster has, and records them.
func withPortBook(dir string, spec *deploy.Spec, choose func(others map[string]bool) error) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(os.TempDir(), fmt.Sprintf("keyferry-ports-v1-%d.json", os.Getuid()))
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("cannot reserve ports: set TMPDIR to a folder that you can write: %w", err)
	}
	defer lock.Close()
	book, err := readPortBook(path)
	if err != nil {
		return fmt.Errorf("cannot reserve ports: delete %s: %w", path, err)
	}
	delete(book, dir)
	others := map[string]bool{}
	for _, held := range book {
		for _, address := range held {
			others[address] = true
		}
	}
	if err := choose(others); err != nil {
		return err
	}
	for _, address := range addresses(spec) {
		book[dir] = append(book[dir], *address)
	}
	text, err := json.Marshal(book)
	if err != nil {
		return err
	}
	return durable.Save(path, text)
}

// readPortBook leaves out the clusters whose folders have gone.
func readPortBook(path string) (portBook, error) {
	book := portBook{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return book, nil
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &book)
	maps.DeleteFunc(book, func(dir string, _ []string) bool {
		_, err := os.Stat(dir)
		return errors.Is(err, fs.ErrNotExist)
	})
	return book, err
}
