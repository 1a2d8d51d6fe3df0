package past

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// errServed refuses to back-date a log.
var errServed = errors.New("only a log that has never served can be given a past")

// keys are one log and all of its secrets, which no one node holds.
type keys struct {
	deploy.LogKeys
	log    *layout.Log
	config *kt.Configuration
	signer *kt.SigningKey
}

func readKeys(folder *deploy.Folder, log int) (k *keys, err error) {
	k = &keys{log: folder.Layout().Logs[log]}
	k.config, err = kt.ParseConfiguration(k.log.Configuration)
	if err != nil {
		return nil, err
	}
	k.LogKeys, err = deploy.ReadKeys(context.Background(), folder.Dir, k.log.Name)
	if err != nil {
		return nil, err
	}
	k.signer = kt.NewSigningKey(k.config.Suite, k.Signing)
	return k, nil
}

// nodes returns the nodes whose folders this machine fills.
func (b *build) nodes() []*layout.Node { return slices.Concat(b.replicas, b.sequencers) }

// home returns the deployment that a node belongs to.
func (b *build) home(n *layout.Node) *deploy.Folder {
	if b.folder.Node(n.Name) == nil {
		return b.Mirror
	}
	return b.folder
}

func (b *build) bundle(n *layout.Node) string { return deploy.NodeFolder(b.home(n).Dir, n.Name) }

func (b *build) data(n *layout.Node) string { return deploy.Data(b.bundle(n)) }

// folders returns a node's data folder, and its overflow if it has one.
func (b *build) folders(n *layout.Node) []string {
	if overflow := b.home(n).Resources(n.Name).Overflow; overflow != "" {
		return []string{b.data(n), overflow}
	}
	return []string{b.data(n)}
}

// store returns a replica's disk.
func (b *build) store(n *layout.Node) host.Disk { return store.Folder(b.data(n)) }

// occupy keeps nodes out of this machine's folders while fill runs, if they are all empty.
// It empties them again if fill fails.
func (b *build) occupy(fill func() error) error {
	folders := b.allLookupFolders()
	for _, folder := range folders {
		if err := os.MkdirAll(folder, 0o700); err != nil {
			return err
		}
	}
	for _, n := range b.nodes() {
		folders = append(folders, b.folders(n)...)
	}
	for _, folder := range folders {
		lock, err := node.Lock(folder)
		if err != nil {
			return fmt.Errorf("%w: %w", errServed, err)
		}
		defer lock.Close()
		files, err := host.Dir(folder).List()
		if err != nil {
			return err
		}
		if len(files) > 0 {
			return fmt.Errorf("%w: %s is not empty: use a new deployment", errServed, folder)
		}
	}
	for _, n := range b.replicas {
		lock, err := node.TakeOverflow(b.data(n), b.home(n), n)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if err := fill(); err != nil {
		return errors.Join(fmt.Errorf("building the past: %w", err), b.undo())
	}
	return nil
}

func (b *build) undo() (err error) {
	folders := b.allLookupFolders()
	for _, n := range b.replicas {
		err = errors.Join(err, store.Wipe(b.store(n)), os.RemoveAll(filepath.Join(b.data(n), store.OverflowFolder)))
		folders = append(folders, b.folders(n)...)
	}
	for _, n := range b.sequencers {
		err = errors.Join(err, sequencer.Wipe(host.Dir(b.data(n))))
	}
	for _, folder := range folders {
		names, listing := host.Dir(folder).List() // it was empty before the build
		for _, name := range names {
			err = errors.Join(err, host.Dir(folder).Remove(name))
		}
		err = errors.Join(err, listing)
	}
	return err
}
