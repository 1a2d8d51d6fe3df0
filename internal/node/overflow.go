package node

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
)

// A replica's second folder holds values, so the replica must never run without seeing it: no erasure would reach them.
// The cluster file names that folder, since it outlasts an emptied data folder. The replica links to it from the
// data folder, for the commands that are given only that. While the link is there, both folders must have the same pairing.
var pairingFile = durable.File{Name: "pairing", Magic: "keyferry pairing 1\n"}

// pairing is drawn at random whenever a link is made.
type pairing [16]byte

// Code implements wire.Message.
func (p *pairing) Code(c *wire.Codec) { c.Fixed(p[:]) }

// overflowLink returns the path by which a data folder reaches its second folder, and whether anything is there.
func overflowLink(data string) (link string, present bool) {
	link = filepath.Join(data, store.OverflowFolder)
	_, err := os.Lstat(link)
	return link, !errors.Is(err, fs.ErrNotExist)
}

// TakeOverflow locks and claims the second folder that a deployment gives a node, if any, and links the node's locked
// data folder to it. It refuses a data folder that was last used with another.
func TakeOverflow(data string, f *deploy.Folder, self *layout.Node) (io.Closer, error) {
	held := new(holdings)
	first, err := held.open(data)
	if err == nil {
		_, err = takeOverflow(first, f, self, held)
	}
	if err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

// takeOverflow is TakeOverflow for a data folder that is open. It returns the second folder, or nil if there is none.
func takeOverflow(first *host.Held, f *deploy.Folder, self *layout.Node, held *holdings) (*host.Held, error) {
	data, folder := first.Path, f.Resources(self.Name).Overflow
	link, linked := overflowLink(data)
	if target, _ := os.Readlink(link); linked && (folder == "" || target != folder) { // what is no link has no target
		return nil, fmt.Errorf("%s has files in %s, which is not its overflow in the cluster file, so no erasure would reach them. Put the setting back, "+
			"or move its tree-* files to %s and then remove %s", self.Name, cmp.Or(target, link), cmp.Or(folder, data), link)
	} else if folder == "" {
		return nil, nil
	}
	second, errOpen := held.open(folder) // before the checks, so that they are of the folder that is used
	var damage error
	if linked {
		if damage = checkPairing(data, link); damage != nil && !errors.Is(damage, durable.ErrDamaged) {
			return nil, damage
		}
	}
	if errOpen != nil { // a folder that the node made could be under a mount point
		return nil, fmt.Errorf("the overflow of %s must exist: mount its volume, and make the folder there: %w", self.Name, errOpen)
	} else if len(otherFolders([]string{folder}, []string{data})) == 0 { // the lock would not tell, since this process holds it
		return nil, fmt.Errorf("the overflow of %s is its data folder: name a folder on another volume", self.Name)
	}
	if err := refuseFiles(folder, store.IsOnlyInFirstFolder); err != nil {
		return nil, fmt.Errorf("the overflow of %s has been a data folder: %w", self.Name, err)
	}
	lock, err := Lock(folder)
	if err != nil {
		return nil, err
	}
	held.add(func() { lock.Close() })
	switch err = Claim(folder, f.Layout(), self); { // a store would delete another's shards as litter
	case err != nil:
	case !linked:
		err = pair(first, second, link)
	case damage != nil:
		err = pairAgain(first, second, link, damage)
	default:
		err = deploy.Flush(folder) // it may have been copied here
	}
	return second, err
}

// pair makes the link last, so a start after a crash begins again. The store deals with any shards that the folder has.
func pair(data, second *host.Held, link string) error {
	var p pairing
	_, _ = rand.Read(p[:]) // which never fails
	if err := errors.Join(deploy.Flush(second.Path), pairingFile.Save(second, &p), pairingFile.Save(data, &p)); err != nil {
		return err
	}
	return errors.Join(os.Symlink(second.Path, link), data.Sync())
}

// pairAgain replaces a damaged pairing. The store's own check shows as well that the second folder has the data's files.
func pairAgain(data, second *host.Held, link string, damage error) error {
	_, err := store.Check(host.OS{}, store.ReadOnlyFolder(data.Path), runtime.GOMAXPROCS(0))
	if err != nil && !errors.Is(err, store.ErrNoStore) && !errors.Is(err, store.ErrBlanks) {
		return fmt.Errorf("%w, and the store fails its check (%w). If the right volume is mounted, remove the link, and the replica repairs itself", damage, err)
	}
	if err := errors.Join(data.Remove(store.OverflowFolder), data.Sync()); err != nil {
		return err
	}
	return pair(data, second, link)
}

// checkPairing fails unless a data folder's link leads to the folder that it was made for.
func checkPairing(data, link string) error {
	var first, second pairing
	switch err := errors.Join(pairingFile.Load(host.ReadOnlyDir{Dir: host.Dir(data)}, &first), pairingFile.Load(host.ReadOnlyDir{Dir: host.Dir(link)}, &second)); {
	case err == nil && first == second:
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("in %s or %s: %w", data, link, err)
	}
	return fmt.Errorf("%s: %w. Mount its volume, or unmount one that hides its files. "+
		"If those files are destroyed, remove the link, and the replica copies them from its peers", link, store.ErrWrongOverflow)
}

// LockStore is Lock for a command that may change a stopped replica's store. See lockWithOverflow.
func LockStore(data string) (io.Closer, error) { return lockWithOverflow(data, Lock) }

// LockToRead keeps a node out of a data folder until it is closed, and writes nothing, so the folder may be read-only. See lockWithOverflow.
func LockToRead(data string) (io.Closer, error) { return lockWithOverflow(data, lockToRead) }

// lockWithOverflow also checks and locks any second folder. A copy of a data folder may keep the link to one that is in use.
func lockWithOverflow(data string, lock func(string) (io.Closer, error)) (io.Closer, error) {
	first, err := lock(data)
	link, linked := overflowLink(data)
	if err != nil || !linked {
		return first, err
	}
	var second io.Closer
	if err = checkPairing(data, link); err == nil {
		second, err = lock(link)
	}
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	return &closers{func() { first.Close() }, func() { second.Close() }}, nil
}
