package deploy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/token"
)

// Options adjust Init and Prepare. Seed and Only are for test clusters.
type Options struct {
	// AskNodes has the running nodes asked whether the folder is out of date.
	// A local cluster does without, since its nodes run from the bundles, which are always checked.
	AskNodes bool
	// Seed, if set, determines every key, so that each machine can make its own bundles.
	Seed []byte
	// Only, if set, selects the nodes whose bundles are written.
	Only func(node string) bool

	create bool // see Init
}

func (o Options) selects(node string) bool { return o.Only == nil || o.Only(node) }

// Prepare writes the keys, the operator's folder and the bundles for a spec, but creates no log.
// On a folder that it has written before, it keeps every key and refuses unsafe changes.
func Prepare(dir string, spec *Spec, o Options) error {
	r := newReview(spec)
	r.check()
	if r.err() != nil {
		return r.err()
	}
	return edit(dir, o, func(d *deployment) error {
		added := d.secrets.addLogs(spec, o)
		before := d.manifest.Layout
		d.manifest = r.manifest(d.secrets)
		r.checkChange(d.secrets, before, d.manifest.Layout)
		if r.err() != nil {
			return r.err()
		}
		for _, name := range added {
			if err := d.refuseUsedFolders(d.manifest.Layout.Log(name)); err != nil {
				return err
			}
		}
		return d.refuseRunningLogs()
	})
}

// deployment is an operator's folder while it is being changed.
type deployment struct {
	dir      string
	options  Options
	secrets  *secrets
	manifest *manifest
	renew    bool // replace certificates that are still good

	authority   *pki.Authority
	authorities []byte
	encoded     []byte // the manifest
}

// edit applies change to the deployment in dir, and writes nothing if that fails.
func edit(dir string, o Options, change func(*deployment) error) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	d := &deployment{dir: dir, options: o, manifest: new(manifest)}
	if err := d.read(); err != nil {
		return err
	}
	if err := cmp.Or(eachBundle(dir, d.refuseLater), d.refuseLaterNodes()); err != nil {
		return err
	}
	before := *d.manifest
	if err := change(d); err != nil {
		return err
	}
	if err := d.derive(&before); err != nil {
		return err
	}
	return d.write()
}

func lockFolder(dir string) (io.Closer, error) {
	lock := flock.New(filepath.Join(dir, "init.lock"))
	return lock, lock.Lock()
}

func (d *deployment) read() (err error) {
	d.secrets, err = readSecrets(d.dir)
	if !Exists(d.dir) {
		if err == nil && d.secrets.inUse() {
			return fmt.Errorf("%s has secrets but no %s: restore that file, or use an empty folder if the first init did not finish", d.dir, manifestFile)
		}
		if errors.Is(err, fs.ErrNotExist) {
			d.secrets, err = newSecrets(d.options)
		}
		return err
	}
	if err := errors.Join(err, load(filepath.Join(d.dir, manifestFile), d.manifest)); err != nil {
		return err
	}
	for _, l := range d.manifest.Layout.Logs {
		if _, known := d.secrets.Logs[l.Name]; !known {
			return fmt.Errorf("%s lacks the keys of log %q: restore its latest copy", filepath.Join(d.dir, secretsFile), l.Name)
		}
	}
	return nil
}

// derive works out what every folder has in common.
func (d *deployment) derive(before *manifest) error {
	for _, pair := range d.secrets.Authority.trusted() {
		authority, err := pki.ParseAuthority([]byte(pair))
		if err != nil {
			return err
		}
		if d.authority == nil {
			d.authority = authority
		}
		d.authorities = append(d.authorities, authority.Certificate()...)
	}
	d.manifest.Revision, d.manifest.OperatorKeys = before.Revision, nil
	d.manifest.Withdrawn = withdrawn(before, d.manifest.Layout)
	for _, seed := range d.secrets.Token.trusted() {
		d.manifest.OperatorKeys = append(d.manifest.OperatorKeys, token.NewMinter(seed, d.manifest.Accounts).Key())
	}
	if err := d.carryRecovery(); err != nil {
		return err
	}
	if d.renew || !bytes.Equal(encode(d.manifest), encode(before)) {
		d.manifest.Revision++
	}
	d.encoded, d.secrets.Revision = encode(d.manifest), max(d.manifest.Revision, d.secrets.Revision)
	return nil
}

// write saves the secrets first, so that no bundle ever holds a key that they lack.
// The operator's manifest goes last: until then, a repeat is checked against the old one.
func (d *deployment) write() error {
	if err := d.saveSecrets(); err != nil {
		return err
	}
	if err := d.createLogs(); err != nil {
		return err
	}
	for _, n := range d.manifest.Layout.Nodes() {
		if !d.options.selects(n.Name) {
			continue
		}
		bundle := Bundle(d.dir, n.Name)
		if err := errors.Join(os.MkdirAll(Data(bundle), 0o700), d.writeConfig(bundle, n)); err != nil {
			return err
		}
	}
	if err := publish(d.dir, d.public(), d.manifest.Recovery); err != nil {
		return err
	}
	if err := d.writeAddresses(); err != nil {
		return err
	}
	if err := d.writeConfig(filepath.Join(d.dir, ViewerDir), &layout.Node{Identity: layout.Identity{Name: "viewer", Role: layout.Viewer}}); err != nil {
		return err
	}
	return d.writeConfig(d.dir, &layout.Node{Identity: layout.Identity{Name: operatorName, Role: layout.Operator}})
}

func (d *deployment) saveSecrets() error {
	return Save(filepath.Join(d.dir, secretsFile), encode(d.secrets))
}

func (d *deployment) writeConfig(folder string, n *layout.Node) error {
	identity, err := d.certificate(filepath.Join(folder, identityFile), n)
	if err != nil {
		return err
	}
	if err := d.writeTickets(folder, n.Identity); err != nil {
		return err
	}
	for _, file := range []struct {
		name    string
		content []byte
	}{{authoritiesFile, d.authorities}, {identityFile, identity}, {keysFile, encode(d.secrets.heldBy(n.Identity))}, {manifestFile, d.encoded}} {
		if err := Save(filepath.Join(folder, file.name), file.content); err != nil {
			return err
		}
	}
	return nil
}

// certificate returns the one at path if it still serves, or else a new one.
func (d *deployment) certificate(path string, n *layout.Node) ([]byte, error) {
	hosts := publicHosts(d.manifest.Layout, n)
	if pair, err := os.ReadFile(path); err == nil && !d.renew && d.authority.Issued(pair, n.Identity, hosts...) {
		return pair, nil
	}
	return d.authority.Issue(n.Identity, hosts...)
}
